package backfill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A builder is asked when its next export is no more than so far off, which is once or twice a tick.
	// Any sooner would gain nothing, and the mesh may yet bring the cell.
	askAhead set.Ticks = 0.35
	// It then has a patience to deliver. Old cells come in bulk, and may take several exports.
	freshPatience set.Ticks = 0.65
	oldPatience   set.Ticks = 3
	// A builder that fails must deliver so many asks to make up for it. Only those that have done as well as most keep others from being asked.
	failurePenalty, mostFailures = 16, 64
)

// ask is some cells that one builder has been asked for.
type ask struct {
	rows          cells // that have not come, by any way
	firm          cells // those that it was given alone
	reserves, old bool
	seconded      bool // it reserves only what another has been asked for too
	until         time.Duration
}

// Have takes a builder's announcement, and reports whether it is of a fresh cell that should have come.
func (b *Backfill) Have(peer *peers.Peer, have *wire.Have) (overdue bool) {
	m := b.member(peer)
	m.described = have.Described
	for _, row := range have.Rows {
		if row.Origins.End() > b.g.ShardSize(row.Shard) { // a message is held only to the largest shard's size
			continue
		}
		if news := b.news(row.RowID, row.Origins); b.pool.Fresh(row.RowID) {
			m.fresh.add(row.RowID, news)
			overdue = overdue || b.due(row.RowID, news) != nil
		} else {
			m.old.add(row.RowID, news)
		}
		if b.pool.Current(row.RowID) {
			m.has.add(row.RowID, row.Origins)
		}
	}
	for _, row := range have.Gone {
		m.fresh.remove(row.RowID, row.Origins)
		m.old.remove(row.RowID, row.Origins)
		for i, a := range m.asks {
			if a.rows[row.RowID].Common(row.Origins) > 0 {
				m.asks[i].until = 0
			}
		}
	}
	return overdue
}

