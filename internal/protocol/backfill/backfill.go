// Package backfill lets builders fill each other's gaps.
//
// Invariant: a cell that is live at one honest builder is asked for by every other
// that can reach it, as soon as the mesh should have brought it. So an item needs
// no honest relay but its origin, which feeds a builder itself. A builder that
// doesn't deliver a cell is not asked again until all who have it have had a turn.
//
// Builders tell each other which cells their aggregates have. One that lacks some names them to a
// builder that has them, which proves just those, in a fold of one input, and offers that small set like any peer.
package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// By dueAge, the mesh has brought nearly all cells, and there is still time for a patch. A row is
	// announced no more than notice before that, so that most of it has come and one bitmap says it all.
	dueAge set.Ticks = 2.75
	notice set.Ticks = 1.25
	// patience is how long one builder has to deliver before another is asked too.
	patience set.Ticks = 1
)

// Backfill is one builder's dealings with the others. Times are of the steady clock.
type Backfill struct {
	g       *genesis.Genesis
	pool    *pool.Pool
	members map[*peers.Peer]*member
}

// member is another builder.
type member struct {
	failing   bool                     // it did not fill its last want in time
	missed    map[set.RowID]set.Bitmap // cells that it has had its turn at
	askedAt   time.Duration
	nextPatch time.Duration // when it may be sent one
	proving   bool          // a patch for it

	// These belong to a link.
	told  []*set.Row               // as they were then; nil before our first Have
	has   map[set.RowID]set.Bitmap // that we may lack; nil before its first Have
	asked []wire.Cells
	wants []wire.Cells
}

// New returns the backfill of a builder with no links.
func New(g *genesis.Genesis, p *pool.Pool) *Backfill {
	return &Backfill{g: g, pool: p, members: map[*peers.Peer]*member{}}
}

func (b *Backfill) member(peer *peers.Peer) *member {
	if b.members[peer] == nil {
		b.members[peer] = &member{missed: map[set.RowID]set.Bitmap{}}
	}
	return b.members[peer]
}

// Unlinked forgets what was said on a link that has ended.
func (b *Backfill) Unlinked(peer *peers.Peer) {
	m := b.member(peer)
	m.miss()
	m.told, m.has, m.wants = nil, nil, nil
}

// miss gives up on what a builder was asked for, if anything.
func (m *member) miss() {
	for _, cells := range m.asked {
		m.failing, m.missed[cells.RowID] = true, m.missed[cells.RowID].Or(cells.Origins)
	}
	m.asked = nil
}

// Announce tells a builder of the cells of our aggregate that will be due before we next can, youngest
// first. The first time on a link it tells all, and later it leaves a third of the link's budget for patches.
func (b *Backfill) Announce(peer *peers.Peer, folded set.Set, at item.Time) {
	m, have := b.member(peer), new(wire.Have)
	first, room := m.told == nil, peer.Room()-wire.SetBudget(b.g)/3
	told := sameRows(m.told, folded.Rows())
	for i, r := range slices.Backward(folded.Rows()) {
		if told[i] == r || !b.isDue(r.ID(), at.Add(b.g.Tick().Of(notice))) {
			continue
		}
		if news := r.Origins().Minus(told[i].Origins()); news != nil {
			if room -= wire.RowBytes(news); room < 0 && !first {
				break
			}
			have.Rows = append(have.Rows, wire.Cells{RowID: r.ID(), Origins: news})
		}
		told[i] = r
	}
	m.told = slices.DeleteFunc(told, func(r *set.Row) bool { return r == nil })
	if first {
		peer.SendWhole(have)
	} else if len(have.Rows) > 0 {
		peer.Send(have)
	}
}

// sameRows returns, for each of some rows, the earlier version of it or nil. Both lists are in order.
func sameRows(earlier, rows []*set.Row) []*set.Row {
	same := make([]*set.Row, len(rows))
	for i, r := range rows {
		for len(earlier) > 0 && earlier[0] != r && earlier[0].ID().Compare(r.ID()) < 0 {
			earlier = earlier[1:]
		}
		if len(earlier) > 0 && (earlier[0] == r || earlier[0].ID() == r.ID()) {
			same[i], earlier = earlier[0], earlier[1:]
		}
	}
	return same
}

// Have takes a builder's announcement, and reports whether it has something that is due.
func (b *Backfill) Have(peer *peers.Peer, have *wire.Have, at item.Time) (due bool) {
	m := b.member(peer)
	if m.has == nil {
		m.has = map[set.RowID]set.Bitmap{}
	}
	for _, cells := range have.Rows {
		if news := b.news(cells); news != nil {
			m.has[cells.RowID] = m.has[cells.RowID].Or(news)
			due = due || b.isDue(cells.RowID, at)
		}
	}
	return due
}

func (b *Backfill) isDue(id set.RowID, at item.Time) bool {
	return b.g.Tick().Start(id.Tick).Add(b.g.Tick().Of(dueAge)) <= at
}

func (b *Backfill) news(cells wire.Cells) set.Bitmap {
	if !b.pool.Current(cells.RowID) {
		return nil
	}
	return b.pool.Find(cells.RowID).News(cells.Origins)
}

