package comet

import (
	"context"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// CometBFT leaves out rounds only for a quorum's votes of a later one, and sends a peer no such votes. So a builder
// that returned to a halt would wait out every round that it had missed, while the others went on through more.
//
// Invariant: a builder stays within one round of any that an honest builder is known to have reached, and leaves
// out no round that may still need its vote. That has no bearing on safety, since nobody has to vote in every round.

// lastLeap bounds what former builders can make CometBFT keep, which is a tally for each round that is left out.
// Timeouts grow, so a halt would take months to come so far.
const lastLeap = 1 << 14

// othersRound is the latest of a height that so many of its voters have announced that one is honest, or else the builder's own.
func (s *session) othersRound(rs *cstypes.RoundState) int32 {
	var rounds []int32
	for _, p := range s.board.peers.Copy() {
		at := p.Get(types.PeerStateKey).(*consensus.PeerState).GetRoundState()
		if at.Height == rs.Height && at.Round > rs.Round && s.votesOn(rs.Height, p.(*peer).builder) {
			rounds = append(rounds, at.Round)
		}
	}
	slices.Sort(rounds)
	if honest := len(rounds) - 1 - (rs.Validators.Size()-1)/3; honest >= 0 {
		return rounds[honest]
	}
	return rs.Round
}

// votesOn reports whether a seat has a vote on a height. A new builder also has links to those who are still at an earlier one.
func (s *session) votesOn(height int64, builder int) bool {
	return !electorate(s.Verifier.roster(), uint64(height-1))[builder].Vacant()
}

// leftBehind returns the round to join, if any. That is the one before the others', since a crash can put them back there.
// Its votes then lead on. A builder that has seen a block decided waits for that block instead.
func (s *session) leftBehind(rs *cstypes.RoundState) (round int32, ok bool) {
	round = s.othersRound(rs) - 1
	return round, rs.Round < round && round <= lastLeap && rs.Step != cstypes.RoundStepCommit
}

// wakeIfBehind gives consensus a vote of no height, since only a message brings its goroutine to keepUp and noteReturn.
func (s *session) wakeIfBehind(rs *cstypes.RoundState) {
	if _, behind := s.leftBehind(rs); (behind || showsReturn(rs)) && s.ctx.Err() == nil {
		_, _ = s.consensus.AddVote(&types.Vote{}, "a later round") // it only queues the vote
	}
}

// keepUp is for the consensus goroutine, between two messages. The log has the leap, so that a replay makes it too.
func (r *recorder) keepUp() {
	if round, behind := r.leftBehind(&r.consensus.RoundState); behind {
		r.keep(&candidate{logged: types.EventDataRoundState{Height: r.consensus.Height, Round: round}})
		r.growth.at(r.consensus.Height).restart(round)
		enterRound(r.consensus, r.consensus.Height, round)
	}
}

// growth is from which round of a height the timeouts have grown.
type growth struct {
	height int64
	from   int32
	before int32 // for how many rounds they had grown until then
}

func (g *growth) at(height int64) *growth {
	if g.height != height {
		*g = growth{height: height}
	}
	return g
}

// restart reports whether it did. Each run must be twice as long as the last, so that builders which come and go can't keep timeouts short.
func (g *growth) restart(round int32) bool {
	if !g.mayRestart(round) {
		return false
	}
	g.from, g.before = round, round-g.from
	return true
}

func (g *growth) mayRestart(round int32) bool { return round-g.from >= 2*max(g.before, 1) }

// showsReturn reports whether the round has a voter that missed one of the last two. A builder that returns joins in the round before.
func showsReturn(rs *cstypes.RoundState) bool {
	voters := func(ago int32) *bits.BitArray {
		return rs.Votes.Prevotes(rs.Round - ago).BitArray().Or(rs.Votes.Precommits(rs.Round - ago).BitArray())
	}
	return rs.Round >= 2 && !voters(0).Sub(voters(1).And(voters(2))).IsEmpty()
}

// noteReturn is for the consensus goroutine. The rounds may have failed for want of a builder that now votes again, so their timeouts begin anew.
func (s *session) noteReturn() {
	cs := s.consensus
	if showsReturn(&cs.RoundState) && s.growth.at(cs.Height).restart(cs.Round) {
		s.timeRound()
		s.shortenWait()
	}
}

// shortenWait times the step that is under way afresh. Its first timeout stays set, and consensus ignores whichever comes second.
func (s *session) shortenWait() {
	cs := s.consensus
	height, round, step := cs.Height, cs.Round, cs.Step
	var timeout time.Duration
	switch {
	case cs.TriggeredTimeoutPrecommit:
		step, timeout = cstypes.RoundStepPrecommitWait, s.config.Precommit(round)
	case step == cstypes.RoundStepPrevoteWait:
		timeout = s.config.Prevote(round)
	case step == cstypes.RoundStepPropose:
		timeout = s.config.Propose(round)
	default:
		return
	}
	s.spawn(func() {
		if wait.For(s.ctx, timeout) {
			timeOut(s.ctx, cs, height, round, step)
		}
	})
}

// unlessReturn is for the consensus goroutine, as it vets a block. Late rounds' blocks are dated far ahead, and it hears no vote while it holds its own.
// So a new stream stands for a return, and ends the check while a fresh round would be sooner than that date. Call done afterwards.
func (s *session) unlessReturn(head chain.Head, cancel func()) (done func()) {
	cs := s.consensus
	farAhead := func() bool { return head.Date().Sub(s.Now()) > 2*chain.ProposeTimeout(s.Genesis, 0) }
	if !farAhead() || !s.growth.at(cs.Height).mayRestart(cs.Round) {
		return func() {}
	}
	ctx, stop := context.WithCancel(s.ctx)
	linked, returned := s.board.linked(), make(chan bool, 1)
	isNew := func(builder int) bool { return !slices.Contains(linked, builder) }
	go func() {
		defer close(returned)
		for wait.For(ctx, retryPause) && farAhead() {
			if slices.ContainsFunc(s.board.linked(), isNew) {
				returned <- true
				cancel()
				return
			}
		}
	}()
	return func() {
		if stop(); <-returned && s.growth.restart(cs.Round) {
			s.timeRound()
		}
	}
}
