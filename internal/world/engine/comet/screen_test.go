package comet

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// panicWatch is a log that fails the test at any panic, though the builder survives it.
type panicWatch struct{ t *testing.T }

func (w panicWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("panic")) || bytes.Contains(line, []byte("CONSENSUS FAILURE")) {
		w.t.Errorf("%.3000s", line)
	}
	return len(line), nil
}

func watchedCouncil(t *testing.T) *council {
	c := newCouncil(t, 4)
	for _, s := range c.seats {
		s.logTo = panicWatch{t}
	}
	c.start()
	c.advance(1, c.seats...)
	return c
}

// CometBFT dates a vote a millisecond after the proposed block, even a vote against it. It can't encode the year 10000.
func TestABlockDatedAtTheEndOfTimeStopsNobody(t *testing.T) {
	c := watchedCouncil(t)
	honest, h := c.seats[:3], c.seats[3].turn()
	turn := h.awaitTurn(honest)
	block := h.validBlock(honest[0], turn)
	block.Time = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)
	parts, id := partsOf(block, 0)
	h.propose(turn, parts, id, honest...)
	c.advance(2, honest...)
}

// Two builders and the traitor finalize a block. The third is given another with the same hash.
func TestOneBlockInTwoEncodingsStopsNobody(t *testing.T) {
	t.Parallel()
	for name, twin := range map[string]func(*types.Block) (*types.PartSet, types.BlockID){
		"with a field that is skipped": func(b *types.Block) (*types.PartSet, types.BlockID) { return partsOf(b, 1) },
		"with a last commit of another round": func(b *types.Block) (*types.PartSet, types.BlockID) {
			b.LastCommit.Round++
			return partsOf(b, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := watchedCouncil(t)
			honest, h := c.seats[:3], c.seats[3].turn()
			turn := h.awaitTurn(honest)
			block := h.validBlock(honest[0], turn)
			parts, id := partsOf(block, 0)
			twinParts, twinID := twin(block)
			h.propose(turn, twinParts, twinID, honest[2])
			c.await("the twin to arrive", func() bool {
				r := honest[2].round()
				return r.Proposal != nil || r.Height > turn.Height || r.Round > turn.Round
			})
			h.propose(turn, parts, id, honest[:2]...)
			h.vote(turn, cmtproto.PrevoteType, id, honest[:2]...)
			h.vote(turn, cmtproto.PrevoteType, types.BlockID{}, honest[2])
			h.vote(turn, cmtproto.PrecommitType, id, honest...)
			c.advance(2, honest...)
		})
	}
}

// That is what a builder meets if the others have come back on old disks, and replaced its last batch.
func TestACommitThatDoesNotFollowTheTipStopsNobody(t *testing.T) {
	c := watchedCouncil(t)
	victim, others := c.seats[0], []*traitor{c.seats[1].turn(), c.seats[2].turn(), c.seats[3].turn()}
	at := victim.awaitStandstill(others)
	rival := others[0].validBlock(victim, at)
	rival.LastBlockID.Hash = make([]byte, len(rival.LastBlockID.Hash))
	parts, id := partsOf(rival, 0)
	later := &cstypes.RoundState{Height: at.Height, Round: at.Round + 2, Validators: at.Validators} // in which nobody has voted
	for _, h := range others {
		h.vote(later, cmtproto.PrecommitType, id, victim)
	}
	committing := func() bool {
		return victim.engine.latest.Load() != nil && victim.round().Step == cstypes.RoundStepCommit
	}
	c.await("the commit", committing)
	for i := range int(parts.Total()) {
		others[0].send(victim, consensus.DataChannel, &cmtcons.BlockPart{Height: at.Height, Part: *fixture.Must(parts.GetPart(i).ToProto())})
	}
	c.await("it to say that it can't go on", func() bool { return victim.engine.Silent() != "" })
	victim.stop()
	victim.start()
	c.await("the commit again, from its log", committing)
}

func TestAProposalAtWhichTheAppPanicsCostsItsTurn(t *testing.T) {
	c := newCouncil(t, 4)
	var panics atomic.Int32
	for _, s := range c.seats {
		s.wrap = func(app chain.App) chain.App { return panicking{app, &panics} }
	}
	c.start()
	c.await("a turn of builder 3", func() bool { return panics.Load() > 0 })
	c.advance(4, c.seats...)
}

type panicking struct {
	chain.App
	panics *atomic.Int32
}

func (a panicking) Vet(ctx context.Context, p chain.Proposal) error {
	if p.Head.Builder == 3 {
		panic(a.panics.Add(1))
	}
	return a.App.Vet(ctx, p)
}

// Each block has a million empty transactions, pieces of evidence or signatures.
func TestABlockOfEmptyValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	field := func(number byte, value []byte) []byte {
		return append(binary.AppendUvarint([]byte{number<<3 | 2}, uint64(len(value))), value...)
	}
	many := func(number byte) []byte { return bytes.Repeat(field(number, nil), 1<<20) }
	for name, encoded := range map[string][]byte{
		"transactions": slices.Concat(field(1, nil), field(2, many(1)), field(3, nil), field(4, nil)),
		"evidence":     slices.Concat(field(1, nil), field(2, nil), field(3, many(1)), field(4, nil)),
		"signatures":   slices.Concat(field(1, nil), field(2, nil), field(3, nil), field(4, many(4))),
		"commits":      slices.Concat(field(1, nil), field(2, nil), field(3, nil), field(4, nil), field(4, many(4))),
	} {
		parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
		var err error
		used := allocated(func() { err = checkBlock(sm.State{LastValidators: new(types.ValidatorSet)}, parts, parts.GetPart(0)) })
		if err == nil || used > 3*len(encoded) {
			t.Errorf("%d bytes of %s took %d, and gave %v", len(encoded), name, used, err)
		}
	}
}

// One builder that has kept a replaced branch has a quorum's precommits for each of its heights.
func TestTheVotesOfAReplacedBranchHoldNobodyUp(t *testing.T) {
	c := newCouncil(t, 4)
	before := time.UnixMilli(int64(c.now()))
	c.start()
	c.advance(1, c.seats...)
	honest, h := c.seats[:3], c.seats[3].turn()
	turn := h.awaitTurn(honest)
	_, id := partsOf(h.validBlock(honest[0], turn), 0) // which never comes
	for _, s := range c.seats[1:] {
		index, _ := turn.Validators.GetByAddress(s.engine.self)
		vote := &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: turn.Height, Round: turn.Round + 1, BlockID: id.ToProto(),
			Timestamp: before, ValidatorAddress: s.engine.self, ValidatorIndex: index,
		}
		vote.Signature = fixture.Must(s.engine.key.Sign(types.VoteSignBytes(h.verifier.genesis.ChainID, vote)))
		h.send(honest[0], consensus.VoteChannel, &cmtcons.Vote{Vote: vote})
	}
	c.advance(2, honest...)
}