// Level reports whether we have, or have deferred, all of a shard that a builder had before some row, as far as it has said.
func (b *Backfill) Level(peer *peers.Peer, shard int, before set.Tick) bool {
	m := b.member(peer)
	if !m.described.Has(shard) {
		return false
	}
	for _, has := range []cells{m.fresh, m.old} {
		for id, origins := range has {
			if id.Shard == shard && id.Tick < before && b.pool.Find(id).HasNews(b.news(id, origins)) {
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

// Rare returns those of a row's live cells that at most a third of the builders hold, this one among them.
// A backlog takes many ticks to announce. So a cell that this builder has yet to announce is not rare, since
// the others may be no further; and one that has yet to describe the shard on its link counts as a holder.
func (b *Backfill) Rare(id set.RowID, origins set.Bitmap) (rare set.Bitmap) {
	for origin := range origins.And(b.announced[id]).All() {
		holders := 1
		for _, m := range b.members {
			if m.link != nil && (!m.described.Has(id.Shard) || m.has[id].Has(origin)) {
				holders++
			}
		}
		if 3*holders <= len(b.g.Builders) {
			rare.Add(origin)
		}
	}
	return rare
}

// Pace is how a builder should ask.
type Pace struct {
	// Exports says that builders serve wants with their exports, and not at once.
	Exports bool
	// Patient says that this one is short of time, and so may itself be why a cell is late.
	Patient bool
	// Ample says that it has the time and the line to be sent some cells twice.
	Ample bool
}

// Ask asks some builders for the cells that are due: first the reliable ones, and of those the quickest.
func (b *Backfill) Ask(builders []*peers.Peer, pace Pace) {
	type candidate struct {
		peer *peers.Peer
		*member
		wait time.Duration
	}
	var candidates []candidate
	var failures []int
	var overdue []*peers.Peer
	for peer, m := range b.members { // one that is no longer to be asked must not keep what it was given
		if m.link != nil && slices.ContainsFunc(m.asks, func(a ask) bool { return b.now >= a.until }) {
			overdue = append(overdue, peer)
		}
	}
	slices.SortFunc(overdue, func(x, y *peers.Peer) int { return cmp.Compare(x.Node, y.Node) })
	for _, peer := range overdue {
		b.review(b.members[peer], pace.Patient)
	}
	for _, peer := range builders {
		m := b.member(peer)
		wait, now := b.wait(peer, pace)
		if now {
			b.review(m, pace.Patient)
		}
		if failures = append(failures, m.failures); now && len(m.fresh)+len(m.old) > 0 {
			candidates = append(candidates, candidate{peer, m, wait})
		}
	}
	slices.Sort(failures)
	slices.SortStableFunc(candidates, func(x, y candidate) int { return cmp.Or(x.failures-y.failures, cmp.Compare(x.wait, y.wait)) })
	for _, c := range candidates {
		peer, m, want := c.peer, c.member, new(wire.Want)
		room, reliable := peer.Room()-wire.MessageBytes, m.failures <= failures[(len(failures)-1)/2]
		want.Rows = b.choose(m, b.dueFresh(m), ask{reserves: reliable, seconded: pace.Exports && pace.Ample, until: b.now + c.wait + b.g.Tick().Of(freshPatience)}, &room)
		if b.now >= m.oldAt && len(m.old) > 0 && !slices.ContainsFunc(m.asks, func(a ask) bool { return a.old }) {
			want.Rows = append(want.Rows, b.choose(m, b.dueOld(m), ask{reserves: reliable, old: true, until: b.now + b.g.Tick().Of(oldPatience)}, &room)...)
			m.oldAt = b.now + b.g.Tick().Length()/2
		}
		if len(want.Rows) > 0 {
			peer.Send(want)
		}
	}
}

// wait is about how long a builder would take to begin on a want, and whether to send it one now.
// Builders' phases differ, so each is some asker's first choice.
func (b *Backfill) wait(peer *peers.Peer, pace Pace) (wait time.Duration, now bool) {
	tick := b.g.Tick()
	way := min(max(peer.RoundTrip, 0), tick.Length()) / 2
	arrives := b.time.Add(way - overlay.Phase(b.g, peer.Node))
	var held time.Duration
	if peer.Beat != nil && peer.Beat.Aligns { // its cut comes when its feeds have landed
		_, closes := overlay.Aligned(b.g, peer.Node)
		arrives, held = b.time.Add(way-closes-tick.Of(overlay.LandBy)), tick.Of(export.LastCut-overlay.Lead-overlay.LandBy)
	}
	ahead := tick.Start(tick.At(arrives) + 1).Sub(arrives)
	return way + ahead + held, !pace.Exports || ahead <= tick.Of(askAhead)
}

// review ends the asks that have been met, and those whose time is up.
func (b *Backfill) review(m *member, patient bool) {
	m.asks = slices.DeleteFunc(m.asks, func(a ask) bool {
		for _, id := range slices.SortedFunc(maps.Keys(a.rows), set.RowID.Compare) { // an origin's weight depends on the order
			origins := a.rows[id]
			if left := b.carried(id, origins); !left.Equal(origins) {
				row := b.pool.Find(id)
				for _, s := range row.Pick(origins.And(row.Live)) {
					b.sources.came(s)
				}
				a.rows.put(id, left)
			}
		}
		switch {
		case len(a.rows) == 0:
			m.failures = max(0, m.failures-1)
			b.release(a, false)
			return true
		case b.now < a.until:
			return false
		case !patient:
			b.giveUp(m, a)
			return true
		}
		m.failures = min(m.failures+1, mostFailures) // the fault may be ours, but the next to be asked must be another
		b.release(a, false)
		return true
	})
}

func (b *Backfill) giveUp(m *member, a ask) {
	if a.old {
		m.oldAt = b.now + b.g.Tick().Of(oldPatience) // they may have come, and been beyond their origin's credit
	}
	m.failures = min(m.failures+failurePenalty, mostFailures)
	b.release(a, true)
}

func (b *Backfill) release(a ask, forGood bool) {
	for id, origins := range a.firm {
		if b.reserved.remove(id, origins); forGood {
			b.tried.add(id, b.news(id, origins))
		}
	}
}

// age keeps among a builder's fresh cells only the rows that are still fresh, and still have news.
func (b *Backfill) age(m *member) {
	for id, origins := range m.fresh {
		if news := b.news(id, origins); news == nil || !b.pool.Fresh(id) {
			delete(m.fresh, id)
			m.old.add(id, news)
		}
	}
}

// dueFresh lists the fresh cells that a builder has, and that we should have by now.
func (b *Backfill) dueFresh(m *member) []wire.Cells {
	b.age(m)
	due, unmeshed := cells{}, b.unmeshed // which decides what is due, and so must not change between rows
	for id, origins := range m.fresh {
		if due.put(id, b.due(id, origins).Minus(b.unpaid[id])); due[id] != nil && b.g.ShardCount() == 1 {
			unmeshed = unmeshed.Or(due[id])
		}
	}
	b.unmeshed = unmeshed
	return due.sorted()
}

func (b *Backfill) dueOld(m *member) []wire.Cells {
	due := cells{}
	for id, origins := range m.old {
		if carried := b.carried(id, origins).Minus(b.unpaid[id]); carried != nil {
			due[id] = carried
		} else if b.news(id, origins) == nil {
			delete(m.old, id)
		}
	}
	return due.sorted()
}
