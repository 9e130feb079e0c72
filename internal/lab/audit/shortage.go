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
	fullLine = 0.5
)

// A shortage is a lack of cores or bandwidth that the scenario asked for. A machine
// that is merely too busy is none.
type shortage struct {
	span
	*scenario.Outage
	// total says that there is not enough even for an idle mesh. Then its nodes count as cut off.
	total       bool
	hitsBuilder bool
}

// sortFaults returns the plan's faults, less any home line that carries its load, and
// those among them that are shortages.
func sortFaults(plan *scenario.Plan) (faults []*scenario.Outage, shortages []shortage) {
	for i := range plan.Outages {
		o, short, total := &plan.Outages[i], false, false
		switch o.Kind {
		case scenario.Starve:
			short, total = true, idleCores(plan, o.Nodes) > float64(o.Cores)
		case scenario.Line:
			used := lineUse(plan, o, peakRate(plan, o))
			if o.Line.Down >= homeDown && o.Line.Up >= homeUp && used <= 1 {
				continue
			}
			short, total = used > fullLine, lineUse(plan, o, 0) > 1
		}
		if faults = append(faults, o); short {
			shortages = append(shortages, shortage{spanOf(o, scarce), o, total, slices.ContainsFunc(o.Nodes, plan.IsBuilder)})
		}
	}
	return faults, shortages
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

// lineUse is the largest share of a line that any of its nodes needs at some rate of
// items: each body once, its inputs' proofs, and from a relay as many and a builder's.
func lineUse(plan *scenario.Plan, o *scenario.Outage, rate float64) (most float64) {
	proofStream := float64(plan.ProofSizes().Mean()) / plan.Tick().Length().Seconds()
	for _, node := range o.Nodes {
		bodies, proofs := rate*meanItemBytes, float64(inputs(plan, node))*proofStream
		if !plan.IsBuilder(node) {
			bodies /= float64(plan.Network.Shards)
			most = max(most, (bodies+proofs+proofStream)/o.Line.Up)
		}
		most = max(most, (bodies+proofs)/o.Line.Down)
	}
	return most
}

// peakRate is the most items a second that the network has to carry during a fault.
func peakRate(plan *scenario.Plan, o *scenario.Outage) (most float64) {
	for _, load := range plan.Loads {
		if at := max(load.From.Duration, o.From); o.ActiveAt(at) {
			most = max(most, plannedRate(plan, record.At(at)))
		}
	}
	return min(most, float64(plan.Network.RatedItemsPerS))
}

// terms are what promise 3 asks for an item, by when it was accepted.
type terms struct {
	within record.Time
	apart  bool // it was accepted at a shortage's onset
	during int  // the shortage that it was accepted later in, or -1
}

func (w *world) termsAt(accepted record.Time) terms {
	t := terms{within: w.coverWithin, during: -1}
	for i := range w.shortages {
		switch s := &w.shortages[i]; {
		case s.from-w.onset <= accepted && accepted <= s.from+w.onset:
			return terms{within: w.coverInShortage, apart: true, during: -1}
		case s.from < accepted && accepted < s.until:
			t.within, t.during = w.coverInShortage, i
		}
	}
	return t
}

// short reports whether a shortage, at a relay or at a builder that it must reach,
// gave it cause to refuse from first to last.
func (w *world) short(relay int, first, last record.Time) bool {
	return slices.ContainsFunc(w.shortages, func(s shortage) bool {
		return s.from <= last && s.until > first && (s.hitsBuilder || s.Hits(relay))
	})
}

// lateness counts the pairs of the items accepted in one shortage, after its onset.
type lateness struct{ pairs, late int }

func (a *audit) checkShortage(s shortage, l lateness) {
	if float64(l.pairs-l.late) < leastKeptInShortage*float64(l.pairs) {
		a.found.add(SixTicks, "under 99% of the pairs in a shortage kept the six ticks", "%d of %d were late in the %s from %v", l.late, l.pairs, s.Kind, s.from)
	}
}
