package comet

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

func TestAFloodOfVotesIsPacedAndHoldsUpNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const builders, span = 40, time.Minute
		admitted := make([]int, builders)
		board := &switchboard{
			budgets: backbone.New(&genesis.Genesis{Builders: make([]genesis.Member, builders)}, 0, nil).Budgets(),
			admit:   func(from int, _ proto.Message) bool { admitted[from]++; return false },
		}
		vote := fixture.Must(proto.Marshal((&cmtcons.Vote{Vote: &cmtproto.Vote{Signature: make([]byte, 3309)}}).Wrap()))
		for end := time.Now().Add(span); time.Now().Before(end) && admitted[1] < 1e6; {
			board.receive(&peer{builder: 1, ctx: t.Context()}, 0, vote) // each on a new stream
		}
		if perS := admitted[1] / int(span.Seconds()); perS > 150 {
			t.Errorf("it had %d votes a second checked", perS)
		}
		began := time.Now()
		for range 2 * builders {
			board.receive(&peer{builder: 2, ctx: t.Context()}, 0, vote)
		}
		if waited := time.Since(began); waited > 0 || admitted[2] != 2*builders {
			t.Errorf("%d of a round's votes came, after %v", admitted[2], waited)
		}
	})
}

// endless is a stream that repeats some bytes.
type endless struct {
	net.Conn
	unit []byte
	at   int
}

func (e *endless) Read(p []byte) (int, error) {
	n := copy(p, e.unit[e.at:])
	e.at = (e.at + n) % len(e.unit)
	return n, nil
}

func TestPingsAreWithinABuildersShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const builders, pings = 40, 1000
		budgets := backbone.New(&genesis.Genesis{Builders: make([]genesis.Member, builders)}, 0, nil).Budgets()
		ping, began := []byte{2, 1<<3 | 2, 0}, time.Now()
		fixture.Must(io.CopyN(io.Discard, meter(t.Context(), &endless{unit: ping}, &budgets[1]), int64(pings*len(ping))))
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("%d pings were read in %v", pings, took)
		}
		stuffed := append([]byte{100}, bytes.Repeat(ping[1:], 50)...)
		if _, err := meter(t.Context(), &endless{unit: stuffed}, &budgets[2]).Read(make([]byte, 1)); err == nil {
			t.Error("fifty pings were read as one packet")
		}
	})
}

// The traitor says that there is one validator. A builder then can't note that it has sent another's vote, and sends it again at once.
func TestGossipIsWithinABuildersShare(t *testing.T) {
	c := newCouncil(t, 4)
	c.seats[0].tune = func(e *Engine) { // a share among so many is far less than any machine can send
		e.sent = backbone.New(&genesis.Genesis{Builders: make([]genesis.Member, 128)}, 0, nil).Budgets()
	}
	const bytesPerS, savedForS = 1 << 20, 2
	c.start()
	c.advance(1, c.seats...)
	c.seats[1].stop()
	c.seats[2].stop()
	victim, h := c.seats[0], c.seats[3].turn()
	at, hash := victim.awaitStandstill([]*traitor{h}), make([]byte, 32)
	if index, _ := at.Validators.GetByAddress(h.address); at.Votes.Prevotes(at.Round).GetByIndex(index) == nil {
		h.vote(at, cmtproto.PrevoteType, types.BlockID{}, victim) // of two votes, one is not the first validator's
	}
	id := cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	const round = 100
	before, began := h.received.Load(), time.Now()
	c.await("four seconds' share", func() bool {
		h.send(victim, consensus.StateChannel, &cmtcons.NewRoundStep{Height: at.Height, Round: round, Step: uint32(cstypes.RoundStepPropose)})
		h.send(victim, consensus.DataChannel, &cmtcons.Proposal{Proposal: cmtproto.Proposal{
			Type: cmtproto.ProposalType, Height: at.Height, Round: round, PolRound: at.Round, BlockID: id, Signature: hash,
		}})
		h.send(victim, consensus.DataChannel, &cmtcons.ProposalPOL{Height: at.Height, ProposalPolRound: at.Round, ProposalPol: cmtbits.BitArray{Bits: 1, Elems: []uint64{0}}})
		return h.received.Load()-before > (2+savedForS)*bytesPerS
	})
	if took := time.Since(began); took < 3*time.Second/2 {
		t.Errorf("it was sent %d bytes in %v", h.received.Load()-before, took)
	}
}

func TestTheChainGoesOnWithABuilderThatNobodyCanDial(t *testing.T) {
	c := newCouncil(t, 2)
	c.start()
	c.advance(1, c.seats...)
	last := c.seats[1]
	last.stop()
	c.mu.Lock()
	last.astray = true
	c.mu.Unlock()
	last.start()
	c.advance(3, c.seats...)
}
