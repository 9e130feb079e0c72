package comet

import (
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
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

// wakeIfBehind gives consensus a vote of no height, since only a message brings its goroutine to keepUp.
func (s *session) wakeIfBehind(rs *cstypes.RoundState) {
	if _, behind := s.leftBehind(rs); behind && s.ctx.Err() == nil {
		_, _ = s.consensus.AddVote(&types.Vote{}, "a later round") // it only queues the vote
	}
}

// keepUp is for the consensus goroutine, between two messages. The log has the leap, so that a replay makes it too.
func (r *recorder) keepUp() {
	if round, behind := r.leftBehind(&r.consensus.RoundState); behind {
		r.keep(&candidate{logged: types.EventDataRoundState{Height: r.consensus.Height, Round: round}})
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
	run := round - g.from
	if run < 2*max(g.before, 1) {
		return false
	}
	g.from, g.before = round, run
	return true
}

// noteReturn is for the consensus goroutine. The rounds may have failed for want of a builder that now votes again, so their timeouts begin anew.
func (s *session) noteReturn() {
	cs := s.consensus
	if cs.Round == 0 {
		return
	}
	returned := cs.Votes.Prevotes(cs.Round).BitArray().Sub(cs.Votes.Prevotes(cs.Round - 1).BitArray())
	if !returned.IsEmpty() && s.growth.at(cs.Height).restart(cs.Round) {
		s.timeRound()
	}
}
