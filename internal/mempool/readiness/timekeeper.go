package readiness

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/clock"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Timekeeper decides whose word a relay's clock goes by.
type Timekeeper struct {
	cfg        core.Config
	seat       genesis.Seat
	mesh       *mesh.Mesh
	logAtStake func() bool

	denials map[genesis.Node]clock.Opinion // of its time, by builders
	backing backing
	holdout holdout
	chosen  int // how many peers the layout gives the relay, or 0 until that is needed
}

// NewTimekeeper takes a test of whether a wrong time could cost the relay items that are only in its log.
func NewTimekeeper(cfg core.Config, m *mesh.Mesh, logAtStake func() bool) *Timekeeper {
	return &Timekeeper{cfg: cfg, seat: cfg.Genesis.Seat(cfg.Self), mesh: m, logAtStake: logAtStake}
}

// Review is content with one builder that is sure of the time, and agrees. If none does, it goes by the builders
// rather than its peers, since most of a shard may be hostile. But so may its two builders: where its peers confirm the time
// and they deny it, it asks one builder after another, until one agrees or an honest one must be among those that don't.
// So it does before it learns a time, whatever its peers say. While its time is provisional, no batch bears it out, and some builder denies it, it takes a third to agree.
func (k *Timekeeper) Review(o mesh.Opinions) {
	c, builders := k.mesh.Clock(), k.mesh.Roster().Builders()
	if k.followsWallClock(o) {
		k.mesh.FollowWallClock()
		return
	}
	if !c.Confirmed() && !k.mesh.AwaitsDenials() {
		c.Bound(k.bestHeard(o))
	}
	if !c.Confirmed() && k.hearsTooFew(o) {
		o.All = slices.Concat(slices.DeleteFunc(o.Relays, c.ConfirmedBy), o.Builders)
		o.Relays = nil
	}
	c.Provisional = !k.backed()
	denied := slices.ContainsFunc(o.SureBuilders, c.DeniedBy)
	contested := c.Provisional && !k.borneOut() && builders > 3 && (denied || slices.ContainsFunc(slices.Collect(maps.Values(k.denials)), c.DeniedBy))
	if slices.ContainsFunc(o.SureBuilders, c.ConfirmedBy) && !contested {
		for _, builder := range slices.Sorted(maps.Keys(k.denials)) {
			if c.DeniedBy(k.denials[builder]) {
				k.mesh.Peers().Shun(builder)
			}
		}
		k.denials = nil
		c.Review(k.mesh.Now(), slices.DeleteFunc(o.SureBuilders, c.DeniedBy))
		return
	}
	mayBeMisled := contested || k.taught() || denied && c.Learnable() && builders > 3 // of fewer, none is hostile
	if mayBeMisled || denied && c.ConfirmedByHalf(o.Relays) {
		switch denials := k.gatherDenials(); {
		case 3*len(denials) >= builders && len(denials) > 1:
			o.SureBuilders = denials
		case k.taught():
			return
		case builders == 1 && !c.Confirmed(): // there is no other to ask, and it is not hostile
			c.Learn(k.mesh.Steady(), o.SureBuilders)
			return
		case c.Confirmed() || !k.mesh.AwaitsDenials():
			if confirming := slices.DeleteFunc(o.SureBuilders, c.DeniedBy); slices.ContainsFunc(confirming, c.ConfirmedBy) {
				o.Relays = confirming
			}
			c.Review(k.mesh.Now(), o.Relays)
			return
		default:
			return
		}
	}
	switch {
	case len(o.SureBuilders) < 2 && k.mesh.AwaitsBuilders():
		return
	case mayBeMisled && 3*clock.Agreeing(o.SureBuilders) < builders: // the honest ones among them may tell another time
	case len(o.SureBuilders) > 1 || k.cfg.Genesis.ShardSize(k.seat.Shard) == 1:
		c.Learn(k.mesh.Steady(), o.SureBuilders)
	default:
		c.Learn(k.mesh.Steady(), o.SureBuilders, o.SureRelays)
	}
	if !c.Confirmed() && !k.mesh.AwaitsDenials() {
		k.guessTime(o)
	}
	if c.DecidedBy(o.SureBuilders) {
		o.All = o.SureBuilders
	}
	c.Review(k.mesh.Now(), o.All)
}

// guessTime goes by a third of the builders. One of several may have the wrong clock itself, so it counts only where it could teach the time.
func (k *Timekeeper) guessTime(o mesh.Opinions) {
	c, builders := k.mesh.Clock(), k.mesh.Roster().Builders()
	switch third := (builders + 2) / 3; {
	case len(o.SureBuilders) > 1:
		c.Guess(k.mesh.Steady(), o.SureBuilders, max(2, third))
	case builders == 1 || k.cfg.Genesis.ShardSize(k.seat.Shard) == 1:
		c.Guess(k.mesh.Steady(), o.SureBuilders, third)
	default:
		c.Guess(k.mesh.Steady(), o.SureBuilders, third, o.SureRelays)
	}
}

