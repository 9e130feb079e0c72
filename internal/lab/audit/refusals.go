package audit

import (
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// refusedShare is of the valid submissions that count. Clients' later tries dilute nothing.
func (a *audit) refusedShare(counts func(*send) bool) float64 {
	sent, refused := 0, 0
	for seq := range a.ledger.sends {
		s := &a.ledger.sends[seq]
		if !s.recorded || s.retry || a.ledger.items[s.item].defect != scenario.Valid || !counts(s) {
			continue
		}
		if sent++; s.turnedDown() || a.world.leftUnconfirmed(s) {
			refused++
		}
	}
	return float64(refused) / float64(max(sent, 1))
}

// refusedWithinRating leaves to promise 5 the refusals of an overload, until they must have ended.
func (a *audit) refusedWithinRating() float64 {
	return a.refusedShare(func(s *send) bool {
		return s.sent >= warmUp && !a.overloads.touch(s.sent-a.refusalsEndWithin, s.answered) && a.world.mustAccept(s)
	})
}

// excusable reports whether a relay's own trouble can explain an answer. It explains
// no rejection, and not the claim that the network is over its rating.
func (s *send) excusable() bool {
	return !s.turnedDown() || s.outcome == record.Refused && !s.code.OfOverload()
}

// answerable reports whether a submission counts towards the share refused. Those that
// a relay might have refused count for neither side, so that they dilute nothing.
func (w *world) answerable(s *send) bool {
	n := &w.nodes[s.relay]
	troubled := n.redialling.touch(s.sent, s.answered) || n.under(s.sent, s.answered, scenario.DiskFull)
	return n.connected(s.sent, s.answered) && !w.onShortMachine(int(s.relay), s.sent, s.answered) && !(troubled && s.excusable()) && !w.refusedBehind(s)
}

// mustAccept is answerable, outside a shortage: in one, promise 3 asks for refusals.
func (w *world) mustAccept(s *send) bool {
	return w.answerable(s) && !w.short(int(s.relay), s.sent, s.answered)
}

// refusedForItsDisk reports whether a submission got the refusal that a full disk excuses.
func (w *world) refusedForItsDisk(s *send) bool {
	return s.turnedDown() && s.excusable() && w.nodes[s.relay].under(s.sent, s.answered, scenario.DiskFull)
}

// findRedials lists the 4 ticks after each pause or isolation that cost a node all its links.
func (w *world) findRedials(node int) (list spans) {
	n := &w.nodes[node]
	for _, absence := range append(n.spansOf(scenario.Pause), n.alone...) {
		if dialled := after(absence.until, w.repairWithin); !n.keptALink(absence.from, dialled) {
			list = append(list, span{from: absence.until, until: dialled})
		}
	}
	for i := range w.epochs {
		if e := &w.epochs[i]; e.paths.stranded[node] {
			list = append(list, span{from: e.from, until: e.from + w.repairWithin})
		}
	}
	return list
}

func (n *node) keptALink(from, until record.Time) bool {
	for _, l := range n.links {
		if l.Up <= from && l.Down >= until {
			return true
		}
	}
	return false
}
