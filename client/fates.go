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
	// StateNever means that no item with that ID and expiry is in the chain, or ever will be. It is safe to sign another.
	StateNever State = "never"
	// StatePruned means that a batch which builders no longer keep may include the item.
	StatePruned State = "pruned"
	// StateUnknown means that the node can't tell for now, though it has told of other items. Ask again, or ask another.
	StateUnknown State = "unknown"
)

// A Question names an item. An ID shows neither its item's expiry nor its network, so make questions with [About] if you have the items.
type Question struct {
	ID     item.ID   `json:"id"`
	Expiry item.Time `json:"expiry_ms,omitempty"` // without it, an item that is not found stays unseen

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

// phrase asks about the first item of each network by its body, which a node of another network rejects. The rest take a sixth of the bytes.
func phrase(questions []Question) []any {
	phrased, named := make([]any, len(questions)), map[item.Network]bool{}
	for i, q := range questions {
		phrased[i] = q
		if body := item.Body(q.body); len(body) > 0 && !named[body.Network()] {
			phrased[i], named[body.Network()] = map[string]string{"body": hex.EncodeToString(body)}, true
		}
	}
	return phrased
}

// credence ranks the answers that nodes may give to a question. Without the item, `never` may be another network's word, and any other answer goes before it.
func (q Question) credence(f Fate) int {
	if q.body == "" {
		return slices.Index([]State{StateNever, StateUnknown, StateUnseen, StatePruned, StatePending, StateIncluded}, f.State)
	}
	return slices.Index([]State{StatePruned, StateUnseen, StatePending, StateNever, StateIncluded}, f.State)
}

// answeredBy reports whether no other node need be asked.
func (q Question) answeredBy(f Fate) bool {
	return f.State != "" && f.State != StateUnknown && f.State != StatePruned && (f.State != StateNever || q.body != "")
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
}

// Fates is a node's answer to some questions.
type Fates struct {
	Items []Fate `json:"items"` // in their order
}

// Fates asks any node about any items, whichever relay took them or if none did. It makes one request for each 1,000.
func (n *Node) Fates(ctx context.Context, questions []Question) (fates []Fate, _ error) {
	for some := range slices.Chunk(questions, item.MaxBundle) {
		answer, err := decode[Fates](n.postJSON(ctx, "/v1/fates", map[string]any{"items": phrase(some)}))
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(answer.Items, some, func(f Fate, q Question) bool { return f.ID == q.ID }) {
			return nil, errors.New("the answer to /v1/fates is not about these items, so it is not a node's")
		}
		fates = append(fates, answer.Items...)
	}
	return fates, nil
}

// Fates is [FatesAtAny] of the wallet's relays. It begins with the one that accepted last.
func (w *Wallet) Fates(ctx context.Context, questions []Question) ([]Fate, error) {
	first := int(w.first.Load())
	return fatesAtAny(ctx, slices.Concat(w.relays[first:], w.relays[:first]), questions, cmp.Or(w.UploadTime, uploadTime))
}

// FatesAtAny is [Node.Fates] at one node after another, until every question is answered or every node has failed.
// It says pruned or unknown only if no node knows more. To a question that is not from [About], it says never only if every node that answers does.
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
	for i, q := range questions {
		if !q.answeredBy(fates[i]) {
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

// settle ends those of a bundle's stories whose fates are final.
func (w *Wallet) settle(ctx context.Context, b Bundle, stories []Story) {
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
		}
	}
}
