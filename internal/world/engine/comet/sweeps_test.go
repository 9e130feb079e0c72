//go:build sweeps

package comet

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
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

func TestAHostileProposersBatchIsNeverFinalized(t *testing.T) {
	for name, attack := range hostileBlocks {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 4)
			var hostile atomic.Bool
			var refusals atomic.Int32
			c.seats[0].wrap = func(app chain.App) chain.App {
				return hooked{App: app, propose: func(context.Context, time.Duration) (*chain.Block, error) {
					if !hostile.Load() {
						return nil, errors.New("biding its time")
					}
					var forgetful chain.Ledger
					forgetful.Apply(app.Tip().Head, new(batch.Batch))
					return attack.block(c, &forgetful), nil
				}}
			}
			c.seats[1].wrap = func(app chain.App) chain.App {
				return hooked{App: app, vetted: func(p chain.Proposal, err error) {
					if p.Head.Builder == 0 && errors.Is(err, attack.want) {
						refusals.Add(1)
					}
				}}
			}
			c.offer(c.Segment(fixture.Tick, 0, includedItem))
			c.start()
			c.seats[1].awaitIncluded(includedItem)
			hostile.Store(true)
			c.await("a refusal for the right reason", func() bool { return refusals.Load() > 0 })
			c.advance(2, c.seats[1:]...)

			want := map[item.ID]int{c.Body(includedItem).ID(): 1}
			for id, heights := range c.seats[1].inclusions() {
				if len(heights) != want[id] {
					t.Errorf("item %v is included at %v", id, heights)
				}
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			for height, head := range c.heads {
				if head.Builder == 0 {
					t.Errorf("the hostile builder's batch is final at height %d", height)
				}
			}
		})
	}
}

// Each call takes three round trips, so the time before it votes depends on how many it makes.
// All that came before it is former builders', whose notices are checked each by the one above.
func TestANewBuilderFetchesManyHeightsInACall(t *testing.T) {
	c := newChangingCouncil(t, 4, 3)
	founders, joiner := c.seats[:3], c.seats[3]
	for _, s := range founders {
		s.start()
	}
	const heights = 60
	c.advance(heights/2, founders...)
	c.advance(heights/2, founders...)
	founders[0].change(joiner.index, joiner.key.Builder("joiner:1"), founders...)
	c.advance(2, founders...)
	var calls atomic.Int32
	for _, s := range founders {
		s.intercept(func(service string, _ net.Conn) {
			if service != "chain-run" && calls.Add(1) > heights {
				time.Sleep(3 * time.Second) // so that a slow machine can't make up the count before the runs are in
			}
			time.Sleep(500 * time.Millisecond)
		})
	}
	joiner.startAfter(founders[0].roster.Current())
	c.await("the history", func() bool { return joiner.batches.Has(1) })
	if calls.Load() >= 2*heights {
		t.Errorf("it made %d calls for about %d heights", calls.Load(), heights)
	}
	c.advance(1, joiner)
}

// Only a hostile builder has the history. It doesn't vote, and sits on requests, but for
// one a second from each builder that has got to the tip without it.
func TestABuilderThatDolesOutLostBatchesCannotKeepTheChainHalted(t *testing.T) {
	c := newCouncil(t, 4)
	first := c.includeDoomed()
	c.advance(30, c.seats...)
	honest, miser := c.seats[:3], c.seats[3]
	c.stopAll()
	for _, s := range honest {
		for _, height := range s.batches.Heights() {
			s.lose("/batches", height)
		}
	}
	miser.deaf.Store(true)
	miser.start()
	miser.Handle("chain-run", func(_ genesis.Node, conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	var doled [4]atomic.Int64 // when, to each builder
	miser.Handle("chain-batch", func(from genesis.Node, conn net.Conn) {
		request := make([]byte, 5+chain.HeadBytes)
		if _, err := io.ReadFull(conn, request); err == nil {
			head := fixture.Must(chain.ParseHead(request[5:]))
			asker, now := c.seats[from-relays].validator.History(), time.Now().Unix()
			if asker.Applied == asker.Tip && head.Height > first && doled[from-relays].Swap(now) != now {
				file, _ := miser.validator.File(head.Height)
				_, _ = conn.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(file))), file...))
			}
		}
		_, _ = io.Copy(io.Discard, conn)
	})
	for _, s := range honest {
		s.start()
	}
	waiting := c.livingFor(45 * time.Second)
	c.offer(c.Segment(fixture.Tick+1, 1, doomed, waiting))
	for _, s := range honest {
		s.awaitIncluded(waiting)
		if heights := s.inclusions()[c.Body(doomed).ID()]; len(heights) > 0 {
			t.Errorf("the item of batch %d is also in %v", first, heights)
		}
	}
}

func TestBuildersJoinChangeKeysAndLeave(t *testing.T) {
	c := newChangingCouncil(t, 5, 4)
	a, b, third, fourth, joiner := c.seats[0], c.seats[1], c.seats[2], c.seats[3], c.seats[4]
	for _, s := range c.seats[:4] {
		s.start()
	}
	c.advance(2, c.seats[:4]...)

	a.change(4, joiner.key.Builder("joiner:1"), a, b, third)
	a.requireSameProposers()
	joiner.startAfter(a.roster.Current())
	c.await("the new builder's vote", func() bool { return c.signedAbove(4, 0) })

	a.change(1, fixture.Key(100).Builder("b:1"), b)
	b.stop()
	b.key = fixture.Key(100)
	rekeyedAt := a.height()
	b.startAfter(a.roster.Current())
	c.await("the new key's vote", func() bool { return c.signedAbove(1, rekeyedAt+2) })

	a.change(2, genesis.Member{}, third)
	third.stop()
	fourth.stop() // three of the four are left, so both new keys are needed
	c.advance(12, a, b, joiner)
	a.requireSameProposers()

	tip := a.validator.Tip()
	if err := c.verifier.Verify(tip.Head, tip.Commit); !errors.Is(err, chain.ErrOldRoster) {
		t.Errorf("by genesis alone: %v", err)
	}
	r := roster.New(c.Genesis)
	for _, amendment := range a.roster.Current().Amendments() {
		r = fixture.Must(chain.OpenAmendment(r, fixture.Must(amendment.Certificate.Read()), c.verifier))
	}
	if err := c.verifier.Under(r).Verify(tip.Head, tip.Commit); err != nil {
		t.Errorf("by the amendments: %v", err)
	}
}
