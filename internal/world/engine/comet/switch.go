package comet

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/cmap"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

// maxMessageBytes holds a block's part with its proof. A thousand messages can be waiting for consensus.
const maxMessageBytes = int(types.BlockPartSizeBytes) + 4<<10

// StreamConfig tunes CometBFT's multiplexer for a few fast links.
func StreamConfig() conn.MConnConfig {
	cfg := conn.DefaultMConnConfig()
	cfg.SendRate, cfg.RecvRate = 100<<20, 100<<20 // the default would take a second over one block
	cfg.MaxPacketMsgPayloadSize = payloadBytes
	cfg.FlushThrottle = 5 * time.Millisecond
	cfg.PingInterval, cfg.PongTimeout = 6*time.Second, 5*time.Second
	return cfg
}

// Channels lists those of a consensus stream.
func Channels() []*conn.ChannelDescriptor {
	return new(consensus.Reactor).GetChannels()
}

// switchboard joins the consensus reactor to the backbone's streams.
//
// CometBFT's own switch cannot be given a dialler, and waits seconds before it
// dials again. The reactor calls five methods of p2p.Switcher and six of
// p2p.Peer; the rest, which serve peer discovery, are left nil.
type switchboard struct {
	p2p.Switcher
	reactor *consensus.Reactor
	peers   *p2p.PeerSet
	budgets []backbone.Budget // by builder, for what it sends
	sent    []backbone.Budget // and for what it is sent
	// admit sees each message as it arrives, and says whether to queue it.
	admit func(from int, message proto.Message) bool

	// joining makes the replacement of a builder's stream atomic.
	joining sync.Mutex
}

func (s *switchboard) Peers() p2p.IPeerSet { return s.peers }

// MarkPeerAsGood has nothing to do: the roster says who the peers are.
func (s *switchboard) MarkPeerAsGood(p2p.Peer) {}

// linked lists the builders with which there is a stream.
func (s *switchboard) linked() (builders []int) {
	for _, p := range s.peers.Copy() {
		builders = append(builders, p.(*peer).builder)
	}
	return builders
}

func (s *switchboard) StopPeerForError(p p2p.Peer, reason any) { p.(*peer).fail(reason) }

func (s *switchboard) BroadcastAsync(e p2p.Envelope) {
	for _, p := range s.peers.Copy() {
		go p.Send(e)
	}
}

func (s *switchboard) TryBroadcast(e p2p.Envelope) {
	for _, p := range s.peers.Copy() {
		p.TrySend(e)
	}
}

// carry runs a stream with a builder until it fails, a newer one replaces it
// or ctx ends, and says which.
func (s *switchboard) carry(ctx context.Context, builder int, stream net.Conn) error {
	defer stream.Close()
	p := &peer{builder: builder, sent: &s.sent[builder], CMap: cmap.NewCMap()}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	defer p.cancel(nil)
	receive := func(channel byte, encoded []byte) { s.receive(p, channel, encoded) }
	channels := Channels()
	for _, channel := range channels {
		channel.RecvMessageCapacity = maxMessageBytes
	}
	p.mux = conn.NewMConnectionWithConfig(meter(p.ctx, stream, &s.budgets[builder]), channels, receive, p.fail, StreamConfig())
	p.mux.SetLogger(s.reactor.Logger)
	s.reactor.InitPeer(p)
	if err := p.mux.Start(); err != nil {
		return err
	}
	defer func() { _ = p.mux.Stop() }() // it stops by itself on an error
	if err := s.join(p); err != nil {
		return err
	}
	for _, routine := range []func(*consensus.Reactor, p2p.Peer, *consensus.PeerState){gossipData, gossipVotes, gossipMajorities} {
		go s.gossip(p, routine)
	}
	sendStep(s.reactor, p)
	<-p.ctx.Done()
	s.leave(p)
	return context.Cause(p.ctx)
}

