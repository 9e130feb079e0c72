//go:build !realtime && sweeps

package comet

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

// With a minority down, one builder that lacks a batch is enough to vote a leave down.
func TestALeaveThatIsVotedDownCostsAHeightOneRound(t *testing.T) {
	c := councilOf(t, 7, nil, fixture.NoExitQueue, func(g *genesis.Genesis) { g.BlockIntervalMs = 10_000 })
	c.start()
	c.advance(3, c.seats...)
	time.Sleep(chain.Horizon + 30*time.Second)
	up, down, slow := c.seats[:5], c.seats[5:], new(atomic.Bool)
	lacking, leaver := up[0], up[4]
	slow.Store(true)
	for _, s := range c.seats {
		s.withhold(slow)
	}
	lacking.stop()
	lacking.lose("/batches", 2)
	lacking.start()
	c.advance(2, c.seats...)
	for _, s := range down {
		s.stop()
	}
	q := c.Request(leaver.roster.Current(), relays+leaver.index, genesis.Member{})
	q.Sign(leaver.key.Signer())
	if err := up[1].validator.Request(t.Context(), q); err != nil {
		t.Fatal(err)
	}
	from := up[1].height() + 2
	for began := time.Now(); up[1].height() < from+4; time.Sleep(time.Second) {
		if time.Since(began) > 20*time.Minute {
			t.Fatal("the chain stands still")
		}
	}
	for height := from; height < from+4; height++ {
		lost := 0
		for round, builder := range chain.Turns(up[1].roster.Current(), height) {
			if builder < len(up) && c.hasSigned(up[1].index, step{int64(height), int32(round) + 1, cmtproto.PrecommitType}) {
				lost++
			}
		}
		c.mu.Lock()
		took := c.heads[height].Date().Sub(c.heads[height-1].Date())
		c.mu.Unlock()
		if lost > 1 {
			t.Errorf("at height %d, %d builders that are up lost their turns, and it took %v", height, lost, took)
		}
	}
	left := func() bool { return up[1].roster.Current().Granting(q) != nil }
	if left() {
		t.Fatal("the leave was not voted down")
	}
	slow.Store(false)
	c.await("the leave", left)
}