// bestHeard returns the opinions that would decide on the time, if they came soon enough.
func (k *Timekeeper) bestHeard(o mesh.Opinions) []clock.Opinion {
	switch {
	case len(o.SureBuilders) > 0:
		return o.SureBuilders
	case k.hearsTooFew(o):
		return slices.Concat(o.SureRelays, o.Builders)
	}
	return o.All
}

// taught reports whether a third of the builders have overruled the relay's wall clock. No fewer may lead it back there.
func (k *Timekeeper) taught() bool {
	return k.mesh.Clock().Overruled() && k.mesh.Roster().Builders() > 3
}

// backing is what has agreed with a relay's time since it started.
type backing struct {
	enough, batch bool
	builders      map[genesis.Node]clock.Opinion
}

// borneOut reports whether a batch's date has been near the relay's time, and the chain has not left that behind since. That
// spares it the asking of builders, but is no bar to their setting the time: a slow clock passes the date of an old batch too.
func (k *Timekeeper) borneOut() bool {
	k.backing.batch = k.backing.batch || k.nearTheChain(k.mesh.Time())
	tip := k.mesh.Chain().Tip()
	return k.backing.batch && tip != nil && !k.mesh.TooEarlyFor(tip.Head.Date())
}

// Corroborated reports whether the relay may blame an item for its expiry. All the peers that confirm its time
// may be hostile or as wrong, and a slow clock passes the dates of old batches. With no chain, peers are all that it has.
func (k *Timekeeper) Corroborated() bool {
	return !k.mesh.Chain().Exists() || k.mesh.Chain().BearsOutClock()
}

// LatestAt is the latest that the true time can have been at a reading of the steady clock, or 0 until others have told the time since.
// With a chain that takes a quorum of the builders. With none it takes half of the relay's peers, of which a minority may lie.
func (k *Timekeeper) LatestAt(steady time.Duration) item.Time {
	if k.mesh.Chain().Exists() {
		return k.mesh.Chain().LatestAt(steady)
	}
	var times []item.Time
	linked := k.mesh.Peers().Linked()
	for _, p := range linked {
		if p.Beat != nil && p.Beat.Sure && p.Beat.Echo > k.mesh.Clock().At(steady) {
			times = append(times, p.Beat.Time)
		}
	}
	if k.chosen == 0 {
		k.chosen = max(1, len(overlay.Peers(k.cfg.Genesis, k.cfg.Self)))
	}
	half := (max(len(linked), k.chosen) + 1) / 2 // after a suspension, only liars may still be linked
	if slices.Sort(times); len(times) < half {
		return 0
	}
	return times[half-1]
}

// backed reports whether an honest builder must have agreed with the relay's time, since a third of them have.
func (k *Timekeeper) backed() bool {
	b, c := &k.backing, k.mesh.Clock()
	if b.enough {
		return true
	}
	if b.builders == nil {
		b.builders = map[genesis.Node]clock.Opinion{}
	}
	for _, p := range k.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Opinion != nil && p.Beat.Sure {
			b.builders[p.Node] = *p.Opinion
		}
	}
	maps.DeleteFunc(b.builders, func(_ genesis.Node, o clock.Opinion) bool { return !c.ConfirmedBy(o) })
	b.enough = 3*len(b.builders) >= k.mesh.Roster().Builders()
	return b.enough
}

// followsWallClock reports whether the wall clocks of all its builders and most of its peers have jumped with its
// own, and one of the builders has followed. They have heard from the whole network. A hostile one could so hold
// the relay back, but the last batch's date is a quorum's word, and stands for theirs.
func (k *Timekeeper) followsWallClock(o mesh.Opinions) bool {
	c, now := k.mesh.Clock(), k.mesh.Now()
	peersToo := 2*c.Seconding(now, o.EveryRelay) >= len(o.EveryRelay)
	buildersToo := !k.taught() && c.Seconding(now, o.EveryBuilder) == max(1, len(o.EveryBuilder))
	k.mesh.TryJump(peersToo && buildersToo) // only so that it is in doubt while the builders try it
	chainToo := k.nearTheChain(now.Wall) && !k.nearTheChain(k.mesh.Time()) && c.Lead(now) != 0
	if k.outvotesItsBuilders(peersToo && c.Followed(now, o.EveryRelay)) {
		return true
	}
	return chainToo && k.mesh.TooEarlyFor(k.mesh.Chain().Tip().Head.Date()) || peersToo && (buildersToo || chainToo) && c.Followed(now, o.EveryBuilder)
}

