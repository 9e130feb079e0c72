package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Lateness may move work, and must never add much to it, or slowness feeds on itself. A scenario that sets
// max_extra_work slows some nodes under a steady load, and each node is then compared with its own earlier self.
const (
	// These are the protocol's budget for new links, in any window: a burst, and then a rate for each tick.
	relayLinkBurst, relayLinksPerTick     = 4 + 1, 1.0 / 8 // its tries, and its way back
	builderLinkBurst, builderLinksPerTick = 64, 4
	spareLinks                            = 8 * 10 // a builder's spare turns, which are for any caller

	// A network is back to normal within normalWithin of the end, if its work and its links are within normalExtra
	// of what they were, its waits within normalWait, and its refusals those of rated load.
	normalWithin = 10 * second
	normalExtra  = 0.1
	normalWait   = 0.5 // ticks, at the p99

	overBudget = "a node that was not slowed worked beyond the budget for repair"
	notNormal  = "the network was not back to normal 10 s after it was slowed"
)

// A workload is how much each node did in each second.
type workload struct {
	what    string
	seconds [][]float64 // by node
}

func (l workload) from(node int, from record.Time) (sum float64) {
	for _, work := range l.seconds[node][from/second:][:window/second] {
		sum += work / float64(window/second)
	}
	return sum
}

func (a *audit) tallyWork(what string, read func(*record.Sample) float64) workload {
	l := workload{what, make([][]float64, len(a.world.nodes))}
	for node := range l.seconds {
		l.seconds[node] = make([]float64, seconds(a.plan))
	}
	for i := range a.seen.Samples {
		if s := &a.seen.Samples[i]; 0 <= s.Second && s.Second < len(l.seconds[s.Node]) {
			l.seconds[s.Node][s.Second] = read(s)
		}
	}
	return l
}

// checkBudget relies on the scenario's own check that there is a whole window before the faults, and another after the recovery.
func (a *audit) checkBudget() {
	if a.plan.Expect.MaxExtraWork == nil {
		return
	}
	from, until := a.plan.Slowed()
	earlier, normal := record.At(from)/second*second-window, (record.At(until)+second-1)/second*second+normalWithin
	for _, l := range []workload{
		a.tallyWork("cores", cores),
		a.tallyWork("bytes a second", func(s *record.Sample) float64 { return float64(s.In + s.Out) }),
	} {
		a.checkExtraWork(l, earlier, normal)
		a.checkWorkIsNormal(l, earlier, normal)
	}
	a.checkNewLinks(earlier, normal)
	a.checkBuildersAreKept(earlier+window, normal+window)
	a.checkServiceIsNormal(earlier, normal)
}

// spared reports whether no fault hit a node, and its machine was not short, from first to last.
func (w *world) spared(node int, first, last record.Time) bool {
	return len(w.nodes[node].outages) == 0 && !w.onShortMachine(node, first, last)
}

func (a *audit) checkExtraWork(l workload, earlier, normal record.Time) {
	for node := range a.world.nodes {
		usual, most, at := l.from(node, earlier), 0.0, earlier
		for from := earlier; from <= normal; from += second {
			if work := l.from(node, from); work > most && a.world.spared(node, earlier, from+window) {
				most, at = work, from
			}
		}
		if usual > 0 {
			a.result.ExtraWorkMax = max(a.result.ExtraWorkMax, most/usual-1)
		}
		if most > usual*(1+*a.plan.Expect.MaxExtraWork) {
			a.found.add(Expectations, overBudget, "%s had %.3g %s in the 10 s from %v, and %.3g before", a.name(node), most, l.what, at, usual)
		}
	}
}

// checkWorkIsNormal takes each builder alone, and the relays together, since chance alone moves one relay's load by more.
func (a *audit) checkWorkIsNormal(l workload, earlier, normal record.Time) {
	judge := func(who string, usual, work float64) {
		if work > usual*(1+normalExtra) {
			a.found.add(Expectations, notNormal, "%s had %.3g %s in the 10 s from %v, and %.3g before", who, work, l.what, normal, usual)
		}
	}
	var usual, work average
	for node := range a.world.nodes {
		switch {
		case a.world.inSpell(node, earlier, earlier+window-1) || a.world.onShortMachine(node, normal, normal+window):
		case a.plan.IsBuilder(node):
			judge(a.name(node), l.from(node, earlier), l.from(node, normal))
		default:
			usual.add(l.from(node, earlier))
			work.add(l.from(node, normal))
		}
	}
	judge("the mean relay", usual.value(), work.value())
}

// checkNewLinks counts those between relays and builders, each of which costs both ends a handshake and a whole set.
func (a *audit) checkNewLinks(earlier, normal record.Time) {
	ticks, scale := float64(window/a.tick), float64(a.target.builderLinks)/128
	var usual, held, made int
	for node := range a.world.nodes {
		budget := relayLinkBurst + relayLinksPerTick*ticks
		if a.plan.IsBuilder(node) {
			budget = scale*(builderLinkBurst+builderLinksPerTick*ticks) + spareLinks
		}
		var ups []record.Time
		for _, l := range a.world.nodes[node].links {
			if a.plan.IsBuilder(l.Peer) == a.plan.IsBuilder(node) || l.Up == never {
				continue
			}
			if ups = append(ups, l.Up); a.plan.IsBuilder(node) {
				usual += count(l.Up < earlier+window && earlier+window <= l.Down)
				held += count(l.Up < normal+window && normal+window <= l.Down)
				made += count(normal <= l.Up && l.Up < normal+window)
			}
		}
		slices.Sort(ups)
		for i, up := range ups {
			if n := before(ups, up+window) - i; up >= earlier && float64(n) > budget && a.world.spared(node, up, up+window) {
				a.found.add(Expectations, overBudget, "%s had %d new links in the 10 s from %v, and may have %.0f", a.name(node), n, up, budget)
				break
			}
		}
	}
	if float64(held) > float64(usual)*(1+normalExtra) || float64(made) > float64(usual)*normalExtra {
		a.found.add(Expectations, notNormal, "relays made %d links to builders in the 10 s from %v, and then had %d; they had %d before", made, normal, held, usual)
	}
}

// checkBuildersAreKept is because a timeout is no evidence against a peer: a relay gives up no builder that has done nothing wrong.
func (a *audit) checkBuildersAreKept(from, until record.Time) {
	for relay := range a.plan.Network.Relays {
		had, kept, spared := false, false, a.world.spared(relay, from, until)
		for _, l := range a.world.nodes[relay].links {
			if a.plan.IsBuilder(l.Peer) && l.Up < from && from <= l.Down {
				had, kept, spared = true, kept || l.Down >= until, spared && a.world.spared(l.Peer, from, until)
			}
		}
		if had && spared && !kept {
			a.found.add(Expectations, overBudget, "%s lost its builders, though neither it nor they were slowed", a.name(relay))
		}
	}
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (a *audit) checkServiceIsNormal(earlier, normal record.Time) {
	worst := func(from record.Time) float64 {
		return slices.Max(a.result.Timeline.WaitP99[from/second:][:window/second])
	}
	if worst(normal) > worst(earlier)+normalWait {
		a.found.add(Expectations, notNormal, "a second's p99 wait reached %.2f ticks in the 10 s from %v, and %.2f before", worst(normal), normal, worst(earlier))
	}
	if share := a.refusedShare(func(s *send) bool { return normal <= s.sent && s.sent < normal+window && a.world.mustAccept(s) }); share > ratedRefusals {
		a.found.add(Expectations, notNormal, "%.2f%% were refused in the 10 s from %v", 100*share, normal)
	}
}
