package bequest

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// leastHeirs is more than one liar.
const leastHeirs = 2

// A Lot is whole segments, whose rows are open under one proof.
type Lot struct {
	Under    proof.Input
	Segments []*set.Segment
}

// A Will knows which heirs have taken each of a removed node's segments, by its digest.
//
// An heir has a bequest only in memory at first. So while the items live, the giver reminds the same heirs in rounds, and
// replaces one that does not answer. One that has not forgotten carries nothing twice.
type Will struct {
	// Extra is how many heirs each segment needs beyond the least.
	Extra int

	heirs      map[item.Hash][]genesis.Node
	unreminded map[item.Hash][]genesis.Node // in this round
}

func (w *Will) lacksHeirs(s *set.Segment) bool { return len(w.heirs[s.Digest()]) < leastHeirs+w.Extra }

// Owed lists the shards in which some lots still lack heirs. It forgets the segments that are in none.
func (w *Will) Owed(lots []Lot) (shards []int) {
	heirs := map[item.Hash][]genesis.Node{}
	for _, lot := range lots {
		for _, s := range lot.Segments {
			if heirs[s.Digest()] = w.heirs[s.Digest()]; w.lacksHeirs(s) && !slices.Contains(shards, s.Name().Shard) {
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
		return s.Name().Shard == shard && w.lacksHeirs(s) && !slices.Contains(w.heirs[s.Digest()], heir)
	})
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

// Remind returns the next heir of a round, and some of what that has taken. At the round's end it returns none, and begins another.
func (w *Will) Remind(lots []Lot) (heir genesis.Node, _ Bequest, ok bool) {
	for _, lot := range lots {
		for _, first := range lot.Segments {
			if heirs := w.unreminded[first.Digest()]; len(heirs) > 0 {
				heir = heirs[0]
				b, _ := draw([]Lot{lot}, func(s *set.Segment) bool { return slices.Contains(w.unreminded[s.Digest()], heir) })
				strike(w.unreminded, heir, b)
				return heir, b, true
			}
		}
	}
	w.unreminded = make(map[item.Hash][]genesis.Node, len(w.heirs))
	for digest, heirs := range w.heirs {
		w.unreminded[digest] = slices.Clone(heirs)
	}
	return 0, Bequest{}, false
}

// Unanswered notes that an heir did not answer a reminder, so that another is found.
func (w *Will) Unanswered(heir genesis.Node, b Bequest) { strike(w.heirs, heir, b) }

func strike(heirs map[item.Hash][]genesis.Node, heir genesis.Node, b Bequest) {
	for _, s := range b.Segments() {
		heirs[s.Digest()] = slices.DeleteFunc(heirs[s.Digest()], func(n genesis.Node) bool { return n == heir })
	}
}

// draw makes a bequest of the first lot in which a test picks any segment.
func draw(lots []Lot, picks func(*set.Segment) bool) (_ Bequest, ok bool) {
	for _, lot := range lots {
		var whole []*set.Segment
		bytes, opened := 0, map[set.RowID]bool{}
		for _, s := range lot.Segments {
			row := s.Name().Row()
			if bytes > bequestBytes || !picks(s) {
				continue
			}
			if whole, bytes = append(whole, s), bytes+len(s.Bodies()); !opened[row] {
				opened[row], bytes = true, bytes+len(lot.Under.Open.Row(row).Segments())*stubBytes
			}
		}
		if whole != nil {
			b := Bequest{Input: lot.Under}
			b.Open, _ = set.Of(codec.OpeningOf(lot.Under, whole).Cells...) // they come from a set
			return b, true
		}
	}
	return Bequest{}, false
}
