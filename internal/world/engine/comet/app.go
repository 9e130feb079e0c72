package comet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// keptBlocks is how many blocks stay in memory for builders that are a little
// behind. One that is further behind goes straight to the tip.
const keptBlocks = 4

// Bound begins what [Engine.Silent] says while a lock keeps the builder from voting. That usually ends with
// the height. It never does if the block or its batch is lost: operators must then release the locks.
const Bound = "builders are bound to a block"

var errHadTurn = errors.New("its proposer has had a turn, and items have waited too long for it to have another")

// application presents a chain.App to CometBFT. The consensus goroutine calls
// it with the consensus state locked, so it reads that state directly.
type application struct {
	abci.BaseApplication
	*session
}

// PrepareProposal proposes an empty block if there is no batch to propose.
// Everybody refuses that, which ends the round sooner than silence would.
func (a application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if a.awaitDue(); a.passesTurn() {
		a.Log.Info("passing its turn, since it is short of time", "height", request.Height)
		return &abci.ResponsePrepareProposal{}, nil
	}
	began := time.Now()
	block, err := a.propose()
	if err != nil {
		a.Log.Warn("no batch to propose", "height", request.Height, "round", a.consensus.Round, "took", time.Since(began).Round(time.Millisecond), "err", err)
		return &abci.ResponsePrepareProposal{}, nil
	}
	a.meter().Proposed(time.Since(began))
	return &abci.ResponsePrepareProposal{Txs: EncodeBlock(block)}, nil
}

// propose does not ask an App that is not ready, which might first spend the round on catching up.
func (a application) propose() (*chain.Block, error) {
	if why := a.Relays().Unready; why != "" {
		return nil, errors.New("this builder is not ready: " + why)
	}
	ctx, cancel := context.WithTimeout(a.ctx, a.config.Propose(a.consensus.Round)-a.patience)
	defer cancel()
	return a.App.Propose(ctx, a.timing.lead)
}

func (a application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	began := time.Now()
	items, err := a.vet(request)
	if a.noteCheck(check{items: items, took: time.Since(began), empty: len(request.Txs) == 0, err: err}); err != nil {
		a.Log.Info("not voting for a proposal", "height", request.Height, "round", a.consensus.Round, "err", err)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// vet also returns the items that the block claims.
func (a application) vet(request *abci.RequestProcessProposal) (items int, err error) {
	defer survive(&err) // or the next session would be sent the same proposal
	block, err := decodeBlock(request.Height, request.Txs)
	if err != nil {
		a.timePass()
		return 0, err
	}
	return int(block.Head.Items), a.vetBlock(request, block)
}

func (a application) vetBlock(request *abci.RequestProcessProposal, block *chain.Block) (err error) {
	round := a.consensus.Round
	if a.signing && a.lockedAgainst(request.Hash) {
		a.bound(errors.New("it is locked on another than the proposal"))
		return errLocked
	}
	sealer := a.seatOf(request.ProposerAddress)
	if sealer != int(block.Head.Builder) {
		return fmt.Errorf("the header names builder %d, and the head builder %d", sealer, block.Head.Builder)
	}
	endorsed := a.endorsedIn(request.Hash) >= 0
	if a.budgetRound(); a.timing.skipped && a.budget.Skips(int(round)) && !endorsed {
		return errHadTurn
	}
	timeout := a.timeVet(endorsed)
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	defer a.watchVet(timeout)()
	defer a.unlessReturn(block.Head, cancel)()
	if !endorsed {
		a.unlessOutrun(ctx, cancel)
	}
	p := chain.Proposal{
		Block: *block, Round: int(round), Proposer: a.seatOf(a.consensus.Validators.GetProposer().Address),
		Arrived: a.arrivals.first(request.Hash, a.Now()), Endorsed: endorsed,
	}
	showState(a.board.reactor, &a.consensus.RoundState) // so that those who ask get the block while this builder checks it, and not afterwards
	a.recorder.hasten()
	if err = a.App.Vet(ctx, p); err != nil && p.Endorsed {
		a.bound(fmt.Errorf("it can't check the one that a quorum prevoted for: %w", err))
	}
	return err
}

// watchVet complains of a check that outlasts its timeout. The App stores the batch, and no context ends a write.
func (e *Engine) watchVet(timeout time.Duration) (done func()) {
	return e.watch(timeout+e.overdue(), func() {
		e.hindered(errVetHung)
		e.Log.Warn("not voting", "reason", errVetHung)
	})
}

// seatOf returns the builder that votes on this block with an address, or -1.
func (s *session) seatOf(address types.Address) int {
	return slices.IndexFunc(electorate(s.Verifier.roster(), uint64(s.consensus.Height)-1), func(m genesis.Member) bool {
		return bytes.Equal(tmhash.SumTruncated(m.ValidatorKey), address)
	})
}

// endorsedIn returns the latest round in which a quorum prevoted for a block, or -1.
// Like lockedAgainst, it is for the consensus goroutine.
func (s *session) endorsedIn(blockHash []byte) int32 {
	round := s.consensus.Round
	for ; round >= 0; round-- {
		if id, ok := s.consensus.Votes.Prevotes(round).TwoThirdsMajority(); ok && bytes.Equal(id.Hash, blockHash) {
			break
		}
	}
	return round
}

func (s *session) lockedAgainst(blockHash []byte) bool {
	return s.signed.forbids(s.consensus.Height, blockHash, s.endorsedIn(blockHash))
}

// FinalizeBlock comes after SaveBlock, so the roster has the block's amendment.
func (a application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	response := &abci.ResponseFinalizeBlock{TxResults: results()}
	for _, update := range updatesIn(a.Verifier.roster(), uint64(request.Height)) {
		response.ValidatorUpdates = append(response.ValidatorUpdates, types.TM2PB.ValidatorUpdate(update))
	}
	return response, nil
}

// Commit paces the chain. CometBFT pauses for a fixed time after each block, to
// which it adds the time that agreement takes; this makes the sum the interval.
func (a application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	tip := a.App.Tip()
	if tip.Height() != uint64(a.consensus.Height) { // the engine has stopped before its disk took the block
		return &abci.ResponseCommit{}, nil
	}
	opened, pause := a.endHeight(tip.Head), a.untilFirstRound()
	a.config.TimeoutCommit = pause
	mayRest := a.budget.MayRest(tip.Height(), pause)
	a.spawn(func() { a.watchPause(tip, opened, pause, mayRest) })
	return &abci.ResponseCommit{RetainHeight: max(0, a.consensus.Height-keptBlocks)}, nil
}

// blockStore finalizes each block as CometBFT stores it. That is where the
// commit is at hand, and it is before the log marks the height as done: after a
// crash, either the App has the block or the log replays its decision.
type blockStore struct {
	*store.BlockStore
	session *session
}

func (b blockStore) SaveBlock(block *types.Block, parts *types.PartSet, seen *types.Commit) {
	b.BlockStore.SaveBlock(block, parts, seen)
	decided, err := decodeBlock(block.Height, block.Txs.ToSliceOfBytes())
	var commit []byte
	if err == nil {
		commit, err = encodeCommit(block, seen)
	}
	if err != nil {
		// CometBFT recovers, and stops.
		panic(fmt.Errorf("two thirds of the builders finalized a malformed block: %w", err))
	}
	b.session.recorder.settle(nil)
	b.session.recorder.beside(func() { b.session.finalize(chain.NewNotice(decided, commit).With(decided)) })
}
