package sim

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// congestion is the sending side of Linux's default TCP, on a path that loses nothing. journal/slow-start.md compares the two.
type congestion struct {
	roundTrip, fillerEvery time.Duration

	window, flight int // in bytes: what may leave in this round trip, and what has
	roundEnds      time.Duration
	lastSent       time.Duration
	lastUsed       time.Duration // when the window was last half full, or shrank for not being so
}

// leaves returns when the last of some bytes that are written now is sent.
func (c *congestion) leaves(now time.Duration, bytes int) time.Duration {
	if c.window == 0 {
		c.window, c.roundEnds, c.lastSent, c.lastUsed = p2p.InitialWindowBytes, now, now, now
	}
	if now = max(now, c.lastSent); now >= c.roundEnds {
		c.window, c.flight, c.roundEnds = max(c.window, 2*c.flight), 0, now+c.roundTrip
		c.shrink(now)
	}
	for c.flight += bytes; c.flight > c.window; c.window *= 2 {
		c.flight, now, c.roundEnds = c.flight-c.window, c.roundEnds, c.roundEnds+c.roundTrip
		c.lastUsed = now
	}
	if c.lastSent = now; 2*c.flight > c.window {
		c.lastUsed = now
	}
	return now
}

// shrink halves the window for each timeout of silence. With fillers there is no silence,
// and the kernel halves the unused part instead, at the first filler after each timeout: every second one.
func (c *congestion) shrink(now time.Duration) {
	if c.fillerEvery == 0 {
		c.window = max(p2p.InitialWindowBytes, c.window>>((now-c.lastSent)/(c.roundTrip+p2p.LeastTimeout)))
		return
	}
	halvings := (now - c.lastUsed) / (2 * c.fillerEvery)
	c.window = p2p.InitialWindowBytes + (c.window-p2p.InitialWindowBytes)>>halvings
	c.lastUsed += halvings * 2 * c.fillerEvery
}
