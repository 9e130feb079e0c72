package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// world is who was up and who could reach whom. It follows from the plan's faults,
// from when the lab started and killed processes, and from the links that it saw.
type world struct {
	ticked
	plan      *scenario.Plan
	faults    []*scenario.Outage
	shortages []shortage
	spells    []spell
	nodes     []node
	epochs    []epoch // in order; the first begins at time 0
	// rerouting is the ten ticks after each fault that changed who reaches whom.
	rerouting spans
	// healing is from the start of each cut that healed until six ticks after its end.
	healing spans
}

type node struct {
	shard    int                // or noShard
	lives    []record.Life      // in order
	coverage []*record.Coverage // of a builder, for each life
	links    []record.Link      // each ends no later than the life that it belongs to
	down     spans              // from a kill until ready again, and while paused
	alone    spans              // with no live peer
	// redialling is the time to dial, after it lost all its links.
	redialling spans
	// overworked is when a slow builder had less than the load needs.
	overworked spans
	// behind is when a backlog excuses a relay's refusals: see findBehind.
	behind  spans
	hostile record.Time // when it turns, or never
	outages []*scenario.Outage
	spells  []int // of the world's
}

// noShard is a builder's.
const noShard = -1

func newWorld(plan *scenario.Plan, seen *record.Record, spells []spell) *world {
	w := &world{ticked: ticksOf(plan), plan: plan, nodes: make([]node, plan.Network.Nodes())}
	w.faults, w.shortages = sortFaults(plan)
	for _, life := range seen.Lives {
		w.nodes[life.Node].lives = append(w.nodes[life.Node].lives, life)
	}
	for _, o := range w.faults {
		for _, n := range o.Nodes {
			w.nodes[n].outages = append(w.nodes[n].outages, o)
		}
		if o.Until != scenario.Never && w.cuts(o) {
			w.healing = append(w.healing, span{from: record.At(o.From), until: record.At(o.Until) + w.coverWithin})
		}
	}
	for i := range w.nodes {
		w.describe(i, seen.Coverage)
	}
	for _, link := range seen.Links {
		n := &w.nodes[link.Node]
		if life := n.lifeAt(link.Up); life >= 0 {
			link.Down = min(link.Down, n.lives[life].Ended)
		}
		n.links = append(n.links, link)
	}
	w.findEpochs()
	for i := range w.nodes {
		w.nodes[i].alone = w.findIsolation(i)
		w.nodes[i].redialling = w.findRedials(i)
	}
	w.findOverwork(seen.Samples)
	w.suffer(spells)
	for _, l := range seen.Lapses {
		w.excuseLapse(l)
	}
	return w
}

func (w *world) cuts(o *scenario.Outage) bool {
	return o.Kind == scenario.Partition || o.Kind == scenario.OneWay || o.Kind == scenario.Delay && record.At(o.By) >= w.tick ||
		slices.ContainsFunc(w.shortages, func(s shortage) bool { return s.Outage == o && s.total })
}

func (w *world) describe(i int, coverage []*record.Coverage) {
	n := &w.nodes[i]
	slices.SortFunc(n.lives, func(a, b record.Life) int { return cmp.Compare(a.Started, b.Started) })
	n.hostile = never
	if turn, ok := w.plan.Turn(i); ok {
		n.hostile = record.At(turn.From)
	}
	if !w.plan.IsBuilder(i) {
		n.shard = w.plan.Seat(i).Shard
		n.findDowntime(relayDown)
		return
	}
	n.shard = noShard
	n.findDowntime(builderDown)
	for _, life := range n.lives {
		own := &record.Coverage{}
		if at := slices.IndexFunc(coverage, func(c *record.Coverage) bool { return c.Builder == i && c.Started == life.Started }); at >= 0 {
			own = coverage[at]
		}
		n.coverage = append(n.coverage, own)
	}
}

func (n *node) findDowntime(why excuse) {
	for _, o := range n.outages {
		if o.Kind.Stops() {
			n.down = append(n.down, spanOf(o, why))
		}
	}
	if len(n.lives) > 0 && slices.ContainsFunc(n.outages, isJoin) { // the chain may admit it later than was planned
		n.down = append(n.down, span{until: n.lives[0].Started, why: why})
	}
	for i := range n.lives {
		life, next := &n.lives[i], never
		if i+1 < len(n.lives) {
			next = n.lives[i+1].Started
		}
		life.Ended = min(life.Ended, next)
		n.down = append(n.down, span{from: life.Started, until: min(life.Ready, life.Ended), why: why})
		if life.Ended != never {
			n.down = append(n.down, span{from: life.Ended, until: next, why: why})
		}
	}
	n.down = slices.DeleteFunc(n.down, func(s span) bool { return s.until <= 0 })
}

func isJoin(o *scenario.Outage) bool { return o.Change != nil && o.Change.Kind == scenario.Join }

