package builder

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/clock"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// ReviewClock lets builders that are sure of the time outvote any number of feeds, most of which may be hostile.
// But those that are sure first, or that a cut leaves it, may be hostile too. So their denials count only if they are so many that
// one is honest. A starting builder waits to hear most of the others, and if a few deny its time, for as many to confirm it.
func (b role) ReviewClock(o mesh.Opinions) {
	c, now, others := b.mesh.Clock(), b.mesh.Now(), len(b.cfg.Genesis.Builders)-1
	if b.followsWallClock(o) {
		b.mesh.FollowWallClock()
		return
	}
	c.Provisional = b.mesh.Chain().Exists() && !b.mesh.Chain().BearsOutClock()
	// Until a quorum has had its time, that rests on the wall clock alone. If it outlived that, clocks that were wrong in turn could make a quorum.
	if c.Provisional && !c.Learnt() && c.Lead(now) != 0 {
		c.Retract(now)
		return
	}
	if !c.Confirmed() && !b.mesh.AwaitsDenials() {
		c.Bound(o.All)
	}
	if !c.Confirmed() && others > 0 && 2*len(o.Builders) <= others && b.mesh.AwaitsBuilders() {
		return
	}
	// Peers that are too far to confirm a time may set any: such a guess only lets it pass on its replicas.
	if taught := b.taught(o); taught != *c && !b.holdsToWallClock(o) && (b.fromAQuorum(&taught, o) || !slices.ContainsFunc(o.All, taught.ConfirmedBy)) {
		*c = taught
	}
	if slices.ContainsFunc(o.SureBuilders, c.DeniedBy) && !b.oneIsHonest(o.SureBuilders, c.DeniedBy) {
		if !c.Confirmed() && !b.oneIsHonest(o.Builders, c.ConfirmedBy) && b.mesh.AwaitsDenials() {
			return
		}
		o.All, o.SureBuilders = slices.Concat(o.Relays, without(o.Builders, c.DeniedBy)), without(o.SureBuilders, c.DeniedBy)
	}
	if c.DecidedBy(o.SureBuilders) {
		o.All = o.SureBuilders
	}
	if !c.Confirmed() && c.Learnt() && c.Lead(now) != 0 && !b.fromAQuorum(c, o) {
		o.All = without(o.All, c.ConfirmedBy)
	}
	c.Review(now, o.All)
}

func (b role) oneIsHonest(of []clock.Opinion, says func(clock.Opinion) bool) bool {
	return 3*count(of, says) >= b.mesh.Roster().Builders()
}

// taught returns the builder's clock as its peers would set it.
func (b role) taught(o mesh.Opinions) clock.Clock {
	c, steady := *b.mesh.Clock(), b.mesh.Steady()
	switch {
	case len(b.cfg.Genesis.Builders) == 1:
		c.Learn(steady, o.SureRelays)
	case len(o.SureBuilders) < 2 || !b.oneIsHonest(o.SureBuilders, c.DeniedBy):
		c.Learn(steady, o.SureBuilders, o.SureRelays)
	case 3*clock.Agreeing(o.SureBuilders) >= b.mesh.Roster().Builders():
		c.Learn(steady, o.SureBuilders)
	}
	if !c.Confirmed() && !b.mesh.AwaitsDenials() {
		b.guessTime(&c, o)
	}
	return c
}

// fromAQuorum reports whether the builder may go by a time that is not its own. With a chain, any builders short of a quorum may be
// wrong alike, with all the relays. By taking their time it could make a quorum of them.
func (b role) fromAQuorum(taught *clock.Clock, o mesh.Opinions) bool {
	return !b.mesh.Chain().Exists() || count(o.SureBuilders, taught.ConfirmedBy) >= chain.Quorum(b.mesh.Roster().Builders())
}

// holdsToWallClock reports whether those who would teach it a time have only started first.
// A time that was learnt adds no evidence, so it counts wall clocks.
// Short of a quorum, the builders' that deny its own must be no fewer than those that agree, and most of its feeds' must not agree.
func (b role) holdsToWallClock(o mesh.Opinions) bool {
	c := b.mesh.Clock()
	with, against := c.Walls(o.EveryBuilder)
	feedsWith, _ := c.Walls(o.EveryRelay)
	return c.Lead(b.mesh.Now()) == 0 && against < chain.Quorum(b.mesh.Roster().Builders()) && (with > 0 && 1+with > against || 2*feedsWith > len(o.EveryRelay))
}

