// Package relation tests a proof system against what the protocol needs of one: that it
// proves what is true, that its proofs verify for nothing else, and that it refuses each forgery.
//
// It can show that a prover is wrong, and not that a proof system is sound: a
// forger would not ask this prover's leave.
package relation

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// An Outcome is how one case went.
type Outcome struct {
	Case string
	Took time.Duration
	Err  error // nil if the system did as it must
}

// A trial is a case. What it runs must succeed if it is true, and get a verdict if not.
type trial struct {
	name string
	run  func(*world) error
}

// Check runs every case. The keys are of two relays in one shard, for whom it signs segments of a tick long past.
func Check(system proof.System, g *genesis.Genesis, keys [2]genesis.Key) (iter.Seq[Outcome], error) {
	return CheckAs(item.NewKey([32]byte{1}), system, g, keys)
}

// CheckAs is Check with a sender of any scheme.
func CheckAs(sender item.Signer, system proof.System, g *genesis.Genesis, keys [2]genesis.Key) (iter.Seq[Outcome], error) {
	w, err := newWorld(sender, system, g, keys)
	if err != nil {
		return nil, err
	}
	return func(yield func(Outcome) bool) {
		for _, t := range truths {
			if o := w.try("proves "+t.name, t, false); !yield(o) || o.Err != nil {
				return // later cases are made of what this one proves
			}
		}
		for _, t := range falsehoods() {
			if !yield(w.try("refuses "+t.name, t, true)) {
				return
			}
		}
		yield(w.try("proves "+ordersItems.name, ordersItems, false)) // last, since only wallets that pay orders need it
	}, nil
}

func (w *world) try(name string, t trial, wantVerdict bool) Outcome {
	began := time.Now()
	w.err = nil
	err := t.run(w)
	o := Outcome{Case: name, Took: time.Since(began), Err: cmp.Or(w.err, err)}
	switch {
	case !wantVerdict || w.err != nil:
	case err == nil:
		o.Err = errors.New("it was accepted")
	case proof.Invalid(err):
		o.Err = nil
	default:
		o.Err = fmt.Errorf("it failed, and gave no verdict: %w", err)
	}
	return o
}

// tick is early in 1970, so nothing that is proven here is of use on a live network.
const tick set.Tick = 1000

// world is a tick at one relay: its last aggregate, a peer's, a new segment, and one that is dropped.
type world struct {
	proof.System
	g       *genesis.Genesis
	network item.Network
	sender  item.Signer
	relays  [2]relay
	err     error // the first in preparing a case

	parts                            map[item.ID]proof.Part
	dropped, kept, old, young, fresh *set.Segment
	ours, theirs, next               proof.Aggregate
}

type relay struct {
	genesis.Seat
	sign proof.Signer
}

func newWorld(sender item.Signer, system proof.System, g *genesis.Genesis, keys [2]genesis.Key) (*world, error) {
	w := &world{System: system, g: g, network: g.Network(), sender: sender, parts: map[item.ID]proof.Part{}}
	for i, key := range keys {
		n, listed := g.Find(key.Signer().Public().Hash())
		if !listed || !g.IsRelay(n) {
			return nil, fmt.Errorf("key %d is no relay's", i+1)
		}
		w.relays[i] = relay{g.Seat(n), proof.NewSigner(w.network, key)}
	}
	if a, b := w.relays[0], w.relays[1]; a.Shard != b.Shard || a.Origin == b.Origin {
		return nil, errors.New("the keys must be of two relays in one shard")
	}
	w.dropped, w.kept = w.segment(0, tick-2, 1), w.segment(0, tick-1, 2)
	w.old, w.young = w.segment(1, tick-3, 3), w.segment(1, tick-1, 4, 5)
	w.fresh = w.segment(0, tick, 6, 7)
	return w, nil
}

// must is for constructors whose arguments are fixed here.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func of(segments ...*set.Segment) set.Set { return must(set.Of(segments...)) }

func (w *world) now() item.Time { return w.g.Tick().Start(tick) }

func (w *world) bodyUntil(nonce int, expiry item.Time) item.Body {
	return must(item.Item{Kind: item.Transaction, Network: w.network, Expiry: expiry, Sender: w.sender.Sender(), Nonce: uint64(nonce)}.Encode())
}

func (w *world) body(nonce int) item.Body { return w.bodyUntil(nonce, w.now().Add(time.Minute)) }

func (w *world) cell(relay int, t set.Tick) set.Name {
	return set.Name{Tick: t, Shard: w.relays[relay].Shard, Origin: w.relays[relay].Origin}
}

func (w *world) segment(relay int, t set.Tick, nonces ...int) *set.Segment {
	var bodies []byte
	for _, nonce := range nonces {
		bodies = append(bodies, w.body(nonce)...)
	}
	var links []set.Link
	if w.g.Ordered {
		links = append(links, set.NewLink(t, t-1, w.now(), w.g.Tick()))
	}
	return must(set.NewSegment(w.cell(relay, t), 0, bodies, links...))
}

// prepared notes the error of a step that leads up to a case.
func (w *world) prepared(err error) {
	if err != nil && w.err == nil {
		w.err = fmt.Errorf("on the way to it: %w", err)
	}
}

func (w *world) sign(body item.Body) item.Signed {
	signed, err := item.Sign(w.sender, body)
	w.prepared(err)
	return signed
}

func (w *world) part(body item.Body) proof.Part {
	if _, proven := w.parts[body.ID()]; !proven {
		p, err := w.ProveItem(w.sign(body))
		w.prepared(err)
		w.parts[body.ID()] = proof.Part{IDs: []item.ID{body.ID()}, Proof: p}
	}
	return w.parts[body.ID()]
}

func (w *world) bundle(parts ...proof.Part) proof.Part {
	bundle, err := w.Bundle(parts)
	w.prepared(err)
	return bundle
}

// own is a segment with its items' proofs, as a relay signed it.
func (w *world) own(relay int, s *set.Segment) *proof.Own {
	own := &proof.Own{Segment: s, Signature: w.relays[relay].sign(s)}
	for _, body := range s.Items() {
		own.Parts = append(own.Parts, w.part(body))
	}
	return own
}

// prove folds, and checks the proof.
func (w *world) prove(f proof.Fold) (a proof.Aggregate, err error) {
	a = proof.Aggregate{Set: f.Output, Cutoff: f.Cutoff}
	if a.Proof, err = w.Fold(f); err == nil {
		err = w.Verify(a.Statement(), a.Proof)
	}
	return a, err
}

// column proves two of a relay's segments.
func (w *world) column(relay int, first, second *set.Segment) (proof.Aggregate, error) {
	a, err := w.prove(proof.Fold{Own: w.own(relay, first), Output: of(first), Cutoff: w.now()})
	if err != nil {
		return a, err
	}
	return w.prove(proof.Fold{Inputs: []proof.Input{a.Input()}, Own: w.own(relay, second), Output: of(first, second), Cutoff: w.now()})
}

// ticked is the honest fold, with the given new segment.
func (w *world) ticked(own *proof.Own) proof.Fold {
	return proof.Fold{
		Inputs: []proof.Input{w.ours.Input(), w.theirs.Input()}, Own: own,
		Output: of(w.old, w.kept, w.young, own.Segment), Cutoff: w.now() + 1,
	}
}
