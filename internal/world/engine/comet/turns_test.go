package comet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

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

// Each draft is done over two ticks after the time that its builder gives it, as on a machine that is short of cores.
func TestProposersThatAreSlowerThanTheyThinkGetTimelyBlocksThrough(t *testing.T) {
	for name, builders := range map[string]int{"by the engine's lead": 4, "by its own, with an engine that gives none": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, builders)
			for _, s := range c.seats {
				s.wrap = func(app chain.App) chain.App {
					return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
						if builders == 1 {
							lead = 0
						}
						return app.Propose(ctx, lead)
					}}
				}
			}
			c.start()
			c.sluggish.Store(int64(1200 * time.Millisecond))
			c.advance(3, c.seats...)
		})
	}
}
