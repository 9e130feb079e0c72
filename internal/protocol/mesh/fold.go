package mesh

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// foldBudget is how long a tick's fold is planned to take at most.
	// In lockstep, it leaves only what a proof needs to reach a far peer by the next tick.
	foldBudget     = set.TickLength * 7 / 10
	lockstepBudget = set.TickLength * 8 / 10
	// leastInputs lets any prover make progress: the last aggregate, one peer's, and one part.
	leastInputs = 3
	// A segment that has waited overdueTicks is folded ahead of all else, so nothing starves.
	overdueTicks = 8
	// maxOfferCells keeps an offer, at four bytes a segment and a bitmap a row, under
	// 32 KB. It applies to the rows of the last spreadTicks.
	maxOfferCells = 6000
	spreadTicks   = 8

	// What outweighs any count of cells, in choosing inputs.
	firstHopWorth = 1 << 16
	overdueWorth  = 1 << 30
	maxSlowdown   = 8
)

// folder is the state of the node's own proving.
type folder struct {
	aggregate proof.Aggregate
	folding   bool
	skipped   uint64
	slowdown  float64 // how much longer than its CPU time a fold takes here, of late
}

// folded is the outcome of a tick's fold.
type folded struct {
	aggregate proof.Aggregate
	began     time.Duration
	cost      time.Duration
}

// FoldTime is how long a fold of so many inputs is likely to take on this machine, as busy as it is.
func (m *Mesh) FoldTime(inputs int) time.Duration {
	return time.Duration(float64(m.cfg.Profile.FoldCost(inputs, 0)) * m.slowdown)
}

// InputBudget is how many inputs one tick's fold may have.
func (m *Mesh) InputBudget() int {
	each := float64(m.cfg.Profile.PerInput) * m.slowdown
	budget := foldBudget
	switch g := m.cfg.Genesis; {
	case g.FoldMs > 0 && m.isRelay(m.cfg.Self):
		budget = time.Duration(g.FoldMs) * time.Millisecond
	case g.Lockstep:
		budget = lockstepBudget
	}
	return max(leastInputs, int(min(float64(budget-m.FoldTime(0))/max(each, 1), math.MaxInt16)))
}

// MayFold reports whether this tick has a fold. It has none if the last one ran
// into it. So folds never queue, and no two proofs go out in one tick.
func (m *Mesh) MayFold() bool {
	if m.folding || m.sentAt > m.tickAt {
		m.skipped++
		return false
	}
	return true
}

// Fold starts this tick's fold: the last aggregate less what has been dropped,
// up to peerInputs other proofs, and own, if not nil. A relay offers the result
// at once, so that peers pull its bodies while it is being proven.
func (m *Mesh) Fold(own *proof.Own, peerInputs int) {
	g := m.Gather(peerInputs)
	if own != nil {
		r := m.pool.row(own.Segment.Name().Tick)
		m.pool.put(r, own.Segment)
		m.pool.prove(r, own.Segment)
		g.reach[r.tick] = g.reach[r.tick].Or(only(m.cfg.Self))
		m.role.Proven([]*set.Segment{own.Segment})
	}
	next := proof.Aggregate{Set: m.assemble(g), Cutoff: m.Time()}
	if m.aggregate.Proof != nil && slices.Equal(next.Set.Rows(), m.aggregate.Set.Rows()) {
		m.publish(m.aggregate, nil) // for the sake of links that have not had it
		return
	}
	inputs := len(g.Inputs)
	var ownSegment *set.Segment
	if own != nil {
		inputs, ownSegment = inputs+len(own.Parts), own.Segment
	}
	m.folding = true
	witness := proof.Fold{Inputs: g.Inputs, Own: own, Output: next.Set, Cutoff: next.Cutoff}
	result := folded{aggregate: next, began: m.now.Steady, cost: m.cfg.Profile.FoldCost(inputs, 0)}
	m.Emit(core.Required(core.LaneTick, func(system proof.System) (_ core.Event, err error) {
		result.aggregate.Proof, err = system.Fold(witness)
		return result, err
	}))
	m.publish(next, ownSegment)
}

