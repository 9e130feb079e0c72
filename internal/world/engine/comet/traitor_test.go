package comet

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A traitor is a hostile builder that a test plays by hand: a key and streams, with no engine.
// It looks into the honest builders' round state, which tells it only what they gossip.
type traitor struct {
	*seat
	secret   crypto.PrivKey
	address  types.Address
	received atomic.Int64 // bytes, on its consensus streams
	streams  sync.Map     // a *conn.MConnection for each builder that has dialled it
}

// turn makes a traitor of a running builder. It is dialled, so it reaches only builders with lower numbers.
func (s *seat) turn() *traitor {
	s.stop()
	h := &traitor{seat: s, secret: s.engine.key, address: s.engine.self}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.services = map[string]func(genesis.Node, net.Conn){consensusService: h.accept}
	return h
}

func oneTraitorOfFour(t *testing.T) (c *council, honest []*seat, h *traitor) {
	c = newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	return c, c.seats[:3], c.seats[3].turn()
}

func (h *traitor) accept(from genesis.Node, c net.Conn) {
	var stream *conn.MConnection
	receive := func(channel byte, message []byte) {
		h.received.Add(int64(len(message)))
		// It claims the builder's height, or its turns would not be waited for.
		var m cmtcons.Message
		if channel == consensus.StateChannel && m.Unmarshal(message) == nil && m.GetNewRoundStep().GetHeight() > 1 {
			at := cmtcons.NewRoundStep{Height: m.GetNewRoundStep().Height, Step: uint32(cstypes.RoundStepNewHeight)}
			stream.TrySend(channel, fixture.Must(proto.Marshal(at.Wrap())))
		}
	}
	stream = conn.NewMConnectionWithConfig(c, Channels(), receive, func(any) {}, StreamConfig())
	stream.SetLogger(cmtlog.NewNopLogger())
	_ = stream.Start() // it fails only the second time
	h.streams.Store(from-relays, stream)
}

// stream returns nil while there is none.
func (h *traitor) stream(to *seat) *conn.MConnection {
	if stream, _ := h.streams.Load(to.index); stream != nil && stream.(*conn.MConnection).IsRunning() {
		return stream.(*conn.MConnection)
	}
	return nil
}

// send loses the message if the builder has hung up.
func (h *traitor) send(to *seat, channel byte, m p2p.Wrapper) {
	if stream := h.stream(to); stream != nil {
		stream.Send(channel, fixture.Must(proto.Marshal(m.Wrap())))
	}
}

func (s *seat) round() *cstypes.RoundState { return s.engine.latest.Load().consensus.GetRoundState() }

// awaitTurn returns when all of these builders wait for the traitor's proposal.
func (h *traitor) awaitTurn(honest []*seat) (turn *cstypes.RoundState) {
	h.t.Helper()
	h.await("the traitor's turn", func() bool {
		turn = honest[0].round()
		return !slices.ContainsFunc(honest, func(s *seat) bool {
			r := s.round()
			return h.stream(s) == nil || r.Height != turn.Height || r.Round != turn.Round ||
				r.Step != cstypes.RoundStepPropose || !bytes.Equal(r.Validators.Proposer.Address, h.address)
		})
	})
	return turn
}

// awaitStandstill is for a builder that has too few others left. It returns once it has streams with the traitors, and has had time to vote.
func (s *seat) awaitStandstill(traitors []*traitor) (at *cstypes.RoundState) {
	s.t.Helper()
	s.await("it to stand still", func() bool {
		before := s.round()
		time.Sleep(chain.ProposeTimeout(s.Genesis, int(before.Round)))
		at = s.round()
		return at.Height == before.Height && at.Round == before.Round && at.Step == before.Step && at.Step > cstypes.RoundStepPropose &&
			!slices.ContainsFunc(traitors, func(h *traitor) bool { return h.stream(s) == nil })
	})
	return at
}

// validBlock has an empty batch, for which a builder in that state would vote.
func (h *traitor) validBlock(like *seat, turn *cstypes.RoundState) *types.Block {
	return h.blockOf(like, turn, 0)
}

