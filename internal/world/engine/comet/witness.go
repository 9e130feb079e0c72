package comet

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

const (
	witnessService = "chain-witness"
	// maxShown is the votes in one testimony: the latest, the lock, and one for the tip.
	maxShown = maxVotes + 2
	// voteBytes is more than a vote or a proposal takes.
	voteBytes = 4 << 10
	// usualNoticeBytes holds that of a block of 2 s at the full size.
	usualNoticeBytes = 608 << 10
	// jsonWeight is what a byte of it takes to decode, as a Budget counts.
	jsonWeight = 4
)

// testimony is what one builder knows that another may have missed or
// forgotten. Its votes and its tip are signed, so of those a witness can only lie by omission.
type testimony struct {
	// Life changes when the witness restarts or loses some of its log, and so may have forgotten something itself.
	Life uint64
	// Heard says that it has heard out its own relays, and that its tip is no lower than theirs. No one witness is believed on this.
	Heard bool
	// InDoubt says that its own disk is, and that it doesn't vote yet.
	InDoubt bool
	// Tip is the witness's newest notice, if that is above the asker's.
	Tip []byte
	// Votes are the asker's, oldest first: for the witness's tip, and at the height after.
	Votes []*cmtproto.Vote
	// Proposal is the one that the witness is considering, by whomever.
	Proposal *cmtproto.Proposal
}

// testify answers a builder that has sent its tip's height.
func (e *Engine) testify(from int, request []byte) (_ []byte, err error) {
	defer survive(&err)
	s := e.latest.Load()
	if s == nil || len(request) != 8 {
		return nil, errors.New("not ready to testify")
	}
	// Votes are read before the tip, so that none is lost between two heights.
	address := e.address(from)
	t := s.signedBy(address)
	relays, tip := e.Relays(), e.App.Tip()
	t.Heard = relays.Heard && tip.Height() >= relays.Tip.Height()
	if tip.Height() > binary.BigEndian.Uint64(request) {
		t.Tip = tip.Bytes()
	}
	t.Life, t.InDoubt, t.Votes = e.lifeID.Load(), e.inDoubt.Load(), append(e.Verifier.precommits(tip, address), t.Votes...)
	return json.Marshal(t)
}

// signedBy finds a validator's signatures among those that consensus holds: its lock, and its latest votes.
func (s *session) signedBy(address types.Address) (t testimony) {
	state := s.consensus.GetRoundState()
	if state.Proposal != nil {
		t.Proposal = state.Proposal.ToProto()
	}
	if !state.Validators.HasAddress(address) { // it has no vote at this height, and CometBFT would panic
		return t
	}
	var lock *cmtproto.Vote
	for round := range state.Votes.Round() + 1 {
		if vote := state.Votes.Prevotes(round).GetByAddress(address); vote != nil {
			t.Votes = append(t.Votes, vote.ToProto())
		}
		if vote := state.Votes.Precommits(round).GetByAddress(address); vote != nil {
			if t.Votes = append(t.Votes, vote.ToProto()); !vote.BlockID.IsZero() {
				lock = vote.ToProto()
			}
		}
	}
	if t.Votes = t.Votes[max(0, len(t.Votes)-maxVotes):]; lock != nil && stepOf(t.Votes[0]).after(stepOf(lock)) {
		t.Votes = append([]*cmtproto.Vote{lock}, t.Votes...)
	}
	return t
}

// precommits returns a validator's vote in a notice's commit, if it has one there.
func (v *Verifier) precommits(n *chain.Notice, address types.Address) []*cmtproto.Vote {
	if n == nil {
		return nil
	}
	signed, err := v.decodeCommit(n.Commit)
	if err != nil {
		return nil // not for a notice that was opened
	}
	i, _ := v.validatorsAt(v.roster(), n.Height()).GetByAddress(address)
	if i < 0 || int(i) >= len(signed.Commit.Signatures) || signed.Commit.Signatures[i].BlockIDFlag != types.BlockIDFlagCommit {
		return nil
	}
	vote := signed.Commit.GetVote(i)
	vote.ValidatorAddress = address // which no signature covers
	return []*cmtproto.Vote{vote.ToProto()}
}

// findings is a testimony, checked.
type findings struct {
	life     uint64
	heard    bool
	inDoubt  bool
	tip      *chain.Notice
	votes    []*cmtproto.Vote
	proposal *cmtproto.Proposal
}