// holdout is about a relay whose peers have begun to follow a jump, while its builders keep it at the old time.
type holdout struct {
	ticks    set.Ticks
	followed map[genesis.Node]bool // the builders that it has found at the new time
}

// outvotesItsBuilders is for when no batch can stand for them. Once honest ones would have
// followed, it asks one builder after another, until an honest one must be among those that have.
func (k *Timekeeper) outvotesItsBuilders(peersFollow bool) bool {
	if !peersFollow {
		k.holdout = holdout{}
		return false
	}
	if k.holdout.ticks++; k.holdout.ticks <= mesh.BuilderWait {
		return false
	}
	if k.holdout.followed == nil {
		k.holdout.followed = map[genesis.Node]bool{}
	}
	for _, p := range k.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Opinion != nil {
			if p.Doubt(); k.mesh.Clock().Followed(k.mesh.Now(), []clock.Opinion{*p.Opinion}) {
				k.holdout.followed[p.Node] = true
			}
		}
	}
	return 3*len(k.holdout.followed) >= k.mesh.Roster().Builders()
}

// nearTheChain reports whether a right clock could read t just as the last batch became final.
func (k *Timekeeper) nearTheChain(t item.Time) bool {
	tip := k.mesh.Chain().Tip()
	return tip != nil && t.Sub(tip.Head.Date()).Abs() <= k.cfg.Genesis.Tick().Of(2*chain.MaxAge)
}

// hearsTooFew reports whether the relays that have started with this one are too few to risk its log on: an item
// is closed into a row only once. Those that it reaches first may be on its own machine, with the same clock.
func (k *Timekeeper) hearsTooFew(o mesh.Opinions) bool {
	return k.logAtStake() && 2*len(o.Relays) < k.usualPeers() && !slices.ContainsFunc(o.SureRelays, k.mesh.Clock().ConfirmedBy)
}

// usualPeers is how many relays this one has links with when all are up. A vacant seat is nobody.
func (k *Timekeeper) usualPeers() (others int) {
	for n := range k.cfg.Genesis.Relays {
		if holder := k.mesh.Roster().Latest(n); n != k.cfg.Self && k.cfg.Genesis.Seat(n).Shard == k.seat.Shard && !holder.Vacant() {
			others++
		}
	}
	return min(overlay.MaxRelayLinks, others)
}

// gatherDenials notes the builders that deny the relay's time, has others dialled, and returns all that have denied it since one agreed.
// While it finds new ones it goes back to none that it has asked, or among many builders it would ask the same few for ever.
func (k *Timekeeper) gatherDenials() (denials []clock.Opinion) {
	if k.denials == nil {
		k.denials = map[genesis.Node]clock.Opinion{}
	}
	c, known := k.mesh.Clock(), len(k.denials)
	var agreeing []*peers.Peer
	for _, p := range k.mesh.Peers().Linked() {
		switch {
		case p.IsRelay() || p.Opinion == nil || !p.Beat.Sure:
		case c.DeniedBy(*p.Opinion):
			k.denials[p.Node] = *p.Opinion
			k.mesh.Peers().PassOver(p.Node)
		case c.ConfirmedBy(*p.Opinion):
			agreeing = append(agreeing, p)
		}
	}
	for _, builder := range slices.Sorted(maps.Keys(k.denials)) {
		if c.DeniedBy(k.denials[builder]) { // its time may have been set since
			if denials = append(denials, k.denials[builder]); len(k.denials) > known {
				k.mesh.Peers().PassOver(builder)
			}
		}
	}
	if len(denials) > 0 { // their word is then too little, and they must make room for others
		for _, p := range agreeing {
			k.mesh.Peers().PassOver(p.Node)
		}
	}
	return denials
}

// PassOverDeniers has a starting relay seek the next builder at once. To wait for a long tick each time would use up its 10 s.
// Until one denies its time it gathers nothing, since that would have it doubt those that agree.
func (k *Timekeeper) PassOverDeniers() {
	c, known := k.mesh.Clock(), len(k.denials)
	if c.Confirmed() || k.mesh.Roster().Builders() <= 3 {
		return
	}
	denies := func(p *peers.Peer) bool {
		return !p.IsRelay() && p.Opinion != nil && p.Beat.Sure && c.DeniedBy(*p.Opinion)
	}
	if (known > 0 || slices.ContainsFunc(k.mesh.Peers().Linked(), denies)) && len(k.gatherDenials()) > known {
		k.mesh.Peers().Plan()
	}
}
