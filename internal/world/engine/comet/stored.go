package comet

import (
	"context"
	"errors"
	"fmt"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// Votes outlive their builders' disks, since every builder passes them on. An undecided batch has no pieces, so it must
// travel with its votes. And CometBFT precommits whatever a quorum has prevoted for, even if the App has refused it.
//
// Invariant: a builder precommits only a block whose batch is on its disk. One that holds an endorsed block
// fetches that batch, whether or not it may vote.

// fetchPause lets a block be decided first, after which the App fetches its batch unasked.
const fetchPause = 2 * retryPause

var errDecided = errors.New("the block is decided already")

// storingApp knows which batches an App has stored. It gives the App one call at a time, and a fetch gives way to any other.
type storingApp struct {
	chain.App
	turn   chan struct{} // holds a value during a call
	wanted chan struct{} // a fetch listens to it

	// These are the hashes of heads, and belong to whoever has the turn. No other batch takes the endorsed one's place.
	latest, endorsed item.Hash
}

func newStoringApp(app chain.App) *storingApp {
	return &storingApp{App: app, turn: make(chan struct{}, 1), wanted: make(chan struct{})}
}

func (a *storingApp) enter() {
	for {
		select {
		case a.turn <- struct{}{}:
			return
		case a.wanted <- struct{}{}:
		}
	}
}

func (a *storingApp) leave() { <-a.turn }

func (a *storingApp) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	a.enter()
	defer a.leave()
	return a.App.Propose(ctx, lead)
}

func (a *storingApp) Finalize(n *chain.Notice) error {
	a.enter()
	defer a.leave()
	return a.App.Finalize(n)
}

func (a *storingApp) Vet(ctx context.Context, p chain.Proposal) error {
	a.enter()
	defer a.leave()
	return a.vet(ctx, p)
}

func (a *storingApp) vet(ctx context.Context, p chain.Proposal) error {
	a.latest = item.Hash{} // even a block that is refused may have been stored
	p.Abandoned = func(head item.Hash) bool { return head != a.endorsed }
	err := a.App.Vet(ctx, p)
	if err == nil {
		a.latest = p.Head.Hash()
	}
	return err
}

// fetchWhenIdle ends no other fetch, for which a vote may be waiting.
func (a *storingApp) fetchWhenIdle(ctx context.Context, endorsed *types.Block, patience time.Duration) error {
	select {
	case a.turn <- struct{}{}:
		defer a.leave()
		return a.fetch(ctx, endorsed, patience)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fetch brings the batch of an endorsed block to the disk, unless it is there. The caller has the turn.
func (a *storingApp) fetch(ctx context.Context, endorsed *types.Block, patience time.Duration) (err error) {
	defer survive(&err)
	block, err := decodeBlock(endorsed.Height, endorsed.Txs.ToSliceOfBytes())
	if err != nil {
		return err
	}
	if block.Head.Height != a.Tip().Height()+1 {
		return errDecided
	}
	head := block.Head.Hash()
	if head != a.latest && head != a.endorsed {
		ctx, stop := a.untilWanted(ctx, patience)
		defer stop()
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := a.vet(ctx, chain.Proposal{Block: *block, Proposer: int(block.Head.Builder), Endorsed: true}); err != nil {
			return err
		}
	}
	a.endorsed = head
	return nil
}

func (a *storingApp) untilWanted(ctx context.Context, patience time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	go func() {
		select {
		case <-a.wanted:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// storeLocked is for the consensus goroutine, before it precommits a block. It waits no longer than the others would for that vote.
func (s *session) storeLocked() error {
	cs := s.consensus
	patience := s.config.Precommit(cs.Round)
	if cs.Votes.Precommits(cs.Round).HasTwoThirdsMajority() {
		patience = 0
	}
	defer s.watchVet(patience)()
	s.storing.enter()
	defer s.storing.leave()
	err := s.storing.fetch(s.ctx, cs.LockedBlock, patience)
	if err != nil && patience > 0 && s.signed.Lock.Height == cs.Height {
		s.bound(fmt.Errorf("it lacks the batch of the one that a quorum prevoted for: %w", err))
	}
	return err
}

// fetchEndorsed sees to the batch of an endorsed block for as long as that stays undecided.
func (s *session) fetchEndorsed() {
	var seen, stored *types.Block
	for wait.For(s.ctx, fetchPause) {
		rs := s.consensus.GetRoundState()
		block := s.latestEndorsed(rs)
		if block != nil && block != stored && seen != nil && seen.Height == block.Height {
			if err := s.storing.fetchWhenIdle(s.ctx, block, 2*chain.ProposeTimeout(s.Genesis, int(rs.Round))); err != nil {
				s.Log.Debug("no batch for an endorsed block", "height", block.Height, "err", err)
			} else {
				stored = block
			}
		}
		seen = block
	}
}

// latestEndorsed returns the latest block that the builder holds with a quorum's prevotes, or nil.
func (s *session) latestEndorsed(rs *cstypes.RoundState) (latest *types.Block) {
	in := int32(-1)
	if e, ok := latestIn(rs); ok {
		latest, in = e.block, e.round
	}
	if told := s.told.Load(); told != nil && told.height == rs.Height && told.round > in {
		latest, in = told.block, told.round
	}
	if p := rs.Proposal; p != nil && rs.ProposalBlock != nil && p.POLRound > in {
		if id, ok := rs.Votes.Prevotes(p.POLRound).TwoThirdsMajority(); ok && rs.ProposalBlockParts.HasHeader(id.PartSetHeader) {
			return rs.ProposalBlock
		}
	}
	return latest
}
