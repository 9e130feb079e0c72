// Package clock decides what time a node works by.
//
// A node's time is its steady clock plus an offset, taken from the wall clock
// at start. If that is wrong, it is learnt from relays and builders that are sure of
// their own and agree. Once it has been confirmed, the wall clock can't move it, beyond a
// slow slew, unless peers agree with the wall clock, or theirs have moved with it, or the owner retracts it. And peers
// can't move a time that the wall clock bears out, unless it is provisional: they can only dispute it, and so stop the node from acting on it.
//
// Once confirmed, the offset is always one that at least half of the peers have shown
// to be within maxError of their own, or of their wall clocks. A slow peer shows nothing either way.
//
// All of that can be wrong together. So what can't be undone waits for the steady clock too: see [Clock.Kept].
package clock

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// tolerance is how far two clocks may be known to differ, and still agree.
	tolerance = 300 * time.Millisecond
	// maxError is how far a confirmed clock can be from its peers'. A batch's time
	// must be within two ticks of the truth, a seal may take one of them, and the
	// rest is for the peers' own error.
	maxError = 450 * time.Millisecond
	// slew is how far the offset follows the wall clock in one review: far more
	// than a crystal drifts in a tick.
	slew = 2 * time.Millisecond
	// drift is how far it can follow while a beat is on its way there and back, on a link that is still in use.
	drift = 12 * slew
	// latest is in the year 10889. Every time up to it has a tick that can be encoded, and no sum of a few overflows.
	latest item.Time = 1 << 48
)

// Clock is a node's time, and what is known about whether it is right.
type Clock struct {
	offset    item.Time
	confirmed bool // peers have agreed with this offset at some time
	disputed  bool // most peers have disagreed with it or it replaced a retracted one, and it has not been confirmed or bounded since
	jumped    bool // the wall clock has left it
	learnt    bool // it is from peers

	margin time.Duration // see Bound; 0 if there is none

	// Provisional is for the owner to set while all who have confirmed the time may be hostile, or share its error.
	Provisional bool

	// By the steady clock: when it began, and when the offset last changed by more than a slew, or 0.
	startedAt, setAt time.Duration
}

// New starts from the wall clock, unconfirmed.
func New(now core.Now) Clock { return Clock{offset: now.Wall.Add(-now.Steady), startedAt: now.Steady} }

// At returns the node's time at a reading of the steady clock.
func (c *Clock) At(steady time.Duration) item.Time { return c.offset.Add(steady) }

// SetAt is when the clock was started or last set, by the steady clock.
func (c *Clock) SetAt() time.Duration { return max(c.startedAt, c.setAt) }

// Kept is for how long the time has gone by the steady clock alone. So much has really passed, whoever was wrong about the date.
func (c *Clock) Kept(steady time.Duration) time.Duration { return steady - c.SetAt() }

// Near reports whether the time agrees with one that read so much at the steady clock's zero.
func (c *Clock) Near(offset item.Time) bool { return c.offset.Sub(offset).Abs() <= tolerance }

// Lead is how far the wall clock is ahead of the time, if it has left it, or else 0.
func (c *Clock) Lead(now core.Now) item.Time {
	if lead := now.Wall - c.At(now.Steady); lead.Sub(0).Abs() > tolerance {
		return lead
	}
	return 0
}

// Learnable reports whether peers may set the time: it was never confirmed, or is theirs already, or they dispute it and nothing else bears it out.
func (c *Clock) Learnable() bool {
	return !c.confirmed || c.Overruled() || c.disputed && (c.jumped || c.Provisional)
}

// Overruled reports whether the time was learnt from peers, and the wall clock still says another.
func (c *Clock) Overruled() bool { return c.learnt && c.jumped }

// Learnt reports whether the time is from peers.
func (c *Clock) Learnt() bool { return c.learnt }

// Confirmed reports whether the time is good enough to name segments by, with no Margin.
func (c *Clock) Confirmed() bool { return c.confirmed }

// Trusted reports whether the time is good enough to accept, seal and drop by.
func (c *Clock) Trusted() bool { return c.confirmed && !c.disputed }

func (c *Clock) String() string {
	switch {
	case c.disputed:
		return "disputed"
	case !c.confirmed:
		return "unconfirmed"
	case c.jumped:
		return "jumped"
	}
	return "ok"
}

