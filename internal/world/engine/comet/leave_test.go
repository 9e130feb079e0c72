//go:build !realtime && sweeps

package comet

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// withhold has a running builder send no batch while it is told so. It still says which batches it has.
func (s *seat) withhold(while *atomic.Bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, service := range []string{"chain-batch", "chain-run"} {
		serve := s.services[service]
		s.services[service] = func(from genesis.Node, c net.Conn) {
			if while.Load() {
				_ = c.Close()
			} else {
				serve(from, c)
			}
		}
	}
}

// queueLeave has the last builder ask to leave, or the others ask that of it. While it is in the exit queue, they lose their copies of batch 2.
func queueLeave(t *testing.T, byBuilders, leaverHasIt bool) (c *council, left func() bool, slow *atomic.Bool) {
	c, slow = councilOf(t, 4, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = 4000 }), new(atomic.Bool)
	c.start()
	c.advance(3, c.seats...)
	stayers, leaver := c.seats[:3], c.seats[3]
	q := c.Request(leaver.roster.Current(), relays+leaver.index, genesis.Member{})
	for _, s := range c.seats {
		if byBuilders == (s != leaver) {
			q.Sign(s.key.Signer())
		}
	}
	if err := stayers[0].validator.Request(t.Context(), q); err != nil {
		t.Fatal(err)
	}
	time.Sleep(chain.Horizon + 30*time.Second) // so no block needs the batch
	slow.Store(true)
	leaver.withhold(slow)
	losers := c.seats
	if leaverHasIt {
		losers = stayers
	}
	for _, s := range losers {
		s.stop()
		s.lose("/batches", 2)
	}
	for _, s := range losers {
		s.start()
	}
	if err := stayers[0].validator.Request(t.Context(), q); err != nil { // a restart forgets requests
		t.Fatal(err)
	}
	time.Sleep(roster.ExitDelay - chain.Horizon + 30*time.Second)
	return c, func() bool { return stayers[0].roster.Current().Granting(q) != nil }, slow
}

func TestAQueuedLeaveWaitsUntilTheOthersHaveTheLeaversBatches(t *testing.T) {
	c, left, slow := queueLeave(t, false, true)
	if left() {
		t.Fatalf("it has left with the only copy of a batch; builder 0 lacks %d", c.seats[0].validator.Missing(0))
	}
	c.advance(2, c.seats...)
	slow.Store(false)
	c.await("the leave", left)
	if !c.seats[0].batches.Has(2) && !c.seats[1].batches.Has(2) && !c.seats[2].batches.Has(2) {
		t.Error("it has left with the only copy of a batch")
	}
}

func TestNoLeaveWaitsForABatchThatNobodyHas(t *testing.T) {
	c, left, slow := queueLeave(t, false, false)
	slow.Store(false)
	c.await("the leave", left)
}

func TestNoBuilderKeepsItsSeatFromAQuorumByWithholdingBatches(t *testing.T) {
	if _, left, _ := queueLeave(t, true, true); !left() {
		t.Error("it still has its seat")
	}
}
