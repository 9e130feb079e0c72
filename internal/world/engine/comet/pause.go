package comet

import (
	"context"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// The second block in a row that passes over an item earns no whole interval, or a streak of such blocks would outlast the item.
// Builders' pools differ, so they can't agree on which blocks those are, and they don't have to.
//
// Invariant: once one builder has begun a height, all have within a round trip. So none gives up early on an honest proposer.

// watchPause judges a block, and may end the pause after it. The block's height began at some time.
func (s *session) watchPause(tip *chain.Notice, opened time.Time, pause time.Duration, mayRest bool) {
	ctx, cancel := context.WithTimeout(s.ctx, pause)
	defer cancel()
	hurried := true
	if !s.PassedOver(s.ctx, tip, tip.Head.Date()) {
		hurried = false
		s.cleared.Store(tip.Height())
	} else if !s.PassedOver(s.ctx, tip, tip.Head.DateBefore()) {
		hurried = !mayRest
		s.cleared.Store(tip.Height() - 1)
	}
	next, earliest := int64(tip.Height()+1), chain.SoonestAfter(s.Genesis, tip.Head)
	for look := max(0, earliest.Sub(s.Now())); wait.For(ctx, look); look = lookPause {
		if hurried && time.Since(opened) >= chain.Hurried(s.Genesis) || s.hasBegun(next) {
			timeOut(ctx, s.consensus, next, 0, cstypes.RoundStepNewHeight)
			return
		}
	}
}

// hasBegun reports whether any other voter has left the pause before a height.
func (s *session) hasBegun(height int64) bool {
	return slices.ContainsFunc(s.board.all(), func(p *peer) bool {
		at := p.state().GetRoundState()
		return at.Height == height && at.Step > cstypes.RoundStepNewHeight && s.votesOn(height, p.builder)
	})
}
