package builder

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// meshAge is when a row's exports should all have come. From then on it is fetched from any feed that has more of it.
	meshAge = 1 + rideLead + 0.35
	// oneHop is when a segment would come that had made two hops through the mesh: a tick, and the least for a fold and a link.
	oneHop set.Ticks = 1.1
	// Aligned relays are at any phases to each other. By alignedHop most of those that take a segment have passed it on.
	alignedHop set.Ticks = 1.5
	// overdueAfter is how long after its relay closed it a builder expects a segment, when it gives a place by need.
	overdueAfter = backfill.DueAge
	// From a feed's tick, its proof usually takes less than rideLead to come and be opened. After ridePatience it is not waited for.
	rideLead, ridePatience set.Ticks = 0.45, 0.7
)

// shard is what a builder knows of how one shard's segments come.
type shard struct {
	feeds    []*peers.Peer           // as of this tick
	exported map[set.Tick]exported   // in rows that have not been judged
	passedOn map[set.Tick]set.Bitmap // in fresh rows: see notePassedOn
	spread   map[set.Tick]set.Bitmap // likewise: the origins that have been in any export
	judged   set.Tick                // the newest row whose exports have had their time
	// strays is the origins whose last segments came in no export from a builder that they feed. Theirs are taken from the mesh at once.
	strays set.Bitmap
	// served is the origins whose last segments came in an export from a nearer builder that they feed.
	served set.Bitmap
}

// exported is the origins in a row that a builder which they feed has exported.
type exported struct{ byAny, byNearer set.Bitmap }

// Wants takes a feed's row for its own segment, for one that rides with it, for a stray's, or because the row is old enough that no export will bring the rest.
func (b role) Wants(feed genesis.Node, id set.RowID, origins set.Bitmap) bool {
	if b.backfill.Offered(id, origins); b.backfill.Older(id, meshAge) || !b.exports() {
		return true
	}
	news := b.mesh.Pool().Find(id).News(origins)
	return news.Has(b.cfg.Genesis.Seat(feed).Origin) || news.Common(b.shards[id.Shard].strays) > 0 || b.exporter.Awaits(feed, id) || b.overdue(feed, id, news) != nil
}

func (b role) Imported(from genesis.Node, exported proof.Aggregate, late []wire.Cells) {
	if p := b.mesh.Peers().Find(from); p != nil && !p.IsRelay() && p.Beat != nil {
		b.forward(from, exported, late)
		b.striper.Earn(from, b.unspread(exported.Set))
		b.noteExported(exported.Set, from, p.Beat.Feeds)
		b.replicas.Exported(exported)
	}
}

// noteExported is for the export of a builder with some feeds, given in order.
func (b *Builder) noteExported(exported set.Set, by genesis.Node, feeds []genesis.Node) {
	b.noteSpread(exported)
	for _, r := range exported.Rows() {
		s := &b.shards[r.ID().Shard]
		b.notePassedOn(r.Segments())
		if r.Tick() <= s.judged || !b.mesh.Pool().Current(r.ID()) {
			continue
		}
		origins := s.exported[r.Tick()]
		for origin := range r.Origins().All() {
			relay := b.relayAt(r.ID().Cell(origin))
			if _, fed := slices.BinarySearch(feeds, relay); !fed {
				continue
			}
			origins.byAny.Add(origin)
			if p := b.mesh.Peers().Find(relay); p == nil || p.Nearer(by) {
				origins.byNearer.Add(origin)
			}
		}
		s.exported[r.Tick()] = origins
	}
}

func (b *Builder) relayAt(name set.Name) genesis.Node {
	return b.cfg.Genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
}

// judgeRows works out who is a stray, and which strangers need this builder, by each shard's row that has fallen due.
func (b *Builder) judgeRows() {
	for index := range b.shards {
		s, id := &b.shards[index], set.RowID{Tick: b.mesh.Row(), Shard: index}
		for !b.backfill.Older(id, backfill.DueAge) {
			id.Tick--
		}
		came, live := s.exported[id.Tick], b.mesh.Pool().Find(id).Live
		s.judged, s.strays = id.Tick, s.strays.Or(live).Minus(came.byAny)
		s.served = s.served.Minus(live).Or(came.byNearer)
		maps.DeleteFunc(s.exported, func(t set.Tick, _ exported) bool { return t < s.judged })
		stale := func(t set.Tick, _ set.Bitmap) bool { return !b.mesh.Pool().Fresh(set.RowID{Tick: t}) }
		maps.DeleteFunc(s.passedOn, stale)
		maps.DeleteFunc(s.spread, stale)
		for _, p := range s.feeds {
			if origin := b.cfg.Genesis.Seat(p.Node).Origin; p.Link != nil && b.exports() && (live.Has(origin) || movedIn(p)) {
				p.Need(!s.served.Has(origin) || movedIn(p))
			}
		}
	}
}