// guessTime goes by as many peers as could teach the time, if they were not too far away.
func (b role) guessTime(c *clock.Clock, o mesh.Opinions) {
	overTwoThirds := func(of []clock.Opinion) int { return 2*len(of)/3 + 1 }
	enough := max(overTwoThirds(o.SureBuilders), (b.mesh.Roster().Builders()+2)/3)
	switch {
	case len(b.cfg.Genesis.Builders) == 1:
		c.Guess(b.mesh.Steady(), o.SureRelays, overTwoThirds(o.SureRelays))
	case len(o.SureBuilders) > 1:
		c.Guess(b.mesh.Steady(), o.SureBuilders, enough)
	default:
		c.Guess(b.mesh.Steady(), o.SureBuilders, enough, o.SureRelays)
	}
}

// followsWallClock reports whether the whole network's wall clocks have jumped: its own, most of its feeds', and
// those of a quorum of builders that say as much of theirs. Then all have slept, or their time source has been
// mended. One that has no feeds waits for another to go first.
func (b *Builder) followsWallClock(o mesh.Opinions) bool {
	c, now := b.mesh.Clock(), b.mesh.Now()
	unfed := len(o.EveryRelay) == 0
	b.seconded = unfed || 2*c.Seconding(now, o.EveryRelay) > len(o.EveryRelay)
	quorum := c.Lead(now) != 0 && 1+c.Seconding(now, o.EveryBuilder) >= chain.Quorum(b.mesh.Roster().Builders())
	return b.mesh.TryJump(b.seconded && quorum) && (!unfed || c.Followed(now, o.EveryBuilder))
}

func (b role) ClockSet() { b.replicas.ClockSet() }

// checkPatience leaves a new item two of its six ticks for its way here. After those, an empty pool would be a false answer.
const checkPatience set.Ticks = 4

func (b *Builder) checksNothing() bool { return b.mesh.Fetcher().Unchecked() >= checkPatience }

func (b *Builder) notReady() string {
	why := b.mesh.NotReady()
	if (why == "" || why == mesh.CatchingUp) && b.checksNothing() {
		return "its prover is failing: it checks none of the peers' proofs"
	}
	if why == "" && b.relief.laggard() {
		return tooShortOfTime
	}
	return why
}

const tooShortOfTime = "it is too short of time to read what its peers send"

// toldNotReady is notReady for the builder's status.
func (b *Builder) toldNotReady() string {
	why := b.notReady()
	if why == "" && b.relief.missesDeadlines() {
		return tooShortOfTime
	}
	return why
}

// mayNotDate says why the builder should not date a batch now, or returns "".
func (b *Builder) mayNotDate() string {
	why := b.notReady()
	if why == "" && b.mesh.OnTrial() {
		return "every wall clock has just jumped, and may jump back"
	}
	if why == "" && b.mesh.JustWoken() {
		return "its wall clock has just jumped ahead, and every machine may have slept"
	}
	return why
}

func without(opinions []clock.Opinion, says func(clock.Opinion) bool) []clock.Opinion {
	return slices.DeleteFunc(slices.Clone(opinions), says)
}

func count(opinions []clock.Opinion, says func(clock.Opinion) bool) int {
	return len(opinions) - len(without(opinions, says))
}

// backlogPatience bounds the wait for old segments, since a hostile relay could keep them coming, here or at the other builders.
const backlogPatience = 5 * time.Second

// CaughtUp goes by the feeds in each shard, or where there are none by the other builders. After a halt they
// are all catching up too, and show little. Then old segments keep coming, in each tick's exports.
func (b role) CaughtUp() bool {
	if b.checksNothing() {
		return false
	}
	since, _ := b.mesh.Behind()
	if tick, now := b.cfg.Genesis.Tick(), b.mesh.Steady(); b.oldAt > since && now-b.oldAt < tick.Length() && now-since < backlogPatience {
		return false
	}
	for shard := range b.shards {
		if !b.level(shard, since) {
			return false
		}
	}
	return true
}

// level goes by most of the other builders too. Feeds that have restarted with this builder hold as little as it does, and all of a shard's may be hostile.
func (b *Builder) level(shard int, since time.Duration) bool {
	feeds := b.mesh.TallyInputs(shard, false)
	fed := feeds.Peers > 0 && b.mesh.Enough(feeds)
	if fed && b.mesh.Steady()-since >= backlogPatience {
		return true
	}
	var others mesh.Tally
	if fed || feeds.Peers == 0 || b.mesh.Outwaited() {
		for _, p := range b.builders((*peers.Peer).Live) {
			began := b.cfg.Genesis.Tick().At(b.mesh.Clock().At(max(since, p.Since)))
			others.Add(b.mesh.HeardSinceBehind(p) && b.backfill.Level(p, shard, began))
		}
	}
	return fed && others.Peers == 0 || feeds.Peers == 0 && b.mesh.Enough(others) || 2*others.Level > others.Peers
}
