//go:build sweeps

package comet

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

// The builders are far apart, and the one that has the history drops some calls, and all that ask for a run.
func TestTheChainGivesUpNothingThatAnHonestBuilderIsServing(t *testing.T) {
	const included = 59_000 // which lives for two minutes
	c := newCouncil(t, 4)
	c.witnessed.Store(true)
	c.start()
	c.offer(c.Segment(fixture.Tick, 0, included))
	for range 5 { // a horizon of 2 s blocks
		c.advance(13, c.seats...)
	}
	survivor, wiped := c.seats[0], c.seats[1:]
	for _, s := range wiped {
		s.stop()
		s.wipe()
	}
	c.outwait()
	c.forgetSignaturesUnknownTo(survivor)
	var calls atomic.Int32
	survivor.intercept(func(service string, conn net.Conn) {
		if time.Sleep(500 * time.Millisecond); calls.Add(1)%20 == 0 || service == "chain-run" {
			_ = conn.Close()
		}
	})
	for _, s := range wiped {
		s.start()
		s.intercept(func(string, net.Conn) { time.Sleep(500 * time.Millisecond) })
	}
	pending := int(c.now().Add(giveUp) - c.Body(0).Expiry()) // however long the history took to make
	c.offer(c.Segment(set.DefaultCadence.At(c.now()), 0, pending))
	survivor.awaitIncluded(pending)
	if lost := survivor.validator.Tip().Head.Lost; lost.Height != 0 {
		t.Errorf("the chain has given up batch %d, which builder 0 has", lost.Height)
	}
}