func only(origin int) (b set.Bitmap) {
	b.Add(origin)
	return b
}

func (m *Mesh) folded(e folded) {
	const grace = 10 * time.Millisecond // for hashes and scheduling, which would swamp a small fold
	took := float64(m.now.Steady-e.began) / float64(e.cost+grace)
	m.slowdown += (min(max(took, 1), maxSlowdown) - m.slowdown) / 4
	m.aggregate, m.folding = e.aggregate, false
	m.publishProof(e.aggregate.Proof)
	m.releaseCovers()
	m.role.Folded()
}

// Gathering is a choice of inputs, and the live segments that they reach.
type Gathering struct {
	Inputs []proof.Input
	reach  map[set.Tick]set.Bitmap
}

// Reaches reports whether a fold of the inputs can have the live segment of that name.
func (g Gathering) Reaches(name set.Name) bool { return g.reach[name.Tick].Has(name.Origin) }

// lack is the live cells of one row that no chosen input has.
type lack struct {
	row     *row
	origins set.Bitmap
}

// Gather chooses the node's own aggregate, and then greedily up to peerInputs
// verified claims, each time the one that adds the most.
func (m *Mesh) Gather(peerInputs int) Gathering {
	g := Gathering{reach: make(map[set.Tick]set.Bitmap)}
	var lacks []lack
	for _, r := range m.pool.rows {
		if r.live.Empty() {
			continue
		}
		folded := m.aggregate.Set.Row(set.RowID{Tick: r.tick}).Origins()
		g.reach[r.tick] = folded.And(r.live)
		if origins := r.live.Minus(folded); origins != nil {
			lacks = append(lacks, lack{r, origins})
		}
	}
	lacks = m.spread(lacks)
	if len(m.aggregate.Set.Rows()) > 0 {
		g.Inputs = append(g.Inputs, m.aggregate.Input())
	}
	for candidates := m.candidates(); peerInputs > 0; {
		var best *claim
		if best, candidates = m.best(candidates, lacks); best == nil {
			break
		}
		if input, ok := m.take(best, lacks, g.reach); ok {
			g.Inputs = append(g.Inputs, input)
			peerInputs--
		}
	}
	return g
}

// spread keeps a relay that has missed a tick from offering two ticks' segments at
// once. What it leaves for the next tick is what most nodes have already.
// A backlog of more than two offers is catching up, and none of it waits.
func (m *Mesh) spread(lacks []lack) []lack {
	cells := 0
	for _, l := range lacks {
		cells += l.origins.Len()
	}
	if !m.isRelay(m.cfg.Self) || cells > 2*maxOfferCells {
		return lacks
	}
	return slices.DeleteFunc(lacks, func(l lack) bool {
		// Stragglers in old rows are few, and may be all that a builder still waits for.
		n := l.origins.Len()
		waits := cells > maxOfferCells && n > maxOfferCells/8 && l.row.tick >= m.Row()-spreadTicks
		if waits {
			cells -= n
		}
		return waits
	})
}

// candidates lists every verified claim that is kept, newer ones first.
func (m *Mesh) candidates() (claims []*claim) {
	for _, l := range m.links {
		for _, c := range slices.Backward(l.verified) {
			if len(c.first) == 0 {
				claims = append(claims, c)
			}
		}
	}
	for _, c := range slices.Backward(m.covers) {
		claims = append(claims, c)
	}
	return claims
}

