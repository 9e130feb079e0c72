package hops

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	// A machine is robbed while its host steals this share of its time.
	robbedShare = 0.2
	// A machine is slower, or has more work, if that is so many times its role's median.
	unusual = 1.25
	// mostBlamed is how many machines the list of the worst has.
	mostBlamed = 12
)

var roles = []string{"builders", "relays", "both", "clients"}

func (r *run) role(m *machine) string {
	builders, relays := slices.ContainsFunc(m.nodes, r.plan.IsBuilder), slices.ContainsFunc(m.nodes, func(n int) bool { return !r.plan.IsBuilder(n) })
	switch {
	case builders && relays:
		return "both"
	case builders:
		return "builders"
	case relays:
		return "relays"
	}
	return "clients"
}

func (r *run) withRole(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return r.role(m) != role })
}

// A meter is one figure of a machine's use over some milliseconds.
type meter struct {
	name string
	read func(u record.Use, ms record.Time) float64
}

func coreShare(r record.Resource) func(record.Use, record.Time) float64 {
	return func(u record.Use, _ record.Time) float64 {
		var all int64
		for _, time := range u[:record.Idle+1] {
			all += time
		}
		return 100 * ratio(u[r], all)
	}
}

func rate(r record.Resource, unit float64) func(record.Use, record.Time) float64 {
	return func(u record.Use, ms record.Time) float64 { return ratio(u[r], ms) * 1e3 / unit }
}

const percentOfSecond = 1e4 // microseconds

var meters = []meter{
	{"user %", coreShare(record.User)}, {"system %", coreShare(record.System)}, {"softirq %", coreShare(record.SoftIRQ)},
	{"iowait %", coreShare(record.IOWait)}, {"stolen %", coreShare(record.Stolen)}, {"idle %", coreShare(record.Idle)},
	{"stalled for a core %", rate(record.CoreStall, percentOfSecond)}, {"for a disk %", rate(record.DiskStall, percentOfSecond)},
	{"disk busy %", rate(record.DiskBusy, percentOfSecond)}, {"MB/s in", rate(record.BytesIn, 1e6)}, {"MB/s out", rate(record.BytesOut, 1e6)},
	{"retransmits/s", rate(record.Retransmits, 1)}, {"drops/s", rate(record.Drops, 1)},
}

// used sums the gauges that overlap some time, and says how long they lasted.
func (m *machine) used(from, until record.Time) (sum record.Use, ms record.Time) {
	gauges := m.Gauges.Readings
	for _, g := range gauges[sort.Search(len(gauges), func(i int) bool { return gauges[i].Until-m.ahead > from }):] {
		if g.From-m.ahead > until {
			break
		}
		for r, amount := range g.Used {
			sum[r] += amount
		}
		ms += g.Until - g.From
	}
	return sum, ms
}

func (m *machine) stolen(from, until record.Time) float64 {
	return coreShare(record.Stolen)(m.used(from, until)) / 100
}

func (m *machine) robbed(from, until record.Time) bool { return m.stolen(from, until) >= robbedShare }

func (t *Tables) writeUse(w io.Writer) {
	fmt.Fprint(w, "\n# What the machines did under load, by role: the median machine, the 90th percentile and the highest\nrole")
	for _, m := range meters {
		fmt.Fprint(w, "\t", m.name)
	}
	for _, role := range roles {
		machines := t.withRole(role)
		if len(machines) == 0 {
			continue
		}
		fmt.Fprintf(w, "\n%s (%d)", role, len(machines))
		for _, meter := range meters {
			var values []float64
			for _, m := range machines {
				values = append(values, meter.read(m.used(0, t.blocks.loaded-1)))
			}
			fmt.Fprintf(w, "\t%.0f, %.0f, %.0f", quantileOf(values, 0.5), quantileOf(values, 0.9), quantileOf(values, 1))
		}
	}
	fmt.Fprintln(w)
}

