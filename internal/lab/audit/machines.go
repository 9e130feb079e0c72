package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Rented machines are unequal, and a run must not be judged by the worst of them. So a machine that the
// lab's own instruments show to be short excuses its own nodes a little, and no other node at all.
const (
	// A machine is short throughout if its probe took over slowProbe times the median's.
	slowProbe = 2
	// It is also short in any stolenSeconds in which the kernel reports stolenPercent of its time stolen.
	stolenSeconds, stolenPercent = 5, 20
	// recoverWithin is from the end of that until its nodes keep every bound again.
	recoverWithin = 10 * second
	// A run is void if over mostApart of its pairs are apart because machines were short.
	mostApart = 0.1
	// leastBuilderCores is a builder's bound where the target only reports its CPU.
	leastBuilderCores = 2
)

// ShortMachines says what short machines excused in a run, whether a steal made them so or not.
type ShortMachines struct {
	// Machines lists those that were ever short.
	Machines []int `json:"machines"`
	// PairsLate of the PairsApart took over six ticks, or were never covered.
	PairsApart    int `json:"pairs_apart"`
	PairsLate     int `json:"pairs_apart_late"`
	RefusalsApart int `json:"refusals_apart"`
	AnswersLate   int `json:"answers_apart_late"`
	// P99Ticks is the wait's p99 with nothing apart for this reason.
	P99Ticks float64 `json:"p99_ticks_nothing_apart"`
	// Violations are those of the second judgement, in which no machine that was short unasked excuses anything.
	Violations []Violation `json:"violations_nothing_apart,omitempty"`
	// Void says why the run can't count, if that is so.
	Void string `json:"void,omitempty"`
}

// A machine is what the lab saw of one. Nothing in it is a node's word.
type machine struct {
	*record.Machine
	nodes    []int   // in order
	slowness float64 // its probe's time, over the median's
}

// A spell is a time in which a machine was short. Its why says whether a steal made it so.
type spell struct {
	span
	machine int
	nodes   []int // its relays, or else one builder that it left too little
}

// machinesOf gives each simulated node that shares nothing a machine of its own, which is never short unasked.
func machinesOf(plan *scenario.Plan, records []*record.Record) (list []machine) {
	for _, r := range records {
		for i := range r.Machine.Simulated {
			list = append(list, machine{Machine: &r.Machine.Simulated[i], nodes: r.Machine.Simulated[i].Nodes})
		}
		if r.Run.Mode == record.Processes {
			m := machine{Machine: &r.Machine}
			for _, life := range r.Lives {
				m.nodes = append(m.nodes, life.Node)
			}
			m.nodes = slices.Compact(slices.Sorted(slices.Values(m.nodes)))
			list = append(list, m)
		}
	}
	if list == nil {
		for node := range plan.Network.Nodes() {
			list = append(list, machine{Machine: &record.Machine{Index: node, Cores: int(builderBound(plan))}, nodes: []int{node}})
		}
	}
	byProbe := slices.SortedFunc(slices.Values(list), func(a, b machine) int { return cmp.Compare(a.Probe, b.Probe) })
	median := (byProbe[len(list)/2].Probe + byProbe[(len(list)-1)/2].Probe) / 2
	for i := range list {
		if list[i].slowness = 1; median > 0 {
			list[i].slowness = max(1, float64(list[i].Probe)/float64(median))
		}
	}
	return list
}

func builderBound(plan *scenario.Plan) float64 {
	return max(leastBuilderCores, targetOf(plan).builderCores)
}

// shortWhile lists when the machine was short, and harmed says that it mattered with such a share stolen.
func (m machine) shortWhile(plan *scenario.Plan, harmed func(stolen float64) bool) (list spans) {
	for o := range plan.OutagesOf(scenario.Steal) {
		if slices.ContainsFunc(m.nodes, o.Hits) && harmed(o.Share) {
			list = append(list, spanOf(o, machineStolen))
		}
	}
	if m.slowness > slowProbe && harmed(0) {
		return append(list, span{from: -never / 2, until: never, why: machineShort})
	}
	for first := 0; first+stolenSeconds <= len(m.StolenPercent); first++ {
		stolen := meanPercent(m.StolenPercent[first:][:stolenSeconds])
		if stolen < stolenPercent && m.slowness <= slowProbe || !harmed(stolen/100) {
			continue
		}
		s := span{from: record.Time(first) * second, until: record.Time(first+stolenSeconds) * second, why: machineShort}
		if last := len(list) - 1; last >= 0 && list[last].why == machineShort && list[last].until >= s.from {
			list[last].until = s.until
		} else {
			list = append(list, s)
		}
	}
	return list
}

func meanPercent(percents []uint8) float64 {
	var mean average
	for _, p := range percents {
		mean.add(float64(p))
	}
	return mean.value()
}

// usedBeside is the cores that all else on a machine used, by the kernel's count, on average over the plan.
func (m machine) usedBeside(builder int, plan *scenario.Plan, samples []record.Sample) float64 {
	length := min(seconds(plan), len(m.BusyPercent), len(m.StolenPercent))
	used := (meanPercent(m.BusyPercent[:length]) - meanPercent(m.StolenPercent[:length])) / 100 * float64(m.Cores)
	for i := range samples {
		if s := &samples[i]; s.Node == builder && 0 <= s.Second && s.Second < length {
			used -= cores(s) / float64(length)
		}
	}
	return max(0, used)
}

