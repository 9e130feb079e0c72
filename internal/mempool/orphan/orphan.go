// Package orphan has a builder hold, and propose, the proven segments that the mesh will not bring to every builder.
//
// Such an orphan is void, or has a name that another segment has, or comes from a node that has left the roster.
// A batch may have any proven segment that has not lapsed, since the ledger includes each item once. So its items need no new segment, and no credit.
//
// Invariant: the builder's own orphans stay until they are settled or expire, and it offers them to every other builder
// meanwhile (package bequest). What others have given it stays likewise if its origin has room reserved (reserve.go).
// The rest takes bounded room (inherit.go), since they offer it again.
package orphan

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// mergeTime bounds the fold that puts orphans under one proof. There is at most one in a tick.
const mergeTime set.Ticks = 0.25

// MaxProofs is how many proofs a proposal folds for orphans.
const MaxProofs = 16

// An Orphan is one that the builder holds.
type Orphan struct {
	bequest.Asset
	// Secondhand says that a builder with a seat gave it. Nothing bounds how many of those a hostile one can make up.
	Secondhand bool
	*gift      // nil if it is the builder's own

	senders   set.Bitmap // the builders that have sent it while it was reserved
	secured   bool
	announced bool // see announce.go
}

// A gift is the bequest that an orphan came in. All of it may stay in memory while any of its orphans does.
type gift struct {
	from  bequest.Giver
	bytes int
}

// Own reports whether the orphan has been live at this builder, and so has had its origin's credit.
func (o Orphan) Own() bool { return o.gift == nil }

// Rationed reports whether nothing has paid for the orphan: neither its origin's credit, nor its allowance, nor a former key's.
func (o Orphan) Rationed() bool { return o.Secondhand && !o.Reserved && !o.secured }

// Pool is a builder's orphans.
type Pool struct {
	cfg  core.Config
	mesh *mesh.Mesh

	orphans []*Orphan // in the order that they came
	byName  map[set.Name][]*Orphan
	byItem  map[item.ID][]place
	givers  map[bequest.Giver]*giver
	merging bool

	allowances *allowances
	reserved   reservations
	pins       pins
}

// merged is some orphans under one new proof.
type merged struct{ proof.Aggregate }

// New returns a pool with no orphans.
func New(cfg core.Config, m *mesh.Mesh) *Pool {
	return &Pool{
		cfg: cfg, mesh: m, byName: map[set.Name][]*Orphan{}, byItem: map[item.ID][]place{}, givers: map[bequest.Giver]*giver{},
		allowances: newAllowances(cfg.Genesis), reserved: newReservations(), pins: pins{gifts: map[*gift]bool{}},
	}
}

// settlements is the recent notices, in any order.
type settlements struct {
	notices []*chain.Notice
	tick    set.Cadence
}

func (p *Pool) settlements() settlements {
	return settlements{p.mesh.Chain().AllKept(), p.cfg.Genesis.Tick()}
}

// settle looks only in the batches that are not older than a segment's row. One that it misses is proposed and settled again.
func (ss settlements) settle(s *set.Segment) bool {
	since := ss.tick.Start(s.Name().Tick - pool.FreshTicks)
	return slices.ContainsFunc(ss.notices, func(n *chain.Notice) bool { return n.Head.Time >= since && n.Settlement.Settles(s) })
}

func (p *Pool) lapsed(s *set.Segment) bool { return p.mesh.Roster().Lapsed(s, p.dateOf) }

// dateOf is never later than what the voters' ledgers have for a height, so that no orphan fails a proposal.
func (p *Pool) dateOf(height uint64) item.Time {
	if height > p.mesh.Chain().Tip().Height() {
		return p.mesh.Time()
	}
	if n := p.mesh.Chain().Kept(height); n != nil {
		return n.Head.Date()
	}
	return 0
}

func (p *Pool) find(s *set.Segment) *Orphan {
	for _, o := range p.byName[s.Name()] {
		if o.Digest() == s.Digest() {
			return o
		}
	}
	return nil
}

// Holds reports whether a segment is one of the orphans.
func (p *Pool) Holds(s *set.Segment) bool { return p.find(s) != nil }

// Unration frees the orphans that have been paid for at other builders: see bequest.Will.Secured.
func (p *Pool) Unration(secured func(digest item.Hash) bool) {
	for _, o := range p.orphans {
		o.secured = o.secured || secured(o.Digest())
	}
}

// Owns reports whether a segment is one of the builder's own orphans.
func (p *Pool) Owns(s *set.Segment) bool {
	o := p.find(s)
	return o != nil && o.Own()
}

// Adopt takes segments that have been live at this builder, in this life or an earlier one. They need no room here, but strain their origins as they will elsewhere.
func (p *Pool) Adopt(under proof.Input, segments []*set.Segment) {
	settled := p.settlements()
	for _, a := range bequest.Under(nil, under, segments) {
		if o := p.find(a.Segment); o != nil {
			*o = Orphan{Asset: a}
		} else if a.Expiry() > p.mesh.Time() && !settled.settle(a.Segment) {
			p.allowances.adopt(p.accountOf(a.Segment), a.Segment)
			p.add(&Orphan{Asset: a})
		}
	}
}

