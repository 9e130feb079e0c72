package audit

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// leastKeptInShortage of the pairs after its onset keep the six ticks.
const leastKeptInShortage = 0.99

const (
	// The home line of EIP-7870, in bytes a second.
	homeDown, homeUp = 50e6 / 8, 25e6 / 8
	meanItemBytes    = 300
	// fullLine is the share of a line above which it is too thin. A tick's proofs
	// leave together, so on a fuller line they take most of a tick to cross each hop.
	fullLine = 0.55
)

// A shortage is a lack of cores, bandwidth or disk speed that the scenario asked for. A machine
// that is merely too busy is none, and machines.go deals with one that is stolen from.
type shortage struct {
	span
	*scenario.Outage
	nodes []int // those of the fault's that it leaves short, in order
	// total says that there is not enough even for an idle mesh. Then its nodes count as cut off.
	total bool
	// general is when it is more than a slow builder's own affair, and concerns every pair.
	general spans
}

func (s *shortage) hits(node int) bool {
	_, found := slices.BinarySearch(s.nodes, node)
	return found
}

// sortFaults returns the plan's faults, less any home line that carries its load, and
// those among them that are shortages.
func sortFaults(plan *scenario.Plan) (faults []*scenario.Outage, shortages []shortage) {
	for i := range plan.Outages {
		o := &plan.Outages[i]
		s := shortage{span: spanOf(o, scarce), Outage: o}
		switch o.Kind {
		case scenario.Starve:
			s.nodes, s.total = o.Nodes, idleCores(plan, o.Nodes) > float64(o.Cores)
		case scenario.SlowDisk:
			s.nodes = o.Nodes
		case scenario.Line:
			rate := peakRate(plan, o)
			if o.Line.Down >= homeDown && o.Line.Up >= homeUp && thinFor(plan, o, rate, 1) == nil {
				continue
			}
			s.nodes, s.total = thinFor(plan, o, rate, fullLine), thinFor(plan, o, 0, 1) != nil
		}
		if faults = append(faults, o); s.nodes != nil {
			shortages = append(shortages, s)
		}
	}
	for i := range shortages {
		shortages[i].general = generalPart(plan, shortages, shortages[i].span)
	}
	return faults, shortages
}

// generalPart lists when, within a span, slow builders were not all that was wrong.
func generalPart(plan *scenario.Plan, shortages []shortage, within span) (list spans) {
	steps := plan.Steps()
	for i, step := range steps {
		part := span{from: max(within.from, record.At(step.At)), until: within.until}
		if i+1 < len(steps) {
			part.until = min(part.until, record.At(steps[i+1].At))
		}
		if part.from < part.until && !onlySlowBuilders(plan, shortages, step.At) {
			list = append(list, part)
		}
	}
	return list
}

// onlySlowBuilders reports whether fewer than a third of the builders are starved,
// paused or on a thin line at some time, and no relay is.
func onlySlowBuilders(plan *scenario.Plan, shortages []shortage, at time.Duration) bool {
	var slow []int
	for _, s := range shortages {
		if s.ActiveAt(at) {
			slow = append(slow, s.nodes...)
		}
	}
	for o := range plan.OutagesOf(scenario.Pause) {
		if o.ActiveAt(at) {
			slow = append(slow, o.Nodes...)
		}
	}
	slices.Sort(slow)
	slow = slices.Compact(slow)
	return (len(slow) == 0 || plan.IsBuilder(slow[0])) && 3*len(slow) < plan.Network.Builders
}

// findOverwork notes when a shortage left a slow builder less than the load needs. A thin
// line or a slow disk does by definition. For cores, the measure is what the other builders used meanwhile.
func (w *world) findOverwork(samples []record.Sample) {
	for _, s := range w.shortages {
		var needed average
		for i := range samples {
			sample := &samples[i]
			at := record.Time(sample.Second) * second
			if w.plan.IsBuilder(sample.Node) && !s.hits(sample.Node) && s.from < at+second && at < s.until && w.nodes[sample.Node].serving(at, at+second) {
				needed.add(cores(sample))
			}
		}
		if s.Kind == scenario.Starve && needed.value()*float64(len(s.nodes)) <= float64(s.Cores) {
			continue
		}
		for _, node := range s.nodes {
			w.nodes[node].overworked = append(w.nodes[node].overworked, s.span.without(s.general)...)
		}
	}
}

// inputs is how many proofs a node takes in a tick, at the least: a builder has seven
// feeds in each shard, if the relays are enough for that.
func inputs(plan *scenario.Plan, node int) int {
	n := plan.Network
	if plan.IsBuilder(node) {
		return min(7*n.Shards, max(1, n.Relays/n.Builders))
	}
	return min(n.FanIn, n.Relays/n.Shards-1)
}

