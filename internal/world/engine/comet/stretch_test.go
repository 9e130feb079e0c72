//go:build !realtime && sweeps

package comet

import (
	"context"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// slowness is how long every builder needs at one height before it dates a proposal, after that, and to fetch another's segments.
type slowness struct{ proposal, draft, fetch time.Duration }

type slowed struct {
	chain.App
	*seat
	at map[uint64]slowness
}

func (s slowed) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	need := s.at[s.Tip().Height()+1]
	s.sluggish.Store(int64(need.draft))
	if need.proposal > 0 && !wait.For(ctx, need.proposal) {
		return nil, ctx.Err()
	}
	return s.App.Propose(ctx, lead)
}

func (s slowed) Vet(ctx context.Context, p chain.Proposal) error {
	if need := s.at[p.Head.Height].fetch; need > 0 && p.Proposer != s.index && !wait.For(ctx, need) {
		return ctx.Err()
	}
	return s.App.Vet(ctx, p)
}

// finalAfter returns how long the council takes from the block before a height to that height's.
func (c *council) finalAfter(height uint64) time.Duration {
	var began time.Time
	for _, goal := range []uint64{height - 1, height} {
		for began = time.Now(); slices.ContainsFunc(c.seats, func(s *seat) bool { return s.height() < goal }); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Minute {
				c.t.Fatal("no block has come")
			}
		}
	}
	return time.Since(began)
}

// One council plays every case, since it takes over a gigabyte.
func TestSlowHonestRoundsDoNotWaitForAThirdOfTheTurns(t *testing.T) {
	heightOf := func(i int) uint64 { return 3 + 2*uint64(i) } // a quick block between two cases starts the interval afresh
	debug.SetGCPercent(50)
	cases := []struct {
		slowness
		most time.Duration // what it takes with no budget
	}{
		{slowness{fetch: 11 * time.Second}, 50 * time.Second},
		{slowness{proposal: 9500 * time.Millisecond}, 82 * time.Second},
		{slowness{proposal: 5 * time.Second, fetch: 11 * time.Second}, 43 * time.Second},
		{slowness{draft: 5 * time.Second}, 96 * time.Second},
	}
	c := councilOf(t, 40, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = 10_000 })
	c.lag = 50 * time.Millisecond
	at := map[uint64]slowness{}
	for i, slow := range cases {
		at[heightOf(i)] = slow.slowness
	}
	for _, s := range c.seats {
		s.wrap = func(app chain.App) chain.App { return slowed{app, s, at} }
	}
	c.start()
	for i, slow := range cases {
		took := c.finalAfter(heightOf(i))
		if t.Logf("with proposals of %v, drafts of %v and fetches of %v, a block takes %v", slow.proposal, slow.draft, slow.fetch, took); took > slow.most {
			t.Errorf("that is over %v", slow.most)
		}
	}
}

// Hostile proposers that only announce a block get the next ones a longer wait for theirs.
func TestStretchedTurnsDoNotOutlastADefaultLife(t *testing.T) {
	r := newRow(t, 22, 10*time.Second)
	stretched := false
	waited := r.play(func(h *traitor, turn *cstypes.RoundState) {
		if turn.Round == 1 {
			stretched = r.honest[0].engine.latest.Load().config.Propose(1) > chain.ProposeTimeout(r.Genesis, 1)
		}
		if turn.Round > 0 {
			r.useEveryTimeout(h, turn)
			return
		}
		_, id := partsOf(h.blockOf(r.honest[0], turn, 0), 0)
		for _, s := range r.honest {
			h.send(s, consensus.DataChannel, &cmtcons.Proposal{Proposal: *types.NewProposal(turn.Height, turn.Round, -1, id).ToProto()})
		}
	})
	if t.Logf("an item waits for %v", waited); waited > chain.OutlivesHalts {
		t.Errorf("it lives for %v", chain.OutlivesHalts)
	}
	if last := r.signedUpTo(); last != len(r.traitors) || !stretched {
		t.Errorf("round %d had the block, after %d hostile turns; the second was stretched: %v", last, len(r.traitors), stretched)
	}
}