// Opinion is the range of offsets that one peer's beat allows, and the lead of its wall clock.
type Opinion struct{ least, most, lead item.Time }

func (o Opinion) middle() item.Time { return o.least + (o.most-o.least)/2 }

// wall is what the peer would say if it had learnt from nobody.
func (o Opinion) wall() Opinion { return Opinion{least: o.least + o.lead, most: o.most + o.lead} }

// Hear turns a beat into an opinion. The peer read its clock before now, and
// Held after it got the beat that it echoes. Delay therefore widens the range,
// and never makes a right clock look wrong. An echo from before the clock was set would, and says nothing.
func (c *Clock) Hear(b *wire.Beat, steady time.Duration) (Opinion, bool) {
	since := c.setAt == 0 || c.At(c.setAt-drift) <= b.Echo && b.Echo <= c.At(steady-b.Held+drift)
	possible := 0 < b.Time && b.Time < latest && -latest < b.Lead && b.Lead < latest
	return Opinion{b.Time.Add(-steady), c.offset + b.Time.Add(-b.Held) - b.Echo, b.Lead}, b.Echo != 0 && since && possible
}

// denies reports whether an offset is certainly wrong, if the peer is right.
func (o Opinion) denies(offset item.Time) bool {
	return offset.Add(tolerance) < o.least || offset.Add(-tolerance) > o.most
}

// confirms reports whether an offset is certainly good enough, if the peer is right.
func (o Opinion) confirms(offset item.Time) bool {
	return !o.denies(offset) && offset.Add(-maxError) <= o.least && o.most <= offset.Add(maxError)
}

// pins reports whether an offset is so near the peer's, for certain, that no two which it pins deny each other.
func (o Opinion) pins(offset item.Time) bool {
	return offset.Add(-tolerance/2) <= o.least && o.least <= o.most && o.most <= offset.Add(tolerance/2)
}

// Agreeing is the most of some opinions that would teach one and the same time.
func Agreeing(opinions []Opinion) (most int) {
	for _, o := range opinions {
		most = max(most, count(opinions, Opinion.pins, o.middle()))
	}
	return most
}

// ConfirmedBy reports whether one opinion, if it is right, shows the time to be good enough.
func (c *Clock) ConfirmedBy(o Opinion) bool { return o.confirms(c.offset) }

// DeniedBy reports whether one opinion, if it is right, shows the time to be wrong.
func (c *Clock) DeniedBy(o Opinion) bool { return o.denies(c.offset) }

// ConfirmedByHalf reports whether some opinions would confirm the time.
func (c *Clock) ConfirmedByHalf(opinions []Opinion) bool { return confirmed(opinions, c.offset) }

// confirmed lets the node's own clock break a tie, so that a minority can neither confirm nor deny.
func confirmed(opinions []Opinion, offset item.Time) bool {
	return 2*count(opinions, Opinion.confirms, offset) >= max(len(opinions), 1)
}

// Bound finds how far the time can be from that of half of some peers, none of which denies it. They may be too slow to confirm it.
func (c *Clock) Bound(opinions []Opinion) {
	var margins []time.Duration
	for _, o := range opinions {
		if !o.denies(c.offset) {
			margins = append(margins, max(maxError, c.offset.Sub(o.least), o.most.Sub(c.offset)))
		}
	}
	slices.Sort(margins)
	if c.margin = 0; 2*len(margins) >= max(len(opinions), 1) {
		c.margin = margins[(len(opinions)-1)/2]
	}
}

// Margin is how much error to allow for, beyond that of a confirmed time, if any is known to be enough.
func (c *Clock) Margin() (_ time.Duration, known bool) {
	if c.confirmed {
		return 0, true
	}
	return c.margin, c.margin > 0 && !c.disputed
}

// DecidedBy reports whether most of some opinions confirm the time, or most deny it. One alone can't deny it.
func (c *Clock) DecidedBy(opinions []Opinion) bool {
	return 2*count(opinions, Opinion.confirms, c.offset) > len(opinions) ||
		2*count(opinions, Opinion.denies, c.offset) > max(len(opinions), 2)
}

