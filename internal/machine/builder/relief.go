package builder

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A builder is short of time if a check that costs nothing waits longer than this, or most peers' beats do.
	longestWait = peers.LongestWait
	// It sheds after shortTicks in a row, since on a shared machine any one may be, and takes more on after calmTicks.
	// It then goes on as fast as it shed, since the others do its work meanwhile.
	shortTicks, calmTicks = 2, 8
	// With a queue of swampedAt, a builder gets items after their deadline.
	swampedAt set.Ticks = 3
	// A queue that grows by groundLost in a tick takes in a fifth more than is read.
	groundLost set.Ticks = 0.2
	// Folds that take crowdedAt times their price show a want of cores before any export is late.
	crowdedAt = 2
	// A wake that is stalledAt late shows a stall of the loop. What it held up shows in the builder's next beats, which leave within stallShows.
	stalledAt, stallShows set.Ticks = 0.2, 1.25
	// A full uplink shows only after a round trip through its queue, so each try costs some ticks of delay. It stays muted for a shortage's 20, twice over.
	mutedTicks = 40
	// Each tick with a full downlink adds waryTicks, up to mutedTicks, for which the builder takes no more on.
	waryTicks = calmTicks
	// Builders that were muted together try again in so many turns. Or each one's queue would hold up the news of the others' too.
	returnTurns = 4
)

// relief has a builder that is short of time take on less. First it stops what it does for others' faults: it declines strangers,
// stands in for nobody, and makes few patches. Then it halves its feeds, step by step unless it is losing ground, and only at the last does it stop exporting.
// The feeds keep their links and dial nobody, since the mesh carries their segments. The builder still gets everything from the others' exports.
type relief struct {
	cfg  core.Config
	mesh *mesh.Mesh
	load load

	shed        int // steps taken
	short, calm int // ticks in a row
	unstarved   int // ticks in a row in which it has had the cores
	wary        int // ticks for which it takes no more on, to spare its downlink
	muted       int // ticks for which it exports nothing, to spare its uplink

	slowdown time.Duration // how much longer than usual the median builder's beats take
	unread   time.Duration // how long that builder's messages are waiting now
	grown    time.Duration // how much longer that is than a tick ago
	swamped  int           // ticks, since for want of cores it was far behind with its messages
	stale    bool          // it is, if overdue beats count. They may never have been sent, so it sheds nothing for that.
	unshedAt time.Duration // when it last shed nothing
	crowded  bool          // its queues are put down to a want of cores
	stalled  time.Duration // until when they are put down to a stall of its loop

	heldUntil time.Duration // the last tick that waited for an export
	probing   bool
	probedAt  time.Duration
	slow      bool // the last probe was
}

// load is what a builder has taken on.
type load interface {
	exports() bool
	mostFeeds() int // in any one shard
}

type probed struct{}

// tick is for each tick. The prover may have shown a shortage already.
func (r *relief) tick(overran bool) {
	starved := overran || r.slow || r.probing
	if r.unstarved++; starved {
		r.unstarved = 0
	}
	if r.muted = max(0, r.muted-1); r.unstarved >= calmTicks && r.uplinkFull() { // a want of cores holds up its beats too, and is no reason to mute
		r.muted = mutedTicks + r.cfg.Self%returnTurns*calmTicks
	}
	backlogged := r.watchQueues()
	backlogged = r.watchDownlink() || backlogged
	losing := r.shed < r.lastStep()-1 && r.losesGround()
	r.crowded = starved || r.mesh.Folder().Slowdown() > crowdedAt || r.shed > 0 && r.waitsForCores() // what it has shed may hide the cause
	if starved || backlogged || losing {
		r.short, r.calm = r.short+1, 0
	} else {
		r.short, r.calm = 0, r.calm+1
	}
	switch felt := r.felt(); {
	case losing: // all the halvings at once
		r.shed, r.short = r.lastStep()-1, 0
	case r.short >= shortTicks || backlogged && r.shed > 0: // a queue that outlasts one step is no chance, and grows while it waits for the next
		for ; r.felt() == felt && r.shed < r.lastStep(); r.short = 0 {
			r.shed++
		}
	case r.calm >= calmTicks && r.shed > 0 && r.wary == 0:
		for ; r.felt() == felt; r.calm = calmTicks - shortTicks {
			r.shed--
		}
	}
	r.mesh.Peers().Short = r.shed > 0
	if !r.probing {
		r.probing, r.probedAt = true, max(r.heldUntil, r.mesh.Steady()+r.mesh.UntilTick()-r.cfg.Genesis.Tick().Length()) // when the tick was due
		r.mesh.Emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event { return probed{} }})
	}
}

// losesGround reports whether exports wait a tick to be read, and longer than they did a tick ago, while more keeps coming on links that all queue.
// Feeds are two thirds of what comes in. To halve them step by step takes seconds, since the news of each step waits in the same queue.
// In a cut or a stall nothing comes, or what does is prompt.
func (r *relief) losesGround() bool {
	tick, linked := r.cfg.Genesis.Tick(), r.mesh.Peers().Linked()
	if r.unread < tick.Length() || r.grown < tick.Of(groundLost) || !r.hasFeedsToShed() || !r.othersHaveRoom() {
		return false
	}
	queued := 0
	for _, p := range linked {
		if p.Heard() && !p.Quiet() && p.Unread() > tick.Of(longestWait) {
			queued++
		}
	}
	return 2*queued > len(linked)
}