// gossip runs one of the reactor's loops, which go by what the peer says that it has. A panic there ends only the stream.
func (s *switchboard) gossip(p *peer, routine func(*consensus.Reactor, p2p.Peer, *consensus.PeerState)) {
	var err error
	defer func() { p.cancel(err) }()
	defer survive(&err)
	routine(s.reactor, p, p.Get(types.PeerStateKey).(*consensus.PeerState))
}

func (s *switchboard) join(p *peer) error {
	s.joining.Lock()
	defer s.joining.Unlock()
	if old := s.peers.Get(p.ID()); old != nil {
		old.(*peer).fail("replaced by a newer stream")
		s.peers.Remove(old)
	}
	return s.peers.Add(p)
}

func (s *switchboard) leave(p *peer) {
	s.joining.Lock()
	defer s.joining.Unlock()
	if s.peers.Get(p.ID()) == p2p.Peer(p) {
		s.peers.Remove(p)
	}
}

func (s *switchboard) receive(from *peer, channel byte, encoded []byte) {
	var wrapped cmtcons.Message
	if err := wrapped.Unmarshal(encoded); err != nil {
		from.fail(err)
		return
	}
	message, err := wrapped.Unwrap()
	if size := wrapped.Size(); err == nil && size != len(encoded) {
		err = fmt.Errorf("a message of %d bytes, of which %d mean anything", len(encoded), size)
	}
	if err != nil {
		from.fail(err)
		return
	}
	// While this waits, the stream is not read, and no other builder's is held up.
	wait.For(from.ctx, s.budgets[from.builder].Charge(costOf(message, len(encoded))))
	if from.IsRunning() && s.admit(from.builder, message) {
		s.reactor.Receive(p2p.Envelope{Src: from, ChannelID: channel, Message: message})
	}
}

// costOf counts as a Budget does, beyond the message's packets. Each message takes a turn of the one consensus goroutine, and all but a block's parts may have a signature.
func costOf(message proto.Message, bytes int) int {
	const turnBytes = 2 << 10
	if _, part := message.(*cmtcons.BlockPart); part {
		return turnBytes
	}
	return turnBytes + backbone.CheckedWeight*bytes
}

// unused supplies the methods of p2p.Peer that the reactor never calls. It is
// one level down, so that those of cmap.CMap take precedence.
type unused struct{ p2p.Peer }

// peer is another builder, as the reactor sees it.
type peer struct {
	unused
	*cmap.CMap // where the reactor keeps what it knows of the peer
	builder    int
	sent       *backbone.Budget
	mux        *conn.MConnection
	ctx        context.Context
	cancel     context.CancelCauseFunc
}

func idOf(builder int) p2p.ID { return p2p.ID(strconv.Itoa(builder)) }

func (p *peer) ID() p2p.ID      { return idOf(p.builder) }
func (p *peer) String() string  { return "builder " + string(p.ID()) }
func (p *peer) IsRunning() bool { return p.ctx.Err() == nil }

// GetRemovalFailed is asked by p2p.PeerSet.
func (p *peer) GetRemovalFailed() bool { return false }

// Send is what gossip calls, in a loop, for as long as the builder seems to lack something.
func (p *peer) Send(e p2p.Envelope) bool {
	return p.send(e, func(channel byte, encoded []byte) bool {
		wait.For(p.ctx, p.sent.Charge(packetCost+len(encoded)))
		return p.mux.Send(channel, encoded)
	})
}

func (p *peer) TrySend(e p2p.Envelope) bool { return p.send(e, p.mux.TrySend) }

func (p *peer) send(e p2p.Envelope, enqueue func(channel byte, encoded []byte) bool) bool {
	encoded, err := proto.Marshal(e.Message.(p2p.Wrapper).Wrap())
	return err == nil && enqueue(e.ChannelID, encoded)
}

func (p *peer) fail(reason any) { p.cancel(fmt.Errorf("%v", reason)) }