// Learn sets a Learnable clock by groups of peers, if most of each group find it wrong and over two thirds of each
// agree on another time. A slow peer teaches nothing: if its delay is all one way, the middle of its range is off by half of that.
func (c *Clock) Learn(steady time.Duration, groups ...[]Opinion) {
	if !c.Learnable() {
		return
	}
	for _, o := range groups[0] {
		offset := o.middle()
		if !slices.ContainsFunc(groups, func(g []Opinion) bool {
			return 2*count(g, Opinion.confirms, c.offset) >= len(g) || 3*count(g, Opinion.pins, offset) <= 2*len(g)
		}) {
			c.offset, c.setAt, c.learnt, c.margin = offset, steady, true, 0
			return
		}
	}
}

// Guess sets a clock that was never confirmed to a time that enough peers allow, all of which deny its own. Slow peers will do,
// since a guess is worth no more than a wall clock: it has a Margin until it is confirmed.
// Over two thirds of each group of seconders must deny its own time too, and not the new one.
func (c *Clock) Guess(steady time.Duration, opinions []Opinion, enough int, seconders ...[]Opinion) {
	allows := func(o Opinion, offset item.Time) bool {
		return o.denies(c.offset) && o.least <= offset && offset <= o.most
	}
	seconds := func(o Opinion, offset item.Time) bool { return o.denies(c.offset) && !o.denies(offset) }
	for _, o := range opinions {
		opposed := slices.ContainsFunc(seconders, func(g []Opinion) bool { return 3*count(g, seconds, o.middle()) <= 2*len(g) })
		if !c.confirmed && !opposed && count(opinions, allows, o.middle()) >= enough {
			c.offset, c.setAt, c.learnt, c.disputed, c.margin = o.middle(), steady, true, false, 0
			return
		}
	}
}

// Seconding counts the peers whose wall clocks have left this node's time, for where its own has gone. Some may have followed theirs.
func (c *Clock) Seconding(now core.Now, opinions []Opinion) int {
	if c.Lead(now) == 0 {
		return 0
	}
	return count(opinions, func(o Opinion, wall item.Time) bool {
		return o.wall().confirms(wall) && o.wall().denies(c.offset)
	}, New(now).offset)
}

// Walls counts the peers whose own wall clocks bear the time out, and those whose wall clocks deny it.
func (c *Clock) Walls(opinions []Opinion) (with, against int) {
	return count(opinions, func(o Opinion, offset item.Time) bool { return o.wall().confirms(offset) }, c.offset),
		count(opinions, func(o Opinion, offset item.Time) bool { return o.wall().denies(offset) }, c.offset)
}

// Followed reports whether some peer that seconds the wall clock goes by that time already.
func (c *Clock) Followed(now core.Now, opinions []Opinion) bool {
	return c.Seconding(now, slices.DeleteFunc(slices.Clone(opinions), func(o Opinion) bool { return o.lead != 0 })) > 0
}

// Follow sets the time by the wall clock.
func (c *Clock) Follow(now core.Now) {
	c.offset, c.jumped, c.learnt, c.setAt, c.margin = New(now).offset, false, false, now.Steady, 0
}

// Retract sets the time by the wall clock on nobody's word, so it is not Trusted until peers confirm it anew.
func (c *Clock) Retract(now core.Now) {
	c.Follow(now)
	c.disputed = c.confirmed
}

// Review weighs the wall clock and the opinions of the live peers.
func (c *Clock) Review(now core.Now, opinions []Opinion) {
	confirmed := func(offset item.Time) bool { return confirmed(opinions, offset) }
	denied := func(offset item.Time) bool { return 2*count(opinions, Opinion.denies, offset) > len(opinions) }

	wall := New(now).offset
	gap := wall.Sub(c.offset)
	slewed := c.offset.Add(min(max(gap, -slew), slew))
	c.jumped = gap.Abs() > tolerance
	pinned := 2*count(opinions, Opinion.pins, wall) >= len(opinions)
	switch {
	case (c.jumped && pinned || denied(c.offset)) && confirmed(wall) && !confirmed(c.offset):
		c.Follow(now) // the wall clock was corrected
	case !c.jumped && (!c.confirmed || confirmed(slewed)):
		c.offset = slewed
	}
	switch {
	case confirmed(c.offset):
		c.confirmed, c.disputed = true, false
	case denied(c.offset):
		c.disputed = true
	case !c.confirmed && c.margin > 0: // these peers may never be quick enough to confirm it
		c.disputed = false
	}
}

func count(opinions []Opinion, holds func(Opinion, item.Time) bool, offset item.Time) (n int) {
	for _, o := range opinions {
		if holds(o, offset) {
			n++
		}
	}
	return n
}
