package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/clock"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// soloAfter tells a relay whose shard has gone from one that loses all its peers at once, which it notices within a tick.
	soloAfter set.Ticks = 2
	// recallAfter is how long a relay waits for its peers to bring back its column, and then how long for its builders.
	// Both must fit in the 10 s of a start, however long the tick.
	recallAfter = 3 * time.Second
)

// solitude is about a relay that was going on with builders alone. It knows no less when it has lost those too, and waits for no other relay.
type solitude struct {
	solo    bool
	relayAt time.Duration // when it last heard one, or was behind
}

func (r role) Wake() {
	r.outbox.Pursue()
	r.passOverDeniers()
	_, behind := r.mesh.Behind()
	if !behind {
		r.remembers = true
		r.status.CaughtUp()
	}
	switch now := r.mesh.Steady(); {
	case !r.mesh.HasPeer():
		if r.ingress.Gate().Overloaded() { // the others will share its credit out, and it would take theirs
			r.mesh.EndGrace()
		}
	case behind:
		r.relayAt = now
	case slices.ContainsFunc(r.mesh.Peers().Linked(), func(p *peers.Peer) bool { return p.IsRelay() && p.Heard() }):
		r.solo, r.relayAt = false, now
	default:
		r.solo = r.solo || now-r.relayAt >= r.cfg.Genesis.Tick().Of(soloAfter)
	}
}

// CaughtUp is not while the relay knows that it has forgotten something, until its builders too have had time to bring that back.
func (r role) CaughtUp() bool {
	since, _ := r.mesh.Behind()
	forgotten := r.forgotten()
	if forgotten && r.recalledAt <= since && r.mesh.Steady()-since >= recallAfter {
		r.recalledAt = r.mesh.Steady()
		for _, p := range r.mesh.Peers().Reporting() {
			p.Send(new(wire.Want))
		}
	}
	recalled := r.recalledAt > since && r.mesh.Steady()-r.recalledAt >= recallAfter
	insists := forgotten && !recalled
	if r.mesh.Outwaited() && !insists && len(r.mesh.Peers().Reporting()) > 0 { // it needs only its own column, and a builder would know of more
		return true
	}
	tally := r.mesh.TallyInputs(r.seat.Shard, insists)
	return tally.Peers == 0 && (r.solo || r.cfg.Genesis.ShardSize(r.seat.Shard) == 1) || r.mesh.Enough(tally)
}

// forgotten reports whether a builder has had a segment of this relay's that it knows nothing of.
func (r *Relay) forgotten() bool {
	return slices.ContainsFunc(r.mesh.Peers().Reporting(), func(p *peers.Peer) bool {
		id := set.RowID{Tick: p.Beat.Report.Reached, Shard: r.seat.Shard}
		return r.mesh.Pool().Current(id) && !r.mesh.Pool().Find(id).Known.Has(r.seat.Origin)
	})
}

// ReviewClock is content with one builder that is sure of the time, and agrees. If none does, it goes by the builders
// rather than its peers, since most of a shard may be hostile. But so may its two builders: where its peers confirm the time
// and they deny it, it asks one builder after another, until one agrees or an honest one must be among those that don't.
// So it does before it learns a time, whatever its peers say. While its time is provisional, no batch bears it out, and some builder denies it, it takes a third to agree.
func (r role) ReviewClock(o mesh.Opinions) {
	c, builders := r.mesh.Clock(), r.mesh.Roster().Builders()
	if r.followsWallClock(o) {
		r.mesh.FollowWallClock()
		return
	}
	if !c.Confirmed() && r.hearsTooFew(o) {
		o.All = slices.Concat(slices.DeleteFunc(o.Relays, c.ConfirmedBy), o.Builders)
		o.Relays = nil
	}
	c.Provisional = !r.backed()
	denied := slices.ContainsFunc(o.SureBuilders, c.DeniedBy)
	contested := c.Provisional && !r.borneOut() && builders > 3 && (denied || slices.ContainsFunc(slices.Collect(maps.Values(r.denials)), c.DeniedBy))
	if slices.ContainsFunc(o.SureBuilders, c.ConfirmedBy) && !contested {
		for _, builder := range slices.Sorted(maps.Keys(r.denials)) {
			if c.DeniedBy(r.denials[builder]) {
				r.mesh.Peers().Shun(builder)
			}
		}
		r.denials = nil
		c.Review(r.mesh.Now(), slices.DeleteFunc(o.SureBuilders, c.DeniedBy))
		return
	}
	mayBeMisled := contested || r.taught() || denied && c.Learnable() && builders > 3 // of fewer, none is hostile
	if mayBeMisled || denied && c.ConfirmedByHalf(o.Relays) {
		switch denials := r.gatherDenials(); {
		case 3*len(denials) >= builders && len(denials) > 1:
			o.SureBuilders = denials
		case r.taught():
			return
		case builders == 1 && !c.Confirmed(): // there is no other to ask, and it is not hostile
			c.Learn(r.mesh.Steady(), o.SureBuilders)
			return
		case c.Confirmed() || !r.mesh.AwaitsDenials():
			if confirming := slices.DeleteFunc(o.SureBuilders, c.DeniedBy); slices.ContainsFunc(confirming, c.ConfirmedBy) {
				o.Relays = confirming
			}
			c.Review(r.mesh.Now(), o.Relays)
			return
		default:
			return
		}
	}
	switch {
	case len(o.SureBuilders) < 2 && r.mesh.AwaitsBuilders():
		return
	case mayBeMisled && 3*clock.Agreeing(o.SureBuilders) < builders: // the honest ones among them may tell another time
	case len(o.SureBuilders) > 1 || r.cfg.Genesis.ShardSize(r.seat.Shard) == 1:
		c.Learn(r.mesh.Steady(), o.SureBuilders)
	default:
		c.Learn(r.mesh.Steady(), o.SureBuilders, o.SureRelays)
	}
	if c.DecidedBy(o.SureBuilders) {
		o.All = o.SureBuilders
	}
	c.Review(r.mesh.Now(), o.All)
}

