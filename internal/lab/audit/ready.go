package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// readyBy is when a node that starts to return must be ready: 10 s after it has live
// peers and is running, and for a slow builder after its shortage.
func (w *world) readyBy(node int, start record.Time) clock {
	n := &w.nodes[node]
	return slices.Concat(n.alone, n.spansOf(scenario.Pause), n.overworked).sorted().run(start, readyWithin)
}

func (a *audit) checkReturn(node int, life record.Life) {
	c := a.world.readyBy(node, life.Started)
	if life.Ready > c.deadline && c.deadline < min(life.Ended, a.world.nodes[node].hostile, a.seen.Machine.End) {
		a.found.add(SixTicks, "a node took more than 10 s to return", "%s started at %v; ready: %v", a.name(node), life.Started, life.Ready).
			by(a.ticks(min(life.Ready, life.Ended, a.seen.Machine.End) - c.deadline))
	}
	if life.Ready != never && c.first.why == noExcuse {
		a.result.ReturnMsMax = max(a.result.ReturnMsMax, int(life.Ready-life.Started))
	}
}

// checkLapses checks that a builder which was ready stayed so, unless a fault took it away.
// It then has to return as if it had been restarted.
func (a *audit) checkLapses() {
	for _, l := range a.seen.Lapses {
		n := &a.world.nodes[l.Builder]
		until := min(n.lapseEnd(l), n.hostile, a.seen.Machine.End)
		if l.From >= until || until <= 0 {
			continue
		}
		due := l.From
		for _, cause := range slices.Concat(n.alone, n.redialling, n.spansOf(scenario.Pause), n.overworked, n.spansOf(scenario.DiskFull)).sorted() {
			if cause.from <= due {
				due = max(due, after(cause.until, readyWithin))
			}
		}
		if until > due {
			a.found.add(SixTicks, "a builder was not ready, with no excuse", "%s from %v until %v, and was due at %v: %s", a.name(l.Builder), l.From, until, due, l.Why).by(a.ticks(until - due))
		}
	}
}

// lapseEnd is when a builder was ready again, or its process ended.
func (n *node) lapseEnd(l record.Lapse) record.Time {
	if life := n.lifeAt(l.From); life >= 0 {
		return min(l.Until, n.lives[life].Ended)
	}
	return l.Until
}

// excuseLapse counts a slow builder as down while it says that it is not ready. That is the one
// case in which a node's word excuses it, and only within what the scenario allows.
func (w *world) excuseLapse(l record.Lapse) {
	n := &w.nodes[l.Builder]
	for _, s := range n.overworked {
		if until := n.lapseEnd(l); l.From <= s.until && until > s.from {
			down := span{from: max(l.From, s.from), until: min(until, after(s.until, readyWithin)), why: builderSlow}
			if down.until >= s.until {
				down.then = w.coverWithin
			}
			n.down = append(n.down, down)
		}
	}
}
