package mesh

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/clock"
	"github.com/tidewater-chain/tidewater/item"
)

// BuilderWait is the ticks for which a starting node waits to hear the time from builders.
// A clock that is confirmed stays so, and the relays that it hears first may all be hostile.
const BuilderWait = 4

// AwaitsBuilders is for BuilderWait, or 6 s at most. A link takes no longer to make where ticks are long, and the node has only 10 s to be ready.
func (m *Mesh) AwaitsBuilders() bool {
	return m.ticks < uint64(min(BuilderWait, 6*time.Second/m.cadence.Length()))
}

// DenialsWait is the ticks for which it goes on waiting, if a few builders deny its time. It must be ready in 20.
const DenialsWait = 14

// AwaitsDenials is for DenialsWait, or 9 s at most.
func (m *Mesh) AwaitsDenials() bool {
	return m.ticks < uint64(min(DenialsWait, 9*time.Second/m.cadence.Length()))
}

const (
	// trialTicks is how long a jump has to be taken back. It fails two rounds of the chain at most: they grow, and a block is due within 20 ticks.
	trialTicks = 6
	// followTicks is how much longer a node expects to wait, if a builder must go first.
	followTicks = 3
	// hearTicks is how long a jump takes to be seconded: from feeds to builders, among those, and until their next review.
	hearTicks = 3
	// regainTicks is for relays to follow a builder's clock back, to link again, and to deliver what it had dropped.
	regainTicks = followTicks + BuilderWait + 6
)

// anchors is what ties the node's time to the chain's.
type anchors struct {
	// By the steady clock: when a batch last agreed with the node's time, and the last review if enough of its relays, or of the builders, then said that of theirs.
	batch, relays, builders time.Duration
	backedBy                uint64 // in ticks: until when a proposal must do without a quorum that vouches for the time
}

// Opinions is what the peers say of the node's clock. Only those that the layout chose have a say.
type Opinions struct {
	All, Relays, Builders, SureRelays, SureBuilders []clock.Opinion
	// These leave out nobody for being unsure, as all are for a moment when the whole network's clocks are set.
	EveryRelay, EveryBuilder []clock.Opinion

	anchoringRelays, anchoringBuilders int // that confirm the time, and say that theirs is anchored
	adriftBuilders                     int // that are sure of theirs, and don't
}

func (m *Mesh) opinions() (o Opinions) {
	for _, p := range m.peers.Linked() {
		if p.Opinion == nil || !p.Chosen() || !p.Heard() {
			continue
		}
		every, anchoring := &o.EveryBuilder, &o.anchoringBuilders
		if p.IsRelay() {
			every, anchoring = &o.EveryRelay, &o.anchoringRelays
		}
		if *every = append(*every, *p.Opinion); p.Beat.Anchored && m.clock.ConfirmedBy(*p.Opinion) {
			*anchoring++
		} else if p.Beat.Sure && !p.IsRelay() {
			o.adriftBuilders++
		}
		if m.clock.Confirmed() && !p.Beat.Sure && !m.clock.ConfirmedBy(*p.Opinion) {
			continue // one that has just started with a wrong clock must learn ours, and not unsettle it
		}
		if o.All = append(o.All, *p.Opinion); p.IsRelay() {
			o.Relays = append(o.Relays, *p.Opinion)
		} else {
			o.Builders = append(o.Builders, *p.Opinion)
		}
		switch {
		case p.Beat.Sure && p.IsRelay():
			o.SureRelays = append(o.SureRelays, *p.Opinion)
		case p.Beat.Sure:
			o.SureBuilders = append(o.SureBuilders, *p.Opinion)
		}
	}
	return o
}

// reviewClock has the role weigh the time. If that is then set, what was done by the old one is done again.
func (m *Mesh) reviewClock() {
	was, actedOn := m.Time(), m.clock.Confirmed()
	o := m.opinions()
	if m.anchors.relays = 0; m.relaysVouch(o) {
		m.anchors.relays = m.now.Steady
	}
	if m.anchors.builders = 0; 3*o.anchoringBuilders >= m.Roster().Builders() {
		m.anchors.builders = m.now.Steady
	}
	if o.adriftBuilders > 0 && 1+o.anchoringBuilders < chain.Quorum(m.Roster().Builders()) {
		m.anchors.backedBy = m.ticks + 2 // the others hear of a quorum at their own next reviews
	}
	m.role.ReviewClock(o)
	m.Advance(m.now)
	by := m.Time().Sub(was)
	if by.Abs() <= m.cadence.Length() {
		return
	}
	if by < 0 {
		m.turnBack(actedOn)
	}
	m.settleAgain() // the pool passed over their rows, or has just forgotten them
	m.role.ClockSet()
}

// relaysVouch reports whether most of the node's relays say that they are anchored. Any number of them may be hostile, so no expiry is closed by that.
// A builder counts its feeds that are not linked too: the first few that it hears after a start may all be hostile.
func (m *Mesh) relaysVouch(o Opinions) bool {
	return 2*o.anchoringRelays > len(o.EveryRelay) && (m.cfg.Genesis.IsRelay(m.cfg.Self) || 2*o.anchoringRelays >= m.peers.UsualFeeds())
}

