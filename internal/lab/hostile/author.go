package hostile

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// An author makes up the sets that one attack offers.
type author struct {
	cfg    Config
	random *rand.Rand
	key    *item.Key

	honest  proof.Aggregate // the honest machine's, as of this tick
	now     item.Time
	victims grid

	firstName set.Tick          // the relay's column is the author's from here on
	past      []proof.Aggregate // whatever the attack keeps from tick to tick

	limits *limits           // nil until they have been found out
	column proof.Aggregate   // the live segments that extend has added
	taken  map[set.Tick]bool // rows in which the relay's cell is no longer the honest machine's
	rivals []*author         // each with its own version of the column
}

func newAuthor(cfg Config, seed uint64) *author {
	var keySeed [32]byte
	binary.BigEndian.PutUint64(keySeed[:], seed)
	return &author{cfg: cfg, random: rand.New(rand.NewPCG(seed, 0)), key: item.NewKey(keySeed), taken: map[set.Tick]bool{}}
}

// must is for what fails only if an attack is written wrongly.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A shape describes a segment to be made up.
type shape struct {
	items    int
	payload  int
	lifetime time.Duration
	demand   uint16
}

// invent makes a segment of well-formed items, which nobody has proven yet.
func (a *author) invent(name set.Name, s shape) *set.Segment {
	var bodies []byte
	for range s.items {
		bodies = append(bodies, a.body(a.now.Add(s.lifetime), a.random.Uint64(), s.payload)...)
	}
	return declaring(name, s.demand, bodies)
}

func (a *author) body(expiry item.Time, nonce uint64, payload int) item.Body {
	return must(item.Item{
		Kind: item.Transaction, Network: a.cfg.Node.Network, Expiry: expiry,
		Sender: a.key.Sender(), Nonce: nonce, Payload: make([]byte, payload),
	}.Encode())
}

// own proves a segment's items, as their sender.
func (a *author) own(s *set.Segment) *proof.Own {
	own := &proof.Own{Segment: s, Signature: a.cfg.Node.Sign(s)}
	for _, body := range s.Items() {
		own.Parts = append(own.Parts, proof.Part{IDs: []item.ID{body.ID()}, Proof: a.prove(body)})
	}
	return own
}

func (a *author) prove(body item.Body) proof.Proof {
	if a.cfg.Vouch != nil {
		return a.cfg.Vouch(body.ID())
	}
	return must(a.cfg.Prover.ProveItem(a.key.Sign(body)))
}

func (a *author) fold(output set.Set, cutoff item.Time, own *proof.Own, from ...proof.Aggregate) proof.Aggregate {
	return a.cfg.fold(output, cutoff, own, from...)
}

func (c Config) fold(output set.Set, cutoff item.Time, own *proof.Own, from ...proof.Aggregate) proof.Aggregate {
	f := proof.Fold{Own: own, Output: output, Cutoff: cutoff}
	for _, in := range from {
		if in.Proof != nil {
			f.Inputs = append(f.Inputs, in.Input())
		}
	}
	return proof.Aggregate{Set: output, Cutoff: cutoff, Proof: must(c.Prover.Fold(f))}
}

// without proves all of an aggregate but for some cells. It shares the rows that stay as they are.
func (c Config) without(from proof.Aggregate, leftOut func(set.Name) bool) proof.Aggregate {
	var rows []*set.Row
	for _, row := range from.Set.Rows() {
		rest := slices.DeleteFunc(slices.Clone(row.Segments()), func(s *set.Segment) bool { return leftOut(s.Name()) })
		if len(rest) == len(row.Segments()) {
			rows = append(rows, row)
		} else if len(rest) > 0 {
			rows = append(rows, must(set.NewRow(rest)))
		}
	}
	return c.fold(setOf(rows), from.Cutoff, nil, from)
}

// columns returns so many valid aggregates, each with all that the honest
// machine holds and its own version of this relay's column, one segment longer
// than last time.
func (a *author) columns(versions int, s shape) []proof.Aggregate {
	name := a.cell(a.cfg.tick().At(a.now) + 1)
	if a.past == nil {
		a.past, a.firstName = make([]proof.Aggregate, versions), name.Tick
	}
	for i, last := range a.past {
		var column []*set.Segment
		for _, row := range last.Set.Rows() {
			if s := row.Segment(name.Origin); s != nil && row.Tick() >= a.firstName && s.Expiry() > a.now {
				column = append(column, s)
			}
		}
		var own *proof.Own
		if last.Set.Segment(name) == nil {
			own = a.own(a.invent(name, s))
			column = append(column, own.Segment)
		}
		theirs := func(n set.Name) bool { return n.Origin != name.Origin || n.Tick < a.firstName }
		a.past[i] = a.fold(withCells(a.honest.Set, name.Origin, theirs, column), a.now, own, a.honest, last)
	}
	return slices.Clone(a.past)
}