const (
	// slowTestimony between the first and the last byte of an answer shows a thin line. Testimony grows with a halt, and could fill that.
	slowTestimony = 2 * time.Second
	// slowTestimonyRests times as long is then left to the batches, without which the builder can't vote anyway.
	slowTestimonyRests = 3
)

// restIfSlow watches one answer. Time beyond the patience of a call may have been a pause of this process, so it earns no rest.
func restIfSlow(answered *backbone.Budget) func(_, _ int) {
	var began time.Time
	return func(_, _ int) {
		if began.IsZero() {
			began = time.Now()
		} else if took := time.Since(began); took > slowTestimony {
			answered.Defer(slowTestimonyRests * min(took, backbone.Patience))
		}
	}
}

// ask may be called again before a witness has answered. Only one of its answers can then
// be larger than usual. All are decoded one at a time, and within the witness's budget.
func (e *Engine) ask(ctx context.Context, witness int) (findings, error) {
	mine := e.App.Tip().Height()
	if owed := e.answered[witness].Charge(0); owed > 0 {
		return findings{}, fmt.Errorf("builder %d has had its share for the next %v", witness, owed)
	}
	noticeBytes := chain.LimitsOf(e.Genesis).NoticeBytes
	if e.awaiting[witness].TryLock() {
		defer e.awaiting[witness].Unlock()
	} else {
		noticeBytes = min(noticeBytes, usualNoticeBytes)
	}
	limit := 3 * (noticeBytes + (maxShown+1)*voteBytes) / 2 // in base 64
	reply, err := e.Backbone.CallWatched(ctx, witness, witnessService, binary.BigEndian.AppendUint64(nil, mine), limit, restIfSlow(&e.answered[witness]))
	if err != nil {
		return findings{}, err
	}
	e.answered[witness].Charge(jsonWeight * len(reply))
	f, err := e.weigh(reply)
	if err != nil {
		return findings{}, fmt.Errorf("testimony of builder %d: %w", witness, err)
	}
	return f, nil
}

func (e *Engine) weigh(reply []byte) (f findings, err error) {
	defer survive(&err)
	e.weighing.Lock()
	defer e.weighing.Unlock()
	t, err := parseTestimony(reply)
	if err != nil {
		return findings{}, err
	}
	f = e.own(t)
	if t.Tip != nil {
		f.tip, err = chain.OpenNotice(t.Tip, e.Trust().Verifier(e.Verifier, e.Now()))
	}
	return f, err
}

// parseTestimony leaves out what no builder could have signed, or would have shown.
func parseTestimony(reply []byte) (testimony, error) {
	var said struct {
		testimony
		Votes [maxShown]*cmtproto.Vote // any more are skipped: three bytes would make one of 200
	}
	if err := json.Unmarshal(reply, &said); err != nil {
		return testimony{}, err
	}
	t := said.testimony
	t.Votes = slices.DeleteFunc(said.Votes[:], func(v *cmtproto.Vote) bool { return v == nil || !signable(v.Timestamp) })
	if t.Proposal != nil && !signable(t.Proposal.Timestamp) {
		t.Proposal = nil
	}
	return t, nil
}

// signable reports whether protobuf can hold a time. JSON holds more, and CometBFT panics at those.
func signable(t time.Time) bool {
	_, err := gogotypes.TimestampProto(t)
	return err == nil
}

// own keeps of a testimony the signatures that are this builder's.
func (e *Engine) own(t testimony) findings {
	f, chainID := findings{life: t.Life, heard: t.Heard, inDoubt: t.InDoubt}, e.Verifier.genesis.ChainID
	for _, v := range t.Votes {
		if vote, err := types.VoteFromProto(v); err == nil && vote.Verify(chainID, e.public) == nil {
			// Only what is signed is taken on a witness's word.
			v.ValidatorIndex, v.Extension, v.ExtensionSignature = 0, nil, nil // see signer.repeat
			f.votes = append(f.votes, v)
		}
	}
	if _, err := types.ProposalFromProto(t.Proposal); err == nil &&
		e.public.VerifySignature(types.ProposalSignBytes(chainID, t.Proposal), t.Proposal.Signature) {
		f.proposal = t.Proposal
	}
	return f
}