// lifeAt returns the index of the last life that had started by t, or -1.
func (n *node) lifeAt(t record.Time) int {
	i := len(n.lives) - 1
	for i >= 0 && n.lives[i].Started > t {
		i--
	}
	return i
}

// under reports whether a fault of one of these kinds hit the node from first to last.
func (n *node) under(first, last record.Time, kinds ...scenario.FaultKind) bool {
	return slices.ContainsFunc(n.outages, func(o *scenario.Outage) bool {
		return slices.Contains(kinds, o.Kind) && record.At(o.From) <= last && record.At(o.Until) > first
	})
}

// spansOf lists the node's faults of one kind.
func (n *node) spansOf(kind scenario.FaultKind) (list spans) {
	for _, o := range n.outages {
		if o.Kind == kind {
			list = append(list, spanOf(o, relayDown))
		}
	}
	return list.sorted()
}

// survives reports whether one life of the node lasted, honest, from first to last.
func (n *node) survives(first, last record.Time) bool {
	life := n.lifeAt(first)
	return life >= 0 && min(n.lives[life].Ended, n.hostile) > last
}

// serving reports whether the node was honest and up from first to last.
func (n *node) serving(first, last record.Time) bool {
	return n.hostile > last && !n.down.touch(first, last)
}

// diskLoss returns the first fault by last that took from the node's disk what it
// accepted in s, or nil.
func (n *node) diskLoss(s *send, last record.Time) *scenario.Outage {
	var first *scenario.Outage
	for _, o := range n.outages {
		lost := o.Kind == scenario.Wipe || o.Kind == scenario.Rollback && s.answered >= record.At(o.From-scenario.RollbackAge)
		if lost && s.sent < record.At(o.Until) && record.At(o.From) <= last && (first == nil || o.From < first.From) {
			first = o
		}
	}
	return first
}

// covered returns when the life that a builder had at t first covered an item, or never.
func (n *node) covered(item int32, t record.Time) record.Time {
	if life := n.lifeAt(t); life >= 0 {
		return n.coverage[life].Time(item)
	}
	return never
}

// connected reports whether a relay was honest, up and with a live peer from first to last.
func (n *node) connected(first, last record.Time) bool {
	return n.serving(first, last) && !n.alone.touch(first, last)
}

// obstacles lists, in order, all that restarts the clock between a node that holds
// an item and a builder.
func (w *world) obstacles(holder, builder int) spans {
	list := slices.Concat(w.nodes[holder].down, w.nodes[builder].down)
	if turn := w.nodes[holder].hostile; turn != never {
		list = append(list, span{from: turn, until: never, why: relayHostile})
	}
	if turn := w.nodes[builder].hostile; turn != never {
		list = append(list, span{from: turn, until: never, why: builderHostile})
	}
	for i := range w.epochs {
		switch e := &w.epochs[i]; {
		case e.side[holder] == nowhere || e.side[builder] == nowhere:
		case e.side[holder] != e.side[builder]:
			list = append(list, span{from: e.from, until: e.until, why: cutOff})
		case e.paths.severed(holder, builder):
			list = append(list, span{from: e.from, until: e.from + w.repairWithin, why: repairing})
		}
	}
	return list.sorted()
}

func (w *world) findIsolation(node int) (list spans) {
	for i := range w.epochs {
		switch e := &w.epochs[i]; {
		case !e.alone[node]:
		case len(list) > 0 && list[len(list)-1].until == e.from:
			list[len(list)-1].until = e.until
		default:
			list = append(list, span{from: e.from, until: e.until, why: cutOff})
		}
	}
	return list
}

// catchUp lists when a node was down, or had reason to fetch more than is new: for
// six ticks after its return, and after the healing of any cut, on either side of it.
func (w *world) catchUp(node int) (list spans) {
	for _, s := range w.nodes[node].down {
		list = append(list, span{from: s.from, until: after(s.until, w.coverWithin)})
	}
	for _, s := range w.healing {
		list = append(list, span{from: s.until - w.coverWithin, until: s.until})
	}
	return list
}

// linkCatchUp reports whether a link had reason to describe a whole set in the tick that
// ended at t: an end was catching up, or a fault had just called for the link.
// If so, it says since when its sender may have had no news.
func (w *world) linkCatchUp(l record.Link, t record.Time) (since record.Time, found bool) {
	rerouted := slices.ContainsFunc(w.rerouting, func(s span) bool { return s.from <= l.Up && max(l.Up, t-w.tick) < s.until })
	if !rerouted && !slices.Concat(w.catchUp(l.Node), w.catchUp(l.Peer)).touch(t-w.tick, t) {
		return t, false
	}
	since = t
	for _, s := range slices.Backward(slices.Concat(w.nodes[l.Node].down, w.healing).sorted()) {
		if s.from < since && after(s.until, w.coverWithin) >= since {
			since = s.from
		}
	}
	return since, true
}