// best returns the most useful candidate, and the others that are of any use.
//
// Any claim that has an overdue segment will do for it. Taking the old cover itself
// would waste the input, and a slow prover would then do nothing else for ever.
func (m *Mesh) best(candidates []*claim, lacks []lack) (best *claim, rest []*claim) {
	overdue, most := m.overdue(lacks), 0
	rest = candidates[:0]
	for _, c := range candidates {
		gain := c.gain(lacks, m.isRelay(m.cfg.Self))
		if gain == 0 {
			continue
		}
		if overdue != nil && c.has(overdue) {
			gain += overdueWorth
		}
		if gain > most {
			best, most = c, gain
		}
		rest = append(rest, c)
	}
	return best, slices.DeleteFunc(rest, func(c *claim) bool { return c == best })
}

// overdue returns a lacking segment of the oldest cover that has waited too long, or nil.
func (m *Mesh) overdue(lacks []lack) *set.Segment {
	for _, c := range m.covers {
		if m.ticks-c.keptAt < overdueTicks {
			break
		}
		for _, s := range c.first {
			name := s.Name()
			if slices.ContainsFunc(lacks, func(l lack) bool { return l.row.tick == name.Tick && l.origins.Has(name.Origin) }) {
				return s
			}
		}
	}
	return nil
}

// has reports whether a claim can be opened down to this very version of a cell.
func (c *claim) has(s *set.Segment) bool {
	name := s.Name()
	if opened := c.openRow(name.Tick); opened != nil {
		return opened.Segment(name.Origin) == s
	}
	cr, _ := c.row(name.Tick)
	return cr.origins.Has(name.Origin) && c.openable(cr) && c.link.printer.Print(s) == cr.print(name.Origin)
}

// gain counts the lacking cells that a claim has. To a relay, a peer's own segment
// is worth more than any others: it has no way out but through a few such folds.
func (c *claim) gain(lacks []lack, relay bool) (cells int) {
	for _, l := range lacks {
		cr, _ := c.row(l.row.tick)
		n := cr.origins.Common(l.origins)
		if n == 0 || !c.openable(cr) {
			continue
		}
		if cells += n; relay && c.link != nil && cr.origins.Has(c.link.peer) && l.origins.Has(c.link.peer) {
			cells += firstHopWorth
		}
	}
	return cells
}

// take opens the rows of a claim that have something lacking, and moves those cells into reach.
func (m *Mesh) take(c *claim, lacks []lack, reach map[set.Tick]set.Bitmap) (proof.Input, bool) {
	var rows []*set.Row
	for _, l := range lacks {
		cr, ok := c.row(l.row.tick)
		if !ok || cr.origins.Common(l.origins) == 0 {
			continue
		}
		opened := m.open(c, cr)
		var taken set.Bitmap
		for _, s := range opened.Pick(l.origins) {
			origin := s.Name().Origin
			if live := l.row.cells[origin]; s == live || s.Digest() == live.Digest() { // or else it has a rival
				taken.Add(origin)
				l.origins.Remove(origin)
			}
		}
		if taken != nil {
			rows = append(rows, opened)
			reach[cr.Tick] = reach[cr.Tick].Or(taken)
		}
	}
	return proof.Input{Proof: c.proof, Cutoff: c.cutoff, Heads: c.heads(), Open: must(set.FromRows(rows))}, rows != nil
}

// assemble returns the set of all that is in reach, sharing the rows that have not changed.
func (m *Mesh) assemble(g Gathering) set.Set {
	var rows []*set.Row
	for _, r := range m.pool.rows {
		switch origins, last := g.reach[r.tick], m.aggregate.Set.Row(set.RowID{Tick: r.tick}); {
		case origins.Empty():
		case origins.Equal(last.Origins()):
			rows = append(rows, last)
		default:
			segments := make([]*set.Segment, 0, origins.Len())
			for origin := range origins.All() {
				segments = append(segments, r.cells[origin])
			}
			rows = append(rows, must(set.NewRow(segments)))
		}
	}
	return must(set.FromRows(rows))
}

// must is for constructors whose arguments are in order because the pool is.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint("mesh: the pool is out of order: ", err))
	}
	return value
}
