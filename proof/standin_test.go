package proof_test

import (
	"bytes"
	"compress/flate"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const tick = fixture.Tick

var (
	network = fixture.NewNetwork(4, "free")
	// elsewhere has the same setup secret and the same first four keys.
	elsewhere = fixture.NewNetwork(5, "free")
)

func of(segments ...*set.Segment) set.Set { return fixture.Must(set.Of(segments...)) }

func flipped(p proof.Proof, at int) proof.Proof {
	p = slices.Clone(p)
	p[at] ^= 1
	return p
}

func TestAnItemIsProvenOnlyWithItsSignature(t *testing.T) {
	unsigned := network.Sender.Sign(network.Body(1))
	unsigned.Body = network.Body(2)
	if _, err := network.Prover.ProveItem(unsigned); !errors.Is(err, item.ErrBadSignature) {
		t.Errorf("another body's signature: %v", err)
	}
	if _, err := network.Prover.ProveItem(network.Sender.Sign(elsewhere.Body(1))); !errors.Is(err, proof.ErrOtherNetwork) {
		t.Errorf("another network's item: %v", err)
	}
}

func TestAProofIsBoundToItsStatementAndNetwork(t *testing.T) {
	id, part := network.Body(1).ID(), network.Part(network.Body(1))
	a := network.Aggregate(network.Segment(tick, 0, 1))
	st, prover := a.Statement(), network.Prover
	if err := errors.Join(prover.VerifyItem(id, part.Proof), prover.Verify(st, a.Proof)); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"another item":                prover.VerifyItem(network.Body(2).ID(), part.Proof),
		"an item on another network":  elsewhere.Prover.VerifyItem(id, part.Proof),
		"an aggregate for an item":    prover.VerifyItem(st.Root, a.Proof),
		"an item's proof for a set":   prover.Verify(set.Statement{Root: id}, part.Proof),
		"another cutoff":              prover.Verify(a.Set.Statement(a.Cutoff-1), a.Proof),
		"another set":                 prover.Verify(of().Statement(a.Cutoff), a.Proof),
		"a set on another network":    elsewhere.Prover.Verify(st, a.Proof),
		"no proof":                    prover.Verify(st, nil),
		"a short proof":               prover.Verify(st, a.Proof[:proof.Size-4096]),
		"a long proof":                prover.Verify(st, append(slices.Clone(a.Proof), 0)),
		"a proof's last byte changed": prover.Verify(st, flipped(a.Proof, proof.Size-1)),
	} {
		if !errors.Is(err, proof.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for at := 0; at < proof.Size; at += 509 {
		if prover.Verify(st, flipped(a.Proof, at)) == nil {
			t.Fatalf("byte %d of a proof is not checked", at)
		}
	}
}

func TestAProofDoesNotCompress(t *testing.T) {
	var packed bytes.Buffer
	w := fixture.Must(flate.NewWriter(&packed, flate.BestCompression))
	fixture.Must(w.Write(network.Aggregate().Proof))
	if err := w.Close(); err != nil || packed.Len() < proof.Size {
		t.Errorf("it packs into %d bytes, %v", packed.Len(), err)
	}
}

// A tick at relay 0: its last aggregate, a peer's, a new segment, and one dropped.
var (
	dropped, kept = network.Segment(tick-2, 0, 1), network.Segment(tick-1, 0, 2)
	old, young    = network.Segment(tick-3, 2, 3), network.Segment(tick-1, 1, 4, 5)
	fresh         = network.Segment(tick, 0, 6, 7)
)

func honestFold() proof.Fold {
	return proof.Fold{
		Inputs: []proof.Input{network.Aggregate(dropped, kept).Input(), network.Aggregate(old, young).Input()},
		Own:    network.Own(fresh),
		Output: of(old, kept, young, fresh),
		Cutoff: fixture.Now + 500,
	}
}

// withOwn swaps the new segment in the witness and in the output.
func withOwn(f *proof.Fold, s *set.Segment) {
	f.Own.Segment, f.Output = s, of(old, kept, young, s)
}

var forgeries = map[string]struct {
	attempt func(*proof.Fold)
	want    error
}{
	"a bad input proof":        {func(f *proof.Fold) { f.Inputs[1].Proof = flipped(f.Inputs[1].Proof, 7) }, proof.ErrInvalid},
	"another input's proof":    {func(f *proof.Fold) { f.Inputs[1].Proof = f.Inputs[0].Proof }, proof.ErrInvalid},
	"a bad input that is idle": {func(f *proof.Fold) { f.Inputs = append(f.Inputs, proof.Input{}) }, proof.ErrInvalid},
	"a bad item proof":         {func(f *proof.Fold) { f.Own.Parts[1].Proof = f.Own.Parts[0].Proof }, proof.ErrInvalid},
	"no item proofs":           {func(f *proof.Fold) { f.Own.Parts = nil }, proof.ErrInvalid},
	"an item with no proof":    {func(f *proof.Fold) { f.Own.Parts = f.Own.Parts[:1] }, proof.ErrUnproven},
	"a swapped new body":       {func(f *proof.Fold) { withOwn(f, network.Segment(tick, 0, 6, 99)) }, proof.ErrUnproven},
	"a swapped peer's body": {func(f *proof.Fold) {
		f.Output = of(old, kept, network.Segment(tick-1, 1, 4, 99), fresh)
	}, proof.ErrUnproven},
	"a segment that is in no input": {func(f *proof.Fold) {
		f.Output = of(old, kept, young, fresh, network.Segment(tick-1, 3, 99))
	}, proof.ErrUnproven},
	"a row that is in no input": {func(f *proof.Fold) {
		f.Output = of(old, kept, young, fresh, network.Segment(tick-9, 0, 99))
	}, proof.ErrUnproven},
	"a segment moved to another column": {func(f *proof.Fold) {
		f.Output = of(old, kept, set.Stub(set.Name{Tick: tick - 1, Origin: 3}, young.Digest()), fresh)
	}, proof.ErrUnproven},
	"a segment from a row that is not opened": {func(f *proof.Fold) { f.Inputs[1].Open = of(old) }, proof.ErrUnproven},
	"an opening with a segment added": {func(f *proof.Fold) {
		extra := network.Segment(tick-1, 3, 99)
		f.Inputs[1].Open, f.Output = of(young, extra), of(young, extra)
	}, proof.ErrInvalid},
	"a head added to an input": {func(f *proof.Fold) {
		f.Output = of(network.Segment(tick+1, 3, 99))
		f.Inputs[1].Heads = append(f.Inputs[1].Heads, f.Output.Heads()...)
	}, proof.ErrInvalid},
	"another origin's column": {func(f *proof.Fold) { withOwn(f, network.Segment(tick, 1, 6, 7)) }, proof.ErrNotOrigin},
	"a builder's column": {func(f *proof.Fold) {
		withOwn(f, network.Segment(tick, 4, 6, 7))
		f.Own.Signature = proof.NewSigner(network.ID, fixture.Key(4))(f.Own.Segment)
	}, proof.ErrNotOrigin},
	"no signature": {func(f *proof.Fold) { f.Own.Signature = proof.Signature{} }, proof.ErrNotOrigin},
	"the origin's signature of another segment": {func(f *proof.Fold) {
		f.Own.Signature = network.Own(network.Segment(tick+1, 0, 6, 7)).Signature
	}, proof.ErrNotOrigin},
	"the origin's signature for another network": {func(f *proof.Fold) {
		f.Own.Signature = proof.NewSigner(elsewhere.ID, fixture.Key(0))(f.Own.Segment)
	}, proof.ErrNotOrigin},
	"the origin's key with another's signature": {func(f *proof.Fold) {
		f.Own.Signature.Bytes = proof.NewSigner(network.ID, fixture.Key(1))(f.Own.Segment).Bytes
	}, proof.ErrNotOrigin},
	"another network's aggregate": {func(f *proof.Fold) {
		foreign := elsewhere.Aggregate(elsewhere.Segment(tick-1, 1, 4))
		f.Inputs, f.Output = []proof.Input{foreign.Input()}, foreign.Set
	}, proof.ErrInvalid},
	"another network's item": {func(f *proof.Fold) {
		f.Own = elsewhere.Own(elsewhere.Segment(tick, 0, 6))
		withOwn(f, f.Own.Segment)
	}, proof.ErrInvalid},
	"a segment above the ceiling": {func(f *proof.Fold) {
		n := network.Genesis.SegmentCeiling() + 1
		f.Own.Parts = slices.Repeat(f.Own.Parts[:1], n)
		withOwn(f, network.Segment(tick, 0, slices.Repeat([]int{6}, n)...))
	}, proof.ErrCeiling},
	"a segment that outlives its row": {func(f *proof.Fold) {
		f.Own = network.Own(network.Segment(tick, 0, 6, longestLived+1))
		withOwn(f, f.Own.Segment)
	}, proof.ErrHorizon},
	"a stub that hides its expiry": {func(f *proof.Fold) {
		f.Own = network.Own(network.Segment(tick, 0, 6, longestLived+1))
		withOwn(f, set.Stub(f.Own.Segment.Name(), f.Own.Segment.Digest()))
	}, proof.ErrUnproven},
}

// longestLived is the nonce of the fixture's item that expires at the horizon of its tick.
const longestLived = 61_000

func TestASegmentMayLiveUntilItsHorizon(t *testing.T) {
	f := honestFold()
	f.Own = network.Own(network.Segment(tick, 0, longestLived))
	withOwn(&f, f.Own.Segment)
	if _, err := network.Prover.Fold(f); err != nil {
		t.Error(err)
	}
}

func TestAFoldProvesNothingFalse(t *testing.T) {
	honest := honestFold()
	p, err := network.Prover.Fold(honest)
	if err != nil || network.Prover.Verify(honest.Output.Statement(honest.Cutoff), p) != nil {
		t.Fatalf("the honest fold gave no good proof: %v", err)
	}
	for name, forgery := range forgeries {
		t.Run(name, func(t *testing.T) {
			f := honestFold()
			forgery.attempt(&f)
			if p, err := network.Prover.Fold(f); p != nil || !errors.Is(err, forgery.want) {
				t.Errorf("got %d bytes and %v, want %v", len(p), err, forgery.want)
			}
		})
	}
}

func TestAFoldSucceedsExactlyWhenItsOutputComesFromItsInputs(t *testing.T) {
	var universe []*set.Segment // two rivals for each of six cells
	for i := range 12 {
		universe = append(universe, network.Segment(tick+set.Tick(i%2), i/2%3, i))
	}
	some := func(t *rapid.T, from []*set.Segment) []*set.Segment {
		return slices.Collect(of(rapid.SliceOfN(rapid.SampledFrom(from), 1, 5).Draw(t, "segments")...).Segments())
	}
	rapid.Check(t, func(t *rapid.T) {
		first, second := some(t, universe), some(t, universe)
		held := slices.Concat(first, second)
		output := some(t, append(held, rapid.SampledFrom(universe).Draw(t, "stranger")))
		want := !slices.ContainsFunc(output, func(s *set.Segment) bool { return !slices.Contains(held, s) })
		for i, s := range output { // equal segments need not be one value
			output[i] = set.Stub(s.Name(), s.Digest())
		}
		_, err := network.Prover.Fold(proof.Fold{
			Inputs: []proof.Input{network.Aggregate(first...).Input(), network.Aggregate(second...).Input()},
			Output: of(output...),
		})
		if (err == nil) != want {
			t.Fatalf("got %v; the output comes from the inputs: %t", err, want)
		}
	})
}

func TestABundleStandsForItsItemsInOrder(t *testing.T) {
	f := honestFold()
	if _, err := network.Prover.Bundle([]proof.Part{f.Own.Parts[0], {IDs: f.Own.Parts[1].IDs}}); !errors.Is(err, proof.ErrInvalid) {
		t.Errorf("a bundle with an unproven item: %v", err)
	}
	bundle := fixture.Must(network.Prover.Bundle(f.Own.Parts))
	f.Own.Parts = []proof.Part{bundle}
	if _, err := network.Prover.Fold(f); err != nil {
		t.Errorf("folding a bundle: %v", err)
	}
	bundle.IDs[1] = network.Body(99).ID()
	withOwn(&f, network.Segment(tick, 0, 6, 99))
	if _, err := network.Prover.Fold(f); !errors.Is(err, proof.ErrInvalid) {
		t.Errorf("a bundle with an item swapped: %v", err)
	}
}
