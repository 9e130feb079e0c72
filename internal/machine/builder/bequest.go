package builder

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Answer is to a giver's list: see orphan.Pool.Answer.
func (b *Builder) Answer(from bequest.Giver, list []bequest.Listed) (bequest.Answer, bool) {
	if b.postponesBequests() {
		return bequest.Answer{}, false
	}
	answer, ok := b.orphans.Answer(from, list)
	if ok {
		b.will.Hear(from, list, b.mesh.Roster())
		b.will.Tell(&answer, list, b.orphans.Holds)
	}
	return answer, ok
}

// postponesBequests holds while a builder with no chain is short of time. No voucher then depends on them, and they would put it further behind.
func (b *Builder) postponesBequests() bool { return !b.mesh.Chain().Exists() && b.relief.shed > 0 }

// Orphans returns the segments of a name that the builder holds apart from its pool.
func (b *Builder) Orphans(name set.Name) []*set.Segment { return b.orphans.Named(name) }

// tickOrphans leaves a large estate for the next wake, since the tick's own step has enough to do.
func (b *Builder) tickOrphans() {
	if b.will.Len() <= bequest.MaxListed || b.orphansDue != 0 {
		b.tendOrphans()
	} else {
		b.orphansDue = b.mesh.Steady()
	}
}

func (b *Builder) wakeOrphans() {
	if b.orphansDue != 0 && b.orphansDue < b.mesh.Steady() {
		b.tendOrphans()
	}
	b.will.Wake()
}

// tendOrphans is for each tick.
func (b *Builder) tendOrphans() {
	b.orphansDue = 0
	b.orphans.Unration(b.will.Secured)
	b.noteExpired(b.orphans.Tick(b.will.Available(), !b.ration.overdrawn))
	if b.postponesBequests() {
		return
	}
	orphans, lapsed := b.orphans.Estate()
	b.resubmitter.Tick(lapsed, b.mesh.Roster(), b.mesh.Time())
	b.will.Tick(b.estate(orphans), b.mesh.Roster())
	b.replicas.Covered(b.will.Released())
	if b.mesh.Chain().Exists() { // or else no voucher is withheld
		b.survey.Tick(b.inReach)
	}
}

func (b *Builder) inReach(builder genesis.Node) bool {
	p := b.mesh.Peers().Find(builder)
	return p != nil && p.Live()
}

// proving has the heir miss an export, which the next one makes up for. The link would otherwise drop its proof, and the heir would have to ask.
func (b *Builder) proving(e bequest.Proving) {
	if p := b.mesh.Peers().Find(e.Heir); p != nil {
		b.exchange.takeTurn(p)
	}
}

func (b *Builder) offered(e bequest.Offered) {
	if len(e.Assets) == 0 {
		b.orphans.Owe(b.survey.Offered(e, b.mesh.Roster()))
		return
	}
	b.will.Offered(e)
	b.replicas.Overdue(b.will.ReleasedBy(e))
}

func (b *Builder) equivocates(seat genesis.Seat) bool {
	return b.mesh.Pool().Shard(seat.Shard).Equivocators.Has(seat.Origin)
}

// coming reports whether a segment is on its way to the disk: it is live and not withheld, or an honest builder has it and will be asked.
func (b *Builder) coming(name set.Name) bool {
	if b.mesh.Live(name) != nil {
		return !b.will.Withheld(name.Row()).Has(name.Origin)
	}
	return b.backfill.Common(name) && !b.ledgers[name.Shard].Waiting(name.Tick).Has(name.Origin)
}

// estate is the builder's orphans, and the live segments that other builders may lack. Once its key has left the roster, that is all of them.
// Until then it is those of equivocators, since others can fill the room that a block has for what no quorum is known to hold; and the stranded.
//
// It ends with the probes: the live segments of exposed origins, and those whose vouchers wait. The builder must learn who else holds them.
func (b *Builder) estate(orphans []bequest.Asset) []bequest.Asset {
	exposed := b.orphans.Exposed()
	live := b.pick(rivalsPortion, func(r *pool.Row) set.Bitmap { return b.mesh.Pool().Shard(r.ID.Shard).Equivocators })
	probes := append(b.sample(), b.pick(questionsPortion, func(r *pool.Row) set.Bitmap { return b.will.Withheld(r.ID) })...)
	for _, s := range b.pick(questionsPortion, func(r *pool.Row) set.Bitmap { return b.courier.WithStranded(r.ID, exposed[r.ID.Shard]) }) {
		if b.courier.Stranded(s.Name()) {
			live = append(live, s)
		} else {
			probes = append(probes, s)
		}
	}
	if b.mesh.Removed() { // it has nothing else to do
		live = b.mesh.Page(set.Name{}, math.MaxInt)
	}
	estate := b.assets(orphans, live)
	for i := len(orphans); i < len(estate); i++ {
		estate[i].Waits = b.courier.Waits(estate[i].Segment)
	}
	for _, a := range b.assets(nil, probes) {
		a.Probe = true
		estate = append(estate, a)
	}
	return estate
}

func (b *Builder) pick(size portion, of func(*pool.Row) set.Bitmap) []*set.Segment {
	return size.pick(b.mesh.Pool(), b.mesh.Row(), of)
}

// With no chain, no block shows up a rival. So builders compare their live segments, about sampledSegments at a time, for sampleTicks each.
const sampledSegments, sampleTicks = 1024, 8

// sample returns those whose turn it is. In a large pool each builder is at another part of the origins.
func (b *Builder) sample() (sampled []*set.Segment) {
	if b.mesh.Chain().Exists() {
		return nil
	}
	rows, live := b.mesh.Pool().Rows(), 0
	for _, r := range rows {
		live += r.Live.Len()
	}
	var origins set.Bitmap
	parts := 1 + live/sampledSegments
	for origin := (int(b.mesh.Row()/sampleTicks) + b.cfg.Self) % parts; origin < len(b.cfg.Genesis.Relays); origin += parts {
		origins.Add(origin)
	}
	for _, r := range rows {
		if !b.mesh.Pool().Fresh(r.ID) { // until then exports and the mesh may show the rival
			sampled = append(sampled, r.Pick(origins.And(r.Live))...)
		}
	}
	return sampled
}

// assets appends some live segments under their proofs.
func (b *Builder) assets(assets []bequest.Asset, live []*set.Segment) []bequest.Asset {
	slices.SortFunc(live, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
	live = slices.DeleteFunc(slices.Compact(live), func(s *set.Segment) bool { return s.Expiry() <= b.mesh.Time() })
	for _, e := range b.mesh.Folder().Holding(live) {
		assets = bequest.Under(assets, e.Inputs[0], e.Segments)
	}
	return assets
}

// find returns an item, and a live segment or an orphan that has it; or nil.
func (b *Builder) find(id item.ID) (item.Body, *set.Segment) {
	if body, s := b.index.find(id); s != nil {
		return body, s
	}
	o, body, _ := b.orphans.WithItem(id)
	return body, o.Segment
}

// cover returns the evidence for the segment that find returns.
func (b *Builder) cover(id item.ID) (*batch.Coverage, bool) {
	if _, s := b.index.find(id); s != nil {
		return b.Cover(s)
	}
	o, _, ok := b.orphans.WithItem(id)
	if !ok {
		return nil, false
	}
	return &batch.Coverage{Proof: o.Under.Proof, Cutoff: o.Under.Cutoff, Heads: o.Under.Heads, Row: o.Under.Open.Row(o.Name().Row()), Segment: o.Segment}, true
}