// place is where an orphan has an item, so that a question about it hashes nothing.
type place struct {
	*Orphan
	position int
}

func (p *Pool) add(o *Orphan) {
	p.orphans, p.byName[o.Name()] = append(p.orphans, o), append(p.byName[o.Name()], o)
	for position, id := range o.EachID() {
		p.byItem[id] = append(p.byItem[id], place{o, position})
	}
}

// Dropped takes segments in the step in which they have ceased to be live, and adopts those that are void.
func (p *Pool) Dropped(segments []*set.Segment) {
	p.uncovered(segments)
	if seats := p.mesh.Roster(); seats.Number() > 0 {
		p.adoptFromPool(slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool { return !seats.Void(s) }))
	}
}

func (p *Pool) adoptFromPool(segments []*set.Segment) {
	for _, e := range p.mesh.Folder().Holding(segments) {
		p.Adopt(e.Inputs[0], e.Segments)
	}
}

// Drop forgets the orphans that match, and returns their segments.
func (p *Pool) Drop(match func(*set.Segment) bool) []*set.Segment {
	return p.drop(func(o *Orphan) bool { return match(o.Segment) })
}

func (p *Pool) drop(match func(*Orphan) bool) (dropped []*set.Segment) {
	gone, names, ids := map[*Orphan]bool{}, map[set.Name]bool{}, map[item.ID]bool{}
	p.orphans = slices.DeleteFunc(p.orphans, func(o *Orphan) bool {
		if !match(o) {
			return false
		}
		dropped, gone[o], names[o.Name()] = append(dropped, o.Segment), true, true
		for _, id := range o.EachID() {
			ids[id] = true
		}
		return true
	})
	unlist(p.byName, names, func(o *Orphan) bool { return gone[o] })
	unlist(p.byItem, ids, func(at place) bool { return gone[at.Orphan] })
	return dropped
}

func unlist[K comparable, V any](index map[K][]V, keys map[K]bool, gone func(V) bool) {
	for key := range keys {
		if index[key] = slices.DeleteFunc(index[key], gone); len(index[key]) == 0 {
			delete(index, key)
		}
	}
}

// Tick adopts the live segments whose names a batch has given to others, and returns the orphans that have expired.
// It is told what bequest.Will.Available returns, and whether recent blocks have had room to spare.
func (p *Pool) Tick(available map[item.Hash]bool, spare bool) (expired []*set.Segment) {
	var outrivalled []*set.Segment
	for _, r := range p.mesh.Pool().Rows() {
		if r.Outrivalled.Common(r.Live) > 0 {
			outrivalled = append(outrivalled, slices.DeleteFunc(r.Pick(r.Outrivalled.And(r.Live)), p.Owns)...)
		}
	}
	p.adoptFromPool(outrivalled)
	p.tickGivers()
	expired = p.Drop(func(s *set.Segment) bool { return s.Expiry() <= p.mesh.Time() })
	p.allowances.tick(p.mesh.Rated(), p.mesh.Row(), spare)
	p.tickReservations()
	p.tickPins()
	p.merge(available)
	return expired
}

// toMerge returns the lots of the estate's layer that has most, so that a bequest reaches all of it. If the rationed orphans that are ready for a block have more,
// and more than a proposal can spare, it returns those. In every other tick it goes by the oldest bequest that a reserved orphan keeps in memory.
func (p *Pool) toMerge(available map[item.Hash]bool) [][]*Orphan {
	layers := p.layers(func(o *Orphan) bool { return !o.Rationed() })
	if i := slices.IndexFunc(p.orphans, func(o *Orphan) bool { return o.Reserved && o.bytes > 0 }); i >= 0 && p.mesh.Ticks()%2 == 0 {
		return layers[slices.IndexFunc(layers, func(lots [][]*Orphan) bool { return slices.Contains(slices.Concat(lots...), p.orphans[i]) })]
	}
	lots := slices.MaxFunc(layers, func(a, b [][]*Orphan) int { return cmp.Compare(len(a), len(b)) })
	if ready := p.layers(func(o *Orphan) bool { return o.Rationed() && available[o.Digest()] })[0]; len(ready) > max(len(lots), MaxProofs/2) {
		return ready
	}
	if len(lots) < 2 {
		return nil
	}
	return lots
}

// merge puts some orphans under one new proof.
func (p *Pool) merge(available map[item.Hash]bool) {
	if p.merging {
		return
	}
	lots := p.toMerge(available)
	var e fold.Extract
	for _, lot := range lots[:min(len(lots), max(2, p.mesh.Folder().Within(p.cfg.Genesis.Tick().Of(mergeTime))))] {
		e.Inputs, e.Segments = append(e.Inputs, *lot[0].Under), append(e.Segments, segmentsOf(lot)...)
	}
	if p.merging = e.Inputs != nil; p.merging {
		p.mesh.Emit(e.Task(core.LaneSpare, 0, func(a proof.Aggregate) core.Event { return merged{a} }))
	}
}

