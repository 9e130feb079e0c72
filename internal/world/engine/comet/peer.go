package comet

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/cmap"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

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

	outbox   outbox
	echoes   echoes
	holds    atomic.Pointer[holding] // the latest that it has told of, or nil
	dealt    atomic.Pointer[stripe]  // the latest that it has given this builder, or nil
	asked    bell
	gossiped atomic.Int64 // how many proposals, parts and votes it has been sent
}

func idOf(builder int) p2p.ID { return p2p.ID(strconv.Itoa(builder)) }

func (p *peer) ID() p2p.ID      { return idOf(p.builder) }
func (p *peer) String() string  { return "builder " + string(p.ID()) }
func (p *peer) IsRunning() bool { return p.ctx.Err() == nil }

// GetRemovalFailed is asked by p2p.PeerSet.
func (p *peer) GetRemovalFailed() bool { return false }

// Send is what gossip calls, in a loop, for as long as the builder seems to lack something.
func (p *peer) Send(e p2p.Envelope) bool {
	if e.ChannelID != consensus.StateChannel {
		p.gossiped.Add(1)
	}
	return p.send(e, p.sendBytes)
}

func (p *peer) sendBytes(channel byte, encoded []byte) bool {
	p.pay(p.sent, packetCost+len(encoded))
	return p.mux.Send(channel, encoded)
}

// pay waits if a builder has had its share.
func (p *peer) pay(budget *backbone.Budget, cost int) {
	if owed := budget.Charge(cost); owed > 0 {
		wait.For(p.ctx, owed)
	}
}

func (p *peer) TrySend(e p2p.Envelope) bool { return p.send(e, p.mux.TrySend) }

func (p *peer) send(e p2p.Envelope, enqueue func(channel byte, encoded []byte) bool) bool {
	encoded, err := proto.Marshal(e.Message.(p2p.Wrapper).Wrap())
	return err == nil && enqueue(e.ChannelID, encoded)
}

func (p *peer) fail(reason any) { p.cancel(fmt.Errorf("%v", reason)) }

func (p *peer) state() *consensus.PeerState { return p.Get(types.PeerStateKey).(*consensus.PeerState) }

// guard runs a loop that goes by what the peer says that it has. A panic there ends only the stream.
func (p *peer) guard(loop func()) {
	var err error
	defer func() {
		if err != nil {
			p.cancel(err)
		}
	}()
	defer survive(&err)
	loop()
}

// A bell wakes one goroutine, once for any number of rings.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// await reports false if ctx ends first.
func (b bell) await(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