// taught reports whether a third of the builders have overruled the relay's wall clock. No fewer may lead it back there.
func (r *Relay) taught() bool { return r.mesh.Clock().Overruled() && r.mesh.Roster().Builders() > 3 }

// backing is what has agreed with a relay's time since it started.
type backing struct {
	enough, batch bool
	builders      map[genesis.Node]clock.Opinion
}

// borneOut reports whether a batch's date has been near the relay's time, and the chain has not left that behind since. That
// spares it the asking of builders, but is no bar to their setting the time: a slow clock passes the date of an old batch too.
func (r *Relay) borneOut() bool {
	r.backing.batch = r.backing.batch || r.nearTheChain(r.mesh.Time())
	tip := r.mesh.Chain().Tip()
	return r.backing.batch && tip != nil && !r.mesh.TooEarlyFor(tip.Head.Date())
}

// clockCorroborated reports whether the relay may blame an item for its expiry. All the peers that confirm its time
// may be hostile or as wrong, and a slow clock passes the dates of old batches. With no chain, peers are all that it has.
func (r *Relay) clockCorroborated() bool {
	return !r.mesh.Chain().Exists() || r.mesh.Chain().BearsOutClock()
}

// backed reports whether an honest builder must have agreed with the relay's time, since a third of them have.
func (r *Relay) backed() bool {
	b, c := &r.backing, r.mesh.Clock()
	if b.enough {
		return true
	}
	if b.builders == nil {
		b.builders = map[genesis.Node]clock.Opinion{}
	}
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Opinion != nil && p.Beat.Sure {
			b.builders[p.Node] = *p.Opinion
		}
	}
	maps.DeleteFunc(b.builders, func(_ genesis.Node, o clock.Opinion) bool { return !c.ConfirmedBy(o) })
	b.enough = 3*len(b.builders) >= r.mesh.Roster().Builders()
	return b.enough
}

// followsWallClock reports whether the wall clocks of all its builders and most of its peers have jumped with its
// own, and one of the builders has followed. They have heard from the whole network. A hostile one could so hold
// the relay back, but the last batch's date is a quorum's word, and stands for theirs.
func (r *Relay) followsWallClock(o mesh.Opinions) bool {
	c, now := r.mesh.Clock(), r.mesh.Now()
	peersToo := 2*c.Seconding(now, o.EveryRelay) >= len(o.EveryRelay)
	buildersToo := !r.taught() && c.Seconding(now, o.EveryBuilder) == max(1, len(o.EveryBuilder))
	r.mesh.TryJump(peersToo && buildersToo) // only so that it is in doubt while the builders try it
	chainToo := r.nearTheChain(now.Wall) && !r.nearTheChain(r.mesh.Time()) && c.Lead(now) != 0
	if r.outvotesItsBuilders(peersToo && c.Followed(now, o.EveryRelay)) {
		return true
	}
	return chainToo && r.mesh.TooEarlyFor(r.mesh.Chain().Tip().Head.Date()) || peersToo && (buildersToo || chainToo) && c.Followed(now, o.EveryBuilder)
}