// hasFeedsToShed reports whether feeds are most of what the builder is sent, or were until it began to shed.
func (r *relief) hasFeedsToShed() bool {
	return r.shed < r.lastStep() && r.load.mostFeeds() > peers.LeastFeeds && r.mostlyFeeds()
}

// mostlyFeeds reports whether most of the builder's links are to feeds. Otherwise exports are most of its bytes, and any more of those could fill a thin line.
func (r *relief) mostlyFeeds() bool {
	return len(r.mesh.Peers().Linked()) > 2*r.mesh.Roster().Builders()
}

// othersHaveRoom reports whether half of the builders could take some of this one's feeds, as far as they have said.
func (r *relief) othersHaveRoom() bool {
	return 2*len(builders(r.mesh, func(p *peers.Peer) bool { return p.Heard() && p.Beat.Roomy })) >= r.mesh.Roster().Builders()
}

// noteWake is for each Wake, before it is handled. To the others a stall looks like a full line, for which each would hold back an export.
func (r *relief) noteWake() {
	if tick, now := r.cfg.Genesis.Tick(), r.mesh.Steady(); r.mesh.Ticks() > 0 && now-r.mesh.AlarmAt() > tick.Of(stalledAt) {
		r.stalled = now + tick.Of(stallShows)
	}
}

// noteUnread is for each tick, before its beats.
func (r *relief) noteUnread() {
	unread := r.median((*peers.Peer).Unread)
	r.unread, r.grown = unread, unread-r.unread
}

// watchQueues is for each tick, and reports whether the builder is backlogged. The feeds that it has declined
// are soon read in time again, so once it is swamped only the builders' beats can show that this has ended.
func (r *relief) watchQueues() (backlogged bool) {
	tick := r.cfg.Genesis.Tick()
	wait, unread := r.median(func(p *peers.Peer) time.Duration { return p.In.Wait }), r.unread
	r.slowdown, r.swamped, backlogged = min(wait, tick.Length()), max(0, r.swamped-1), r.backlogged()
	farBehind := func(was bool, wait time.Duration) bool {
		return r.shed > 0 && r.unstarved < 2*calmTicks && wait >= tick.Of(swampedAt) || was && wait >= tick.Length()
	}
	if r.shed == 0 {
		r.unshedAt = r.mesh.Steady()
	}
	// Only beats that were sent well after it began to shed can say whether the others do too.
	informed := r.mesh.Steady()-unread-tick.Length() >= r.unshedAt+tick.Of(shortTicks)
	r.stale = informed && farBehind(r.stale, unread)
	if farBehind(r.swamped > 0, wait) {
		r.swamped, backlogged = calmTicks, true
	}
	return backlogged
}

// watchDownlink is for each tick, and reports whether fewer feeds would relieve a full line. Its own exports take none of that.
// To take the feeds back too soon costs seconds of delay, so the longer the line was full, the longer the builder waits.
// Messages also wait for its cores, or through a stall. Those end by themselves, and earn no such wait.
func (r *relief) watchDownlink() (relieves bool) {
	wantsCores := r.unstarved < calmTicks || r.mesh.Steady() < r.stalled+r.cfg.Genesis.Tick().Of(peers.LongestPause+1)
	if !r.mesh.Peers().DownlinkFull() || wantsCores {
		r.wary = max(0, r.wary-1)
		return false
	}
	r.wary = min(r.wary+waryTicks, mutedTicks)
	return r.shed < r.lastStep()-1
}

// laggard reports whether the builder is far behind, and one of few. When many are, the chain needs them all the same.
func (r *relief) laggard() bool {
	return (r.swamped > 0 || r.stale) && r.oneOfFew()
}

// missesDeadlines reports whether, at this moment, an export that came as late as usual would be read too late. It waits
// neither for a tick nor for news of the others, since both may be seconds away. So it only tells clients, and stops no block.
func (r *relief) missesDeadlines() bool {
	return (r.crowded || r.probing) && r.median((*peers.Peer).Unread) >= r.cfg.Genesis.Tick().Of(swampedAt) && r.oneOfFew()
}

func (r *relief) oneOfFew() bool {
	return 3*(1+len(builders(r.mesh, func(p *peers.Peer) bool { return p.Beat != nil && p.Beat.Shedding }))) < r.mesh.Roster().Builders()
}

// wantsEveryExport reports whether the builder's queues are for its cores, or it has feeds to give up before any export.
func (r *relief) wantsEveryExport() bool {
	return r.waitsForCores() || r.readsInTime() && r.unread > r.cfg.Genesis.Tick().Of(longestWait) && r.hasFeedsToShed() && r.othersHaveRoom()
}

func (r *relief) waitsForCores() bool {
	return (r.crowded || r.mesh.Steady() < r.stalled) && r.readsInTime()
}

