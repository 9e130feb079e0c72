package peers

import "time"

// A full line does not show its queue on most links at any one time. A feed that pauses empties its link, and a link with
// a long queue falls silent. So a builder remembers its feeds' waits, and counts the beats that are overdue.
//
// Invariant: neither its feeds nor the other builders alone can have a builder take its line for full. Nor can a cut, or a delay of under a tick.

// waitCounts for as long as a paused feed leaves between two proofs.
const waitCounts = LongestPause + 1

// downlink is what a builder knows of its own line.
type downlink struct {
	full bool
	// buildersAt is when the other builders' messages last waited with the feeds'. Their links then end, and a new link takes the queue for its route.
	buildersAt time.Duration
}

// judgeDownlink is for each of a builder's ticks.
func (t *Table) judgeDownlink() {
	var feeds, builders int // those that have waited, less the others
	for _, p := range t.linked {
		waits := p.Beat != nil && p.Unread() >= t.cadence.Length()
		if waits && p.In.Wait > t.cadence.Of(LongestWait) { // a cut begins with no queue
			p.waitedAt = t.now
		}
		switch {
		case !p.IsRelay() && waits:
			builders++
		case !p.IsRelay() && p.Beat != nil:
			builders--
		case p.IsRelay() && t.within(p.waitedAt, waitCounts):
			feeds++
		case p.Beat != nil && p.Subscribed:
			feeds--
		}
	}
	if builders > 0 && (feeds > 0 || t.downlink.full) {
		t.downlink.buildersAt = t.now
	}
	t.downlink.full = feeds > 0 && t.within(t.downlink.buildersAt, relinkedWithin)
}

// DownlinkFull reports whether, at its last tick, most of what came to a builder was waiting on the way.
func (t *Table) DownlinkFull() bool { return t.downlink.full }
