package fetch

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// What a peer delivers is held for heldTicks on its word alone, and no more is asked of it past maxHeldBytes. A builder has
// too many feeds to let each have that. So beyond ownHeldBytes they share allHeldBytes, half of it only for those with no strike.
const (
	heldTicks    = 16
	maxHeldBytes = 16 << 20
	ownHeldBytes = 1 << 20
	allHeldBytes = 192 << 20
)

// full reports whether a peer has had its share of memory. What was asked for before then may take a further margin, as a part of the share.
func (f *Fetcher) full(r *record, margin float64) bool {
	own, all := float64(r.heldBytes)/(1+margin), float64(f.heldBytes)/(1+margin/2)
	return own >= maxHeldBytes || own >= ownHeldBytes && (all >= allHeldBytes || r.strikes > 0 && all >= allHeldBytes/2)
}

func (f *Fetcher) countHeld(r *record, bytes int) {
	r.heldBytes, f.heldBytes = r.heldBytes+bytes, f.heldBytes+bytes
}

// holdings is what is kept on one peer's word: at most one version of any cell. So however many lie, a cell has two places to look in.
type holdings struct {
	held      map[set.RowID]*heldRow
	heldBytes int
}

type heldRow struct {
	cells      set.Bitmap
	undecided  set.Bitmap // those that were neither known nor deferred at the last review
	deliveries []delivery // one for each of the cells, in order
	oldest     uint64     // no delivery is from an earlier tick
}

func (h *heldRow) find(origin int) *set.Segment {
	if h == nil || !h.cells.Has(origin) {
		return nil
	}
	return h.deliveries[h.cells.Rank(origin)].segment
}

type delivery struct {
	segment *set.Segment
	at      uint64
}

// hold puts segments from a peer in the pool, unproven, unless they are of no use. Those that
// were not asked for are also left out if the peer has had its share of work.
func (f *Fetcher) hold(s *source, segments []*set.Segment, asked bool) error {
	for len(segments) > 0 {
		id, n := segments[0].Name().Row(), 1
		for n < len(segments) && segments[n].Name().Row() == id {
			n++
		}
		if vr := s.view.row(id); vr != nil && f.wants(s, vr.claimRow) && (asked || f.affordsRow(s, vr.claimRow)) {
			if err := f.holdRow(s, vr, segments[:n]); err != nil {
				return err
			}
		}
		segments = segments[n:]
	}
	return nil
}

func (f *Fetcher) holdRow(s *source, vr *viewRow, segments []*set.Segment) error {
	r, w, width := f.pool.Row(vr.RowID), f.wish(vr.RowID), f.g.ShardSize(vr.Shard)
	for _, segment := range segments {
		origin, print := segment.Name().Origin, s.view.printer.Print(segment)
		if !vr.origins.Has(origin) {
			continue // the peer has dropped it since
		}
		if offered := vr.print(origin); offered != 0 && offered != print {
			return fmt.Errorf("segment %v is not the one that was offered", segment.Name())
		}
		vr.setPrint(origin, width, print)
		f.charge(s, 1)
		wanted := !segment.IsStub() && !r.Known.Has(origin) && !r.Deferred.Has(origin)
		have := s.view.version(vr, r, s.held[vr.RowID], origin)
		if have != nil && !(wanted && have.IsStub()) || f.full(s.record, 1) {
			continue
		}
		switch {
		case !wanted:
			segment = set.Stub(segment.Name(), segment.Digest())
		case s.strikes > 0:
			segment = segment.Unpacked() // or one true segment could keep a whole answer of false ones in memory
		}
		if have != nil {
			f.pool.Forget(have)
		}
		f.deliver(s, r, segment)
		w.asked.Remove(origin) // or a peer with another version would wait for an answer that has been overtaken
		w.firm.Remove(origin)
	}
	return nil
}

// deliver keeps a version, in place of any other of that cell from the same peer.
func (f *Fetcher) deliver(s *source, r *pool.Row, segment *set.Segment) {
	if s.held == nil {
		s.held = map[set.RowID]*heldRow{}
	}
	h, origin := s.held[r.ID], segment.Name().Origin
	if h == nil {
		h = &heldRow{oldest: f.ticks}
		s.held[r.ID] = h
	}
	replaces := h.cells.Has(origin)
	h.cells.Add(origin)
	h.undecided.Add(origin)
	if at := h.cells.Rank(origin); replaces {
		f.pool.Forget(h.deliveries[at].segment)
		f.countHeld(s.record, -wire.Weight(h.deliveries[at].segment))
		h.deliveries[at] = delivery{segment, f.ticks}
	} else {
		h.deliveries = slices.Insert(h.deliveries, at, delivery{segment, f.ticks})
	}
	r.Put(segment)
	f.countHeld(s.record, wire.Weight(segment))
	f.charge(s, holdWork)
	s.credit += len(segment.Bodies()) / bytesPerWork
}

// reviewHoldings releases what has been proven, and throws out what has waited too
// long. It looks into a row only if one of those has happened, so waiting costs nothing.
func (f *Fetcher) reviewHoldings(r *record) {
	for id, h := range r.held {
		row := f.pool.Find(id)
		undecided := row.News(h.undecided)
		if undecided.Equal(h.undecided) && f.ticks-h.oldest < heldTicks {
			continue
		}
		h.undecided, h.oldest = undecided, f.ticks
		h.deliveries = slices.DeleteFunc(h.deliveries, func(d delivery) bool {
			if !f.decided(r, row, d) {
				h.oldest = min(h.oldest, d.at)
				return false
			}
			h.cells.Remove(d.segment.Name().Origin)
			f.countHeld(r, -wire.Weight(d.segment))
			return true
		})
		if len(h.deliveries) == 0 {
			delete(r.held, id)
		}
	}
}

// decided reports whether a delivery no longer rests on its peer's word, and if so leaves it to the pool or forgets it.
func (f *Fetcher) decided(r *record, row *pool.Row, d delivery) bool {
	name := d.segment.Name()
	known, kept := row.Known.Has(name.Origin) || row.Deferred.Has(name.Origin), row.Cell(name.Origin)
	switch {
	case known && kept == d.segment:
		if !row.Live.Has(name.Origin) {
			f.pool.Linger([]*set.Segment{d.segment})
		}
		return true
	case known && (kept == nil && !f.pool.Fresh(name.Row()) || kept != nil && kept.Digest() == d.segment.Digest()): // a copy
	case f.ticks-d.at < heldTicks: // it may be a rival, whose digest opens the peer's row
		return false
	case !known && !d.segment.IsStub() && f.pool.Current(name.Row()):
		f.strike(r)
	}
	f.pool.Forget(d.segment)
	return true
}