// holdout is about a relay whose peers have begun to follow a jump, while its builders keep it at the old time.
type holdout struct {
	ticks    set.Ticks
	followed map[genesis.Node]bool // the builders that it has found at the new time
}

// outvotesItsBuilders is for when no batch can stand for them. Once honest ones would have
// followed, it asks one builder after another, until an honest one must be among those that have.
func (r *Relay) outvotesItsBuilders(peersFollow bool) bool {
	if !peersFollow {
		r.holdout = holdout{}
		return false
	}
	if r.holdout.ticks++; r.holdout.ticks <= mesh.BuilderWait {
		return false
	}
	if r.holdout.followed == nil {
		r.holdout.followed = map[genesis.Node]bool{}
	}
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Opinion != nil {
			if p.Doubt(); r.mesh.Clock().Followed(r.mesh.Now(), []clock.Opinion{*p.Opinion}) {
				r.holdout.followed[p.Node] = true
			}
		}
	}
	return 3*len(r.holdout.followed) >= r.mesh.Roster().Builders()
}

// nearTheChain reports whether a right clock could read t just as the last batch became final.
func (r *Relay) nearTheChain(t item.Time) bool {
	tip := r.mesh.Chain().Tip()
	return tip != nil && t.Sub(tip.Head.Date()).Abs() <= r.cfg.Genesis.Tick().Of(2*chain.MaxAge)
}

// hearsTooFew reports whether the relays that have started with this one are too few to risk its log on: an item
// is closed into a row only once. Those that it reaches first may be on its own machine, with the same clock.
func (r *Relay) hearsTooFew(o mesh.Opinions) bool {
	return r.outbox.HoldsLogged() && !r.outbox.Outlived() && 2*len(o.Relays) < r.usualPeers() && !slices.ContainsFunc(o.SureRelays, r.mesh.Clock().ConfirmedBy)
}

// usualPeers is how many relays this one has links with when all are up. A vacant seat is nobody.
func (r *Relay) usualPeers() (others int) {
	for n := range r.cfg.Genesis.Relays {
		if holder := r.mesh.Roster().Latest(n); n != r.cfg.Self && r.cfg.Genesis.Seat(n).Shard == r.seat.Shard && !holder.Vacant() {
			others++
		}
	}
	return min(overlay.MaxRelayLinks, others)
}

// gatherDenials notes the builders that deny the relay's time, has others dialled, and returns all that have denied it since one agreed.
// While it finds new ones it goes back to none that it has asked, or among many builders it would ask the same few for ever.
func (r *Relay) gatherDenials() (denials []clock.Opinion) {
	if r.denials == nil {
		r.denials = map[genesis.Node]clock.Opinion{}
	}
	c, known := r.mesh.Clock(), len(r.denials)
	var agreeing []*peers.Peer
	for _, p := range r.mesh.Peers().Linked() {
		switch {
		case p.IsRelay() || p.Opinion == nil || !p.Beat.Sure:
		case c.DeniedBy(*p.Opinion):
			r.denials[p.Node] = *p.Opinion
			r.mesh.Peers().PassOver(p.Node)
		case c.ConfirmedBy(*p.Opinion):
			agreeing = append(agreeing, p)
		}
	}
	for _, builder := range slices.Sorted(maps.Keys(r.denials)) {
		if c.DeniedBy(r.denials[builder]) { // its time may have been set since
			if denials = append(denials, r.denials[builder]); len(r.denials) > known {
				r.mesh.Peers().PassOver(builder)
			}
		}
	}
	if len(denials) > 0 { // their word is then too little, and they must make room for others
		for _, p := range agreeing {
			r.mesh.Peers().PassOver(p.Node)
		}
	}
	return denials
}

// passOverDeniers has a starting relay seek the next builder at once. To wait for a long tick each time would use up its 10 s.
// Until one denies its time it gathers nothing, since that would have it doubt those that agree.
func (r *Relay) passOverDeniers() {
	c, known := r.mesh.Clock(), len(r.denials)
	if c.Confirmed() || r.mesh.Roster().Builders() <= 3 {
		return
	}
	denies := func(p *peers.Peer) bool {
		return !p.IsRelay() && p.Opinion != nil && p.Beat.Sure && c.DeniedBy(*p.Opinion)
	}
	if (known > 0 || slices.ContainsFunc(r.mesh.Peers().Linked(), denies)) && len(r.gatherDenials()) > known {
		r.mesh.Peers().Plan()
	}
}
