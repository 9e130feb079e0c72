package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
)

// A Question names an item. Nobody can check an expiry against an ID, so take both from the item, as [About] does.
type Question struct {
	ID     item.ID   `json:"id"`
	Expiry item.Time `json:"expiry_ms,omitempty"` // without it, an item that is not found stays unseen
}

// About returns the questions about some items.
func About(bodies ...item.Body) []Question {
	questions := make([]Question, len(bodies))
	for i, body := range bodies {
		questions[i] = Question{body.ID(), body.Expiry()}
	}
	return questions
}

// A Fate is what has become of an item.
type Fate struct {
	ID       item.ID   `json:"id"`
	State    State     `json:"state"`
	Final    bool      `json:"final"`     // it is included, or never will be
	Expiry   item.Time `json:"expiry_ms"` // the item's own if it was found, and otherwise the question's
	Height   uint64    `json:"height,omitempty"`
	Evidence string    `json:"evidence,omitempty"` // the path that [Node.Inclusion] fetches
}

// Fates is a node's answer to some questions.
type Fates struct {
	Items []Fate `json:"items"` // in their order
}

// Fates asks any node about any items, whichever relay took them or if none did. It makes one request for each 1,000.
func (n *Node) Fates(ctx context.Context, questions []Question) (fates []Fate, _ error) {
	for some := range slices.Chunk(questions, item.MaxBundle) {
		answer, err := decode[Fates](n.postJSON(ctx, "/v1/fates", map[string][]Question{"items": some}))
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
	return FatesAtAny(ctx, slices.Concat(w.relays[first:], w.relays[:first]), questions)
}

// FatesAtAny is [Node.Fates] at one node after another, until every question is answered or every node has failed.
func FatesAtAny(ctx context.Context, nodes []*Node, questions []Question) (fates []Fate, _ error) {
	failure := errors.New("there is no node to ask")
	for len(fates) < len(questions) {
		if len(nodes) == 0 {
			return nil, failure
		}
		ctx, cancel := context.WithTimeout(ctx, answerWithin+uploadTime)
		some, err := nodes[0].Fates(ctx, questions[len(fates):min(len(questions), len(fates)+item.MaxBundle)])
		cancel()
		if fates = append(fates, some...); err != nil {
			failure, nodes = fmt.Errorf("node %s: %w", nodes[0].URL(), err), nodes[1:]
		}
	}
	return fates, nil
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
