package comet

import (
	"errors"
	"fmt"
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// CometBFT proposes a block again only if it saw a quorum prevote for it during that very round. Hostile builders can
// show their prevotes to one builder alone, whose lock then leaves every other proposal a vote short.
//
// Invariant: what can lock an honest builder reaches the next proposer, and from there every voter. That changes
// only what is proposed, and which votes a builder has heard, so it has no bearing on safety.

const (
	endorsementService = "chain-endorsement"
	// maxVoteBytes is an ML-DSA-65 signature and what it is of, rounded up.
	maxVoteBytes = 4 << 10
)

// An endorsement is a quorum's prevotes for a block in one round.
type endorsement struct {
	height   int64
	round    int32
	prevotes []*types.Vote
	block    *types.Block   // nil for those who are about to be proposed it
	parts    *types.PartSet // likewise
}

// latestIn returns the latest endorsement whose block CometBFT has, without its prevotes. It reports false if there is none.
func latestIn(rs *cstypes.RoundState) (e endorsement, ok bool) {
	e = endorsement{height: rs.Height, round: rs.ValidRound, block: rs.ValidBlock, parts: rs.ValidBlockParts}
	if rs.LockedBlock != nil && rs.LockedRound > e.round {
		e.round, e.block, e.parts = rs.LockedRound, rs.LockedBlock, rs.LockedBlockParts
	}
	return e, e.block != nil
}

// lockedOn is for the consensus goroutine, as it precommits a block. It encodes what the builder would need to have that decided with no log.
func (s *session) lockedOn() []byte {
	cs := s.consensus
	encoded, _ := endorsement{prevotes: quorumIn(cs.Votes.Prevotes(cs.LockedRound)), parts: cs.LockedBlockParts}.encode() // it fails on no vote that consensus has taken
	return encoded
}

// recallEndorsement takes that of the builder's own lock, as if another had told of it.
func (s *session) recallEndorsement() {
	if s.signed.Endorsement == nil || s.signed.Last.Height != s.consensus.Height {
		return
	}
	if e, err := s.openEndorsement(s.signed.Endorsement, s.consensus.Height); err == nil && e.block != nil {
		s.told.Store(&e)
	}
}

// supply gives consensus a block that a quorum has precommitted, if it lacks that. Nobody will propose it again.
func (s *session) supply(rs *cstypes.RoundState) {
	told := s.told.Load()
	if told == nil || rs.Step != cstypes.RoundStepCommit || rs.ProposalBlock != nil || !rs.ProposalBlockParts.HasHeader(told.parts.Header()) {
		return
	}
	for i := range int(told.parts.Total()) {
		if s.ctx.Err() == nil {
			_ = s.consensus.AddProposalBlockPart(rs.Height, rs.Round, told.parts.GetPart(i), endorsementService) // it only queues the part
		}
	}
}

// passOnEndorsements tells each next proposer of the latest endorsement, once its own round is lost or that proposer is leaving it.
func (s *session) passOnEndorsements() {
	type telling struct {
		height         int64
		endorsed, next int32
	}
	for last := (telling{}); wait.For(s.ctx, s.config.PeerGossipSleepDuration); {
		rs := s.consensus.GetRoundState()
		s.supply(rs)
		s.wakeIfBehind(rs)
		e, ok := latestIn(rs)
		if !ok || e.round == rs.Round && mayDecide(rs.Votes.Precommits(e.round)) && !s.nextIsLeaving(rs) {
			continue
		}
		next := rs.Round + 1
		if e.round < rs.Round && rs.Proposal == nil { // the round before may have ended between two looks
			next = rs.Round
		}
		if last.height == rs.Height && last.endorsed == e.round {
			next = max(next, last.next+1)
		}
		for ; next <= rs.Round+1; next++ {
			last, e.prevotes = telling{rs.Height, e.round, next}, quorumIn(rs.Votes.Prevotes(e.round))
			s.tell(e, s.proposerOf(step{Height: rs.Height, Round: next}))
		}
	}
}

// nextIsLeaving reports whether the next proposer holds a quorum's precommits that decide nothing.
// Hostile builders can show theirs to that one alone, so it must not wait until all see that the round is lost.
func (s *session) nextIsLeaving(rs *cstypes.RoundState) bool {
	p := s.board.peer(s.proposerOf(step{Height: rs.Height, Round: rs.Round + 1}))
	if p == nil || rs.Step == cstypes.RoundStepCommit {
		return false
	}
	theirs, held := p.holds.Load(), 0
	if theirs == nil || theirs.inRound() != placeOf(rs).inRound() || theirs.stage == afterDecision {
		return false
	}
	for voter := range rs.Validators.Size() {
		held += int(theirs.precommits.Bit(voter))
	}
	return held >= chain.Quorum(rs.Validators.Size())
}

// mayDecide reports whether those who have precommitted no block leave a quorum.
func mayDecide(precommits *types.VoteSet) bool {
	against := slices.DeleteFunc(listOf(precommits), func(v *types.Vote) bool { return !v.BlockID.IsZero() })
	return precommits.Size()-len(against) >= chain.Quorum(precommits.Size())
}

// listOf is VoteSet.List, which takes no lock, for a set that consensus may be adding to.
func listOf(set *types.VoteSet) (votes []*types.Vote) {
	for i := range int32(set.Size()) {
		if vote := set.GetByIndex(i); vote != nil {
			votes = append(votes, vote)
		}
	}
	return votes
}

func quorumIn(prevotes *types.VoteSet) (quorum []*types.Vote) {
	id, _ := prevotes.TwoThirdsMajority()
	for _, vote := range listOf(prevotes) {
		if vote.BlockID.Equals(id) && len(quorum) < chain.Quorum(prevotes.Size()) {
			quorum = append(quorum, vote)
		}
	}
	return quorum
}

// takeUpEndorsement is for the consensus goroutine, as the builder's turn begins. It then
// proposes the latest endorsed block, and shows everybody why: gossip may take longer than the round.
func (s *session) takeUpEndorsement() {
	cs := s.consensus
	e, ok := latestIn(&cs.RoundState)
	if told := s.told.Load(); told != nil && told.height == cs.Height && told.round < cs.Round && (!ok || told.round > e.round) {
		e, ok = *told, true
	}
	if !ok || e.round >= cs.Round {
		return
	}
	cs.ValidRound, cs.ValidBlock, cs.ValidBlockParts = e.round, e.block, e.parts
	if e.prevotes == nil {
		e.prevotes = quorumIn(cs.Votes.Prevotes(e.round))
	}
	e.block, e.parts = nil, nil
	s.tell(e, s.others()...)
}

func (s *session) tell(e endorsement, builders ...int) {
	encoded, err := e.encode()
	for _, builder := range builders {
		if err == nil && s.board.peers.Has(idOf(builder)) {
			s.spawn(func() {
				if _, err := s.Backbone.Call(s.ctx, builder, endorsementService, encoded, 1<<10); err != nil {
					s.Log.Debug("an endorsement was not taken", "err", err)
				}
			})
		}
	}
}

// hearEndorsement answers the service.
func (e *Engine) hearEndorsement(from int, encoded []byte) ([]byte, error) {
	s, done := e.latest.Load(), make(chan error, 1)
	if s == nil || slices.Contains(e.Absent, from) || !s.spawn(func() { done <- s.hear(from, encoded) }) {
		return nil, errors.New("it is not listening")
	}
	return nil, <-done
}

func (s *session) hear(from int, encoded []byte) (err error) {
	defer survive(&err)
	rs := s.consensus.GetRoundState()
	e, err := s.openEndorsement(encoded, rs.Height)
	if err != nil {
		return err
	}
	for e.block != nil {
		old := s.told.Load()
		if old != nil && !(step{Height: e.height, Round: e.round}).after(step{Height: old.height, Round: old.round}) || s.told.CompareAndSwap(old, &e) {
			break
		}
	}
	// Without this claim, which has been proven, CometBFT would keep only the first vote of a builder that voted twice.
	if err := rs.Votes.SetPeerMaj23(e.round, cmtproto.PrevoteType, endorsementService, e.prevotes[0].BlockID); err != nil {
		return err
	}
	if held := rs.Votes.Prevotes(e.round); held.HasTwoThirdsMajority() {
		return nil
	}
	for _, vote := range e.prevotes {
		if s.ctx.Err() == nil && s.admit(from, &cmtcons.Vote{Vote: vote.ToProto()}) {
			_, _ = s.consensus.AddVote(vote, idOf(from)) // it only queues the vote
		}
	}
	return nil
}

func (e endorsement) encode() ([]byte, error) {
	var w codec.Writer
	w.Count(len(e.prevotes))
	for _, vote := range e.prevotes {
		encoded, err := vote.ToProto().Marshal()
		if err != nil {
			return nil, err
		}
		w.Count(len(encoded))
		w.Bytes(encoded)
	}
	if e.parts == nil {
		return w.Buffer(), nil
	}
	pieces := [][]byte{w.Buffer()}
	for i := range int(e.parts.Total()) {
		pieces = append(pieces, e.parts.GetPart(i).Bytes)
	}
	return slices.Concat(pieces...), nil
}

func (e *Engine) maxEndorsementBytes() int {
	return int(e.Verifier.genesis.ConsensusParams.Block.MaxBytes) + maxVoteBytes*len(e.Genesis.Builders)
}

// openEndorsement checks one for a height. It decodes the block last, when it is known that honest builders have voted for those very bytes.
func (e *Engine) openEndorsement(encoded []byte, height int64) (opened endorsement, err error) {
	defer survive(&err)
	if t := e.Trust(); t.Former(uint64(height)) {
		return opened, fmt.Errorf("height %d is former builders'", height)
	}
	r, validators := codec.NewReader(encoded), e.Verifier.validatorsAt(e.Verifier.roster(), uint64(height))
	for range r.Count("prevotes", validators.Size(), 1) {
		var message cmtproto.Vote
		if err := message.Unmarshal(r.Bytes(r.Count("bytes in a vote", maxVoteBytes, 1))); err != nil {
			return opened, err
		}
		vote, err := types.VoteFromProto(&message)
		if err != nil {
			return opened, err
		}
		opened.prevotes = append(opened.prevotes, vote)
	}
	block := r.Rest()
	if err := r.Finish(); err != nil || len(opened.prevotes) == 0 {
		return opened, errors.Join(errors.New("want prevotes, and then perhaps a block"), err)
	}
	id := opened.prevotes[0].BlockID
	opened.height, opened.round = height, opened.prevotes[0].Round
	tally := types.NewVoteSet(e.Verifier.genesis.ChainID, height, opened.round, cmtproto.PrevoteType, validators)
	for _, vote := range opened.prevotes {
		if vote.ValidateBasic() != nil || !vote.BlockID.Equals(id) {
			return opened, errors.New("the prevotes are not all for one block")
		}
		if _, err := tally.AddVote(vote); err != nil {
			return opened, fmt.Errorf("%.200s", err.Error())
		}
	}
	if !tally.HasTwoThirdsMajority() || id.IsZero() {
		return opened, errors.New("the prevotes are no quorum for a block")
	}
	if len(block) == 0 {
		return opened, nil
	}
	return opened, opened.attach(block, id)
}

func (e *endorsement) attach(block []byte, id types.BlockID) (err error) {
	if e.parts = types.NewPartSetFromData(block, types.BlockPartSizeBytes); !e.parts.HasHeader(id.PartSetHeader) {
		return errors.New("the block is not the one that was endorsed")
	}
	var message cmtproto.Block
	if err := message.Unmarshal(block); err != nil {
		return err
	}
	e.block, err = types.BlockFromProto(&message)
	return err
}