// Level reports whether we have all that a builder has announced, as far as it is due.
func (b *Backfill) Level(peer *peers.Peer, at item.Time) bool {
	m := b.member(peer)
	return m.has != nil && len(b.due(m, at)) == 0
}

// due lists the cells that a builder has and that we should have by now, youngest first.
func (b *Backfill) due(m *member, at item.Time) (rows []wire.Cells) {
	for id, origins := range m.has {
		switch news := b.news(wire.Cells{RowID: id, Origins: origins}); {
		case news == nil:
			delete(m.has, id)
		case b.isDue(id, at):
			rows = append(rows, wire.Cells{RowID: id, Origins: news})
		}
	}
	slices.SortFunc(rows, func(x, y wire.Cells) int { return y.Compare(x.RowID) })
	return rows
}

// Ask asks for the cells that are due, each of one builder: first the reliable ones, and then the
// others in turn. Builders begin their search at different places, so that no one serves all.
func (b *Backfill) Ask(now time.Duration, at item.Time, builders []*peers.Peer) {
	awaited := map[set.RowID]set.Bitmap{}
	await := func(rows []wire.Cells) {
		for _, cells := range rows {
			awaited[cells.RowID] = awaited[cells.RowID].Or(cells.Origins)
		}
	}
	for _, peer := range builders {
		if m := b.member(peer); b.awaits(m, now) {
			await(m.asked)
		}
	}
	b.renewTurns(builders)
	slices.SortStableFunc(builders, func(p, q *peers.Peer) int { return cmp.Compare(b.member(p).turn(), b.member(q).turn()) })
	for _, peer := range builders {
		m := b.member(peer)
		if now-m.askedAt < b.g.Tick().Of(patience) && m.askedAt != 0 {
			continue
		}
		if want := b.want(m, at, awaited, peer.Room()); want != nil {
			m.asked, m.askedAt = want, now
			peer.Send(&wire.Want{Rows: want})
			await(want)
		}
	}
}

func (m *member) turn() time.Duration {
	if m.failing {
		return m.askedAt
	}
	return 0
}

// renewTurns lets builders be asked again for the cells they have missed, once no other has yet to try.
func (b *Backfill) renewTurns(builders []*peers.Peer) {
	untried := map[set.RowID]set.Bitmap{}
	for _, peer := range builders {
		for id := range b.member(peer).missed {
			untried[id] = nil
		}
	}
	for _, peer := range builders {
		m := b.member(peer)
		for id, origins := range untried {
			if has := m.has[id]; has != nil {
				untried[id] = origins.Or(has.Minus(m.missed[id]))
			}
		}
	}
	for _, peer := range builders {
		m := b.member(peer)
		for id, origins := range m.missed {
			if m.missed[id] = origins.And(untried[id]); m.missed[id].Empty() {
				delete(m.missed, id)
			}
		}
	}
}

// awaits reports whether a builder still has time to deliver what it was asked for.
func (b *Backfill) awaits(m *member, now time.Duration) bool {
	switch {
	case m.asked == nil:
		return false
	case !slices.ContainsFunc(m.asked, func(cells wire.Cells) bool { return b.news(cells) != nil }):
		m.failing = false
	case now-m.askedAt < b.g.Tick().Of(patience):
		return true
	default:
		m.miss()
	}
	m.asked = nil
	return false
}

// want takes as many rows as the other end has room to offer.
func (b *Backfill) want(m *member, at item.Time, awaited map[set.RowID]set.Bitmap, room int) (want []wire.Cells) {
	theirRoom := wire.SetBudget(b.g)/3 - wire.MessageBytes
	for _, cells := range b.due(m, at) {
		if cells.Origins = cells.Origins.Minus(awaited[cells.RowID]).Minus(m.missed[cells.RowID]); cells.Origins == nil {
			continue
		}
		bytes := wire.RowBytes(cells.Origins, nil)
		if room, theirRoom = room-bytes, theirRoom-bytes-wire.ChangeBytes; room < wire.MessageBytes || theirRoom < 0 || len(want) == wire.MaxRows {
			break
		}
		want = append(want, cells)
	}
	return want
}

// Want takes a builder's request, in place of any that has not been served.
func (b *Backfill) Want(peer *peers.Peer, want *wire.Want) { b.member(peer).wants = want.Rows }

// Serve returns the cells to prove for a builder now, if any. Proven must follow.
func (b *Backfill) Serve(now time.Duration, peer *peers.Peer) map[set.RowID]set.Bitmap {
	m := b.member(peer)
	if m.wants == nil || m.proving || now < m.nextPatch {
		return nil
	}
	wanted := make(map[set.RowID]set.Bitmap, len(m.wants))
	for _, cells := range m.wants {
		wanted[cells.RowID] = cells.Origins
	}
	m.wants, m.proving = nil, true
	return wanted
}

// Proven notes that a patch is done. Patches are a tick apart on average, and never less than half of one.
func (b *Backfill) Proven(now time.Duration, peer *peers.Peer) {
	m := b.member(peer)
	m.proving, m.nextPatch = false, max(m.nextPatch, now-b.g.Tick().Length()/2)+b.g.Tick().Length()
}