// route passes on those of the segments that a feed has brought which this builder is among the first to have.
func (b *Builder) route(c fold.Claim, segments []*set.Segment) {
	if !b.cfg.Genesis.IsRelay(c.Peer()) {
		return
	}
	exporting := b.exporting()
	var feeds, strays []*set.Segment
	for _, s := range segments {
		name := s.Name()
		if shard := &b.shards[name.Shard]; name.Tick <= shard.judged && b.mesh.Pool().Fresh(name.Row()) {
			shard.strays.Add(name.Origin)
		}
		if b.relayAt(name) == c.Peer() {
			b.schedule.note(c.Peer(), s, b.mesh.Time())
		}
		switch {
		case !exporting:
		case b.firstHand(name, c.Peer()):
			feeds = append(feeds, s)
		case b.relief.shed == 0 && b.standsIn(name):
			strays = append(strays, s)
		}
	}
	if exporting {
		b.notePassedOn(slices.Concat(feeds, strays))
		overdue := b.deputise(c)
		b.notePassedOn(overdue)
		b.exporter.Add(c, feeds, append(overdue, strays...), b.ride(c.Peer(), feeds))
	}
}

// ride finds a carrier for a feed's new segment: another feed that takes this one's proofs, and whose next proof is
// the last to come in time for an export. So half of the feeds ride, and wait little longer than they would alone.
func (b *Builder) ride(feed genesis.Node, segments []*set.Segment) *export.Ride {
	if b.schedule.aligned || len(segments) != 1 || b.relayAt(segments[0].Name()) != feed {
		return nil
	}
	tick, name := b.cfg.Genesis.Tick(), segments[0].Name()
	folds := tick.Start(name.Tick).Add(b.mesh.Phase(feed) + tick.Length()/2) // as those who take its proofs do
	leaves := b.mesh.Time().Add(b.mesh.UntilTick())
	if leaves.Sub(folds) < tick.Of(rideLead) {
		leaves = leaves.Add(tick.Length())
	}
	if leaves.Sub(folds) >= tick.Of(rideLead+0.5) {
		return nil
	}
	for _, p := range b.shards[name.Shard].feeds {
		if p.Link != nil && p.Subscribed && p.Health() == peers.Healthy && b.mesh.Phase(p.Node) != b.mesh.Phase(feed) && b.mesh.Takes(p.Node, feed) {
			return &export.Ride{Carrier: p.Node, Until: min(leaves.Add(-time.Millisecond), folds.Add(tick.Of(ridePatience)))}
		}
	}
	return nil
}

// firstHand reports whether a segment that a feed has brought is some feed's own.
// A stranger's is left to its own builder, while that exports its segments. Under a heavy rating, so is that of any feed with a nearer builder.
// A backlog counts only if it is news to the others, which after this builder's restart it is not.
func (b *Builder) firstHand(name set.Name, from genesis.Node) bool {
	if !b.mesh.Pool().Fresh(name.Row()) {
		return b.relayAt(name) == from && !b.backfill.Common(name)
	}
	feed := b.mesh.Peers().Find(b.relayAt(name))
	if feed != nil && b.schedule.left(feed) {
		return feed.Subscribed && b.shards[name.Shard].strays.Has(name.Origin)
	}
	return feed != nil && feed.Subscribed && (feed.Needed() || movedIn(feed) || !b.shards[name.Shard].served.Has(name.Origin) || !feed.Stranger() && !export.Heavy(b.mesh.Rated()))
}

// standsIn reports whether a segment is a stray's, and has made just one hop. The few builders that get it so soon stand in for the stray's own.
// When all links are slow, so does any that gets it while it is fresh: to hear of the segment and ask for it would take two more crossings.
func (b *Builder) standsIn(name set.Name) bool {
	tick := b.cfg.Genesis.Tick()
	hop := oneHop
	if b.schedule.aligned {
		hop = alignedHop
	}
	soon := b.mesh.Time().Sub(tick.Start(name.Tick)) < b.Closes(b.relayAt(name))+tick.Of(hop)+2*b.relief.slowdown
	delayed := b.relief.slowdown > tick.Of(longestWait) && b.mesh.Pool().Fresh(name.Row())
	return b.shards[name.Shard].strays.Has(name.Origin) && (soon || delayed)
}

// inNeed reports whether a relay that has dialled needs a place here, given the segments whose vouchers it waits for in vain.
// Its home takes its word, since its peers may pass the segments on and keep the vouchers back. Any other builder must be overdue
// for one of the segments. The newest would not do, since censors could pass on some and leave out the rest.
func (b *Builder) inNeed(relay genesis.Node, column wire.Column) bool {
	g, pool := b.cfg.Genesis, b.mesh.Pool()
	if !g.IsRelay(relay) || column == (wire.Column{}) {
		return false
	}
	if b.mesh.Peers().HomeOf(relay) {
		return true
	}
	seat, closed := g.Seat(relay), b.mesh.Time().Add(-g.Tick().Of(overdueAfter)-b.Closes(relay))
	for id := (set.RowID{Tick: g.Tick().At(closed), Shard: seat.Shard}); pool.Current(id); id.Tick-- {
		if column.Has(id.Tick) && !pool.Find(id).Known.Has(seat.Origin) && !pool.Find(id).Deferred.Has(seat.Origin) {
			return true
		}
	}
	return false
}

func (b *Builder) mostFeeds() (most int) {
	for _, s := range b.shards {
		most = max(most, len(s.feeds))
	}
	return most
}
