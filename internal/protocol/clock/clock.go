// Package clock decides what time a node works by.
//
// A node's time is its steady clock plus an offset, taken from the wall clock
// at start. The wall clock can't move it afterwards, beyond a slow slew, unless
// peers agree with the wall clock. Peers can't move it at all: they can only
// confirm it, or dispute it and so stop the node from acting on it.
package clock

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// tolerance is how far two clocks may differ and still agree. With a long
	// round trip on top, it keeps a batch's time within two ticks of the truth.
	tolerance = 300 * time.Millisecond
	// slew is how far the offset follows the wall clock in one review: far more
	// than a crystal drifts in a tick.
	slew = 2 * time.Millisecond
)

// Clock is a node's time, and what is known about whether it is right.
type Clock struct {
	offset    item.Time
	confirmed bool // peers have agreed with this offset at some time
	disputed  bool // most peers disagree with it now
	jumped    bool // the wall clock has left it
}

// New starts from the wall clock, unconfirmed.
func New(now core.Now) Clock { return Clock{offset: now.Wall.Add(-now.Steady)} }

// At returns the node's time at a reading of the steady clock.
func (c *Clock) At(steady time.Duration) item.Time { return c.offset.Add(steady) }

// Confirmed reports whether the time is good enough to name segments by.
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

// Opinion is the range of offsets that one peer's beat allows.
type Opinion struct{ least, most item.Time }

// Hear turns a beat into an opinion. The peer read its clock before now, and
// Held after it got the beat that it echoes. Delay therefore widens the range,
// and never makes a right clock look wrong.
func (c *Clock) Hear(b *wire.Beat, steady time.Duration) (Opinion, bool) {
	return Opinion{least: b.Time.Add(-steady), most: c.offset + b.Time.Add(-b.Held) - b.Echo}, b.Echo != 0
}

// Review weighs the wall clock and the opinions of the live peers.
func (c *Clock) Review(now core.Now, opinions []Opinion) {
	wall := New(now).offset
	gap := wall.Sub(c.offset)
	c.jumped = gap.Abs() > tolerance
	switch {
	case !c.jumped:
		c.offset = c.offset.Add(min(max(gap, -slew), slew))
	case outvoted(c.offset, opinions) && !outvoted(wall, opinions):
		c.offset, c.jumped = wall, false // the jump was a correction
	}
	if len(opinions) > 0 {
		c.disputed = outvoted(c.offset, opinions)
		c.confirmed = c.confirmed || !c.disputed
	}
}

func outvoted(offset item.Time, opinions []Opinion) bool {
	against := 0
	for _, o := range opinions {
		if offset.Add(tolerance) < o.least || offset.Add(-tolerance) > o.most {
			against++
		}
	}
	return 2*against > len(opinions)
}