// readsInTime reports whether the builder's queues are still short enough for an export to be read by its items' deadline.
func (r *relief) readsInTime() bool {
	return r.swamped == 0 && !r.stale && r.unread < r.cfg.Genesis.Tick().Of(swampedAt)
}

// atEase reports whether the builder has given nothing up, and reads what it is sent at once.
func (r *relief) atEase() bool {
	return r.shed == 0 && r.muted == 0 && r.unread <= r.cfg.Genesis.Tick().Of(longestWait)
}

// felt counts the steps that have taken something off. With few feeds, halving their places may not, and no time is spent on such a step.
func (r *relief) felt() int {
	feeds, steps := r.load.mostFeeds(), min(r.shed, 1)
	for step := 2; step <= r.shed; step++ {
		if step == r.lastStep() || r.places(step) < feeds {
			steps++
		}
	}
	return steps
}

// places is how many feeds of a shard are taken, after so many steps.
func (r *relief) places(steps int) int {
	all := overlay.MaxFeeds(r.cfg.Genesis)
	return max(all>>max(0, steps-1), min(all, peers.LeastFeeds))
}

// lastStep stops the exports. It follows the last halving.
func (r *relief) lastStep() int {
	step := 1
	for r.places(step) > peers.LeastFeeds {
		step++
	}
	return step + 1
}

// backlogged reports whether messages are waiting, on the builder's line or for its loop. Such a queue holds up feeds too.
// If only builders are late the delay is theirs, and for all of them to shed would leave nobody exporting.
// The loop hears builders first, so its queue may show only in the feeds' beats. Those count alone if it has lately wanted cores.
func (r *relief) backlogged() bool {
	var builders, feeds int // those that are late, less those that aren't
	for _, p := range r.mesh.Peers().Linked() {
		lead := &builders
		if p.IsRelay() {
			lead = &feeds
		}
		if p.Heard() && p.In.Full(r.cfg.Genesis.Tick()) {
			*lead++
		} else if p.Heard() {
			*lead--
		}
	}
	return builders > 1 && feeds >= 0 && !r.hearsPromptly() || feeds > 0 && r.unstarved < calmTicks
}

// hearsPromptly reports whether the beats of a third of the builders, and so of an honest one, meet no queue. One of this builder's own would hold those up too.
func (r *relief) hearsPromptly() bool {
	prompt := builders(r.mesh, func(p *peers.Peer) bool { return p.Heard() && p.Unread() <= r.cfg.Genesis.Tick().Of(longestWait) })
	return 3*len(prompt) >= r.mesh.Roster().Builders()
}

// uplinkFull reports whether this builder's own beats are waiting on their way to most of the others. Exports are nearly
// all that it sends, so to stop them is the only step that helps. A longer route, or a cut, adds to the wait only once.
// But beats leave a long queue in bunches, and their waits go up and down, so one that stays over a tick counts too.
// So does a beat that is overdue, once a full downlink has shown that the trouble is no cut.
func (r *relief) uplinkFull() bool {
	tick, lead := r.cfg.Genesis.Tick(), 0
	for _, p := range builders(r.mesh, (*peers.Peer).Heard) {
		q := p.Out
		standing := min(q.Wait, q.Wait-q.Growth) >= tick.Length() || r.wary > 0 && p.Unheard() >= tick.Length()
		if standing || q.Wait > tick.Of(longestWait) && min(q.Growth, q.Grew) > tick.Of(peers.LeastGrowth) {
			lead++
		} else {
			lead--
		}
	}
	return lead > 1
}

func (r *relief) median(wait func(*peers.Peer) time.Duration) time.Duration {
	var waits []time.Duration
	for _, p := range builders(r.mesh, (*peers.Peer).Heard) {
		waits = append(waits, wait(p))
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/2]
}

func (r *relief) probed() {
	r.probing, r.slow = false, r.mesh.Steady()-r.probedAt > r.cfg.Genesis.Tick().Of(longestWait)
}

// shedding says what the builder has given up, for its status.
func (r *relief) shedding() string {
	switch {
	case r.shed == 0 && r.muted > 0 && r.load.exports():
		return "its line is full upwards, and it exports nothing"
	case r.shed == 0:
		return ""
	case r.shed == 1:
		return "it is short of time, and stands in for no other builder"
	case r.shed < r.lastStep():
		return fmt.Sprintf("it is short of time, and takes proofs from only %d feeds in each shard", r.places(r.shed))
	}
	return fmt.Sprintf("it is short of time: it exports nothing, and takes proofs from only %d feeds in each shard", r.places(r.shed))
}

// advanceBackfill has a builder that is short of time give exports as much longer as they wait here. What it lacks is most likely
// waiting to be read, and to fetch it again would only add to that.
func (b *Builder) advanceBackfill() {
	at := b.mesh.Time()
	if b.relief.shed > 0 && b.exports() {
		at = at.Add(-b.relief.slowdown)
	}
	b.backfill.Advance(b.mesh.Steady(), at)
}

func (b role) Inputs() int { return b.relief.places(b.relief.shed) }
