package peers

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// A relay whose segments are late can't tell a censor from a slow machine, and when machines are slow all relays are late together.
// So lateness is no evidence against a builder. It buys a try: a link to one more builder, in the relay's second place.
//
// Invariant: no try costs a relay its first builder, and a relay makes one try in tryEvery, after a burst of tryBurst.
// The builder decides what a try is worth: the link ends unless that builder says that the segments need it.
const (
	// If a third of the builders are hostile, a burst of tries that are picked in secret misses the honest ones once in 81 times.
	tryBurst, tryEvery = 4, 8 // tries, and ticks
	// heldFor, after the last lateness, is time for the builder to see whether another passes the segments on.
	heldFor set.Ticks = 8
)

// tries is a relay's search for a builder that passes its segments on.
type tries struct {
	builder *Peer // that was tried last
	served  bool  // it has taken the relay's proofs
	at      time.Duration
	lateAt  time.Duration // when Try was last called
	claimAt time.Duration // see claimPlace
	made    Bucket
	turn    int // in the secret order
}

// Try is for a relay that waits in vain for word from the builders, and is called in each tick while that lasts.
// Patience is how long a new link should take to bring that word.
func (t *Table) Try(patience set.Ticks) {
	x := &t.tries
	anew := x.lateAt == 0 || t.now-x.lateAt > 2*t.cadence.Length()
	t.claimPlace()
	sampled := x.at > x.lateAt // that builder has had its chance already
	if x.lateAt = t.now; !sampled && t.trying(patience) || t.appealHasLine() || !x.made.Spend(t.cadence, t.now, 0, 1.0/tryEvery, tryBurst-1) {
		return
	}
	if next := t.nextToTry(anew); next != nil {
		x.made.Spend(t.cadence, t.now, 1, 1.0/tryEvery, tryBurst)
		t.beginTry(next)
	}
}

// Sample is for a relay that must not go by the same two builders for long, though nothing is late. It makes a try in each tryEvery.
// It leaves the burst to late segments, and the second place to a builder that those have found and still need.
func (t *Table) Sample() {
	x := &t.tries
	if t.within(max(x.at, x.lateAt), tryEvery) || t.thin() || x.lateAt >= x.at && x.builder != nil && x.builder.held() {
		return
	}
	if next := t.nextToTry(false); next != nil {
		t.beginTry(next)
	}
}

// beginTry lifts a doubt, or the builder would get no place and the try would be wasted. One that is shunned stays so.
func (t *Table) beginTry(builder *Peer) {
	if builder.doubtedUntil <= t.now+t.cadence.Of(doubtFor) {
		builder.doubtedUntil = 0
	}
	t.tries.builder, t.tries.served, t.tries.at = builder, false, t.now
	t.dial(builder)
	t.Plan()
}

// claimPlace has a relay with no builder dial its home, however long its lane is resting. That is the one builder which
// must believe its need, and does so once in needEvery. Liars may take the place again each time, so this is not rationed further.
func (t *Table) claimPlace() {
	if t.now < t.tries.claimAt || slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() }) {
		return
	}
	lane := t.lanes[len(t.lanes)-1]
	for step := range lane.Length {
		p := t.peer(lane.Candidate(step))
		if p.dial.unreachable || p.dial.active && !p.awaited() || t.now < p.bannedUntil {
			continue
		}
		if !p.dial.active && !t.rationed(p) {
			t.tries.claimAt = t.now + t.cadence.Of(needEvery)
			t.dial(p)
		}
		return
	}
}

// trying reports whether the last try may yet succeed.
func (t *Table) trying(patience set.Ticks) bool {
	p := t.tries.builder
	if p == nil || p.Link == nil {
		return p != nil && p.awaited()
	}
	if t.thin() {
		patience += roundOfTurns
	}
	return p.Health() != Silent && !p.Doubted() && t.now-max(p.Met, t.tries.at) < t.cadence.Of(patience)
}

// nextToTry begins with the builder that served last time, or else the nearest, where a stranger is likeliest to get a place.
// After that the order is the relay's secret, so that nobody can have arranged for all to be hostile.
func (t *Table) nextToTry(anew bool) *Peer {
	x, lane := &t.tries, t.lanes[len(t.lanes)-1]
	free := func(p *Peer) bool { return p.Link == nil && !p.dial.active && !p.down() && t.now >= p.bannedUntil }
	if anew && x.served && free(x.builder) {
		return x.builder
	}
	for step := 0; anew && step < lane.Length; step++ {
		if p := t.peer(lane.Candidate(step)); free(p) && !p.dial.unreachable {
			return p
		}
	}
	for range lane.Length {
		x.turn++
		if p := t.peer(lane.Candidate((t.Secret + x.turn) % lane.Length)); free(p) {
			return p
		}
	}
	return nil
}

func (p *Peer) down() bool {
	return p.dial.unreachable && p.table.now-p.dial.at < p.table.cadence.Of(doubtFor)
}

// held reports whether a builder has the relay's second place by a try.
func (p *Peer) held() bool {
	t := p.table
	if p != t.tries.builder || p.Doubted() || p.Link == nil && !p.dial.active {
		return false
	}
	return t.now-max(t.tries.at, t.tries.lateAt) < t.cadence.Of(heldFor) || p.Link != nil && p.Serves() && p.Beat.Wanted
}