// findSpells gives a machine's relays a spell whenever it is short, and a builder only if that leaves it less than its bound on cores.
func findSpells(plan *scenario.Plan, machines []machine, samples []record.Sample) (spells []spell) {
	for _, m := range machines {
		short := m.shortWhile(plan, func(float64) bool { return true })
		if short == nil {
			continue
		}
		relays, _ := slices.BinarySearch(m.nodes, plan.Network.Relays)
		for _, s := range short {
			spells = append(spells, spell{s, m.Index, m.nodes[:relays]})
		}
		for _, builder := range m.nodes[relays:] {
			beside := m.usedBeside(builder, plan, samples)
			slow := func(stolen float64) bool { return (float64(m.Cores)*(1-stolen)-beside)/m.slowness < builderBound(plan) }
			for _, s := range m.shortWhile(plan, slow) {
				spells = append(spells, spell{s, m.Index, []int{builder}})
			}
		}
	}
	return spells
}

func unasked(s spell) bool { return s.why == machineShort }

// suffer makes the builders of some spells slow ones, and gives their relays a shortage's terms.
func (w *world) suffer(spells []spell) {
	w.spells = spells
	for i, s := range spells {
		for _, node := range s.nodes {
			n := &w.nodes[node]
			if n.spells = append(n.spells, i); w.plan.IsBuilder(node) {
				n.overworked = append(n.overworked, s.span)
			}
		}
	}
}

// onShortMachine reports whether a node had a spell, or was recovering from one, at any time from first to last.
func (w *world) onShortMachine(node int, first, last record.Time) bool {
	return slices.ContainsFunc(w.nodes[node].spells, func(i int) bool {
		return w.spells[i].from <= last && first < after(w.spells[i].until, recoverWithin)
	})
}

// inSpell leaves the recovery out.
func (w *world) inSpell(node int, first, last record.Time) bool {
	return slices.ContainsFunc(w.nodes[node].spells, func(i int) bool { return w.spells[i].from <= last && first < w.spells[i].until })
}

// easeTerms applies the spells of an item's relay, or of a builder, to the terms of their pair.
func (w *world) easeTerms(t *terms, accepted record.Time, node int) {
	for _, i := range w.nodes[node].spells {
		switch s := &w.spells[i]; {
		case accepted < s.from-w.onset:
		case accepted < s.until:
			// A steal comes last among the excuses, so that it wins: what it explains makes no run void.
			t.within, t.apart = w.coverInShortage, max(t.apart, s.why)
			if t.onset = t.onset || accepted <= s.from+w.onset; t.during < 0 {
				t.during = len(w.shortages) + i
			}
		case accepted+w.coverWithin < after(s.until, recoverWithin):
			t.within, t.ifLate = max(t.within, s.until+recoverWithin-accepted), max(t.ifLate, s.why)
		}
	}
}

func (s spell) String() string {
	return fmt.Sprintf("shortness of machine %d from %v", s.machine, max(0, s.from))
}

// checkSpells holds the nodes of short machines to a shortage's terms, and says what was counted apart for them.
func (a *audit) checkSpells(c *pairCounts) {
	for i, s := range a.world.spells {
		a.checkLateness(c.lateness[len(a.world.shortages)+i], s.String())
	}
	short, all := &a.result.ShortMachines, histogram{}
	for s := range c.waits {
		all.merge(&c.waits[s])
	}
	all.merge(&c.onShortMachines)
	short.PairsApart, short.PairsLate, short.P99Ticks = c.onShortMachines.total, c.lateOnShortMachines, all.quantile(0.99, a.tick)
	for i := range a.ledger.sends {
		if s := &a.ledger.sends[i]; s.toldAs == record.Refused && a.world.onShortMachine(int(s.relay), s.sent, s.told) {
			short.RefusalsApart++
		}
	}
	if apart := c.excused[machineShort]; float64(apart) > mostApart*float64(a.result.PairsChecked) {
		short.Void = fmt.Sprintf("%.1f%% of the pairs were apart because machines were short", 100*float64(apart)/float64(a.result.PairsChecked))
	}
}

// checkBuildersLeft voids a run in which builders on machines that were short unasked, with the down and the hostile ones, reach a third.
func (a *audit) checkBuildersLeft(machines []machine) {
	short := map[int]spans{}
	for _, m := range machines {
		relays, _ := slices.BinarySearch(m.nodes, a.plan.Network.Relays)
		for _, s := range a.world.spells {
			for _, builder := range m.nodes[relays:] {
				if unasked(s) && s.machine == m.Index {
					short[builder] = append(short[builder], s.span)
				}
			}
		}
	}
	for t := record.Time(0); len(short) > 0 && t < record.At(a.plan.End()); t += a.tick {
		slow, away := 0, 0
		for builder := a.plan.Network.Relays; builder < len(a.world.nodes); builder++ {
			if short[builder].touch(t, t) {
				slow++
			} else if n := &a.world.nodes[builder]; n.hostile <= t || slices.ContainsFunc(n.down, func(s span) bool { return s.why == builderDown && s.from <= t && t < s.until }) {
				away++
			}
		}
		if slow > 0 && 3*(slow+away) >= a.plan.Network.Builders {
			a.result.ShortMachines.Void = fmt.Sprintf("at %v, %d of the %d builders were on short machines, and %d more were down or hostile", t.Duration().Round(time.Second), slow, a.plan.Network.Builders, away)
			return
		}
	}
}

// failsAVoidRun reports whether a violation is of promises 1, 2 or 4, or of anything else that no lack of time explains.
func failsAVoidRun(v Violation) bool {
	return v.Subject == OnlyProven || v.Subject == Durable || v.Subject == OneProof || v.ofSafety()
}