// cell is this relay's own in a row.
func (a *author) cell(tick set.Tick) set.Name {
	return cellOf(a.cfg.Node, tick, seat(a.cfg.Node).Origin)
}

// take claims the relay's cell in a row, unless that has been filled or claimed:
// a cell that changed under a peer's eyes would convict the relay.
func (a *author) take(tick set.Tick) bool {
	if a.taken[tick] || a.honest.Set.Segment(a.cell(tick)) != nil || a.past != nil && a.past[0].Set.Segment(a.cell(tick)) != nil {
		return false
	}
	a.taken[tick] = true
	return true
}

// extend adds segments in cells that were taken, and returns all that were so added
// and still live, with all that the honest machine holds, under a valid proof.
func (a *author) extend(owns ...*proof.Own) []proof.Aggregate {
	oldest := a.cfg.tick().At(a.now) - a.cfg.oldestRow()
	column := slices.DeleteFunc(slices.Collect(a.column.Set.Segments()), func(s *set.Segment) bool {
		return s.Expiry() <= a.now || s.Name().Tick < oldest
	})
	for _, own := range owns {
		column = append(column, own.Segment)
		a.column = a.fold(must(set.Of(column...)), a.now, own, a.column)
	}
	maps.DeleteFunc(a.taken, func(tick set.Tick, _ bool) bool { return tick < oldest-wire.MaxRows })
	untaken := func(n set.Name) bool { return !a.taken[n.Tick] }
	a.past = []proof.Aggregate{a.fold(withCells(a.honest.Set, seat(a.cfg.Node).Origin, untaken, column), a.now, nil, a.honest, a.column)}
	return slices.Clone(a.past)
}

// withCells returns base with segments of one origin put in, and that origin's
// other cells taken out unless keep wants them. It shares the rows that stay as they are.
func withCells(base set.Set, origin int, keep func(set.Name) bool, segments []*set.Segment) set.Set {
	added := must(set.Of(segments...))
	var rows []*set.Row
	for _, row := range base.Rows() {
		old, cell := row.Segment(origin), added.Row(row.ID()).Segment(origin)
		if cell == nil && (old == nil || keep(old.Name())) || cell != nil && old != nil && cell.Digest() == old.Digest() {
			rows = append(rows, row)
			continue
		}
		cells := slices.Clone(row.Segments())
		at, _ := slices.BinarySearchFunc(cells, origin, func(s *set.Segment, origin int) int { return s.Name().Origin - origin })
		if old != nil {
			cells = slices.Delete(cells, at, at+1)
		}
		if cell != nil {
			cells = slices.Insert(cells, at, cell)
		}
		if len(cells) > 0 {
			rows = append(rows, must(set.NewRow(cells)))
		}
	}
	for _, row := range added.Rows() {
		if base.Row(row.ID()) == nil {
			rows = append(rows, row)
		}
	}
	return setOf(rows)
}

func weight(s set.Set) (n int) {
	for segment := range s.Segments() {
		n += wire.Weight(segment)
	}
	return n
}

func setOf(rows []*set.Row) set.Set {
	slices.SortFunc(rows, func(a, b *set.Row) int { return a.ID().Compare(b.ID()) })
	return must(set.FromRows(rows))
}

// planted returns the honest set with an unproven segment in a cell that its
// origin is about to fill, where it may get ahead of the true one.
func (a *author) planted(origin int) set.Set {
	s := a.invent(cellOf(a.cfg.Node, a.cfg.tick().At(a.now)+2, origin), shape{items: 3, lifetime: time.Minute})
	return withCells(a.honest.Set, origin, func(set.Name) bool { return true }, []*set.Segment{s})
}

// madeUp returns an unproven set of so much Weight: cells of one shard from some row back, each with the same bodies.
func (a *author) madeUp(from set.Tick, origins set.Bitmap, bodies []byte, weight int) proof.Aggregate {
	var segments []*set.Segment
	for tick := from; tick > from-wire.MaxRows; tick-- {
		for origin := range origins.All() {
			s := declaring(cellOf(a.cfg.Node, tick, origin), 0, bodies)
			if !spend(&weight, wire.Weight(s)) {
				return proof.Aggregate{Set: must(set.Of(segments...)), Cutoff: a.now}
			}
			segments = append(segments, s)
		}
	}
	return proof.Aggregate{Set: must(set.Of(segments...)), Cutoff: a.now}
}

// largest is the bodies of a segment that is as large as any may be.
func (a *author) largest() []byte {
	return slices.Repeat(a.body(a.now.Add(item.MaxLifetime), a.random.Uint64(), item.MaxPayload), a.cfg.Node.Genesis.SegmentCeiling())
}

// remembered returns the honest aggregate of so many ticks ago, or the oldest since the turn.
func (a *author) remembered(ticks int) proof.Aggregate {
	a.past = append(a.past, a.honest)
	a.past = a.past[max(0, len(a.past)-ticks-1):]
	return a.past[0]
}
