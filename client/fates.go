package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// The states of a [Fate], beside [StateIncluded].
const (
	// StatePending means that a node holds the item, or that its batch is not final yet.
	StatePending State = "pending"
	// StateUnseen means that too few builders hold the item, or none. It may yet be included, so send the same bytes again while it lives.
	StateUnseen State = "unseen"
	// StateNever means that the item is not in the chain, and never will be. One node may lie: only from a [Wallet] does it make it safe to sign another.
	StateNever State = "never"
	// StatePruned means that a batch which builders no longer keep may include the item.
	StatePruned State = "pruned"
	// StateUnknown means that the node can't tell for now, though it has told of other items. Ask again, or ask another.
	StateUnknown State = "unknown"
)

// A Question names an item. An ID shows neither its item's expiry nor its network, so only a question from [About] can be told [StateNever].
type Question struct {
	ID     item.ID   `json:"id"`
	Expiry item.Time `json:"expiry_ms,omitempty"` // if it is known

	body string // the item, if the question is from About
}

// About returns the questions about some items.
func About(bodies ...item.Body) []Question {
	questions := make([]Question, len(bodies))
	for i, body := range bodies {
		questions[i] = Question{body.ID(), body.Expiry(), string(body)}
	}
	return questions
}

func phrase(questions []Question) []any {
	phrased := make([]any, len(questions))
	for i, q := range questions {
		if phrased[i] = q; q.body != "" {
			phrased[i] = map[string]string{"body": hex.EncodeToString([]byte(q.body))}
		}
	}
	return phrased
}

// credence ranks the answers that nodes may give to a question. Without the item, a node that has not found it may be another network's.
func (q Question) credence(f Fate) int {
	if f.NeedsBody {
		return -1
	}
	if q.body == "" {
		return slices.Index([]State{StateUnknown, StateUnseen, StatePruned, StatePending, StateIncluded}, f.State)
	}
	return slices.Index([]State{StatePruned, StateUnseen, StatePending, StateNever, StateIncluded}, f.State)
}

// settled reports whether no other node need be asked.
func (f Fate) settled() bool {
	return f.State != "" && f.State != StateUnknown && f.State != StatePruned && !f.NeedsBody
}

// A Fate is what has become of an item.
type Fate struct {
	ID       item.ID   `json:"id"`
	State    State     `json:"state"`
	Final    bool      `json:"final"`     // it is included, or never will be
	Expiry   item.Time `json:"expiry_ms"` // the item's own if it was found, and otherwise the question's
	Height   uint64    `json:"height,omitempty"`
	Evidence string    `json:"evidence,omitempty"` // the path that [Node.Inclusion] fetches
	// Missed says of an unseen item that it is in no batch up to a final one which is dated over 30 s after its expiry.
	Missed bool `json:"missed,omitempty"`
	// NeedsBody says of an unseen ID that the node can say no more without the item: see [About].
	NeedsBody bool `json:"needs_body,omitempty"`
	// TooFewNodes is a wallet's word on an unknown item: some node says never, and the wallet has too few to bear that out.
	TooFewNodes bool `json:"-"`
}

// Fates is a node's answer to some questions.
type Fates struct {
	Items []Fate `json:"items"`          // in their order
	Node  string `json:"node,omitempty"` // who it says that it is, such as "relay 3" or "follower"
}

// Fates asks any node about any items, whichever relay took them or if none did. It makes one request for each 1,000. The answers are that node's word.
func (n *Node) Fates(ctx context.Context, questions []Question) (fates []Fate, _ error) {
	for some := range slices.Chunk(questions, item.MaxBundle) {
		answer, err := decode[Fates](len(some))(n.postJSON(ctx, "/v1/fates", map[string]any{"items": phrase(some)}))
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(answer.Items, some, func(f Fate, q Question) bool { return f.ID == q.ID }) {
			return nil, errors.New("the answer to /v1/fates is not about these items, so it is not a node's")
		}
		for i, f := range answer.Items {
			if some[i].body == "" && (f.State == StateNever || f.Missed) { // as nodes of earlier releases say
				f = Fate{ID: f.ID, State: StateUnseen, Expiry: f.Expiry, NeedsBody: true}
			}
			if ends := f.State == StateIncluded || f.State == StateNever; !ends && (f.Final || !slices.Contains([]State{StatePending, StateUnseen, StatePruned}, f.State)) {
				f = Fate{ID: f.ID, State: StateUnknown, Expiry: f.Expiry} // only those two are final, and a wallet checks no other word
			}
			fates = append(fates, f)
		}
		if n.seat != nil {
			*n.seat = answer.Node
		}
	}
	return fates, nil
}

