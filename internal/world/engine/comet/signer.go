package comet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var errSignedAlready = errors.New("this builder has signed at this step, or a later one")

// step is a place in consensus at which a validator signs at most once.
type step struct {
	Height int64
	Round  int32
	Kind   cmtproto.SignedMsgType
}

func stepOf(v *cmtproto.Vote) step { return step{v.Height, v.Round, v.Type} }

func (s step) after(t step) bool {
	rank := func(kind cmtproto.SignedMsgType) cmtproto.SignedMsgType {
		if kind == cmtproto.ProposalType {
			return 0 // it comes before the votes, but has a higher number
		}
		return kind
	}
	return cmp.Or(cmp.Compare(s.Height, t.Height), cmp.Compare(s.Round, t.Round), cmp.Compare(rank(s.Kind), rank(t.Kind))) > 0
}

// pledge is what a validator's past signatures bind it to.
type pledge struct {
	// Last is the latest step at which it has signed.
	Last step
	// Vote is its latest vote, which a crash may have kept it from sending.
	Vote *cmtproto.Vote
	// Lock is the step and the block of its latest precommit for a block.
	Lock   step
	Locked []byte
}

func (p *pledge) noteProposal(proposal *cmtproto.Proposal) {
	if at := (step{proposal.Height, proposal.Round, proposal.Type}); at.after(p.Last) {
		p.Last = at
	}
}

func (p *pledge) noteVote(vote *cmtproto.Vote) {
	at := stepOf(vote)
	if at.after(p.Last) {
		p.Last, p.Vote = at, vote
	}
	if at.Kind == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 && at.after(p.Lock) {
		p.Lock, p.Locked = at, vote.BlockID.Hash
	}
}

// forbids reports whether the lock rules out a prevote for a block, given the
// latest round in which two thirds prevoted alike. CometBFT keeps this rule
// itself, but only for as long as its log survives.
func (p *pledge) forbids(height int64, blockHash []byte, lastPolka int32) bool {
	return p.Lock.Height == height && lastPolka <= p.Lock.Round && !bytes.Equal(p.Locked, blockHash)
}

// signer is a types.PrivValidator that lets no signature out before the pledge
// that it makes is durable. It is not safe for concurrent use.
type signer struct {
	key    crypto.PrivKey
	pledge pledge
	save   func([]byte) error
}

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) (err error) {
	if !stepOf(vote).after(s.pledge.Last) {
		return errSignedAlready
	}
	if vote.Signature, err = s.key.Sign(types.VoteSignBytes(chainID, vote)); err != nil {
		return err
	}
	s.pledge.noteVote(vote)
	return s.persist()
}

func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if !(step{proposal.Height, proposal.Round, proposal.Type}).after(s.pledge.Last) {
		return errSignedAlready
	}
	if proposal.Signature, err = s.key.Sign(types.ProposalSignBytes(chainID, proposal)); err != nil {
		return err
	}
	s.pledge.noteProposal(proposal)
	return s.persist()
}

func (s *signer) persist() error {
	encoded, err := json.Marshal(s.pledge)
	if err != nil {
		return fmt.Errorf("encode pledge: %w", err)
	}
	return s.save(encoded)
}
