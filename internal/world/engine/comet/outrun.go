package comet

import (
	"context"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Consensus hears nothing while it checks a block, and a check can wait for segments for two timeouts. So a hostile proposer
// could hold one builder with a block whose segments never come, while the others go on and give up on that builder's turn.
//
// Invariant: no check waits on once an honest builder is known to have begun a later round, of this height or any after it.

// unlessOutrun is for the consensus goroutine, as it begins a check. It watches until the check's context ends.
func (s *session) unlessOutrun(ctx context.Context, cancel func()) {
	cs := s.consensus
	round, minority := step{Height: cs.Height, Round: cs.Round}, (cs.Validators.Size()-1)/3
	next := step{Height: round.Height + 1}
	// A slow builder may use the pause after a block to finish, which spares it the whole batch. The next proposer needs that time to catch up.
	mayFinish := s.proposerOf(next) != s.Backbone.Self()
	s.spawn(func() {
		for wait.For(ctx, lookPause) {
			ahead := 0
			for _, p := range s.board.all() {
				at := p.state().GetRoundState()
				pausing := roundOf(at) == next && at.Step == cstypes.RoundStepNewHeight
				if roundOf(at).after(round) && !(pausing && mayFinish) && s.votesOn(round.Height, p.builder) {
					ahead++
				}
			}
			if ahead > minority {
				cancel()
			}
		}
	})
}
