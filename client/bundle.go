package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// maxAsking is how many items' stories a wallet asks for at once.
const maxAsking = 16

// A Bundle is items under one proof. A relay takes all of them or none, and keeps them in order.
type Bundle struct {
	Bodies []item.Body
	Proof  proof.Proof
	// After, unless it is zero, is an item that a wallet must not let this bundle overtake: see [Node.After].
	After item.ID
}

// Stories is a relay's answer to a bundle.
type Stories struct {
	Items []Story `json:"items"` // in the bundle's order
	Halt  *Halt   `json:"halt,omitempty"`
}

// WriteTo writes the body of the request that submits the bundle.
func (b Bundle) WriteTo(w io.Writer) (int64, error) {
	return (&net.Buffers{slices.Concat(b.Bodies...), b.Proof}).WriteTo(w)
}

func (b Bundle) lifeLeft() time.Duration {
	left := time.Duration(math.MaxInt64)
	for _, body := range b.Bodies {
		left = min(left, lifeLeft(body))
	}
	return left
}

// untold returns the stories of items of which no relay has told.
func (b Bundle) untold() []Story {
	stories := make([]Story, len(b.Bodies))
	for i, body := range b.Bodies {
		stories[i] = Story{ID: body.ID(), State: StateUndecided, Expiry: body.Expiry()}
	}
	return stories
}

// SubmitBundle is [Node.Submit] for the items of a [Bundle]. It returns their stories, in order.
func (n *Node) SubmitBundle(ctx context.Context, bodies []item.Body, proof []byte) ([]Story, error) {
	query := url.Values{"items": {strconv.Itoa(len(bodies))}}
	answer, err := decode[Stories](len(bodies))(n.upload(ctx, "/v1/bundles", query, slices.Concat(bodies...), proof))
	if err == nil && !slices.EqualFunc(answer.Items, bodies, func(s Story, body item.Body) bool { return s.ID == body.ID() }) {
		return nil, errors.New("the answer to /v1/bundles is not the stories of these items, so it is not a relay's")
	}
	for i := range answer.Items {
		if !answer.Items[i].Final {
			answer.Items[i].Halt = answer.Halt
		}
	}
	return answer.Items, err
}

// Fold puts proven items, of any senders, under one proof. That is the work that a relay would
// otherwise do for them: 5 ms of a core for each item with the rated prover. It uses all the cores.
// An item that is given twice is a *[RepeatError].
func (w *Wallet) Fold(items ...Submission) (Bundle, error) {
	if most := w.genesis.MaxBundle(); len(items) == 0 || len(items) > most {
		return Bundle{}, fmt.Errorf("a bundle on this network has 1 to %d items, and not %d", most, len(items))
	}
	bodies, parts := make([]item.Body, len(items)), make([]proof.Part, len(items))
	for i, s := range items {
		bodies[i], parts[i] = s.Body, proof.Part{IDs: []item.ID{s.Body.ID()}, Proof: s.Proof}
	}
	if err := checkDistinct(Bundle{Bodies: bodies}); err != nil {
		return Bundle{}, err
	}
	whole, err := proof.BundleAll(w.prover, parts)
	return Bundle{Bodies: bodies, Proof: whole.Proof}, err
}

// A BundleReceipt is a [Receipt] for each item of a bundle.
type BundleReceipt struct {
	Bundle
	Relay   *Node
	Stories []Story // in the bundle's order
}

// WaitBundle is [Wallet.Wait] for each item of a bundle, and returns their stories in order. Items may end differently,
// since each has its own expiry: ErrExpired means that every story is final, and that at least one is expired.
func (w *Wallet) WaitBundle(ctx context.Context, r BundleReceipt) ([]Story, error) {
	return w.follow(ctx, r, nil)
}

// refresh brings up to date the stories that are not done, and reports whether all then are.
// A bundle's items travel together, so it asks for the others only once the first is done.
func refresh(ctx context.Context, relays []*Node, stories []Story, done func(Story) bool) bool {
	update := func(i int) {
		if news, ok := ask(ctx, relays, stories[i].ID); ok {
			stories[i] = news
		}
	}
	waits := func(s Story) bool { return !done(s) }
	if first := slices.IndexFunc(stories, waits); first >= 0 {
		if update(first); waits(stories[first]) {
			return false
		}
	}
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i := range stories {
		if waits(stories[i]) {
			asking.Go(func() error { update(i); return nil })
		}
	}
	_ = asking.Wait() // none fails
	return !slices.ContainsFunc(stories, waits)
}
