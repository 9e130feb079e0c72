package audit

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// epoch is a stretch of time in which no fault starts or ends.
type epoch struct {
	from, until record.Time
	// region is the same for nodes that no partition or one-way fault separates.
	region []int
	// side is the same for nodes that can dial each other, and nowhere for one that
	// is stopped or hostile.
	side []int
	// alone is set for a node whose side has nobody that it may link to.
	alone []bool
	paths *paths
}

const nowhere = -1

func (w *world) findEpochs() {
	starts := []time.Duration{0}
	for _, step := range w.plan.Steps() {
		starts = append(starts, step.At)
	}
	for _, h := range w.plan.Hostile {
		starts = append(starts, h.From.Duration)
	}
	slices.Sort(starts)
	starts = append(slices.Compact(starts), scenario.Never)
	last := make([]int, len(w.nodes))
	for i, start := range starts[:len(starts)-1] {
		e := epoch{from: record.At(start), until: record.At(starts[i+1])}
		w.findSides(&e, start)
		w.findAlone(&e)
		e.paths = w.findPaths(&e, last)
		if w.rerouted(&e, last) {
			w.rerouting = append(w.rerouting, span{from: e.from, until: e.from + w.rerouteWithin})
		}
		w.epochs, last = append(w.epochs, e), e.side
	}
}

// rerouted reports whether the honest nodes' sides differ from the last epoch's, in more than their numbers.
func (w *world) rerouted(e *epoch, last []int) bool {
	became, was := map[int]int{nowhere: nowhere}, map[int]int{nowhere: nowhere}
	for n, side := range e.side {
		if w.nodes[n].hostile <= e.from {
			continue
		}
		to, seen := became[last[n]]
		from, met := was[side]
		if seen && to != side || met && from != last[n] {
			return true
		}
		became[last[n]], was[side] = side, last[n]
	}
	return false
}

// findSides splits the nodes by each cut in force. A link needs both directions, so
// a one-way fault splits them as a partition does.
func (w *world) findSides(e *epoch, at time.Duration) {
	e.region = make([]int, len(w.nodes))
	sides := 1
	for _, o := range w.faults {
		if !o.ActiveAt(at) || o.Kind != scenario.Partition && o.Kind != scenario.OneWay {
			continue
		}
		across := map[int]int{}
		for _, n := range o.Nodes {
			if across[e.region[n]] == 0 {
				across[e.region[n]], sides = sides, sides+1
			}
			e.region[n] = across[e.region[n]]
		}
	}
	e.side = slices.Clone(e.region)
	for n := range w.nodes {
		crippled := func(s shortage) bool { return s.total && s.ActiveAt(at) && s.hits(n) }
		switch c := w.plan.Condition(n, at); {
		case c.Killed || c.Paused || w.plan.HostileAt(n, at):
			e.side[n] = nowhere
		case record.At(c.Delay) >= w.tick || slices.ContainsFunc(w.shortages, crippled):
			e.side[n], sides = sides, sides+1
		}
	}
}

// findAlone goes by who may link: a relay to its own shard and to builders, and a builder to anyone.
func (w *world) findAlone(e *epoch) {
	all, inShard := map[int]int{}, map[[2]int]int{}
	for n, side := range e.side {
		all[side]++
		inShard[[2]int{side, w.nodes[n].shard}]++
	}
	e.alone = make([]bool, len(w.nodes))
	for n, side := range e.side {
		company := all[side]
		if !w.plan.IsBuilder(n) {
			company = inShard[[2]int{side, w.nodes[n].shard}] + inShard[[2]int{side, noShard}]
		}
		e.alone[n] = side != nowhere && company == 1
	}
}

// sides lists the relays of the whole network, and then of each side that a cut ever made.
func (w *world) sides() (list [][]int) {
	add := func(in func(relay int) bool) {
		var relays []int
		for relay := range w.plan.Network.Relays {
			if in(relay) {
				relays = append(relays, relay)
			}
		}
		if len(relays) > 0 && !slices.ContainsFunc(list, func(known []int) bool { return slices.Equal(known, relays) }) {
			list = append(list, relays)
		}
	}
	add(func(int) bool { return true })
	for _, e := range w.epochs {
		for region := range slices.Max(e.region) + 1 {
			add(func(relay int) bool { return e.region[relay] == region })
		}
	}
	return list
}

// isSide reports whether some relays, and no others, are on one side of every cut.
func (w *world) isSide(e *epoch, relays []int) bool {
	for relay, region := range e.region[:w.plan.Network.Relays] {
		if _, member := slices.BinarySearch(relays, relay); member != (region == e.region[relays[0]]) {
			return false
		}
	}
	return true
}

// sidesAmong counts the sides that some relays are on. A relay that is alone knows that
// it is, and is no side: it owes nothing, and has no rating of its own.
func (e *epoch) sidesAmong(relays []int) int {
	sides := map[int]bool{}
	for _, relay := range relays {
		if e.side[relay] != nowhere && !e.alone[relay] {
			sides[e.side[relay]] = true
		}
	}
	return len(sides)
}