// turnBack lets go of the future. If the node had acted on its time, it also wants back what it dropped as
// expired. Peers offer a cell once on a link, so it begins new ones, and catches up as after a start.
func (m *Mesh) turnBack(actedOn bool) {
	m.drop(m.pool.DropFuture())
	for _, shard := range m.carried {
		for origin, tick := range m.reached[shard] {
			if _, last := m.pool.Young(); tick > last {
				m.reached[shard][origin] = 0
			}
		}
	}
	if !actedOn {
		return
	}
	m.pool.Reopen()
	m.regainedBy = m.ticks + regainTicks
	for _, p := range slices.Clone(m.peers.Linked()) {
		m.peers.HangUp(p, "this node's clock was set back")
	}
	m.fallBehind()
}

// TryJump is told in each review whether the whole network's wall clocks have jumped, and reports whether that has
// lasted long enough to be followed. So one that is soon taken back drops nothing. One that undoes a leap needs no trial.
func (m *Mesh) TryJump(seconded bool) bool {
	if !seconded {
		m.jumpedAt = 0
		return false
	}
	m.jumpedAt = cmp.Or(m.jumpedAt, m.ticks)
	backAtTheChain := m.Leapt() && m.now.Wall.Sub(m.finality.Tip().Head.Date()) <= chain.Horizon
	return backAtTheChain || m.ticks-m.jumpedAt >= trialTicks
}

// FollowWallClock ends a jump's trial.
func (m *Mesh) FollowWallClock() {
	m.clock.Follow(m.now)
	m.jumpedAt = 0
}

// OnTrial reports whether such a jump may be about to be followed. Either time may be the right one, so nothing final is dated or denied by it.
func (m *Mesh) OnTrial() bool { return m.jumpedAt != 0 && m.ticks-m.jumpedAt <= trialTicks+followTicks }

func (m *Mesh) noteWaking() {
	if m.clock.Lead(m.now).Sub(0) <= m.cadence.Of(chain.MaxAge) {
		m.wokeAt = 0
	} else if m.wokeAt == 0 {
		m.wokeAt = m.now.Steady
	}
}

// JustWoken reports whether the wall clock has jumped ahead so lately that the node can't have heard whether all have.
func (m *Mesh) JustWoken() bool {
	return m.wokeAt != 0 && m.now.Steady-m.wokeAt <= m.cadence.Of(hearTicks)
}

// Regaining reports whether what the node dropped by a fast clock may yet come back, though its peers have shown it all that they have.
func (m *Mesh) Regaining() bool { return m.ticks < m.regainedBy }

// InDoubt reports whether the time, though peers may confirm it, is too unsure to tell anybody that an item is dead.
func (m *Mesh) InDoubt() bool { return m.Leapt() || m.OnTrial() }

// Watch is what the node can vouch for of the chain's time. If it has restarted, its machine's uptime can speak for it, or a third of the builders.
// So if a quorum of them vouch for a time, every honest one with that time soon does.
func (m *Mesh) Watch() chain.Watch {
	return chain.Watch{
		Stride: m.stride, Since: m.clock.At(m.clock.SetAt()),
		Anchored: m.anchored() || m.anchors.builders > m.clock.SetAt(), Unbacked: m.ticks < m.anchors.backedBy,
		Shared: m.sharedSince(),
	}
}

// sharedSince leaves each other builder a tick, since its Since moves as its clock slews.
func (m *Mesh) sharedSince() item.Time {
	since := m.clock.At(m.clock.SetAt())
	for _, p := range m.peers.Linked() {
		if !p.IsRelay() && p.Beat != nil && p.Beat.Since != 0 {
			since = max(since, min(p.Beat.Since, m.Time()).Add(m.cadence.Length()))
		}
	}
	return since
}

func (m *Mesh) anchored() bool {
	return m.anchors.batch > m.clock.SetAt() || m.cfg.Anchor != 0 && m.clock.Near(m.cfg.Anchor)
}

// anchor notes a batch that has closed all up to its date, if that is one which the clock has read since it was set.
func (m *Mesh) anchor(head chain.Head) {
	if date := head.Date(); head.Cleared() == date && m.Watch().Since <= date && !m.TooEarlyFor(date) {
		m.anchors.batch = m.now.Steady
	}
}

// TooEarlyFor reports whether a batch's date or time is further ahead of the node's clock than two right ones allow.
func (m *Mesh) TooEarlyFor(t item.Time) bool { return t > m.Time().Add(m.cadence.Of(2*chain.MaxAge)) }

// Kept is how long the node's time has gone by its steady clock alone.
func (m *Mesh) Kept() time.Duration { return m.clock.Kept(m.now.Steady) }

// Leapt reports whether the clock was started or set so far beyond the last batch that every item would have expired.
// Either the chain has long stood still, or the clock is wrong, and the peers that confirm it may have the same source.
// The doubt ends with the next batch, on the word of peers that stayed up, or when it has lasted as long as a story can wait for its ending.
func (m *Mesh) Leapt() bool {
	tip := m.finality.Tip()
	return tip != nil && m.clock.At(m.clock.SetAt()).Sub(tip.Head.Date()) > chain.Horizon && m.Kept() < core.StoryRetention &&
		!m.Watch().Anchored && m.anchors.relays <= m.clock.SetAt()
}
