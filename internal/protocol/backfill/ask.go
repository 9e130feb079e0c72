package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A builder has a patience to deliver: the wait for its next export, and that export's way here.
	// Old cells come in bulk, and may take more than one.
	freshPatience set.Ticks = 1.5
	oldPatience   set.Ticks = 3
	// PatchAnswers is how much is asked of a builder at once, and added to one export, in full answers.
	PatchAnswers = 2
)

// ask is some cells that one builder has been asked for.
type ask struct {
	rows  cells // that have not come, by any way
	firm  cells // those that it was given alone
	old   bool
	until time.Duration
}

// Have takes a builder's announcement.
func (b *Backfill) Have(peer *peers.Peer, have *wire.Have) {
	m := b.member(peer)
	m.described = have.Described
	for _, row := range have.Rows {
		if news := b.news(row.RowID, row.Origins); b.pool.Fresh(row.RowID) {
			m.fresh.add(row.RowID, news)
		} else {
			m.old.add(row.RowID, news)
		}
	}
	for _, row := range have.Gone {
		m.fresh.remove(row.RowID, row.Origins)
		m.old.remove(row.RowID, row.Origins)
		for _, a := range m.asks {
			a.rows.remove(row.RowID, row.Origins)
		}
	}
}

// Level reports whether we have all of a shard that a builder had before some row, as far as it has said.
func (b *Backfill) Level(peer *peers.Peer, shard int, before set.Tick) bool {
	m := b.member(peer)
	if !m.described.Has(shard) {
		return false
	}
	for _, has := range []cells{m.fresh, m.old} {
		for id, origins := range has {
			if id.Shard == shard && id.Tick < before && b.news(id, origins) != nil {
				return false
			}
		}
	}
	return true
}

// Common reports whether a third of the builders have announced an old cell that we lacked, so that an honest one has.
func (b *Backfill) Common(name set.Name) bool {
	n := 0
	for _, m := range b.members {
		if m.link != nil && m.old[name.Row()].Has(name.Origin) {
			n++
		}
	}
	return 3*n >= len(b.g.Builders)
}

// Ask asks some builders for the cells that are due: first the reliable ones whose exports
// come soonest. A builder that is short of time is patient, since the fault may be its own.
func (b *Backfill) Ask(builders []*peers.Peer, patient bool) {
	for _, peer := range builders {
		b.review(b.member(peer), patient)
	}
	builders = slices.DeleteFunc(slices.Clone(builders), func(peer *peers.Peer) bool {
		m := b.member(peer)
		return len(m.fresh)+len(m.old) == 0
	})
	slices.SortStableFunc(builders, func(p, q *peers.Peer) int { return cmp.Compare(b.wait(p), b.wait(q)) })
	for _, peer := range builders {
		m, want := b.member(peer), new(wire.Want)
		room := peer.Room() - wire.MessageBytes
		want.Rows = b.choose(m, b.dueFresh(m), false, &room)
		if b.now >= m.oldAt && len(m.old) > 0 && !slices.ContainsFunc(m.asks, func(a ask) bool { return a.old }) {
			want.Rows = append(want.Rows, b.choose(m, b.dueOld(m), true, &room)...)
			m.oldAt = b.now + b.g.Tick().Length()
		}
		if len(want.Rows) > 0 {
			peer.Send(want)
		}
	}
}

// wait is about how long a want would take to be served.
func (b *Backfill) wait(peer *peers.Peer) time.Duration {
	tick := b.g.Tick()
	roundTrip := min(max(peer.RoundTrip, 0), tick.Length())
	arrives := b.time.Add(roundTrip/2 - overlay.Phase(b.g, peer.Node))
	wait := tick.Start(tick.At(arrives)+1).Sub(arrives) + roundTrip
	if b.member(peer).failing {
		wait += 2 * tick.Length() // behind all the others
	}
	return wait
}

// review ends the asks that have been met, and those whose time is up.
func (b *Backfill) review(m *member, patient bool) {
	m.asks = slices.DeleteFunc(m.asks, func(a ask) bool {
		for id, origins := range a.rows {
			a.rows.put(id, b.news(id, origins))
		}
		switch {
		case len(a.rows) == 0:
			m.failing = false
		case b.now < a.until:
			return false
		case !patient:
			b.giveUp(m, a)
			return true
		}
		b.release(a, !patient)
		return true
	})
}

func (b *Backfill) giveUp(m *member, a ask) {
	m.failing = true
	b.release(a, true)
}

func (b *Backfill) release(a ask, forGood bool) {
	for id, origins := range a.firm {
		if b.reserved.remove(id, origins); forGood {
			b.tried.add(id, b.news(id, origins))
		}
	}
}

// dueFresh lists the fresh cells that a builder has, and that we should have by now.
func (b *Backfill) dueFresh(m *member) []wire.Cells {
	due := cells{}
	for id, origins := range m.fresh {
		switch news := b.news(id, origins); {
		case news == nil || !b.pool.Fresh(id):
			delete(m.fresh, id)
			m.old.add(id, news)
		case b.Older(id, DueAge):
			due[id] = news
		}
	}
	return due.sorted()
}

func (b *Backfill) dueOld(m *member) []wire.Cells {
	for id, origins := range m.old {
		m.old.put(id, b.news(id, origins))
	}
	return m.old.sorted()
}

// choose asks a builder for as many of some cells as it can deliver at once, youngest first.
func (b *Backfill) choose(m *member, due []wire.Cells, old bool, room *int) (want []wire.Cells) {
	a, most := ask{rows: cells{}, firm: cells{}, old: old, until: b.now + b.g.Tick().Of(freshPatience)}, PatchAnswers*wire.AnswerCells(b.g)
	if old {
		a.until = b.now + b.g.Tick().Of(oldPatience)
	}
	for _, earlier := range m.asks {
		if earlier.old == old {
			for _, origins := range earlier.rows {
				most -= origins.Len()
			}
		}
	}
	for _, row := range slices.Backward(due) {
		origins := row.Origins.Minus(b.reserved[row.RowID])
		for _, earlier := range m.asks {
			origins = origins.Minus(earlier.rows[row.RowID])
		}
		if origins = origins.First(most); origins == nil {
			continue
		}
		if *room -= wire.RowBytes(origins); *room < 0 || len(want) == wire.MaxRows/2 {
			break
		}
		want, most, a.rows[row.RowID] = append(want, wire.Cells{RowID: row.RowID, Origins: origins}), most-origins.Len(), origins
		if firm := origins.Minus(b.tried[row.RowID]); !m.failing {
			a.firm.add(row.RowID, firm)
			b.reserved.add(row.RowID, firm)
		}
	}
	if want != nil {
		m.asks = append(m.asks, a)
	}
	return want
}
