package fold

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Extract is a proof to be made of some live segments.
type Extract struct {
	Inputs   []proof.Input
	Segments []*set.Segment
}

// Extract plans a proof of as many of some live cells, given in order, as up to so many claims and
// covers reach. It takes the most urgent first, until they have so much Weight, and reports whether any of those is out of reach.
func (f *Folder) Extract(wanted []wire.Cells, claims []Claim, most, weight int) (_ Extract, leftOut bool) {
	wanted = f.urgent(wanted, weight)
	g := f.Gather(wanted, claims, most)
	return f.reached(g, wanted), g.LeftOut()
}

func (f *Folder) reached(g *Gathering, wanted []wire.Cells) Extract {
	e := Extract{Inputs: g.Inputs}
	for _, cells := range wanted {
		e.Segments = append(e.Segments, f.pool.Find(cells.RowID).Pick(g.reach[cells.RowID])...)
	}
	return e
}

// urgent takes segments ByUrgency, until they have some weight. It looks at no more than could fit, were each a single item.
func (f *Folder) urgent(wanted []wire.Cells, weight int) []wire.Cells {
	var taken cover
	for _, s := range f.ByUrgency(wanted, 1+weight/item.TypicalSize) {
		if weight > 0 {
			weight -= wire.Weight(s)
			taken.row(s.Name().Row()).Add(s.Name().Origin)
		}
	}
	return taken.cells
}

// ByUrgency lists the live segments of some cells, given in order, and begins no further row once it has so many.
// The fresh ones come first, from the smallest, so that a flood crowds out nobody. The origins of the others then have equal weights in turn,
// each from its oldest: that one expires first, and no block can have the later ones without it.
func (f *Folder) ByUrgency(wanted []wire.Cells, enough int) (segments []*set.Segment) {
	add := func(cells wire.Cells, fresh bool) {
		if len(segments) < enough && f.pool.Fresh(cells.RowID) == fresh {
			r := f.pool.Find(cells.RowID)
			segments = append(segments, r.Pick(cells.Origins.And(r.Live))...)
		}
	}
	for _, cells := range slices.Backward(wanted) { // the youngest can still be on time
		add(cells, true)
	}
	slices.SortStableFunc(segments, func(s, t *set.Segment) int { return cmp.Compare(wire.Weight(s), wire.Weight(t)) })
	fresh := len(segments)
	for _, cells := range wanted {
		add(cells, false)
	}
	inTurns(segments[fresh:])
	return segments
}

// inTurns sorts segments by the weight of those of their origin that are ahead of them.
func inTurns(segments []*set.Segment) {
	const placeBits = 24 // no pool has more segments
	var had [][]int      // by shard and origin
	keys := make([]uint64, len(segments))
	for i, s := range segments {
		name := s.Name()
		had = append(had, make([][]int, max(0, name.Shard+1-len(had)))...)
		had[name.Shard] = append(had[name.Shard], make([]int, max(0, name.Origin+1-len(had[name.Shard])))...)
		keys[i] = uint64(had[name.Shard][name.Origin])<<placeBits | uint64(i)
		had[name.Shard][name.Origin] += wire.Weight(s)
	}
	slices.Sort(keys)
	listed := slices.Clone(segments)
	for i, key := range keys {
		segments[i] = listed[key%(1<<placeBits)]
	}
}

// Join adds another proof's worth of segments.
func (e Extract) Join(other Extract) Extract {
	return Extract{slices.Concat(e.Inputs, other.Inputs), slices.Concat(e.Segments, other.Segments)}
}

// Task returns the task that proves the extract, whose event is what done makes of the outcome. The set is hashed there too.
func (e Extract) Task(lane core.Lane, cutoff item.Time, done func(proof.Aggregate) core.Event) core.Task {
	return core.Required(lane, func(system proof.System) (_ core.Event, err error) {
		a := proof.Aggregate{Set: must(set.Of(e.Segments...)), Cutoff: cutoff}
		a.Proof, err = system.Fold(proof.Fold{Inputs: e.Inputs, Output: a.Set, Cutoff: cutoff})
		return done(a), err
	})
}

// All returns the extract of all that an aggregate has.
func All(a proof.Aggregate) Extract {
	return Extract{[]proof.Input{a.Input()}, slices.Collect(a.Set.Segments())}
}

// From returns the extract of some segments, which a claim has made live.
func From(c Claim, segments []*set.Segment) Extract {
	var rows []*set.Row
	for _, s := range segments {
		rows = append(rows, c.Open(s.Name().Row()))
	}
	slices.SortFunc(rows, func(a, b *set.Row) int { return a.ID().Compare(b.ID()) })
	in := c.Input()
	in.Open = must(set.FromRows(slices.CompactFunc(rows, func(a, b *set.Row) bool { return a.ID() == b.ID() })))
	return Extract{[]proof.Input{in}, segments}
}
