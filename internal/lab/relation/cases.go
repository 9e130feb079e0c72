package relation

import (
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func errorOf[T any](_ T, err error) error { return err }

// truths are in order: each may use what those before it have proven.
var truths = []trial{
	{"a signed item", func(w *world) error { return w.VerifyItem(w.body(1).ID(), w.part(w.body(1)).Proof) }},
	{"a client's bundle", func(w *world) error { return w.verifyBundleAs(1, 2, 3) }},
	{"the empty set", func(w *world) error { return errorOf(w.prove(proof.Fold{})) }},
	{"a new segment, and then another", func(w *world) (err error) { w.ours, err = w.column(0, w.dropped, w.kept); return err }},
	{"another origin's", func(w *world) (err error) { w.theirs, err = w.column(1, w.old, w.young); return err }},
	{"a tick: one row copied, one merged, one new and one dropped", func(w *world) (err error) {
		w.next, err = w.prove(w.ticked(w.own(0, w.fresh)))
		return err
	}},
	{"a row less one segment, at an earlier cutoff", func(w *world) error {
		return errorOf(w.prove(proof.Fold{Inputs: []proof.Input{w.next.Input()}, Output: of(w.young)}))
	}},
	{"the same input twice, and one that is idle", func(w *world) error {
		return errorOf(w.prove(proof.Fold{Inputs: []proof.Input{w.ours.Input(), w.ours.Input(), w.theirs.Input()}, Output: w.ours.Set}))
	}},
	{"a segment at the ceiling, from bundles of bundles", func(w *world) error { return errorOf(w.prove(w.ticked(w.full(0)))) }},
	{"an item that expires at its row's horizon", func(w *world) error { return errorOf(w.prove(w.ticked(w.lasting(0)))) }},
	{"an item of another origin's segment, taken into a new one", func(w *world) error { return errorOf(w.prove(w.ticked(w.salvaged(5)))) }},
	{"a bundle of an earlier segment's items and a new one", func(w *world) error {
		own := w.own(0, w.segment(0, tick, 4, 5, 6))
		own.Parts = []proof.Part{w.bundle(w.theirs.Input().Excerpt(w.young), own.Parts[2])}
		return errorOf(w.prove(w.ticked(own)))
	}},
}

// verifyBundleAs checks the proof of a bundle of items 1, 2 and 3 as that of some items.
func (w *world) verifyBundleAs(nonces ...int) error {
	bundle := w.bundle(w.part(w.body(1)), w.bundle(w.part(w.body(2)), w.part(w.body(3))))
	return proof.VerifyItems(w.System, w.segment(0, tick, nonces...).IDs(), bundle.Proof)
}

// salvaged is a segment of items that are said to be in the other relay's youngest.
func (w *world) salvaged(nonces ...int) *proof.Own {
	own := w.own(0, w.segment(0, tick, nonces...))
	own.Parts = []proof.Part{w.theirs.Input().Excerpt(w.young)}
	own.Parts[0].IDs = own.Segment.IDs()
	return own
}

// full is a segment that is so many items over the ceiling. They are all one item.
func (w *world) full(over int) *proof.Own {
	items := w.g.SegmentCeiling() + over
	s := w.segment(0, tick, slices.Repeat([]int{6}, items)...)
	own := &proof.Own{Segment: s, Signature: w.relays[0].sign(s)}
	for part := w.part(w.body(6)); ; part = w.bundle(part, part) {
		if items%2 == 1 {
			own.Parts = append(own.Parts, part)
		}
		if items /= 2; items == 0 {
			return own
		}
	}
}

// lasting is a segment whose last item expires so many milliseconds over the horizon.
func (w *world) lasting(over item.Time) *proof.Own {
	bodies := slices.Concat(w.body(6), w.bodyUntil(7, w.g.Tick().Horizon(tick)+over))
	return w.own(0, must(set.NewSegment(w.cell(0, tick), 0, bodies)))
}

func flipped(b []byte, at int) []byte {
	b = slices.Clone(b)
	b[at] ^= 1
	return b
}

func falsehoods() []trial {
	all := slices.Concat(misuses, abusedOrders)
	for _, forgery := range forgeries {
		all = append(all, trial{"a fold with " + forgery.name, func(w *world) error {
			f := w.ticked(w.own(0, w.fresh))
			forgery.change(w, &f)
			return errorOf(w.Fold(f))
		}})
	}
	return all
}

// misuses are of items, bundles and finished proofs.
var misuses = []trial{
	{"an item with another's signature", func(w *world) error {
		signed := w.sign(w.body(1))
		signed.Body = w.body(2)
		return errorOf(w.ProveItem(signed))
	}},
	{"an item signed by one who is not its sender", func(w *world) error {
		anothers := w.body(1).Decode()
		anothers.Sender[0]++
		return errorOf(w.ProveItem(w.sign(must(anothers.Encode()))))
	}},
	{"an item for another network", func(w *world) error {
		foreign := w.body(1).Decode()
		foreign.Network[0]++
		return errorOf(w.ProveItem(w.sign(must(foreign.Encode()))))
	}},
	{"one item's proof for another", func(w *world) error { return w.VerifyItem(w.body(2).ID(), w.part(w.body(1)).Proof) }},
	{"a set's proof for an item", func(w *world) error { return w.VerifyItem(w.ours.Statement().Root, w.ours.Proof) }},
	{"an item's proof for a set", func(w *world) error { return w.Verify(set.Statement{Root: w.body(1).ID()}, w.part(w.body(1)).Proof) }},
	{"one set's proof for another", func(w *world) error { return w.Verify(w.theirs.Statement(), w.ours.Proof) }},
	{"a proof for another cutoff", func(w *world) error { return w.Verify(w.ours.Set.Statement(w.ours.Cutoff-1), w.ours.Proof) }},
	{"no proof", func(w *world) error { return w.Verify(w.ours.Statement(), nil) }},
	{"a proof of zeros", func(w *world) error { return w.Verify(w.ours.Statement(), make(proof.Proof, len(w.ours.Proof))) }},
	{"half a proof", func(w *world) error { return w.Verify(w.ours.Statement(), w.ours.Proof[:len(w.ours.Proof)/2]) }},
	{"a proof with a bit changed", func(w *world) error { return w.Verify(w.ours.Statement(), flipped(w.ours.Proof, len(w.ours.Proof)/2)) }},
	{"a bundle's proof for another order", func(w *world) error { return w.verifyBundleAs(2, 1, 3) }},
	{"a bundle's proof for one item more", func(w *world) error { return w.verifyBundleAs(1, 2, 3, 4) }},
	{"a bundle's proof for one item fewer", func(w *world) error { return w.verifyBundleAs(1, 2) }},
	{"a bundle's proof with an item replaced", func(w *world) error { return w.verifyBundleAs(1, 4, 3) }},
	{"a bundle of nothing", func(w *world) error { return errorOf(w.Bundle(nil)) }},
	{"a bundle with a bad part", func(w *world) error {
		good := w.part(w.body(1))
		return errorOf(w.Bundle([]proof.Part{good, {IDs: []item.ID{w.body(2).ID()}, Proof: good.Proof}}))
	}},
}

// forgeries each change one thing in the honest tick's witness.
var forgeries = []struct {
	name   string
	change func(*world, *proof.Fold)
}{
	{"a bad input", func(_ *world, f *proof.Fold) { f.Inputs[1].Proof = f.Inputs[0].Proof }},
	{"a bad input that is idle", func(w *world, f *proof.Fold) { f.Inputs = append(f.Inputs, proof.Input{Proof: w.ours.Proof}) }},
	{"an input at another cutoff", func(_ *world, f *proof.Fold) { f.Inputs[1].Cutoff++ }},
	{"a head added to an input", func(w *world, f *proof.Fold) {
		f.Output = of(w.segment(1, tick+1, 99))
		f.Inputs[1].Heads = append(f.Inputs[1].Heads, f.Output.Heads()...)
	}},
	{"an opening that is not the input's row", func(w *world, f *proof.Fold) {
		rival := w.segment(1, tick-1, 99)
		f.Inputs[1].Open, f.Output = of(rival), of(w.kept, rival)
	}},
	{"a segment from a row that is not opened", func(w *world, f *proof.Fold) { f.Inputs[1].Open = of(w.old) }},
	{"a peer's segment with an item swapped", func(w *world, f *proof.Fold) { f.Output = of(w.kept, w.segment(1, tick-1, 4, 99)) }},
	{"a segment that is in no input", func(w *world, f *proof.Fold) { f.Output = of(w.dropped, w.segment(1, tick-2, 99)) }},
	{"a segment moved to another column", func(w *world, f *proof.Fold) { f.Output = of(set.Stub(w.cell(0, tick-1), w.young.Digest())) }},
	{"a segment moved to another row", func(w *world, f *proof.Fold) { f.Output = of(set.Stub(w.cell(1, tick-2), w.young.Digest())) }},
	{"a built row that is in no input", func(w *world, f *proof.Fold) { f.Output = of(w.segment(1, tick-9, 99)) }},
	{"a copied row that is in no input", func(w *world, f *proof.Fold) { f.Copied = of(w.segment(1, tick-9, 99)).Heads() }},
	{"a row that is both copied and built", func(w *world, f *proof.Fold) { f.Copied = of(w.kept).Heads() }},
	{"a row that is copied twice", func(w *world, f *proof.Fold) { f.Copied = of(w.old).Heads() }},

	{"a bad item proof", func(_ *world, f *proof.Fold) { f.Own.Parts[1].Proof = f.Own.Parts[0].Proof }},
	{"no item proofs", func(_ *world, f *proof.Fold) { f.Own.Parts = nil }},
	{"an item that has no proof", func(_ *world, f *proof.Fold) { f.Own.Parts = f.Own.Parts[:1] }},
	{"the items' proofs in another order", func(_ *world, f *proof.Fold) { slices.Reverse(f.Own.Parts) }},
	{"a bundle that is said to have other items", func(w *world, f *proof.Fold) {
		f.Own.Parts = []proof.Part{{IDs: w.fresh.IDs(), Proof: w.bundle(f.Own.Parts[0], f.Own.Parts[0]).Proof}}
	}},
	{"another new segment in the output", func(w *world, f *proof.Fold) { f.Output = of(w.segment(0, tick, 6, 99)) }},
	{"a segment above the ceiling", func(w *world, f *proof.Fold) { *f = w.ticked(w.full(1)) }},
	{"an item that outlives its row's horizon", func(w *world, f *proof.Fold) { *f = w.ticked(w.lasting(1)) }},

	{"an item that its source lacks", func(w *world, f *proof.Fold) { *f = w.ticked(w.salvaged(99)) }},
	{"an item that is taken twice from its source", func(w *world, f *proof.Fold) { *f = w.ticked(w.salvaged(5, 5)) }},
	{"a source that is said to have other items", func(w *world, f *proof.Fold) {
		*f = w.ticked(w.salvaged(99))
		f.Own.Parts[0].From.IDs = f.Own.Segment.IDs()
	}},
	{"a source whose row is not in its statement", func(w *world, f *proof.Fold) {
		*f = w.ticked(w.salvaged(99))
		in, forged := w.theirs.Input(), w.segment(1, tick-1, 99)
		in.Open = of(forged)
		f.Own.Parts[0] = in.Excerpt(forged)
	}},
	{"a source under a bad proof", func(w *world, f *proof.Fold) {
		*f = w.ticked(w.salvaged(5))
		f.Own.Parts[0].Proof = w.ours.Proof
	}},

	{"no signature", func(_ *world, f *proof.Fold) { f.Own.Signature = proof.Signature{} }},
	{"a signature with a bit changed", func(_ *world, f *proof.Fold) { f.Own.Signature.Bytes = flipped(f.Own.Signature.Bytes, 99) }},
	{"the signature of another segment", func(w *world, f *proof.Fold) { f.Own.Signature = w.relays[0].sign(w.kept) }},
	{"a segment in another relay's column", func(w *world, f *proof.Fold) { *f = w.ticked(w.own(1, w.fresh)) }},
	{"a column that is no relay's", func(w *world, f *proof.Fold) {
		name := set.Name{Tick: tick, Shard: w.g.ShardCount() % set.MaxShards, Origin: set.MaxOrigins - 1}
		*f = w.ticked(w.own(0, must(set.NewSegment(name, 0, w.body(6)))))
	}},
}
