package backfill

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// wantsLast is how long a want is kept unserved. Its builder asks again before that, if it must.
const wantsLast = oldPatience + 1

// announcer is what all builders are told alike, so that it is worked out once a tick.
type announcer struct {
	announced cells
	latest    []wire.Cells // this tick's news
	bytes     int          // of that
	history   []set.RowID  // the backlog of a link that comes up in this tick; nil until one does
}

// Tick tells some builders of what has become live, youngest first, as far as their links have room.
func (b *Backfill) Tick(builders []*peers.Peer) {
	b.ticks++
	clear(b.unpaid)
	b.latest, b.bytes, b.history = nil, wire.MessageBytes, nil
	budget := wire.SetBudget(b.g)
	room, most := budget/3, budget*2/3
	for _, r := range slices.Backward(b.pool.Rows()) {
		if r.Live.Empty() {
			continue
		}
		news := r.Live.Minus(b.announced[r.ID])
		if news == nil || !b.Older(r.ID, b.announcesAt()) {
			continue
		}
		after := b.bytes + wire.RowBytes(news)
		if b.pool.Fresh(r.ID) { // however many those are in each tick, the older have some room
			room = min(most, max(room, after+budget/12))
		}
		if after > room {
			break
		}
		b.latest, b.bytes = append(b.latest, wire.Cells{RowID: r.ID, Origins: news}), after
		b.announced.add(r.ID, news)
	}
	maps.DeleteFunc(b.announced, func(id set.RowID, _ set.Bitmap) bool { return b.pool.Find(id).Live.Empty() })
	b.prune(b.tried, b.once)
	if len(builders) > 0 { // one in each tick
		m := b.member(builders[b.ticks%uint64(len(builders))])
		b.prune(m.fresh, m.old) // asking does that too, but one that is not heard is never asked
		maps.DeleteFunc(m.has, func(id set.RowID, origins set.Bitmap) bool {
			return b.news(id, origins) == nil && origins.Common(b.pool.Find(id).Live) == 0
		})
	}
	for _, peer := range b.sure(builders) {
		b.announce(peer)
	}
}

// announcesAt is the age from which a row is announced. One shard has room for more bitmaps, and no exports: a builder
// that the mesh has passed by needs a Have, a Want and a patch, and on slow links has no time to spare.
func (b *Backfill) announcesAt() set.Ticks {
	if b.g.ShardCount() == 1 {
		return 0
	}
	return announceAge
}

// prune forgets the rows that have no more news.
func (b *Backfill) prune(lists ...cells) {
	for _, has := range lists {
		maps.DeleteFunc(has, func(id set.RowID, origins set.Bitmap) bool { return b.news(id, origins) == nil })
	}
}

// sure leaves out those that aren't sure of the time: by a wrong clock they would throw away what they were told. They start again when they are.
func (b *Backfill) sure(builders []*peers.Peer) []*peers.Peer {
	return slices.DeleteFunc(slices.Clone(builders), func(peer *peers.Peer) bool {
		if peer.Beat != nil && peer.Beat.Sure {
			return false
		}
		m := b.member(peer)
		m.told = false
		clear(m.gone) // or its wants would add up for as long as it liked
		return true
	})
}

// Greet begins to tell a builder that has just become sure of the time, without waiting for the tick.
func (b *Backfill) Greet(peer *peers.Peer) {
	if m := b.member(peer); peer.Beat.Sure && !m.told && m.toldAt < b.ticks {
		b.announce(peer)
	}
}

// announce leaves a quarter of the link's budget for wants.
func (b *Backfill) announce(peer *peers.Peer) {
	m, have := b.member(peer), new(wire.Have)
	room := peer.Room() - wire.SetBudget(b.g)/4 - wire.MessageBytes
	changed := !m.told || len(m.backlog) > 0
	if m.told {
		have.Rows, room = slices.Clip(b.latest), room-b.bytes
	} else {
		m.told, m.backlog = true, b.backlog()
	}
	for _, gone := range m.gone.sorted() {
		if bytes := wire.RowBytes(gone.Origins); bytes <= room {
			have.Gone, room = append(have.Gone, gone), room-bytes
		}
	}
	clear(m.gone)
	for ; len(m.backlog) > 0; m.backlog = m.backlog[1:] {
		id := m.backlog[0]
		origins := b.announced[id].And(b.pool.Find(id).Live)
		if room -= wire.RowBytes(origins); room < 0 || len(have.Rows) >= wire.MaxRows*b.g.ShardCount() {
			break
		}
		if !origins.Empty() {
			have.Rows = append(have.Rows, wire.Cells{RowID: id, Origins: origins})
		}
	}
	for shard := range b.g.ShardCount() {
		have.Described.Add(shard)
	}
	for _, id := range m.backlog {
		have.Described.Remove(id.Shard)
	}
	if changed || len(have.Rows) > 0 || len(have.Gone) > 0 {
		m.toldAt = b.ticks
		peer.Send(have)
	}
}

// backlog lists the announced rows: the fresh ones, and then shard by shard, each oldest first.
// Builders begin with different shards, so that one which has just started soon hears of them all.
func (b *Backfill) backlog() []set.RowID {
	if b.history == nil {
		turn := func(id set.RowID) int {
			if b.pool.Fresh(id) {
				return -1
			}
			return (id.Shard + b.self) % b.g.ShardCount()
		}
		b.history = slices.SortedFunc(maps.Keys(b.announced), func(x, y set.RowID) int { return cmp.Or(turn(x)-turn(y), x.Compare(y)) })
	}
	return b.history
}

// Want adds to what a builder has asked for.
func (b *Backfill) Want(peer *peers.Peer, want *wire.Want) {
	m := b.member(peer)
	if b.forgetWants(m); len(m.wantsAt) > wire.MaxRows {
		clear(m.wants)
		clear(m.wantsAt)
	}
	for _, row := range want.Rows {
		m.wants.add(row.RowID, row.Origins)
		m.wantsAt[row.RowID] = b.now
	}
}

// forgetWants goes row by row. Under attack a builder wants something in every tick, and has long had most of what it wanted before.
func (b *Backfill) forgetWants(m *member) {
	for id, at := range m.wantsAt {
		if m.wants[id] == nil || b.now-at > b.g.Tick().Of(wantsLast) {
			delete(m.wants, id)
			delete(m.wantsAt, id)
		}
	}
}

// Owe notes that a builder could not be sent an export, and is waiting for it as if it had asked.
func (b *Backfill) Owe(peer *peers.Peer, unsent set.Set) {
	want := new(wire.Want)
	for _, r := range unsent.Rows() {
		want.Rows = append(want.Rows, wire.Cells{RowID: r.ID(), Origins: r.Origins()})
	}
	b.Want(peer, want)
}

// Wanted lists, in order, the live cells that a builder is waiting for.
func (b *Backfill) Wanted(peer *peers.Peer) []wire.Cells {
	m := b.member(peer)
	b.forgetWants(m)
	for id, origins := range m.wants {
		if gone := origins.Minus(b.pool.Find(id).Live); gone != nil {
			m.gone.add(id, gone)
			m.wants.remove(id, gone)
		}
	}
	return m.wants.sorted()
}

// Sent notes that a builder has been sent a set.
func (b *Backfill) Sent(peer *peers.Peer, sent set.Set) {
	if m := b.members[peer]; m != nil && m.link != nil && len(m.wants) > 0 {
		for _, r := range sent.Rows() {
			m.wants.remove(r.ID(), r.Origins())
		}
	}
}
