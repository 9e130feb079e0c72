package comet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

func TestTurnsAreDealtAndThatOfABuilderThatIsDownLengthensNoOther(t *testing.T) {
	c := newCouncil(t, 4)
	dead := c.seats[3]
	var since atomic.Uint64 // the height from which it has been down
	var takenOver atomic.Int32
	for _, s := range c.seats {
		s.wrap = func(app chain.App) chain.App {
			propose := func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
				from := since.Load()
				if from == 0 {
					return app.Propose(ctx, lead)
				}
				cs := s.engine.latest.Load().consensus // this is its goroutine
				if height := uint64(cs.Height); height >= from && cs.Round == 1 && chain.Turns(s.roster.Current(), height)[0] == dead.index {
					takenOver.Add(1)
					if deadline, _ := ctx.Deadline(); time.Until(deadline) > chain.ProposeTimeout(c.Genesis, 0) {
						t.Errorf("the round after the dead builder's may take %v", time.Until(deadline))
					}
				}
				return app.Propose(ctx, lead)
			}
			return hooked{App: app, propose: propose, vetted: func(p chain.Proposal, _ error) {
				if turns := chain.Turns(s.roster.Current(), p.Head.Height); p.Proposer != turns[p.Round%len(turns)] {
					t.Errorf("builder %d proposed in round %d of height %d, whose turns are %v", p.Proposer, p.Round, p.Head.Height, turns)
				}
			}}
		}
	}
	c.start()
	dead.stop()
	since.Store(c.seats[0].height() + 3)
	c.await("two turns to be taken over", func() bool { return takenOver.Load() >= 2 })
}

// On a machine that is short of cores, any step of a proposal may take longer than the first round, or than a block may be old.
func TestSlowProposersGetTimelyBlocksThrough(t *testing.T) {
	const delay = 1800 * time.Millisecond
	for name, slow := range map[string]struct {
		builders                    int
		choosing, drafting, vetting time.Duration
		noLead                      bool
	}{
		"before they date a block":                  {builders: 4, choosing: delay},
		"after they have":                           {builders: 4, drafting: delay},
		"and their engine gives them no lead":       {builders: 1, drafting: delay, noLead: true},
		"over their own, which holds up its gossip": {builders: 4, vetting: delay},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, slow.builders)
			var starved atomic.Int64 // 1, once they are
			for _, s := range c.seats {
				s.wrap = func(app chain.App) chain.App {
					propose := func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
						if time.Sleep(slow.choosing * time.Duration(starved.Load())); slow.noLead {
							lead = 0
						}
						return app.Propose(ctx, lead)
					}
					return hooked{App: app, propose: propose, vetted: func(p chain.Proposal, _ error) {
						if p.Proposer == s.index {
							time.Sleep(slow.vetting * time.Duration(starved.Load()))
						}
					}}
				}
			}
			c.start()
			starved.Store(1)
			c.sluggish.Store(int64(slow.drafting))
			c.advance(2, c.seats...)
		})
	}
}

// A machine that was starved a moment ago expects its folds to take many times their price.
func TestProposersThatAreQuickerThanTheyThinkGetTimelyBlocksThrough(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.eager.Store(int64(1300 * time.Millisecond))
	c.advance(2, c.seats...)
}

// CometBFT vets a proposal that comes before the height's first round has begun, and so before that round is timed.
func TestAnEarlyProposalHasTheFirstRoundsTimeouts(t *testing.T) {
	c := councilOf(t, 4, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = 10_000 })
	c.start()
	c.seats[3].stop()
	s := c.seats[0]
	c.await("the pause after a lost turn", func() bool {
		r := s.round()
		return r.Step == cstypes.RoundStepNewHeight && r.LastCommit.GetRound() > 0
	})
	if got, want := s.engine.latest.Load().config.Propose(0), chain.ProposeTimeout(c.Genesis, 0); got != want {
		t.Errorf("its timeout is %v, want %v", got, want)
	}
}
