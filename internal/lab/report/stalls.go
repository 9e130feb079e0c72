package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// windowSeconds is what the bounds on a node's CPU are stated over.
const windowSeconds = 10

// whereabouts finds a node's machine and its samples.
type whereabouts struct {
	machines map[int]*record.Machine
	samples  map[int][]record.Sample // in order
}

func locate(records []*record.Record) whereabouts {
	w := whereabouts{map[int]*record.Machine{}, map[int][]record.Sample{}}
	for _, r := range records {
		for _, s := range r.Samples {
			w.machines[s.Node], w.samples[s.Node] = &r.Machine, append(w.samples[s.Node], s)
		}
		for i, m := range r.Machine.Simulated {
			for _, node := range m.Nodes {
				w.machines[node] = &r.Machine.Simulated[i]
			}
		}
	}
	for _, own := range w.samples {
		slices.SortFunc(own, func(a, b record.Sample) int { return a.Second - b.Second })
	}
	return w
}

// during describes a node's machine in the seconds from first to last: its index, and the most that it was busy and stolen from.
func (w whereabouts) during(node, first, last int) string {
	m := w.machines[node]
	if m == nil {
		return "?\t\t"
	}
	most := func(percent []uint8) (most uint8) {
		for s := max(first, 0); s <= last && s < len(percent); s++ {
			most = max(most, percent[s])
		}
		return most
	}
	return fmt.Sprintf("%d\t%d\t%d", m.Index, most(m.BusyPercent), most(m.StolenPercent))
}

func writeSlowest(w io.Writer, result *audit.Result, at whereabouts) {
	fmt.Fprint(w, "\n# The slowest item from each relay to each builder, for the worst of those. Times after the acknowledgement are from it\n"+
		"late pairs\titem\trelay\tmachine\tbusy %\tstolen\tbuilder\tmachine\tbusy %\tstolen\tmeant\tacknowledged\tcovered here\tfirst\tat builder\tmedian\tlast\n")
	for _, p := range result.Slowest {
		after := func(t record.Time) record.Time {
			if t == record.Never {
				return t
			}
			return t - p.Acknowledged
		}
		first, last := int(p.Intended/record.Second), int(p.Acknowledged/record.Second)+6*result.TickMs/1000
		fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%d\t%s\t%v\t%v\t%v\t%v\t%d\t%v\t%v\n", p.Late, p.Item,
			p.Relay, at.during(p.Relay, first, last), p.Builder-result.Relays, at.during(p.Builder, first, last),
			p.Intended, p.Acknowledged, after(p.Covered), after(p.First), max(p.FirstBuilder-result.Relays, -1), after(p.Median), after(p.Last))
	}
}

func writeBuilders(w io.Writer, result *audit.Result, at whereabouts) {
	fmt.Fprintf(w, "\n# Each builder's busiest %d s, in cores\n"+
		"builder\tmachine\tbusy %%\tstolen\tfrom\tall\tfolds\tchecks\tloop\trest\tloop's share of the time\tlongest step, ms\n", windowSeconds)
	for _, node := range slices.Sorted(maps.Keys(at.samples)) {
		if node < result.Relays {
			continue
		}
		var worst record.Sample
		own := at.samples[node]
		length := min(len(own), windowSeconds)
		for first := range len(own) - length + 1 {
			if sum := sumOf(own[first:][:length]); sum.CPUMs >= worst.CPUMs {
				worst = sum
			}
		}
		cores := func(ms int64) float64 { return float64(ms) / 1000 / float64(length) }
		loopMs := worst.Loop.CPU / 1000
		fmt.Fprintf(w, "%d\t%s\t%ds\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", node-result.Relays, at.during(node, worst.Second, worst.Second+length-1), worst.Second,
			cores(worst.CPUMs), cores(worst.ProverMs-worst.ChecksMs), cores(worst.ChecksMs), cores(loopMs), cores(worst.CPUMs-worst.ProverMs-loopMs),
			cores(worst.Loop.Busy/1000), worst.Loop.Longest/1000)
	}
}

// sumOf adds up the CPU time in some samples, and dates it by the first.
func sumOf(samples []record.Sample) record.Sample {
	sum := record.Sample{Second: samples[0].Second}
	for _, s := range samples {
		sum.CPUMs, sum.ProverMs, sum.ChecksMs = sum.CPUMs+s.CPUMs, sum.ProverMs+s.ProverMs, sum.ChecksMs+s.ChecksMs
		sum.Loop = record.Loop{CPU: sum.Loop.CPU + s.Loop.CPU, Busy: sum.Loop.Busy + s.Loop.Busy, Longest: max(sum.Loop.Longest, s.Loop.Longest)}
	}
	return sum
}

// writeShares says where each machine's cores went. What is not its nodes' is the lab's, the network's, or the hypervisor's.
func writeShares(w io.Writer, result *audit.Result, records []*record.Record) {
	if result.Mode != record.Processes {
		return
	}
	seconds := len(result.Timeline.WaitP50)
	fmt.Fprint(w, "\n# Where each machine's cores went, on average while there was load\nindex\tbusy\trelays' provers\trelays' rest\tbuilders\tstolen\tall else\n")
	for _, r := range records {
		var provers, rest, builders float64
		for _, s := range r.Samples {
			switch all, prover := float64(s.CPUMs)/1000/float64(seconds), float64(s.ProverMs)/1000/float64(seconds); {
			case s.Second >= seconds:
			case s.Node < result.Relays:
				provers, rest = provers+prover, rest+all-prover
			default:
				builders += all
			}
		}
		cores := func(percent []uint8) (mean float64) {
			for _, p := range percent[:min(len(percent), seconds)] {
				mean += float64(p) / 100 * float64(r.Machine.Cores) / float64(seconds)
			}
			return mean
		}
		busy, stolen := cores(r.Machine.BusyPercent), cores(r.Machine.StolenPercent)
		fmt.Fprintf(w, "%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\n", r.Machine.Index, busy, provers, rest, builders, stolen, busy-provers-rest-builders-stolen)
	}
}
