package comet

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

const (
	witnessService = "chain-witness"
	// patience is how long a muster waits for the slowest builders, if it could
	// do without them: a connection and a reply on the longest round trips.
	patience = 1500 * time.Millisecond
)

// testimony is what one builder knows that another may have missed or
// forgotten. All of it is signed, so a witness can only lie by omission.
type testimony struct {
	// Tip is the witness's newest notice, if that is above the asker's.
	Tip []byte
	// Votes are the asker's latest at the witness's height: of any kind, and for a block.
	Votes []*cmtproto.Vote
	// Proposal is the one that the witness is considering, by whomever.
	Proposal *cmtproto.Proposal
}

// testify answers a builder that has sent its tip's height.
func (e *Engine) testify(from int, request []byte) ([]byte, error) {
	s := e.latest.Load()
	if s == nil || len(request) != 8 {
		return nil, errors.New("not ready to testify")
	}
	// Votes are read before the tip, so that none is lost between two heights.
	t := s.signedBy(e.address(from))
	if tip := e.App.Tip(); tip != nil && tip.Head.Height > binary.BigEndian.Uint64(request) {
		t.Tip = tip.Bytes()
	}
	return json.Marshal(t)
}

// signedBy finds a validator's latest signatures among those that consensus holds.
func (s *session) signedBy(address types.Address) (t testimony) {
	state := s.consensus.GetRoundState()
	if state.Proposal != nil {
		t.Proposal = state.Proposal.ToProto()
	}
	var latest, lock *types.Vote
	for round := range state.Votes.Round() + 1 {
		if vote := state.Votes.Prevotes(round).GetByAddress(address); vote != nil {
			latest = vote
		}
		if vote := state.Votes.Precommits(round).GetByAddress(address); vote != nil {
			latest = vote
			if !vote.BlockID.IsZero() {
				lock = vote
			}
		}
	}
	for _, vote := range []*types.Vote{lock, latest} {
		if vote != nil {
			t.Votes = append(t.Votes, vote.ToProto())
		}
	}
	return t
}

// findings is what witnesses have shown, checked.
type findings struct {
	tip       *chain.Notice // the highest above this builder's, or nil
	votes     []*cmtproto.Vote
	proposals []*cmtproto.Proposal
}

func (f *findings) add(more findings) {
	if more.tip.Height() > f.tip.Height() {
		f.tip = more.tip
	}
	f.votes, f.proposals = append(f.votes, more.votes...), append(f.proposals, more.proposals...)
}

func (e *Engine) ask(ctx context.Context, witness int) (f findings, err error) {
	mine := e.App.Tip().Height()
	limit := 2 * (chain.LimitsOf(e.Genesis).NoticeBytes + 64<<10) // a notice and a few signatures, in base 64
	reply, err := e.Backbone.Call(ctx, witness, witnessService, binary.BigEndian.AppendUint64(nil, mine), limit)
	if err != nil {
		return f, err
	}
	var t testimony
	if err := json.Unmarshal(reply, &t); err != nil {
		return f, fmt.Errorf("testimony of builder %d: %w", witness, err)
	}
	if t.Tip != nil {
		if f.tip, err = chain.OpenNotice(t.Tip, e.Verifier); err != nil {
			return f, fmt.Errorf("tip of builder %d: %w", witness, err)
		}
	}
	chainID := e.Verifier.genesis.ChainID
	for _, v := range t.Votes {
		if vote, err := types.VoteFromProto(v); err == nil && vote.Verify(chainID, e.public) == nil {
			f.votes = append(f.votes, v)
		}
	}
	if _, err := types.ProposalFromProto(t.Proposal); err == nil &&
		e.public.VerifySignature(types.ProposalSignBytes(chainID, t.Proposal), t.Proposal.Signature) {
		f.proposals = append(f.proposals, t.Proposal)
	}
	return f, nil
}

// muster is a starting builder's inquiry into its own past. It cannot tell
// from its disk alone that the disk is the one it last signed with.
//
// If it signed at height h, a quorum had reached h-1, and one of those is among
// any quorum that answers now. So nothing that it signed is more than two above
// the highest tip that they show, or one if everybody answers: that is the
// fence. It may sign again when
//
//   - a quorum has answered, and shown nothing that its disk does not know; or
//   - the chain has reached the fence; or
//   - the chain cannot do without it, and everybody has answered again. It then
//     knows every signature of its own that anybody holds.
type muster struct {
	findings
	known   pledge // as it was on the disk
	others  []int
	awaited map[int]bool

	fence    uint64    // 0 until a quorum has answered
	complete time.Time // when everybody had
	needed   bool
}

func (m *muster) awaitEverybody() {
	m.awaited = make(map[int]bool)
	for _, builder := range m.others {
		m.awaited[builder] = true
	}
}

// hear asks each witness that has not answered yet, at the same time.
func (e *Engine) hear(ctx context.Context, m *muster, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	mu.Lock()
	for witness := range m.awaited {
		asking.Go(func() {
			f, err := e.ask(ctx, witness)
			if err != nil {
				e.Log.Debug("no testimony", "err", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			m.add(f)
			delete(m.awaited, witness)
		})
	}
	mu.Unlock()
	asking.Wait()
}

// pledge returns the disk's pledge, and all that the witnesses have added to it.
func (m *muster) pledge() pledge {
	p := m.known
	for _, vote := range m.votes {
		p.noteVote(vote)
	}
	for _, proposal := range m.proposals {
		p.noteProposal(proposal)
	}
	return p
}

// clears reports whether the builder may sign above the given tip. A chain
// that makes no block within stall is taken to need it.
func (m *muster) clears(tip uint64, stall time.Duration) bool {
	if builders := len(m.others) + 1; m.fence == 0 && builders-len(m.awaited) >= chain.Quorum(builders) {
		m.fence = tip + 2
	}
	if m.fence == 0 {
		return false
	}
	if len(m.awaited) == 0 && m.complete.IsZero() {
		m.fence, m.complete = min(m.fence, tip+1), time.Now()
	}
	if !m.needed && !m.complete.IsZero() && time.Since(m.complete) > stall {
		m.needed = true
		m.awaitEverybody()
	}
	blank := m.known.Last == step{}
	forgetful := m.pledge().Last.after(m.known.Last) || blank && tip > 0
	return !forgetful || tip >= m.fence || m.needed && len(m.awaited) == 0
}