// blockOf has a batch of some segments, which was sealed so long ago.
func (h *traitor) blockOf(like *seat, turn *cstypes.RoundState, age time.Duration, segments ...*set.Segment) *types.Block {
	a := h.prove(segments...)
	input := a.Input()
	a.Cutoff = a.Cutoff.Add(-age)
	a.Proof = fixture.Must(h.Prover.Fold(proof.Fold{Inputs: []proof.Input{input}, Output: a.Set, Cutoff: a.Cutoff}))
	var ledger chain.Ledger
	ledger.Apply(like.validator.Tip().Head, new(batch.Batch))
	draft := fixture.Must(ledger.Draft(h.ID, chain.LimitsOf(h.Genesis), h.index, a))
	state := like.engine.latest.Load().consensus.GetState()
	last := turn.LastCommit.MakeExtendedCommit(state.ConsensusParams.ABCI).ToCommit()
	return fixture.Must(state.MakeBlock(turn.Height, types.ToTxs(EncodeBlock(&draft.Block)), last, nil, h.address))
}

// partsOf encodes a block. Any padding goes in a field that protobuf skips.
func partsOf(block *types.Block, padding int) (*types.PartSet, types.BlockID) {
	hash := block.Hash() // which completes the header
	encoded := fixture.Must(fixture.Must(block.ToProto()).Marshal())
	if padding > 0 {
		encoded = append(binary.AppendUvarint(append(encoded, 15<<3|2), uint64(padding)), make([]byte, padding)...)
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	return parts, types.BlockID{Hash: hash, PartSetHeader: parts.Header()}
}

func (h *traitor) propose(turn *cstypes.RoundState, parts *types.PartSet, id types.BlockID, to ...*seat) {
	p := types.NewProposal(turn.Height, turn.Round, -1, id).ToProto()
	p.Signature = fixture.Must(h.secret.Sign(types.ProposalSignBytes(h.verifier.genesis.ChainID, p)))
	for _, s := range to {
		h.send(s, consensus.DataChannel, &cmtcons.Proposal{Proposal: *p})
	}
	for i := range int(parts.Total()) {
		for _, s := range to {
			h.send(s, consensus.DataChannel, &cmtcons.BlockPart{Height: turn.Height, Round: turn.Round, Part: *fixture.Must(parts.GetPart(i).ToProto())})
		}
	}
}

func (h *traitor) vote(turn *cstypes.RoundState, kind cmtproto.SignedMsgType, id types.BlockID, to ...*seat) {
	h.cast(h.ballot(turn, kind, id), to...)
}

// ballot is a vote that is not signed yet.
func (h *traitor) ballot(turn *cstypes.RoundState, kind cmtproto.SignedMsgType, id types.BlockID) *cmtproto.Vote {
	index, _ := turn.Validators.GetByAddress(h.address)
	return &cmtproto.Vote{
		Type: kind, Height: turn.Height, Round: turn.Round, BlockID: id.ToProto(),
		Timestamp: time.UnixMilli(int64(h.now())).Add(time.Minute), ValidatorAddress: h.address, ValidatorIndex: index,
	}
}

func (h *traitor) cast(vote *cmtproto.Vote, to ...*seat) {
	vote.Signature = fixture.Must(h.secret.Sign(types.VoteSignBytes(h.verifier.genesis.ChainID, vote)))
	for _, s := range to {
		h.send(s, consensus.VoteChannel, &cmtcons.Vote{Vote: vote})
	}
}

// testifies has the traitor answer each builder that asks for its testimony.
func (h *traitor) testifies(answer func(asker *seat) []byte) {
	h.Handle(witnessService, func(from genesis.Node, c net.Conn) {
		defer c.Close()
		const header, height = 5, 8
		if _, err := io.ReadFull(c, make([]byte, header+height)); err == nil {
			reply := answer(h.seats[from-relays])
			_, _ = c.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(reply))))
			_, _ = c.Write(reply)
			_, _ = c.Read(make([]byte, 1)) // the asker hangs up first
		}
	})
}
