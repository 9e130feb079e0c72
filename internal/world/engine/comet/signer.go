package comet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// maxVotes of a builder's own are kept for one height: 32 rounds, which take over ten minutes to fail.
const maxVotes = 64

var (
	errSignedAlready = errors.New("this builder has signed at this step, or a later one")
	errLocked        = errors.New("this builder is locked on another block")
)

// step is a place in consensus at which a validator signs at most once.
type step struct {
	Height int64
	Round  int32
	Kind   cmtproto.SignedMsgType
}

func stepOf(v *cmtproto.Vote) step { return step{v.Height, v.Round, v.Type} }

func (s step) compare(t step) int {
	rank := func(kind cmtproto.SignedMsgType) cmtproto.SignedMsgType {
		if kind == cmtproto.ProposalType {
			return 0 // it comes before the votes, but has a higher number
		}
		return kind
	}
	return cmp.Or(cmp.Compare(s.Height, t.Height), cmp.Compare(s.Round, t.Round), cmp.Compare(rank(s.Kind), rank(t.Kind)))
}

func (s step) after(t step) bool { return s.compare(t) > 0 }

// signState is what a validator's past signatures bind it to.
type signState struct {
	// Owner is the network and the validator. On any other's disk the state means nothing.
	Owner string
	// Doubt is why the state may lack signatures, once the builder has found that out.
	Doubt string `json:",omitempty"`
	// Last is the latest step at which it has signed.
	Last step
	// Votes are its latest at that height, in order. It can't cast them again, and
	// the others may need them: a crash may have kept one from being sent, and logs can be lost.
	Votes []*cmtproto.Vote
	// Lock is the step and the block of its latest precommit for a block.
	Lock   step
	Locked []byte
	// Endorsement is that of the latest block that it has locked on at that height, with the block. A lock without one may hold for ever.
	Endorsement []byte `json:",omitempty"`
}

func (p *signState) reach(at step) {
	if at.Height > p.Last.Height {
		p.Votes, p.Endorsement = nil, nil
	}
	if at.after(p.Last) {
		p.Last = at
	}
}

func (p *signState) noteProposal(proposal *cmtproto.Proposal) {
	p.reach(step{proposal.Height, proposal.Round, proposal.Type})
}

func (p *signState) noteVote(vote *cmtproto.Vote) {
	at := stepOf(vote)
	p.reach(at)
	if i, known := p.find(at); !known && at.Height == p.Last.Height {
		p.Votes = slices.Insert(slices.Clone(p.Votes), i, vote) // copies of the state share the old slice
		p.Votes = p.Votes[max(0, len(p.Votes)-maxVotes):]
	}
	if at.Kind == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 && at.after(p.Lock) {
		p.Lock, p.Locked = at, vote.BlockID.Hash
	}
}

func (p *signState) find(at step) (int, bool) {
	return slices.BinarySearchFunc(p.Votes, at, func(v *cmtproto.Vote, at step) int { return stepOf(v).compare(at) })
}

// forbids reports whether the lock rules out a prevote for a block, given the
// latest round in which a quorum prevoted for that very block, or -1.
//
// CometBFT keeps locks itself, but only for as long as its log survives. It also
// unlocks when a quorum prevotes for no block, which is safe only because the
// locked never do that. Those that have lost their logs do, so that is no release here.
func (p *signState) forbids(height int64, blockHash []byte, endorsedIn int32) bool {
	return p.Lock.Height == height && endorsedIn <= p.Lock.Round && !bytes.Equal(p.Locked, blockHash)
}

// signer is a session's types.PrivValidator. It lets no signature out before the
// state that binds the builder to it is durable. Only the consensus goroutine calls it.
type signer struct{ *session }

func (s signer) GetPubKey() (crypto.PubKey, error) { return s.public, nil }

