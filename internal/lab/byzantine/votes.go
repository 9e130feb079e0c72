package byzantine

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
)

// forgedVotes go with each true one, when it pesters. Each costs a check of a signature.
const forgedVotes = 32

// A stream is the middle of a consensus stream. Only what the engine sends is looked at.
type stream struct {
	*Builder
	peer    genesis.Node
	chainID string
	out     *conn.MConnection

	// The engine's own proposal is held until all of its block has come.
	held  *cmtproto.Proposal
	parts *types.PartSet
	shown *cmtproto.Proposal // the latest, as this peer had it
}

// intercept returns the end of a stream that the engine is to have.
func (b *Builder) intercept(peer genesis.Node, outer net.Conn) net.Conn {
	if habits[b.Kind]&(equivocates|pesters) == 0 {
		return outer
	}
	engine, inner := net.Pipe()
	s := &stream{Builder: b, peer: peer, chainID: "tidewater-" + b.Genesis.Network().String()}
	var in *conn.MConnection
	end := sync.OnceFunc(func() {
		_, _ = in.Stop(), s.out.Stop() // one has stopped by itself
		_, _ = inner.Close(), outer.Close()
	})
	failed, channels := func(any) { go end() }, comet.Channels
	in = conn.NewMConnectionWithConfig(inner, channels(), s.pass, failed, comet.StreamConfig())
	s.out = conn.NewMConnectionWithConfig(outer, channels(), func(channel byte, m []byte) { in.Send(channel, bytes.Clone(m)) }, failed, comet.StreamConfig())
	for _, c := range []*conn.MConnection{in, s.out} {
		c.SetLogger(log.NewNopLogger())
		_ = c.Start() // only a second start fails
	}
	return engine
}

func (s *stream) send(channel byte, m p2p.Wrapper) {
	encoded, _ := proto.Marshal(m.Wrap())
	s.out.Send(channel, encoded)
}

func (s *stream) pass(channel byte, encoded []byte) {
	var m cmtcons.Message
	_ = m.Unmarshal(encoded) // it is the engine's
	proposal, part, vote := m.GetProposal(), m.GetBlockPart(), m.GetVote().GetVote()
	own := vote != nil && bytes.Equal(vote.ValidatorAddress, s.key.PubKey().Address())
	if own && s.has(pesters) {
		s.forge(*vote)
	}
	switch {
	case proposal != nil && s.has(equivocates) && s.proposed(&proposal.Proposal):
		header, _ := types.PartSetHeaderFromProto(&proposal.Proposal.BlockID.PartSetHeader)
		s.held, s.parts = &proposal.Proposal, types.NewPartSetFromHeader(*header)
	case part != nil && s.held != nil && part.Height == s.held.Height && part.Round == s.held.Round:
		s.collect(&part.Part)
	case own && s.has(equivocates):
		s.waver(*vote)
	default:
		s.out.Send(channel, bytes.Clone(encoded))
	}
}

func (s *stream) proposed(p *cmtproto.Proposal) bool {
	return s.key.PubKey().VerifySignature(types.ProposalSignBytes(s.chainID, p), p.Signature)
}

// collect sends the proposal once its block is whole. Half of the builders get the rival in its place, and which half changes with each height.
func (s *stream) collect(encoded *cmtproto.Part) {
	part, _ := types.PartFromProto(encoded)
	if _, _ = s.parts.AddPart(part); !s.parts.IsComplete() {
		return
	}
	p, parts := *s.held, s.parts
	if _, _, rival := s.blocks(); rival != nil && int64(rival.Head.Height) == p.Height && (s.peer+int(p.Height))%2 == 0 {
		parts, p.BlockID = withBatch(parts, rival)
		p.PolRound = -1
		p.Signature, _ = s.key.Sign(types.ProposalSignBytes(s.chainID, &p))
	}
	s.held, s.shown = nil, &p
	s.send(consensus.DataChannel, &cmtcons.Proposal{Proposal: p})
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto()
		s.send(consensus.DataChannel, &cmtcons.BlockPart{Height: p.Height, Round: p.Round, Part: *part})
	}
}

// withBatch returns one of the engine's blocks, with another batch in it.
func withBatch(parts *types.PartSet, other *chain.Block) (*types.PartSet, cmtproto.BlockID) {
	encoded, _ := io.ReadAll(parts.GetReader())
	var message cmtproto.Block
	_ = message.Unmarshal(encoded)
	block, _ := types.BlockFromProto(&message)
	block.Data, block.DataHash = types.Data{Txs: types.ToTxs(comet.EncodeBlock(other))}, nil
	id := types.BlockID{Hash: block.Hash()} // which fills the header in again
	parts, _ = block.MakePartSet(types.BlockPartSizeBytes)
	id.PartSetHeader = parts.Header()
	return parts, id.ToProto()
}

// waver votes for whichever of its own blocks this peer was shown. On the blocks of others, each peer gets a vote of its own.
func (s *stream) waver(vote cmtproto.Vote) {
	if p := s.shown; p != nil && p.Height == vote.Height && p.Round == vote.Round {
		vote.BlockID = p.BlockID
		s.cast(vote)
		vote.Type = cmtproto.PrecommitType // without waiting for a quorum's prevotes
		s.cast(vote)
		return
	}
	switch rand.IntN(6) {
	case 0:
		return
	case 1:
		vote.BlockID = cmtproto.BlockID{}
	case 2:
		nothing := bytes.Repeat([]byte{byte(s.peer)}, 32)
		vote.BlockID = cmtproto.BlockID{Hash: nothing, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: nothing}}
	case 3:
		vote.Round += 1 << rand.IntN(30)
	case 4: // the next block's header takes its time from the precommits
		vote.Timestamp = vote.Timestamp.Add(time.Duration(rand.IntN(3)-1) * 10_000 * time.Hour)
	}
	s.cast(vote)
}

func (s *stream) cast(vote cmtproto.Vote) {
	vote.Signature, _ = s.key.Sign(types.VoteSignBytes(s.chainID, &vote))
	s.send(consensus.VoteChannel, &cmtcons.Vote{Vote: &vote})
}

// forge sends votes for no block, which their signature is not for.
func (s *stream) forge(vote cmtproto.Vote) {
	vote.BlockID, vote.Timestamp = cmtproto.BlockID{}, vote.Timestamp.Add(time.Second)
	for range forgedVotes {
		s.send(consensus.VoteChannel, &cmtcons.Vote{Vote: &vote})
	}
}
