package comet

import (
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// The builder's first precommit may be part of a commit that is shown late, and then nobody proposes the block again.
// One engine stands for all the honest builders that locked, and the test casts the other votes. None votes twice.
func TestABuilderThatDeclinesToLockAgainKeepsTheBlockForItsCommit(t *testing.T) {
	c := councilAt(t, 4, 10*time.Second)
	c.start()
	c.advance(1, c.seats...)
	height := c.seats[0].height() + 1
	turns := chain.Turns(c.seats[0].roster.Current(), height)
	s := c.seats[turns[3]]
	var others []*traitor
	for _, builder := range turns[:3] {
		others = append(others, c.seats[builder].turn())
	}
	reach := func(round int32) (turn *cstypes.RoundState) {
		c.await("a round", func() bool { turn = s.round(); return turn.Round == round && turn.Step >= cstypes.RoundStepPropose })
		return turn
	}
	vote := func(turn *cstypes.RoundState, kind cmtproto.SignedMsgType, id types.BlockID, voters ...*traitor) {
		for _, h := range voters {
			h.vote(turn, kind, id, s)
		}
	}

	first := reach(0)
	parts, id := partsOf(others[0].validBlock(s, first), 0)
	others[0].propose(first, parts, id, s)
	vote(first, cmtproto.PrevoteType, id, others[:2]...)
	c.await("its lock", func() bool { return s.round().LockedBlock != nil })

	second := *first
	second.Round++
	vote(&second, cmtproto.PrevoteType, id, others[:2]...)
	vote(&second, cmtproto.PrevoteType, types.BlockID{}, others[2])
	reach(1)
	vote(&second, cmtproto.PrecommitType, types.BlockID{}, others[:2]...)
	time.Sleep(100 * time.Millisecond)
	others[1].propose(&second, parts, id, s)
	if votes := listOf(reach(2).Votes.Precommits(1)); len(votes) != 3 || slices.ContainsFunc(votes, func(v *types.Vote) bool { return !v.BlockID.IsZero() }) {
		t.Fatalf("it did not decline: %v", votes)
	}

	vote(first, cmtproto.PrecommitType, id, others[:2]...)
	c.await("the block that it precommitted", func() bool { return s.height() == height })
}
