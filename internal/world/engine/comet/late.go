package comet

import (
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// A builder that locks when the others have left the round is a vote short in the next, whose proposer can't have known.
// So it precommits no block instead, as if the prevotes had come too late. That is always safe for one that had no lock.

var errAbstained = errors.New("this builder precommits no block in this round")

// lockComesLate is for the consensus goroutine, which may have been too busy to hear.
func (s *session) lockComesLate(vote *cmtproto.Vote) bool {
	rs := &s.consensus.RoundState
	return s.signed.Lock.Height != vote.Height && !s.unwarned && s.othersRound(rs) > vote.Round
}

// abstain undoes the lock that consensus has just taken, and hands it a precommit for no block. Others may need that to end the round.
func (s signer) abstain(chainID string, vote cmtproto.Vote) error {
	if cs := s.consensus; cs.ProposalBlock.HashesTo(vote.BlockID.Hash) { // or else the lock is older, and has the only copy for a commit
		cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts = -1, nil, nil
	}
	vote.BlockID = cmtproto.BlockID{}
	if err := s.SignVote(chainID, &vote); err != nil {
		return err
	}
	s.repeat(&vote)
	return errAbstained
}
