package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	// clockTolerance is a tenth of a tick, the precision to which waits are quoted.
	clockTolerance = 50 * time.Millisecond
	// saturated is the mean use of a machine's cores above which it slows its nodes.
	saturated = 90
)

func (r *Result) warn(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.Warnings, text) {
		r.Warnings = append(r.Warnings, text)
	}
}

// checkLab checks that the run was observed in full, and describes its machines.
func (a *audit) checkLab(records []*record.Record) {
	r, present := a.result, map[int]bool{}
	for _, rec := range records {
		m := rec.Machine
		present[m.Index] = true
		r.Hosts = append(r.Hosts, hosts(m)...)
		for _, problem := range m.Problems {
			a.found.add(Soundness, "the lab failed", "machine %d: %s", m.Index, problem)
		}
		for _, note := range m.Notes {
			r.warn("%s", note)
		}
		if rec.Run.Commit != r.Commit {
			r.warn("some machines ran commit %s", rec.Run.Commit)
		}
	}
	if r.Commit == "unknown" {
		r.warn("the binary does not know its commit: build it with '.ci/run build'")
	}
	slices.SortStableFunc(r.Hosts, func(x, y Host) int { return x.Index - y.Index })
	for index := range r.Machines {
		if !present[index] {
			a.found.add(Soundness, "a machine's record is missing", "machine %d", index)
		}
	}
	r.Machines = max(r.Machines, len(records[0].Machine.Simulated))
	if end := a.seen.Machine.End; end < record.At(a.plan.End()) {
		a.found.add(Soundness, "the run was cut short", "it ended at %v, and the scenario at %v", end, a.plan.End())
	}
	if h := slices.MaxFunc(r.Hosts, func(x, y Host) int { return cmp.Compare(x.ClockOffsetMs, y.ClockOffsetMs) }); h.ClockOffsetMs > float64(clockTolerance.Milliseconds()) {
		r.warn("clocks disagreed, machine %d's by %.0f ms; times between machines are that uncertain", h.Index, h.ClockOffsetMs)
	}
	if h := slices.MaxFunc(r.Hosts, func(x, y Host) int { return cmp.Compare(x.BusyPercent.Mean, y.BusyPercent.Mean) }); h.BusyPercent.Mean > saturated {
		r.warn("machine %d was %.0f%% busy on average, so its nodes waited for cores", h.Index, h.BusyPercent.Mean)
	}
}

// hosts describes the machine that made a record, or else those that it simulated.
func hosts(m record.Machine) (list []Host) {
	for _, simulated := range m.Simulated {
		list = append(list, host(simulated))
	}
	if list == nil {
		return []Host{host(m)}
	}
	return list
}

func host(m record.Machine) Host {
	use := func(percents []uint8) Usage {
		return Usage{Mean: meanPercent(percents), Max: float64(slices.Max(append([]uint8{0}, percents...)))}
	}
	ms := func(d time.Duration) float64 { return float64(d.Abs().Microseconds()) / 1000 }
	return Host{
		Index: m.Index, Name: m.Host, Cores: m.Cores,
		BusyPercent: use(m.BusyPercent), StolenPercent: use(m.StolenPercent), ProbeMs: ms(m.Probe), ClockOffsetMs: ms(m.ClockOffset),
	}
}

// checkLives checks that honest nodes were down only when a fault says so, since
// downtime excuses pairs, and that each was ready within 10 s of a restart.
func (a *audit) checkLives() {
	for i := range a.world.nodes {
		n := &a.world.nodes[i]
		if len(n.lives) == 0 {
			a.found.add(Soundness, "a node is in no record", "%s", a.name(i))
		}
		for _, life := range n.lives {
			if life.Crash != "" && life.Ended < n.hostile {
				a.found.add(Soundness, "a node crashed", "%s at %v: %s", a.name(i), life.Ended, life.Crash)
			} else if life.Crash != "" {
				a.found.add(Soundness, "an attacker crashed, and so did not attack", "%s at %v: %s", a.name(i), life.Ended, life.Crash)
			} else if life.Ended < min(n.hostile, a.seen.Machine.End) && !a.killedAround(i, life.Ended) {
				a.found.add(Soundness, "a node was down without a fault", "%s from %v", a.name(i), life.Ended)
			}
			life.Started = max(life.Started, 0) // or a node that was never ready would be excused everything
			a.checkReturn(i, life)
		}
	}
}

// killedAround allows the lab two ticks, either way, to carry out a kill.
func (a *audit) killedAround(node int, t record.Time) bool {
	return a.world.nodes[node].under(t-2*a.tick, t+2*a.tick, scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback)
}
