package builder

import (
	"maps"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/backfill"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// meshAge is when a row's exports should all have come. From then on it is fetched from any feed that has more of it.
	meshAge set.Ticks = 1.5
	// lateAge is when a segment that has not come, by any way, is about to miss its deadline.
	lateAge = 5
	// overdueAfter is how long after its relay closed it a builder expects a segment, when it gives a place by need. Of the six ticks, one goes
	// before that, over one between asks, and up to three on the new link and the way to other builders.
	// So a place sometimes changes hands for a segment that was on its way.
	overdueAfter set.Ticks = 1
)

// shard is what a builder knows of how one shard's segments come.
type shard struct {
	exported map[set.Tick]set.Bitmap // in rows that have not been judged
	judged   set.Tick                // the newest row whose exports have had their time
	// strays is the origins whose last segments came in no export. Theirs are taken from the mesh at once.
	strays set.Bitmap
	// timely is the origins whose segments in timelyRow came as they should.
	timely    set.Bitmap
	timelyRow set.Tick
}

func newShard(width int) shard {
	s := shard{exported: map[set.Tick]set.Bitmap{}}
	for origin := range width {
		s.strays.Add(origin)
	}
	return s
}

// Wants takes a feed's row for its own segment, for a stray's, or because the row is old enough that no export will bring the rest.
func (b role) Wants(feed genesis.Node, id set.RowID, origins set.Bitmap) bool {
	if b.backfill.Older(id, meshAge) {
		return true
	}
	news := b.mesh.Pool().Find(id).News(origins)
	return news.Has(b.cfg.Genesis.Seat(feed).Origin) || news.Common(b.shards[id.Shard].strays) > 0
}

// noteExported is for an export that has verified, or this builder's own.
func (b *Builder) noteExported(exported set.Set) {
	for _, r := range exported.Rows() {
		if s := &b.shards[r.ID().Shard]; r.Tick() > s.judged && b.mesh.Pool().Current(r.ID()) {
			s.exported[r.Tick()] = s.exported[r.Tick()].Or(r.Origins())
		}
	}
}

// judgeRows works out, for each shard's row that has fallen due, who is a stray. Where most are, the
// fault is not with their builders: there are no exports, or no time for them. Then only being late counts.
func (b *Builder) judgeRows() {
	for index := range b.shards {
		s, id := &b.shards[index], set.RowID{Tick: b.mesh.Row(), Shard: index}
		for !b.backfill.Older(id, backfill.DueAge) {
			id.Tick--
		}
		exported, live := s.exported[id.Tick], b.mesh.Pool().Find(id).Live
		s.judged, s.strays = id.Tick, s.strays.Or(live).Minus(exported)
		if s.timelyRow, s.timely = id.Tick, exported; 2*exported.Len() <= live.Len() {
			s.timelyRow = b.mesh.Row() - lateAge - 1
			s.timely = b.mesh.Pool().Find(set.RowID{Tick: s.timelyRow, Shard: index}).Known.Or(nil)
		}
		maps.DeleteFunc(s.exported, func(t set.Tick, _ set.Bitmap) bool { return t < s.judged })
	}
}

// route passes on what a feed has brought of the columns that this builder takes first-hand.
func (b *Builder) route(c fold.Claim, segments []*set.Segment) {
	g := b.cfg.Genesis
	if !g.IsRelay(c.Peer()) {
		return
	}
	var ours []*set.Segment
	for _, s := range segments {
		name := s.Name()
		if shard := &b.shards[name.Shard]; name.Tick <= shard.judged && b.mesh.Pool().Fresh(name.Row()) {
			shard.strays.Add(name.Origin)
		}
		origin := b.mesh.Peers().Find(g.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin}))
		// A backlog goes out only if it is news to the others, which after this builder's restart it is not.
		if origin != nil && origin.Subscribed && (b.mesh.Pool().Fresh(name.Row()) || origin.Node == c.Peer() && !b.backfill.Common(name)) {
			ours = append(ours, s)
		}
	}
	if len(ours) > 0 && b.exporting() {
		b.exporter.Add(c, ours)
	}
}

// Beat reports to a feed, if the builder is in a state to.
func (b role) Beat(p *peers.Peer, beat *wire.Beat) {
	if _, behind := b.mesh.Behind(); behind || !p.IsRelay() || !b.mesh.Clock().Trusted() {
		return
	}
	seat, terms := b.cfg.Genesis.Seat(p.Node), b.budget.Terms()
	s := &b.shards[seat.Shard]
	beat.Report = &wire.Report{Reached: b.mesh.Reached(seat), Level: wire.Thousandths(terms.Level), Spare: wire.Thousandths(terms.Spare), Row: s.timelyRow, Timely: s.timely}
}

// lacks reports whether the builder is overdue for any segment of a relay's column.
// The newest would not do, since censors could pass on some and leave out the rest.
func (b *Builder) lacks(relay genesis.Node, column wire.Column) bool {
	g, pool := b.cfg.Genesis, b.mesh.Pool()
	if !g.IsRelay(relay) {
		return false
	}
	seat, closed := g.Seat(relay), b.mesh.Time().Add(-g.Tick().Of(overdueAfter)-b.mesh.Phase(relay))
	for id := (set.RowID{Tick: g.Tick().At(closed), Shard: seat.Shard}); pool.Current(id); id.Tick-- {
		if column.Has(id.Tick) && !pool.Find(id).Known.Has(seat.Origin) && !pool.Find(id).Deferred.Has(seat.Origin) {
			return true
		}
	}
	return false
}