// layers returns the lots of some orphans' first versions of each name, then of their second, and so on. No set has two segments of one name.
func (p *Pool) layers(picks func(*Orphan) bool) (layers [][][]*Orphan) {
	versions, seen := make([][]*Orphan, 1), map[set.Name]int{}
	for _, o := range p.pick(picks) {
		n := seen[o.Name()]
		if seen[o.Name()]++; n == len(versions) {
			versions = append(versions, nil)
		}
		versions[n] = append(versions[n], o)
	}
	for _, orphans := range versions {
		layers = append(layers, lotsOf(orphans))
	}
	return layers
}

func (p *Pool) pick(picks func(*Orphan) bool) []*Orphan {
	return slices.DeleteFunc(slices.Clone(p.orphans), func(o *Orphan) bool { return !picks(o) })
}

// lotsOf groups some orphans by their proofs, in the order that they came.
func lotsOf(orphans []*Orphan) (lots [][]*Orphan) {
	places := map[*proof.Input]int{}
	for _, o := range orphans {
		if _, listed := places[o.Under]; !listed {
			places[o.Under], lots = len(lots), append(lots, nil)
		}
		lots[places[o.Under]] = append(lots[places[o.Under]], o)
	}
	return lots
}

// Handle reports whether an event was the pool's.
func (p *Pool) Handle(event core.Event) bool {
	switch e := event.(type) {
	case bequest.Received:
		p.inherit(e)
	case merged:
		under := e.Input()
		for s := range e.Set.Segments() {
			if o := p.find(s); o != nil {
				if o.Under = &under; o.Reserved { // nothing else of its bequest need stay
					o.gift = &gift{from: o.from}
				}
			}
		}
		p.merging = false
	default:
		return false
	}
	return true
}

// Estate is what the builder offers to the others. A rationed orphan is only listed, since its giver sends it to them.
// Its own orphans that have lapsed are returned apart: their items need another relay (package resubmit).
func (p *Pool) Estate() (estate, lapsed []bequest.Asset) {
	for _, o := range p.orphans {
		a := o.Asset
		if a.Inherited = !o.Own(); o.Rationed() {
			a.Under = nil
		}
		if !p.lapsed(o.Segment) {
			estate = append(estate, a)
		} else if o.Own() {
			lapsed = append(lapsed, a)
		}
	}
	return estate, lapsed
}

// Proposable returns orphans under up to so many proofs, oldest first, whose names differ. Those that a quorum holds have the first
// claim on a proof and on a name, also before a live segment that no quorum holds. The others yield to any live segment that fits.
func (p *Pool) Proposable(proofs int, available map[item.Hash]bool, fits func(*set.Segment) bool) (orphans []Orphan) {
	lots := func(ready bool) [][]*Orphan {
		return inTurns(lotsOf(p.pick(func(o *Orphan) bool {
			live := p.mesh.Live(o.Name())
			return available[o.Digest()] == ready && (live == nil || (ready && !available[live.Digest()] || !fits(live)) && live.Title() == o.Title()) &&
				p.mesh.Pool().Current(o.Name().Row()) && !p.lapsed(o.Segment) && fits(o.Segment)
		})))
	}
	named, folded := map[set.Name]bool{}, map[*proof.Input]bool{}
	for _, lot := range append(lots(true), lots(false)...) {
		for _, o := range lot {
			if !named[o.Name()] && (folded[o.Under] || len(folded) < proofs) {
				orphans, named[o.Name()], folded[o.Under] = append(orphans, *o), true, true
			}
		}
	}
	slices.SortFunc(orphans, func(a, b Orphan) int { return a.Name().Compare(b.Name()) })
	return orphans
}

// inTurns puts the builder's own lots first, and those that it has merged for their reserved orphans. The givers then take turns, so that none keeps another's orphans out.
func inTurns(lots [][]*Orphan) [][]*Orphan {
	turns, had := map[*Orphan]int{}, map[bequest.Giver]int{}
	for _, lot := range lots {
		if first := lot[0]; !first.Own() && first.bytes > 0 {
			had[first.from]++
			turns[first] = had[first.from]
		}
	}
	slices.SortStableFunc(lots, func(a, b []*Orphan) int { return cmp.Compare(turns[a[0]], turns[b[0]]) })
	return lots
}

// Segments lists the orphans' segments.
func (p *Pool) Segments() []*set.Segment { return segmentsOf(p.orphans) }

// Named lists those that have a name.
func (p *Pool) Named(name set.Name) []*set.Segment { return segmentsOf(p.byName[name]) }

func segmentsOf(orphans []*Orphan) (segments []*set.Segment) {
	for _, o := range orphans {
		segments = append(segments, o.Segment)
	}
	return segments
}

// WithItem returns the first orphan that has an item, and the item.
func (p *Pool) WithItem(id item.ID) (_ bequest.Asset, _ item.Body, ok bool) {
	if places := p.byItem[id]; places != nil {
		return places[0].Asset, places[0].Item(places[0].position), true
	}
	return bequest.Asset{}, nil, false
}