// why says what sets a machine apart in a phase.
func (t *Tables) why(m *machine, p phase) string {
	var probes, pairs []float64
	for _, other := range t.withRole(t.role(m)) {
		probes, pairs = append(probes, float64(other.Machine.Probe)), append(pairs, float64(t.byMachine[other.number][p].pairs))
	}
	probe, work := ratio(m.Machine.Probe, quantileOf(probes, 0.5)), ratio(t.byMachine[m.number][p].pairs, quantileOf(pairs, 0.5))
	stolen := m.stolen(0, t.blocks.loaded-1)
	var reasons []string
	if slices.ContainsFunc(t.plan.Outages, func(o scenario.Outage) bool { return slices.ContainsFunc(m.nodes, o.Hits) }) {
		reasons = append(reasons, "a fault")
	}
	if probe >= unusual || stolen >= robbedShare/2 {
		reasons = append(reasons, "a slower machine")
	}
	if work >= unusual {
		reasons = append(reasons, "more work")
	}
	if reasons == nil && described[p].cause == others {
		reasons = []string{"waiting for others"}
	}
	return fmt.Sprintf("%s (probe %.2fx, %.0f%% stolen, items %.2fx)", cmp.Or(strings.Join(reasons, ", "), "no cause of its own"), probe, 100*stolen, work)
}

func (t *Tables) writeByMachine(w io.Writer) {
	fmt.Fprint(w, "\n# Each phase by machine: the machines' mean times in it, in ms\nphase\tp50\tp90\tp99\tlast\twhich\twhy\n")
	for p := range phases {
		var means []float64
		var last *machine
		for _, m := range t.machines {
			if l := t.byMachine[m.number][p]; l.pairs > 0 {
				if means = append(means, ratio(l.sum, l.pairs)); means[len(means)-1] == slices.Max(means) {
					last = m
				}
			}
		}
		if last != nil && slices.Max(means) >= 0.5 {
			fmt.Fprintf(w, "%v\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%s\n", p, quantileOf(means, 0.5), quantileOf(means, 0.9), quantileOf(means, 0.99), slices.Max(means),
				last.Machine.Index, t.why(last, p))
		}
	}
}

func (t *Tables) writeBlamedMachines(w io.Writer) {
	blamed := func(m *machine) (sum int64, worst phase) {
		loads := &t.byMachine[m.number]
		for p := range phases {
			if sum += loads[p].blamed; loads[p].blamed > loads[worst].blamed {
				worst = p
			}
		}
		return sum, worst
	}
	machines := slices.SortedStableFunc(slices.Values(t.machines), func(a, b *machine) int {
		x, _ := blamed(a)
		y, _ := blamed(b)
		return cmp.Compare(y, x)
	})
	fmt.Fprint(w, "\n# The machines at which the most slow pairs lost their time\nmachine\trole\t% of slow pairs\tmostly in\twhy\n")
	for _, m := range machines[:min(len(machines), mostBlamed)] {
		if sum, worst := blamed(m); sum > 0 {
			fmt.Fprintf(w, "%d\t%s\t%.1f\t%v\t%s\n", m.Machine.Index, t.role(m), 100*ratio(sum, t.whole.slow), worst, t.why(m, worst))
		}
	}
}

// writeClocks shows how far to trust the times between machines. A link's quickest proof should take a millisecond or two beyond the lab's delay.
func (t *Tables) writeClocks(w io.Writer) {
	var ahead, doubt, drift, least []float64
	for _, m := range t.machines {
		ahead, doubt = append(ahead, float64(max(m.ahead, -m.ahead))), append(doubt, m.Gauges.ClockDoubt.Seconds()*1e3)
		drift = append(drift, (m.ahead.Duration()-m.Machine.ClockOffset).Abs().Seconds()*1e3)
	}
	quickest := map[[2]int]record.Time{}
	for i := range t.nodes {
		for _, x := range t.nodes[i].crossings {
			if x != nil && x.spent[socket] == 0 {
				ends := [2]int{t.nodes[x.from].machine.number, t.nodes[i].machine.number}
				if known, ok := quickest[ends]; !ok || x.spent[onWire] < known {
					quickest[ends] = x.spent[onWire]
				}
			}
		}
	}
	for _, d := range quickest {
		least = append(least, float64(d))
	}
	fmt.Fprint(w, "\n# The clocks, in ms\n\tleast\tp10\tp50\tp90\tmost\n")
	for _, row := range []struct {
		name   string
		values []float64
	}{{"a machine's correction", ahead}, {"its doubt", doubt}, {"its change since the launch", drift}, {"the quickest proof from one machine to another, corrected", least}} {
		fmt.Fprint(w, row.name)
		for _, q := range []float64{0, 0.1, 0.5, 0.9, 1} {
			fmt.Fprintf(w, "\t%.1f", quantileOf(row.values, q))
		}
		fmt.Fprintln(w)
	}
}
