package p2p

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/set"
)

// A peer has one link for a seat, so each link that a twin makes ends the other's, and the other dials again at once.
//
// Invariant: a twin whose hello shows that it has something to hand on keeps its link for a turn, whatever the other does.
// The peer sees to that, since twins need not know of each other.

// turn is time to learn that a segment has lost its name, which takes up to four ticks on a new link, and as long again to deliver its items in another.
// A segment that is closed between two turns loses its name to a busy twin, so a turn that left no time for both would never be enough.
const turn set.Ticks = 8

// idleYield is for a displaced twin with nothing to hand on. It links only to hear whether its address has moved.
const idleYield = seekEvery / 2

// turnLeft is how long a dialler must wait for its answer, since another run of its key is having a turn.
func (h *Host) turnLeft(c *conn) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := h.links[c.peer]
	if c.service != linkService || held == nil || held.ctx.Err() != nil || held.conn.run == c.run || held.Column() == (wire.Column{}) {
		return 0
	}
	return h.cfg.Genesis.Tick().Of(turn) - time.Since(held.since)
}

// yield comes before a dial. A displaced relay leaves the link to its twin for a while, so that the twin can go on accepting items.
func (h *Host) yield(column wire.Column) {
	switch {
	case !h.cfg.Genesis.IsRelay(h.cfg.Self) || !h.handshaker.twins.displaced():
	case column == wire.Column{}:
		wait.For(h.ctx, idleYield)
	default:
		wait.For(h.ctx, h.cfg.Genesis.Tick().Of(turn))
	}
}

func (t *twins) displaced() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.place == Displaced
}
