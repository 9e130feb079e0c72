package builder

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A builder is short of time if a check that costs nothing waits longer than this, or most peers' beats do.
	longestWait set.Ticks = 0.3
	// A line that is offered a fiftieth more than it carries has a queue that grows by leastGrowth in a tick.
	leastGrowth set.Ticks = 0.02
	// It sheds after shortTicks in a row, since on a shared machine any one may be, and takes more on after calmTicks.
	// It then goes on as fast as it shed, since the others do its work meanwhile.
	shortTicks, calmTicks = 2, 8
	// With a queue of swampedAt, a builder gets items after their deadline.
	swampedAt set.Ticks = 3
	// A full uplink shows only after a round trip through its queue, so each try costs some ticks of delay. It stays muted for a shortage's 20, twice over.
	mutedTicks = 40
	// Builders that were muted together try again in so many turns. Or each one's queue would hold up the news of the others' too.
	returnTurns = 4
	// leastFeeds in each shard are kept whatever happens: one may be dead.
	leastFeeds = 2
)

// relief has a builder that is short of time take on less. First it stops what it does for others' faults: it declines strangers,
// stands in for nobody, and makes few patches. Then it halves its feeds, step by step, and only at the last does it stop exporting.
// The feeds keep their links and dial nobody, since the mesh carries their segments. The builder still gets everything from the others' exports.
type relief struct {
	shed        int // steps taken
	short, calm int // ticks in a row
	unstarved   int // ticks in a row in which it has had the cores
	muted       int // ticks for which it exports nothing, to spare its uplink

	slowdown time.Duration // how much longer than usual the median builder's beats take
	swamped  int           // ticks, since for want of cores it was far behind with its messages

	probing  bool
	probedAt time.Duration
	slow     bool // the last probe was
}

type probed struct{}

// relieve is for each tick. The prover may have shown a shortage already.
func (b *Builder) relieve(overran bool) {
	starved := overran || b.slow || b.probing
	if b.unstarved++; starved {
		b.unstarved = 0
	}
	if b.muted = max(0, b.muted-1); b.unstarved >= calmTicks && b.uplinkFull() { // a want of cores holds up its beats too, and is no reason to mute
		b.muted = mutedTicks + b.cfg.Self%returnTurns*calmTicks
	}
	backlogged := b.watchQueues()
	if starved || backlogged {
		b.short, b.calm = b.short+1, 0
	} else {
		b.short, b.calm = 0, b.calm+1
	}
	switch felt := b.felt(); {
	case b.short >= shortTicks || backlogged && b.shed > 0: // a queue that outlasts one step is no chance, and grows while it waits for the next
		for ; b.felt() == felt && b.shed < b.lastStep(); b.short = 0 {
			b.shed++
		}
	case b.calm >= calmTicks && b.shed > 0:
		for ; b.felt() == felt; b.calm = calmTicks - shortTicks {
			b.shed--
		}
	}
	b.mesh.Peers().Short = b.shed > 0
	if !b.probing {
		b.probing, b.probedAt = true, b.mesh.Steady()+b.mesh.UntilTick()-b.cfg.Genesis.Tick().Length() // when the tick was due
		b.mesh.Emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event { return probed{} }})
	}
}

// watchQueues is for each tick, and reports whether the builder is backlogged. The feeds that it has declined
// are soon read in time again, so once it is swamped only the builders' beats can show that this has ended.
func (b *Builder) watchQueues() (backlogged bool) {
	tick := b.cfg.Genesis.Tick()
	wait := b.medianWait()
	b.slowdown, b.swamped, backlogged = min(wait, tick.Length()), max(0, b.swamped-1), b.backlogged()
	begins := b.shed > 0 && b.unstarved < 2*calmTicks && wait >= tick.Of(swampedAt)
	if begins || b.swamped > 0 && wait >= tick.Length() {
		b.swamped, backlogged = calmTicks, true
	}
	return backlogged
}

// laggard reports whether the builder is far behind, and one of few. When many are, the chain needs them all the same.
func (b *Builder) laggard() bool {
	return b.swamped > 0 && 3*(1+len(b.builders(func(p *peers.Peer) bool { return p.Beat != nil && p.Beat.Shedding }))) < b.mesh.Roster().Builders()
}