// Fates is [FatesAtAny] of the wallet's nodes. It begins with the relay that accepted last.
// It says never only on the word of as many nodes as [Wallet.Pay] needs, and otherwise unknown.
func (w *Wallet) Fates(ctx context.Context, questions []Question) ([]Fate, error) {
	first := int(w.first.Load())
	fates, err := fatesAtAny(ctx, slices.Concat(w.relays[first:], w.relays[:first], w.Trusted, w.Builders), questions, cmp.Or(w.UploadTime, uploadTime))
	var claimed []int
	var bodies []item.Body
	for i, f := range fates {
		if f.State == StateNever {
			claimed, bodies = append(claimed, i), append(bodies, item.Body(questions[i].body))
		}
	}
	for i, f := range w.confirm(ctx, bodies) {
		fates[claimed[i]] = f
	}
	return fates, err
}

// confirm returns the fates that enough nodes give to items which one has called never.
func (w *Wallet) confirm(ctx context.Context, bodies []item.Body) []Fate {
	if len(bodies) == 0 {
		return nil
	}
	fates := make([]Fate, len(bodies))
	panels, _ := w.panels() // with none, every poll is short
	for i, said := range w.poll(ctx, panels, bodies...) {
		end, ended := said.ending(panels)
		if fates[i] = end; !ended {
			fates[i] = Fate{ID: bodies[i].ID(), State: StateUnknown, Expiry: bodies[i].Expiry(), TooFewNodes: said.short(panels) != nil}
		}
	}
	return fates
}

// FatesAtAny is [Node.Fates] at one node after another, until every question is answered or every node has failed.
// It says pruned or unknown only if no node knows more. Its never is one node's word: see [Wallet.Fates].
func FatesAtAny(ctx context.Context, nodes []*Node, questions []Question) ([]Fate, error) {
	return fatesAtAny(ctx, nodes, questions, uploadTime)
}

func fatesAtAny(ctx context.Context, nodes []*Node, questions []Question, uploadTime time.Duration) ([]Fate, error) {
	fates := make([]Fate, len(questions))
	var failure error // it wraps a rejection only if every failure is one
	for _, node := range nodes {
		switch err := node.improve(ctx, questions, fates, max(answerWithin, node.hold)+uploadTime); {
		case err == nil:
		case failure == nil:
			failure = err
		case rejects(err):
			failure = fmt.Errorf("%w; %v", failure, err)
		default:
			failure = fmt.Errorf("%v; %w", failure, err)
		}
	}
	unanswered := 0
	for i, q := range questions {
		if fates[i] == (Fate{}) { // a whole request's, while others were answered
			fates[i], unanswered = Fate{ID: q.ID, State: StateUnknown, Expiry: q.Expiry}, unanswered+1
		}
	}
	if unanswered > 0 && unanswered == len(fates) {
		return nil, cmp.Or(failure, errors.New("there is no node to ask"))
	}
	return fates, nil
}

// improve asks the questions that their fates so far leave open, and keeps the better answer to each.
func (n *Node) improve(ctx context.Context, questions []Question, fates []Fate, timeout time.Duration) error {
	var open []int
	for i := range questions {
		if !fates[i].settled() {
			open = append(open, i)
		}
	}
	for positions := range slices.Chunk(open, item.MaxBundle) {
		asked := make([]Question, len(positions))
		for i, at := range positions {
			asked[i] = questions[at]
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		told, err := n.Fates(ctx, asked)
		if cancel(); err != nil {
			return fmt.Errorf("node %s: %w", n.URL(), err)
		}
		for i, at := range positions {
			if asked[i].credence(told[i]) >= asked[i].credence(fates[at]) {
				fates[at] = told[i]
			}
		}
	}
	return nil
}

// settle ends those of a bundle's stories whose fates are final. It fails if the wallet has too few nodes ever to end one.
func (w *Wallet) settle(ctx context.Context, b Bundle, stories []Story) (err error) {
	var open []int
	var bodies []item.Body
	for i, s := range stories {
		if !s.Final {
			open, bodies = append(open, i), append(bodies, b.Bodies[i])
		}
	}
	fates, _ := w.Fates(ctx, About(bodies...)) // the stories stay as they are, and the caller asks again
	for i, f := range fates {
		switch s := &stories[open[i]]; {
		case f.Final && f.State == StateIncluded:
			s.State, s.Final, s.Height, s.Replicated = StateIncluded, true, f.Height, true
		case f.Final && f.State == StateNever:
			s.State, s.Final, s.Replicated = StateExpired, true, false
		case f.TooFewNodes && lifeLeft(bodies[i]) < 0:
			err = errUnconfirmed
		}
	}
	return err
}
