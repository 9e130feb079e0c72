package peers

import (
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// LongestWait is how long a beat may wait behind one tick's proofs, on a line that carries its load.
	LongestWait set.Ticks = 0.3
	// A line that is offered a fiftieth more than it carries has a queue that grows by LeastGrowth in a tick.
	LeastGrowth set.Ticks = 0.02
	// LongestPause leaves what was held back half of its six ticks.
	LongestPause set.Ticks = 3
)

// Queue is what holds up beats on their way, in one direction.
type Queue struct {
	Wait   time.Duration // how much longer the last beat took than the quickest
	Growth time.Duration // of that, since the beat before
	Grew   time.Duration // and in the step before that

	quickest time.Duration // by the two ends' clocks
	timed    bool
}

func (q *Queue) note(took time.Duration, sure bool) {
	if q.quickest += quickestAges; !q.timed || took < q.quickest || !sure {
		q.quickest, q.timed = took, true
	}
	q.Wait, q.Growth, q.Grew = took-q.quickest, took-q.quickest-q.Wait, q.Growth
}

// Full tells a queue, which grows while there is too much, from a route that has got longer, which sending
// less would not shorten. One of a tick or more is as good as a cut, whichever it is.
func (q Queue) Full(tick set.Cadence) bool {
	return q.Wait >= tick.Length() || q.Wait > tick.Of(LongestWait) && q.Growth > tick.Of(LeastGrowth)
}

// ahead is the queue on the way to the peer. If its beat echoes one of ours that is over a tick old, then the next is still waiting.
func (p *Peer) ahead() Queue {
	q := p.Out
	if overdue := p.Beat.Held - p.table.cadence.Length(); overdue > 0 {
		q.Wait, q.Growth = q.Wait+overdue, overdue
	}
	return q
}

// Unheard is how long this node's messages are waiting now, on their way to a heard peer.
func (p *Peer) Unheard() time.Duration { return p.ahead().Wait }

// Unread is how long a heard peer's messages are waiting now. If its last beat came over a tick ago, the next has waited that much longer than that one did.
func (p *Peer) Unread() time.Duration {
	return p.In.Wait + max(0, p.table.now-p.BeatAt-p.table.cadence.Length())
}

// Pause is how much longer than a tick to leave between two proofs for a peer whose line is full. A proof is as large for
// several ticks' items as for one's, so the items arrive sooner if they wait here for a later proof than if they join that queue.
// A peer that has fallen silent keeps the pace of its last beat. If most links show a queue, it is this node's own, and to single out a peer would not help.
// So it is if most of a builder's links to builders do: its hundred feeds must not outvote a queue that all builders have.
func (p *Peer) Pause() time.Duration {
	tick := p.table.cadence
	if p.Link == nil || p.Beat == nil || !p.ahead().Full(tick) {
		return 0
	}
	if !p.standsOut(func(*Peer) bool { return true }) || !p.table.g.IsRelay(p.table.self) && !p.standsOut(func(q *Peer) bool { return !q.IsRelay() }) {
		return 0
	}
	return min(tick.Length()+p.ahead().Wait, tick.Of(LongestPause))
}

// standsOut reports whether most of some other links show no queue.
func (p *Peer) standsOut(among func(*Peer) bool) bool {
	free := 0 // less the others
	for _, other := range p.table.linked {
		if other == p || !other.Heard() || !among(other) {
			continue
		}
		if other.ahead().Wait > p.table.cadence.Of(LongestWait) {
			free--
		} else {
			free++
		}
	}
	return free > 0
}

// Distance is the round trip to a linked peer, less the queues on the way.
func (p *Peer) Distance() time.Duration { return max(0, p.RoundTrip-p.In.Wait-p.Out.Wait) }

// ManyLag reports whether a third of the linked peers, and more than one, are heard too late to count on. Those that are dead or cut off are not heard at all.
func (t *Table) ManyLag() bool {
	lagging := 0
	for _, p := range t.linked {
		if p.Heard() && p.lagging {
			lagging++
		}
	}
	return lagging > 1 && 3*lagging >= len(t.linked)
}
