package builder

import (
	"iter"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// When a builder begins to fail its feeds, none is yet known as a stray, and every other builder would have to ask for their segments at once.
// So an aligned builder is a deputy for its feeds' peers: it exports a segment of theirs that is overdue, and that has been in no export.
// Those deputies may be hostile too. So later any builder exports such a segment, which spares the others an announcement and a request.
//
// Invariant: until rescueAge, a relay has no more deputies than peers. Their segments get only the export's spare room, and none while the builder is short of time.
const (
	// Nearly every export has come by exportedAge after its segments' closing. Nearly every deputy's has by rescueAge.
	// After askedAge, those who lack a segment have asked for it.
	exportedAge, rescueAge, askedAge set.Ticks = 1.2, 2.5, 5
	// Strays are few up to one in fewStraysPer of a shard.
	fewStraysPer = 32
)

// peersOf yields the origins that a feed says it links to.
func (b *Builder) peersOf(feed genesis.Node) iter.Seq[int] {
	return func(yield func(int) bool) {
		g, p := b.cfg.Genesis, b.mesh.Peers().Find(feed)
		if p == nil || p.Beat == nil {
			return
		}
		for relay := range p.Beat.Routes.First(overlay.MaxRelayLinks).All() {
			if seat := g.Seat(relay); seat.Shard == g.Seat(feed).Shard && !yield(seat.Origin) {
				return
			}
		}
	}
}

// overdue returns those of a row's cells that an export should have brought by now: of a feed's peers, or of any origin if it is time to rescue them.
func (b *Builder) overdue(feed genesis.Node, id set.RowID, origins set.Bitmap) (late set.Bitmap) {
	if origins = origins.Minus(b.shards[id.Shard].passedOn[id.Tick]); origins == nil || !b.schedule.aligned || b.relief.shed > 0 {
		return nil
	}
	tick := b.cfg.Genesis.Tick()
	var peers set.Bitmap
	for origin := range b.peersOf(feed) {
		peers.Add(origin)
	}
	if b.mesh.Time().Sub(tick.Start(id.Tick)) < tick.Of(rescueAge) {
		origins = origins.And(peers)
	}
	for origin := range origins.All() {
		due := rescueAge
		if peers.Has(origin) {
			due = exportedAge
		}
		if age := b.age(id.Cell(origin)); tick.Of(due)+2*b.relief.slowdown <= age && age < tick.Of(askedAge) {
			late.Add(origin)
		}
	}
	return late
}

// age is how long ago a segment was closed, at least.
func (b *Builder) age(name set.Name) time.Duration {
	return b.mesh.Time().Sub(b.cfg.Genesis.Tick().Start(name.Tick)) - b.Closes(b.relayAt(name))
}

// Urgent reports whether a segment's deputies have had their time.
func (b role) Urgent(s *set.Segment) bool {
	return b.age(s.Name()) >= b.cfg.Genesis.Tick().Of(rescueAge)
}

// deputise returns the overdue segments that a feed's claim has. Some were live before, under an earlier claim.
func (b *Builder) deputise(c fold.Claim) (segments []*set.Segment) {
	first, last := b.mesh.Pool().Young()
	for id := (set.RowID{Tick: first, Shard: b.cfg.Genesis.Seat(c.Peer()).Shard}); id.Tick <= last; id.Tick++ {
		late := b.overdue(c.Peer(), id, b.mesh.Pool().Find(id).Live)
		if late == nil || late.Common(c.Origins(id)) == 0 {
			continue
		}
		for _, s := range c.Open(id).Pick(late) {
			if live := b.mesh.Live(s.Name()); live.Digest() == s.Digest() {
				segments = append(segments, live)
			}
		}
	}
	return segments
}

// notePassedOn is for segments that are in some builder's export, or are to be in this one's.
func (b *Builder) notePassedOn(segments []*set.Segment) {
	for _, s := range segments {
		if name := s.Name(); b.mesh.Pool().Fresh(name.Row()) && b.mesh.Pool().Current(name.Row()) {
			origins := b.shards[name.Shard].passedOn[name.Tick]
			origins.Add(name.Origin)
			b.shards[name.Shard].passedOn[name.Tick] = origins
		}
	}
}

// needsMesh reports whether strays' segments depend on a feed to pass them on. A few strays are usual, wherever some machines stall.
func (b *Builder) needsMesh(feed *peers.Peer) bool {
	shard := b.cfg.Genesis.Seat(feed.Node).Shard
	strays := b.shards[shard].strays
	for origin := range b.peersOf(feed.Node) {
		if strays.Has(origin) {
			return true
		}
	}
	return strays.Len() > b.cfg.Genesis.ShardSize(shard)/fewStraysPer
}