// idleCores is what the prover's formula charges some nodes for a mesh with no items.
func idleCores(plan *scenario.Plan, nodes []int) float64 {
	profile, perTick := profileOf(plan), time.Duration(0)
	for _, node := range nodes {
		perTick += time.Duration(inputs(plan, node)) * profile.Check
		if !plan.IsBuilder(node) {
			perTick += profile.FoldCost(inputs(plan, node)+1, 0)
		}
	}
	return perTick.Seconds() / plan.Tick().Length().Seconds()
}

// thinFor lists the nodes for which a line is, in some direction, below their healthy bound, and
// filled over some share by the least traffic at a rate of items: each body once, their inputs'
// proofs, and from a relay as many and a builder's.
func thinFor(plan *scenario.Plan, o *scenario.Outage, rate, share float64) (nodes []int) {
	proofStream, bounds := float64(plan.ProofSizes().Mean())/plan.Tick().Length().Seconds(), targetOf(plan)
	thin := func(line, bound, traffic float64) bool { return (line < bound || bound == 0) && traffic > share*line }
	for _, node := range o.Nodes {
		bodies, proofs := rate*meanItemBytes, float64(inputs(plan, node))*proofStream
		short := thin(o.Line.Down, bounds.builderIn, bodies+proofs)
		if !plan.IsBuilder(node) {
			bodies /= float64(plan.Network.Shards)
			short = thin(o.Line.Down, bounds.relayIn, bodies+proofs) || thin(o.Line.Up, bounds.relayOut, bodies+proofs+proofStream)
		}
		if short {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// peakRate is the most items a second that the network has to carry during a fault.
func peakRate(plan *scenario.Plan, o *scenario.Outage) (most float64) {
	for _, load := range plan.Loads {
		if at := max(load.From.Duration, o.From); o.ActiveAt(at) {
			most = max(most, plannedRate(plan, record.At(at)))
		}
	}
	return min(most, float64(plan.RatingAt(scenario.Never)))
}

// terms are what promise 3 asks for an item, by when it was accepted.
type terms struct {
	within record.Time
	apart  excuse // why its pair is counted apart, if it is
	ifLate excuse // likewise, should the pair miss the six ticks: a node is recovering
	onset  bool   // it was accepted at a shortage's onset
	during int    // the shortage, or after those the spell, that it was accepted in; or -1
}

func (w *world) termsOf(s *send, builder int) terms {
	t := w.shortageTerms(s.answered, builder)
	w.easeTerms(&t, s.answered, builder)
	w.easeTerms(&t, s.answered, int(s.relay))
	if t.onset {
		t.during = -1
	}
	return t
}

func (w *world) shortageTerms(accepted record.Time, builder int) terms {
	t := terms{within: w.coverWithin, during: -1}
	for i := range w.shortages {
		s := &w.shortages[i]
		switch nearest := min(max(accepted, s.from), s.until-1); {
		case !s.hits(builder) && !s.general.touch(nearest, nearest):
		case s.from-w.onset <= accepted && accepted <= s.from+w.onset:
			return terms{within: w.coverInShortage, apart: scarce, onset: true, during: -1}
		case s.from < accepted && accepted < s.until:
			t.within, t.during = w.coverInShortage, i
		}
	}
	return t
}

// short reports whether a shortage, at a relay or at builders that it must reach,
// gave it cause to refuse from first to last. Slow builders give none.
func (w *world) short(relay int, first, last record.Time) bool {
	return w.onShortMachine(relay, first, last) || w.shortagesFor(relay).touch(first, last)
}

// shortagesFor lists when the plan had such a shortage.
func (w *world) shortagesFor(relay int) (list spans) {
	for i := range w.shortages {
		if s := &w.shortages[i]; s.hits(relay) || w.plan.IsBuilder(s.nodes[len(s.nodes)-1]) {
			list = append(list, s.general...)
		}
	}
	return list
}

const tooOftenLate = "under 99% of the pairs in a shortage kept the six ticks"

// lateness counts the pairs of the items accepted in one shortage, after its onset.
type lateness struct{ pairs, late, expired int } // the last are among the late

func (a *audit) checkLateness(l lateness, shortage string) {
	if float64(l.pairs-l.late) < leastKeptInShortage*float64(l.pairs) {
		what := tooOftenLate
		if l.expired > 0 {
			what += andExpired
		}
		a.found.add(SixTicks, what, "%d of %d were late in the %s", l.late, l.pairs, shortage).by(100 * (leastKeptInShortage - float64(l.pairs-l.late)/float64(l.pairs)))
	}
}
