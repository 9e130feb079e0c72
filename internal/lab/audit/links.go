package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// The bounds on links.
const (
	relayPeers         = 8
	relayPeersInRepair = 12
	relayBuilders      = 2
	repairLasts        = 10 * second
)

// checkProofRates checks promise 4. All proofs from one node to another count together, on
// any link or in any call.
func (a *audit) checkProofRates() {
	for from := range a.world.nodes {
		n, sent := &a.world.nodes[from], map[int][]record.Time{}
		for _, link := range n.links {
			sent[link.Peer] = append(sent[link.Peer], link.Proofs...)
			if link.ItemProofs > 0 && n.hostile == never {
				a.found.add(OneProof, "an item proof went to a peer", "%d from %s to %s", link.ItemProofs, a.name(from), a.name(link.Peer))
			}
		}
		for _, to := range slices.Sorted(maps.Keys(sent)) {
			times := slices.DeleteFunc(sent[to], func(t record.Time) bool { return t >= n.hostile })
			slices.Sort(times)
			a.result.ProofsSent += len(times)
			if first, last, found := burst(times, a.tick); found {
				a.found.add(OneProof, "more than n+1 proofs went in n ticks", "%d from %s to %s, from %v to %v",
					last-first+1, a.name(from), a.name(to), times[first], times[last])
			}
		}
	}
}

// burst finds a stretch of n+2 sorted times that fit within n ticks.
func burst(times []record.Time, tick record.Time) (first, last int, found bool) {
	// Lateness is against one proof a tick. It may fall by one tick, and no more.
	lateness := func(i int) record.Time { return times[i] - record.Time(i)*tick }
	for last = range times {
		if lateness(last) < lateness(first)-tick {
			return first, last, true
		}
		if lateness(last) > lateness(first) {
			first = last
		}
	}
	return 0, 0, false
}

// checkLinkCounts leaves out the links between builders.
func (a *audit) checkLinkCounts() {
	most, settled := &a.result.LinksMax, a.outsideRepair()
	for i := range a.world.nodes {
		honest := span{from: 0, until: min(a.world.nodes[i].hostile, a.seen.Machine.End)}
		if a.plan.IsBuilder(i) {
			most.BuilderToRelays = max(most.BuilderToRelays, a.checkLinkCount(i, false, honest, a.target.builderLinks))
			continue
		}
		most.RelayToBuilders = max(most.RelayToBuilders, a.checkLinkCount(i, true, honest, relayBuilders))
		most.RelayToRelays = max(most.RelayToRelays, a.checkLinkCount(i, false, honest, relayPeersInRepair))
		for _, s := range settled {
			a.checkLinkCount(i, false, span{from: s.from, until: min(s.until, honest.until)}, relayPeers)
		}
	}
}

// outsideRepair lists when nothing called for a repair within the last 10 s: the start,
// a fault's beginning or end, a node's return, or a relay's turning hostile.
func (a *audit) outsideRepair() (list spans) {
	causes := []record.Time{0, never}
	for _, o := range a.world.faults {
		causes = append(causes, record.At(o.From), record.At(o.Until))
	}
	for i := range a.world.nodes {
		n := &a.world.nodes[i]
		for _, s := range n.down {
			if s.until < n.hostile {
				causes = append(causes, s.until)
			}
		}
		if !a.plan.IsBuilder(i) {
			causes = append(causes, n.hostile)
		}
	}
	slices.Sort(causes)
	from := record.Time(0)
	for _, cause := range causes {
		if from < cause {
			list = append(list, span{from: from, until: cause})
		}
		from = max(from, after(cause, repairLasts))
	}
	return list
}

// checkLinkCount returns the most links to builders, or to relays, that a node had at once.
func (a *audit) checkLinkCount(node int, toBuilders bool, during span, limit int) int {
	type change struct {
		at record.Time
		by int
	}
	var changes []change
	for _, link := range a.world.nodes[node].links {
		up, down := max(link.Up, during.from), min(link.Down, during.until)
		if up < down && a.plan.IsBuilder(link.Peer) == toBuilders {
			changes = append(changes, change{up, 1}, change{down, -1})
		}
	}
	slices.SortFunc(changes, func(x, y change) int { return cmp.Or(cmp.Compare(x.at, y.at), x.by-y.by) })
	count, most, at := 0, 0, during.from
	for _, c := range changes {
		if count += c.by; count > most {
			most, at = count, c.at
		}
	}
	if most > limit {
		a.found.add(Bounds, "a node had too many links", "%s had %d of one kind at %v, and may have %d", a.name(node), most, at, limit)
	}
	return most
}
