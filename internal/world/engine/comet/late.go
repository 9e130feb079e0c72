package comet

import (
	"bytes"
	"errors"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// A builder that locks when the others have given up the round is a vote short in the next, whose proposer can't have known.
// So it precommits no block instead, as if the prevotes had come too late. That is always safe: the signer keeps any older lock.
//
// Invariant: the next proposer hears of each lock before it proposes. It leaves a round only on a quorum's precommits, so over a third
// are honest builders'. If one of those is for a block, that builder tells of it. If none is, nobody locks once they have arrived.
// So the proposer waits for a round trip, and hostile builders can't put the last moment for a lock any later.

var errAbstained = errors.New("this builder precommits no block in this round")

// noteRefusal sees each vote as it arrives. A builder's stream vouches for that builder's own, so no signature is checked.
func (s *session) noteRefusal(from int, vote *cmtproto.Vote) {
	if vote.GetType() != cmtproto.PrecommitType || len(vote.BlockID.Hash) > 0 || !bytes.Equal(vote.ValidatorAddress, s.address(from)) {
		return
	}
	if at, old := stepOf(vote), s.refused[from].Load(); old == nil || at.Height != old.Height || at.Round > old.Round {
		s.refused[from].Store(&at)
	}
}

// lockComesLate is for the consensus goroutine, which may have been too busy to hear.
// It reports whether so many have precommitted no block that the rest are no quorum, or an honest builder has left the round.
func (s *session) lockComesLate(vote *cmtproto.Vote) bool {
	rs := &s.consensus.RoundState
	rest := rs.Validators.Size()
	for builder := range s.refused {
		if at := s.refused[builder].Load(); at != nil && *at == stepOf(vote) && s.votesOn(vote.Height, builder) {
			rest--
		}
	}
	return rest < chain.Quorum(rs.Validators.Size()) || !s.unwarned && s.othersRound(rs) > vote.Round
}

// waitForLocks is for the consensus goroutine, once it has a quorum's precommits. It is the least that the builder then stays in the round.
// That is nothing, unless its own turn is next and the round's prevotes may have locked another builder on a block that it could not propose.
func (s *session) waitForLocks() time.Duration {
	cs := s.consensus
	prevoted, agreed := cs.Votes.Prevotes(cs.Round).TwoThirdsMajority()
	if agreed && prevoted.IsZero() || cs.ValidRound == cs.Round || s.proposerOf(step{Height: cs.Height, Round: cs.Round + 1}) != s.Backbone.Self() {
		return 0
	}
	return min(2*chain.Voting, s.config.PeerGossipSleepDuration+s.pause(s.board.quorumTrip(), cs.ProposalBlockParts.Total()))
}

// abstain undoes the lock that consensus has just taken, and hands it a precommit for no block. Others may need that to end the round.
func (s signer) abstain(chainID string, vote cmtproto.Vote) error {
	older := s.signed.Lock.Height == vote.Height && bytes.Equal(s.signed.Locked, vote.BlockID.Hash)
	if cs := s.consensus; !older && cs.ProposalBlock.HashesTo(vote.BlockID.Hash) { // an older lock on this block may have the only copy for a commit
		cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts = -1, nil, nil
	}
	vote.BlockID = cmtproto.BlockID{}
	if err := s.SignVote(chainID, &vote); err != nil {
		return err
	}
	s.repeat(&vote)
	return errAbstained
}
