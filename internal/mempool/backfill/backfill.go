// Package backfill lets builders fill each other's gaps: what neither an export nor the mesh has brought.
//
// Invariant: a cell that is live at one honest builder is asked for by every other that
// can reach it, as soon as it should have come. Another builder's word can put that off only
// once, and briefly: after that, all who have announced the cell are asked for it.
//
// Builders tell each other what they Have (announce.go). One that lacks some of it says that
// it Wants that (ask.go, choose.go), and gets it with the next export. Every message is within its link's budget.
package backfill

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A row's ages count from when its last segment was closed.
const (
	// DueAge is when exports or the mesh have brought nearly all of it, and there is still time to ask twice.
	DueAge set.Ticks = 2
	// By announceAge most of it has come, so that one bitmap says it all.
	announceAge set.Ticks = 1.25
)

// Backfill is one builder's dealings with the others. Times are of the steady clock.
type Backfill struct {
	g       *genesis.Genesis
	self    genesis.Node
	pool    *pool.Pool
	credit  func(shard int) Credit
	members map[*peers.Peer]*member

	now   time.Duration
	time  item.Time
	ticks uint64

	announcer
	sources  sources
	reserved cells // asked of a builder that keeps others from being asked
	once     cells // asked of a builder that does not, since a second is to be
	tried    cells // reserved once, in vain
	unpaid   cells // for which their origins have no credit in this tick

	// unmeshed is the origins that it has had to ask for, and that no feed has offered since. With shards, exports serve those.
	unmeshed set.Bitmap
}

// Credit says which segments of a shard the builder would carry, as a credit.Ledger does.
type Credit interface {
	Waiting(set.Tick) set.Bitmap
	Rationed() set.Bitmap
	Order(row set.Tick, origin int) bool
}

// member is another builder.
type member struct {
	failures int    // asks that it must yet deliver, to make up for those that it did not
	toldAt   uint64 // the tick of our last Have
	*link           // nil until either end says anything
}

// link is what has been said on one connection.
type link struct {
	told    bool        // we have sent a Have
	backlog []set.RowID // that were announced before the link came up, and that it is yet to be told of
	wants   cells
	wantsAt map[set.RowID]time.Duration // when it last asked in each of those rows
	gone    cells                       // that it wants, and that we no longer have

	fresh, old cells      // that it has, and that we may lack
	has        cells      // all that it has announced, while that is live here or news
	described  set.Bitmap // the shards that it has told us all of
	asks       []ask
	oldAt      time.Duration // when it may next be asked for old cells
}

// New returns the backfill of a builder with no links.
func New(g *genesis.Genesis, self genesis.Node, p *pool.Pool, credit func(shard int) Credit) *Backfill {
	return &Backfill{g: g, self: self, pool: p, credit: credit, unpaid: cells{}, sources: newSources(g), members: map[*peers.Peer]*member{}, ticks: 1, announcer: announcer{announced: cells{}}, reserved: cells{}, tried: cells{}, once: cells{}}
}

// Advance moves the backfill to the present.
func (b *Backfill) Advance(now time.Duration, at item.Time) { b.now, b.time = now, at }

func (b *Backfill) member(peer *peers.Peer) *member {
	m := b.members[peer]
	if m == nil {
		m = new(member)
		b.members[peer] = m
	}
	if m.link == nil {
		m.link = &link{wants: cells{}, wantsAt: map[set.RowID]time.Duration{}, gone: cells{}, fresh: cells{}, old: cells{}, has: cells{}}
	}
	return m
}

// Unlinked forgets what was said on a link that has ended.
func (b *Backfill) Unlinked(peer *peers.Peer) {
	m := b.member(peer)
	for _, a := range m.asks {
		b.giveUp(m, a)
	}
	m.link = nil
}

// Vacated is for a cell that is wanted again. Builders announce each once, and nobody listened
// while it was known here, so any of them may have it. Those that don't will say that it is gone.
func (b *Backfill) Vacated(name set.Name) {
	var cell set.Bitmap
	cell.Add(name.Origin)
	b.announced.remove(name.Row(), cell)
	for _, m := range b.members {
		if m.link != nil {
			m.old.add(name.Row(), b.news(name.Row(), cell))
		}
	}
}

// Offered takes the origins of a row that a feed offers.
func (b *Backfill) Offered(id set.RowID, origins set.Bitmap) {
	if b.pool.Fresh(id) && b.unmeshed.Common(origins) > 0 {
		b.unmeshed = b.unmeshed.Minus(origins)
	}
}

// due returns those of some fresh cells that should have come by now. Nobody waits for a mesh that has stopped bringing an origin's.
func (b *Backfill) due(id set.RowID, origins set.Bitmap) set.Bitmap {
	if !b.Older(id, DueAge) {
		origins = origins.And(b.unmeshed)
	}
	return b.carried(id, origins)
}

// Older reports whether a row has reached an age.
func (b *Backfill) Older(id set.RowID, age set.Ticks) bool {
	return overlay.Closed(b.g, id).Add(b.g.Tick().Of(age)) <= b.time
}

// news returns those of some cells that this builder lacks. Those that it has deferred count too: their feeds may be gone before their turns.
func (b *Backfill) news(id set.RowID, origins set.Bitmap) set.Bitmap {
	if !b.pool.Current(id) {
		return nil
	}
	if known := b.pool.Find(id).Known; !origins.Within(known) {
		return origins.Minus(known)
	}
	return nil
}

// carried returns those of the news that would not be thrown away if they came now.
func (b *Backfill) carried(id set.RowID, origins set.Bitmap) set.Bitmap {
	return b.news(id, origins).Minus(b.credit(id.Shard).Waiting(id.Tick))
}

// cells has no empty rows. Its bitmaps are replaced, and never changed.
type cells map[set.RowID]set.Bitmap

func (c cells) add(id set.RowID, origins set.Bitmap) {
	if !origins.Within(c[id]) {
		c[id] = c[id].Or(origins)
	}
}

func (c cells) remove(id set.RowID, origins set.Bitmap) { c.put(id, c[id].Minus(origins)) }

func (c cells) put(id set.RowID, origins set.Bitmap) {
	if origins.Empty() {
		delete(c, id)
	} else {
		c[id] = origins
	}
}

// sorted lists the rows in order.
func (c cells) sorted() []wire.Cells {
	rows := make([]wire.Cells, 0, len(c))
	for _, id := range slices.SortedFunc(maps.Keys(c), set.RowID.Compare) {
		rows = append(rows, wire.Cells{RowID: id, Origins: c[id]})
	}
	return rows
}
