package bequest

import (
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A segment is secured once a quorum keep it. Over half of the honest builders have then charged it to its origin, so no origin can have many such.
// But hostile builders may say so to one builder alone, which could convince no other. So word of it spreads as in Bracha's reliable broadcast.
//
// Invariant: a builder gives a voucher that it has withheld only once a quorum know that the segment is secured, or all keep it.
// Over a third of the builders, all honest, then say so. Every other believes them, and takes the segment outside its ration.

// secured takes a quorum even in a cut. Any fewer may be hostile, but for too few honest ones to get the segment into a block.
func (w *Will) secured(e *entry) bool {
	keepers := e.keepers.Len()
	if rationed := e.Inherited && e.Under == nil; !rationed {
		keepers++
	}
	return e.secured || keepers >= w.quorum || e.sure.Len() > w.builders-w.quorum
}

// widelyKnown also counts the keepers that have asked nobody, since they have vouched at once.
func (w *Will) widelyKnown(e *entry) bool {
	return 1+e.keepers.Len()-e.asking.Len() >= w.quorum || 1+e.keepers.Len() >= w.builders
}

// Secured reports whether the builder knows that of a segment.
func (w *Will) Secured(digest item.Hash) bool {
	e := w.entries[digest]
	return e != nil && e.secured
}

// Tell adds to an heir's answer what it knows of the segments that it holds. It will ask about each of its orphans, if it has yet to.
func (w *Will) Tell(a *Answer, list []Listed, isOrphan func(*set.Segment) bool) {
	for i, l := range list {
		switch digest := l.Stub.Digest(); {
		case a.Lacking.Has(i):
		case w.Secured(digest):
			a.Room.Add(i)
			a.Secured.Add(i)
		case a.Room.Has(i) && (w.entries[digest] != nil || isOrphan(l.Stub)):
			a.Asking.Add(i)
		}
	}
}

// A Word is what a builder that lists a segment would itself answer about it. So one call informs both ends, and the last builder to get a segment need not be asked.
type Word uint8

const (
	noWord      Word = iota // its voucher does not wait
	stillAsking             // it keeps the segment
	knowsSecured
	words
)

func (e *entry) ownWord() Word {
	switch {
	case !e.withheld || e.Inherited:
		return noWord
	case e.secured:
		return knowsSecured
	}
	return stillAsking
}

// Hear takes the words in a giver's list, if that is another builder which has its seat. A word counts as that builder's answer would.
func (w *Will) Hear(from Giver, list []Listed, seats *roster.Roster) {
	index := from.Seat - len(w.cfg.Genesis.Relays)
	if index < 0 || !w.heirs[index].seated || !seats.Latest(from.Seat).Holds(from.Term) {
		return
	}
	for _, l := range list {
		if e := w.entries[l.Stub.Digest()]; e != nil && e.withheld && l.Word != noWord {
			w.note(e, index, true, true, l.Word == knowsSecured, l.Word == stillAsking)
			w.freed = w.release(w.freed, e)
		}
	}
}

// Freed returns, once, the segments that Hear has released.
func (w *Will) Freed() (segments []*set.Segment) {
	segments, w.freed = w.freed, nil
	return segments
}