func (s signer) SignVote(chainID string, vote *cmtproto.Vote) (err error) {
	if i, cast := s.signed.find(stepOf(vote)); cast {
		s.repeat(s.signed.Votes[i])
	}
	if err := s.maySign(stepOf(vote)); err != nil {
		return err
	}
	// An old log can make CometBFT prevote for a stale lock, without asking the App.
	if hash := vote.BlockID.Hash; vote.Type == cmtproto.PrevoteType && len(hash) > 0 && s.lockedAgainst(hash) {
		return errLocked
	}
	if vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 && (s.lockComesLate(vote) || s.storeLocked() != nil || s.lockComesLate(vote)) { // storing may take long
		return s.abstain(chainID, *vote)
	}
	if earliest := s.earliestVote(); vote.Timestamp.Before(earliest) {
		vote.Timestamp = earliest
	}
	if vote.Signature, err = s.key.Sign(types.VoteSignBytes(chainID, vote)); err != nil {
		return err
	}
	if s.signed.noteVote(vote); s.signed.Lock == stepOf(vote) {
		s.signed.Endorsement = s.lockedOn()
		if err := s.insist(logComplaint, s.log.sync); err != nil { // only the log can give CometBFT its lock again
			return err
		}
	}
	return s.save()
}

func (s signer) SignProposal(chainID string, proposal *cmtproto.Proposal) (err error) {
	if err := s.maySign(step{proposal.Height, proposal.Round, proposal.Type}); err != nil {
		return err
	}
	s.announce(*proposal)
	if proposal.Signature, err = s.key.Sign(types.ProposalSignBytes(chainID, proposal)); err != nil {
		return err
	}
	s.signed.noteProposal(proposal)
	return s.save()
}

// save makes the record and the log durable. A crash that keeps only the record is like a log that is a little old.
func (s signer) save() (err error) {
	if synced := s.recorder.beside(func() { err = s.record(s.signed) }); synced || err != nil {
		return err
	}
	return s.insist(logComplaint, s.log.sync)
}

func (s signer) maySign(at step) error {
	switch relays := s.Relays(); {
	case at.Height < s.signed.Last.Height:
		s.hindered(fmt.Errorf("it has signed at height %d, on a branch that is lost or replaced, and waits for the chain to pass that", s.signed.Last.Height))
		return errSignedAlready
	case !at.after(s.signed.Last):
		return errSignedAlready
	case relays.Fork != "":
		return errors.New(relays.Fork)
	case uint64(at.Height) <= relays.Tip.Height():
		return fmt.Errorf("batch %d is final already", at.Height)
	}
	return nil
}

// repeat hands consensus an earlier vote, in place of the one that it is asking for.
func (s signer) repeat(earlier *cmtproto.Vote) {
	if vote, err := types.VoteFromProto(earlier); err == nil {
		vote.ValidatorIndex, _ = s.consensus.Validators.GetByAddress(s.self) // which no signature covers
		_, _ = s.consensus.AddVote(vote, "")                                 // it only queues the vote
	}
}

func (e *Engine) owner() string { return fmt.Sprint(e.Verifier.genesis.ChainID, " ", e.self) }

func (e *Engine) record(state signState) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return fmt.Errorf("encode the record of votes: %w", err)
	}
	return e.insist("cannot record a vote", func() error { return e.Signed.Save(encoded) })
}

// load returns the state on the disk, or else one that says why there is none to rely on.
func (e *Engine) load() signState {
	state := signState{Owner: e.owner()}
	saved, err := e.Signed.Load()
	if err == nil && saved != nil {
		err = json.Unmarshal(saved, &state)
	}
	switch {
	case err != nil:
		e.Damaged("the record of its votes", err)
		return signState{Owner: e.owner(), Doubt: "the record of its votes is damaged"}
	case state.Owner != e.owner():
		return signState{Owner: e.owner(), Doubt: "its disk has another builder's votes"}
	case e.Copied && state.Doubt == "":
		state.Doubt = "its folder is a copy"
	}
	return state
}