// felt counts the steps that have taken something off. With few feeds, halving their places may not, and no time is spent on such a step.
func (b *Builder) felt() int {
	feeds, steps := 0, min(b.shed, 1)
	for _, s := range b.shards {
		feeds = max(feeds, len(s.feeds))
	}
	for step := 2; step <= b.shed; step++ {
		if step == b.lastStep() || b.places(step) < feeds {
			steps++
		}
	}
	return steps
}

// places is how many feeds of a shard are taken, after so many steps.
func (b *Builder) places(steps int) int {
	all := overlay.MaxFeeds(b.cfg.Genesis)
	return max(all>>max(0, steps-1), min(all, leastFeeds))
}

// lastStep stops the exports. It follows the last halving.
func (b *Builder) lastStep() int {
	step := 1
	for b.places(step) > leastFeeds {
		step++
	}
	return step + 1
}

// backlogged reports whether messages are waiting, on the builder's line or for its loop. Such a queue holds up feeds too.
// If only builders are late the delay is theirs, and for all of them to shed would leave nobody exporting.
// The loop hears builders first, so its queue may show only in the feeds' beats. Those count alone if it has lately wanted cores.
func (b *Builder) backlogged() bool {
	var builders, feeds int // those that are late, less those that aren't
	for _, p := range b.mesh.Peers().Linked() {
		lead := &builders
		if p.IsRelay() {
			lead = &feeds
		}
		if p.Heard() && b.queueing(p.In) {
			*lead++
		} else if p.Heard() {
			*lead--
		}
	}
	return builders > 1 && feeds >= 0 || feeds > 0 && b.unstarved < calmTicks
}

// uplinkFull reports whether this builder's own beats are waiting on their way to most of the others. Exports are nearly
// all that it sends, so to stop them is the only step that helps. A longer route, or a cut, adds to the wait only once.
// But beats leave a long queue in bunches, and their waits go up and down, so one that stays over a tick counts too.
func (b *Builder) uplinkFull() bool {
	tick, lead := b.cfg.Genesis.Tick(), 0
	for _, p := range b.builders((*peers.Peer).Heard) {
		q := p.Out
		standing := min(q.Wait, q.Wait-q.Growth) >= tick.Length()
		if standing || q.Wait > tick.Of(longestWait) && min(q.Growth, q.Grew) > tick.Of(leastGrowth) {
			lead++
		} else {
			lead--
		}
	}
	return lead > 1
}

func (b *Builder) medianWait() time.Duration {
	var waits []time.Duration
	for _, p := range b.builders((*peers.Peer).Heard) {
		waits = append(waits, p.In.Wait)
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/2]
}

// queueing tells a queue, which grows while there is too much, from a route that has got longer, which shedding
// would not shorten. One of a tick or more is as good as a cut, whichever it is.
func (b *Builder) queueing(q peers.Queue) bool {
	tick := b.cfg.Genesis.Tick()
	return q.Wait >= tick.Length() || q.Wait > tick.Of(longestWait) && q.Growth > tick.Of(leastGrowth)
}

func (b *Builder) probed() {
	b.probing, b.slow = false, b.mesh.Steady()-b.probedAt > b.cfg.Genesis.Tick().Of(longestWait)
}

// advanceBackfill has a builder that is short of time give exports as much longer as they wait here. What it lacks is most likely
// waiting to be read, and to fetch it again would only add to that.
func (b *Builder) advanceBackfill() {
	at := b.mesh.Time()
	if b.shed > 0 && b.exports() {
		at = at.Add(-b.slowdown)
	}
	b.backfill.Advance(b.mesh.Steady(), at)
}

func (b role) Inputs() int { return b.places(b.shed) }

// shedding says what the builder has given up, for its status.
func (b *Builder) shedding() string {
	switch {
	case b.shed == 0 && b.muted > 0 && b.exports():
		return "its line is full upwards, and it exports nothing"
	case b.shed == 0:
		return ""
	case b.shed == 1:
		return "it is short of time, and stands in for no other builder"
	case b.shed < b.lastStep():
		return fmt.Sprintf("it is short of time, and takes proofs from only %d feeds in each shard", b.places(b.shed))
	}
	return fmt.Sprintf("it is short of time: it exports nothing, and takes proofs from only %d feeds in each shard", b.places(b.shed))
}
