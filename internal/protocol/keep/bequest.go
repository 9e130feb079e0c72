package keep

import (
	"errors"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder or a removed relay can put no item in a segment. So what it holds, and nobody else may
// carry, it bequeaths to relays that have seats, its heirs. They salvage the items (package relay).
//
// An heir has a bequest only in memory at first, and the giver can't see what comes of it. So while
// the items live, it reminds the same heirs in rounds. One that has not forgotten carries nothing twice.

const (
	// heirsNeeded is more than one liar.
	heirsNeeded = 2
	// bequestBytes is the most that one has in bodies and stubs, beyond its first segment.
	bequestBytes = 1 << 20
	// stubBytes is the most that a name and a digest take.
	stubBytes = 48
)

// MaxBequestBytes bounds an encoded one: its bodies and stubs, a proof, and heads and names for over an hour of rows.
func MaxBequestBytes(g *genesis.Genesis) int {
	return bequestBytes + g.SegmentCeiling()*item.MaxSize + len(g.Relays)*stubBytes + g.ProofSizes().Most + 1<<20
}

// A Bequest is an aggregate with some rows of one shard open. It hands on the segments in those that are whole.
type Bequest struct{ proof.Input }

// A Lot is whole segments, whose rows are open under one proof.
type Lot struct {
	Under    proof.Input
	Segments []*set.Segment
}

// Lots returns the kept segments that a test picks, from the oldest copy.
func (k *Keeper) Lots(picks func(*set.Segment) bool) (lots []Lot) {
	for _, h := range k.copies {
		lot := Lot{Under: h.Input}
		for _, s := range h.Segments {
			if have := k.byName[s.Name()]; have != nil && have.in == h && picks(s) {
				lot.Segments = append(lot.Segments, s)
			}
		}
		if lot.Segments != nil {
			lots = append(lots, lot)
		}
	}
	return lots
}

// A Will knows which heirs have taken each segment, by its digest.
type Will struct {
	heirs      map[item.Hash][]genesis.Node
	unreminded map[item.Hash][]genesis.Node // in this round
}

// Owed lists the shards in which some lots still lack heirs. It forgets the segments that are in none.
func (w *Will) Owed(lots []Lot) (shards []int) {
	heirs := map[item.Hash][]genesis.Node{}
	for _, lot := range lots {
		for _, s := range lot.Segments {
			if heirs[s.Digest()] = w.heirs[s.Digest()]; len(heirs[s.Digest()]) < heirsNeeded && !slices.Contains(shards, s.Name().Shard) {
				shards = append(shards, s.Name().Shard)
			}
		}
	}
	w.heirs = heirs
	return shards
}

// Draw returns what a relay of some shard should be offered of the first lot that has anything for it.
func (w *Will) Draw(lots []Lot, heir genesis.Node, shard int) (_ Bequest, ok bool) {
	return draw(lots, func(s *set.Segment) bool {
		heirs := w.heirs[s.Digest()]
		return s.Name().Shard == shard && len(heirs) < heirsNeeded && !slices.Contains(heirs, heir)
	})
}

// Remind returns the next heir of a round, and some of what that has taken. At the round's end it returns none, and begins another.
func (w *Will) Remind(lots []Lot) (heir genesis.Node, _ Bequest, ok bool) {
	for _, lot := range lots {
		for _, first := range lot.Segments {
			if heirs := w.unreminded[first.Digest()]; len(heirs) > 0 {
				return heirs[0], w.reminder(lot, heirs[0]), true
			}
		}
	}
	w.unreminded = make(map[item.Hash][]genesis.Node, len(w.heirs))
	for digest, heirs := range w.heirs {
		w.unreminded[digest] = slices.Clone(heirs)
	}
	return 0, Bequest{}, false
}

func (w *Will) reminder(lot Lot, heir genesis.Node) Bequest {
	b, _ := draw([]Lot{lot}, func(s *set.Segment) bool { return slices.Contains(w.unreminded[s.Digest()], heir) })
	for _, s := range b.Segments() {
		w.unreminded[s.Digest()] = slices.DeleteFunc(w.unreminded[s.Digest()], func(n genesis.Node) bool { return n == heir })
	}
	return b
}

// draw makes a bequest of the first lot in which a test picks any segment.
func draw(lots []Lot, picks func(*set.Segment) bool) (_ Bequest, ok bool) {
	for _, lot := range lots {
		var whole, stubs []*set.Segment
		bytes, opened := 0, map[set.RowID]bool{}
		for _, s := range lot.Segments {
			row := s.Name().Row()
			if !picks(s) || bytes+len(stubs)*stubBytes > bequestBytes {
				continue
			}
			if whole, bytes = append(whole, s), bytes+len(s.Bodies()); !opened[row] {
				opened[row], stubs = true, append(stubs, lot.Under.Open.Row(row).Stubs().Segments()...)
			}
		}
		if whole != nil {
			b := Bequest{lot.Under}
			b.Open, _ = set.Of(append(whole, stubs...)...) // they come from a set
			return b, true
		}
	}
	return Bequest{}, false
}

// Bequeathed notes that a relay has taken a bequest.
func (w *Will) Bequeathed(heir genesis.Node, b Bequest) {
	if w.heirs == nil {
		w.heirs = map[item.Hash][]genesis.Node{}
	}
	for _, s := range b.Segments() {
		w.heirs[s.Digest()] = append(w.heirs[s.Digest()], heir)
	}
}

// Segments lists those that it hands on.
func (b Bequest) Segments() []*set.Segment {
	return slices.DeleteFunc(slices.Collect(b.Open.Segments()), (*set.Segment).IsStub)
}

// Bytes encodes a bequest.
func (b Bequest) Bytes() []byte {
	w := codec.AppendTo(nil)
	w.Int(int64(b.Cutoff))
	w.Count(len(b.Heads))
	var last set.Tick
	for _, h := range b.Heads {
		w.Row(h.RowID, &last)
		w.Bytes(h.Root[:])
	}
	w.Segments(slices.Collect(b.Open.Segments()))
	w.Proof(b.Proof)
	return w.Buffer()
}

// OpenBequest decodes one, and checks that it opens only rows of one shard, under a valid proof.
func OpenBequest(encoded []byte, shard int, system proof.System) (b Bequest, err error) {
	r := codec.NewReader(encoded)
	b.Cutoff = item.Time(r.Int())
	var last set.Tick
	for range r.Count("heads", len(encoded), len(item.Hash{})) {
		b.Heads = append(b.Heads, set.Head{RowID: r.Row(&last, set.MaxShards), Root: r.Hash()})
	}
	segments := r.Segments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: math.MaxUint16, Bytes: len(encoded)})
	b.Proof = r.Proof()
	if err := r.Finish(); err != nil {
		return Bequest{}, err
	}
	if b.Open, err = set.Of(segments...); err != nil {
		return Bequest{}, err
	}
	if slices.ContainsFunc(b.Open.Rows(), func(r *set.Row) bool { return r.ID().Shard != shard || !slices.Contains(b.Heads, r.Head()) }) {
		return Bequest{}, errors.New("a row is not the shard's, or not under the proof")
	}
	return b, system.Verify(b.Statement(), b.Proof)
}
