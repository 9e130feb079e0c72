package outbox_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
)

// quiet is a busy network with a quiet mesh, and the proofs that its relays have lately sent.
type quiet struct {
	*stage.Stage
	items  int
	drop   func(from genesis.Node, send core.Send) bool
	proofs map[genesis.Node]map[genesis.Node]int // from, to
}

const quietRelays = 2 * 12

func newQuiet() *quiet {
	n := fixture.NewChain(quietRelays, 3, 0)
	n.Genesis.Shards, n.Genesis.FanIn, n.Genesis.QuietMesh = 2, fanIn, true
	q := &quiet{Stage: stage.New(n), drop: func(genesis.Node, core.Send) bool { return false }}
	q.Intercept = func(from int, effect core.Effect) core.Effect {
		send, ok := effect.(core.Send)
		if ok && q.drop(from, send) {
			return nil
		}
		if ok && from < quietRelays && send.Message.Kind() == wire.KindProof {
			q.proofs[from][send.Peer]++
		}
		return effect
	}
	q.load(14)
	return q
}

// load gives every relay an item in each of some ticks.
func (q *quiet) load(ticks int) {
	q.proofs = map[genesis.Node]map[genesis.Node]int{}
	for relay := range quietRelays {
		q.proofs[relay] = map[genesis.Node]int{}
	}
	for range ticks {
		for relay := range quietRelays {
			q.items++
			q.Submit(relay, q.Body(q.items))
		}
		q.Ticks(1)
	}
}

// gave reports whether a relay has given each of its subscribers so many proofs.
func (q *quiet) gave(relay genesis.Node, proofs int) bool {
	return !slices.ContainsFunc(q.Relay(relay).Mesh().Peers().Linked(), func(p *peers.Peer) bool {
		return p.IsRelay() && p.Beat.Subscribed && q.proofs[relay][p.Node] != proofs
	})
}

func (q *quiet) inputs(relay genesis.Node) (inputs []genesis.Node) {
	for _, p := range q.Relay(relay).Mesh().Peers().Linked() {
		if p.IsRelay() && p.Subscribed {
			inputs = append(inputs, p.Node)
		}
	}
	return inputs
}

func TestInAQuietMeshPeersTakeTurnsAndTheBuilderHasEveryProof(t *testing.T) {
	q := newQuiet()
	q.load(2 * fanIn)
	for relay := range quietRelays {
		if home := overlay.NewLayout(q.Genesis).Home(relay); !q.gave(relay, 2) || q.proofs[relay][home] != 2*fanIn || len(q.inputs(relay)) != fanIn {
			t.Errorf("relay %d takes proofs from %v, and in %d ticks sent %v", relay, q.inputs(relay), 2*fanIn, q.proofs[relay])
		}
	}
}

func TestALargeSegmentGoesToEveryPeerAtOnce(t *testing.T) {
	q := newQuiet()
	for range 3 { // its first closing is within a tick
		for range 32 {
			q.items++
			q.Submit(0, q.Body(q.items))
		}
		q.load(1)
	}
	if !q.gave(0, 1) || q.gave(1, 1) {
		t.Errorf("in a tick, the busy relay sent %v, and another %v", q.proofs[0], q.proofs[1])
	}
}

func TestALateSegmentEndsTheQuietOfItsRelayAndItsPeersForAWhile(t *testing.T) {
	q := newQuiet()
	q.drop = func(_ genesis.Node, send core.Send) bool {
		return send.Peer == 0 && send.Message.Kind() == wire.KindVouchers
	}
	q.load(3) // the first closes, and is late
	q.load(1)
	for relay := range quietRelays {
		near, far := relay == 0 || q.Relay(0).Mesh().Peers().Find(relay) != nil, q.Genesis.Seat(relay).Shard != q.Genesis.Seat(0).Shard
		if loud := q.gave(relay, 1); near && !loud || far && loud {
			t.Errorf("in a tick, relay %d sent %v", relay, q.proofs[relay])
		}
	}
	q.drop = func(genesis.Node, core.Send) bool { return false }
	q.load(24)
	if q.load(fanIn); !q.gave(0, 1) {
		t.Errorf("long after, it sent %v in %d ticks", q.proofs[0], fanIn)
	}
}

func TestInAQuietMeshAnInputThatWithholdsGetsAStandIn(t *testing.T) {
	q := newQuiet()
	before := q.inputs(0)
	q.drop = func(from genesis.Node, send core.Send) bool {
		kind := send.Message.Kind()
		return from == before[0] && send.Peer == 0 && (kind == wire.KindOffer || kind == wire.KindProof)
	}
	q.load(14)
	if now := q.inputs(0); !slices.ContainsFunc(now, func(n genesis.Node) bool { return !slices.Contains(before, n) }) {
		t.Errorf("it took proofs from %v, and now from %v", before, now)
	}
}
