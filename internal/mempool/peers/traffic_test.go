package peers_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A shard at full size has shardItems in a tick.
const shardItems, tenSeconds = 625, 20

// bodies is an answer of nearly so many bytes.
func bodies(bytes int) (*wire.Segments, int) {
	s := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, 0, fixture.NewNetwork(1, "free").Body(0)))
	n := bytes / len(s.Bodies())
	return &wire.Segments{Segments: slices.Repeat([]*set.Segment{s}, n)}, n * len(s.Bodies())
}

// take plays a tick in which each input sends a proof, and one of them some bodies. It returns the bytes.
func (n *node) take(ofBodies int, catchingUp bool) int {
	answer, bytes := bodies(ofBodies)
	_ = n.Find(n.inputs()[0]).Hear(answer)
	for _, input := range n.inputs() {
		_ = n.Find(input).Hear(&wire.Proof{})
		bytes += proof.Size
	}
	n.Settle(2*shardItems, catchingUp)
	n.pass(set.DefaultTick)
	return bytes
}

func TestARelayLeavesRoomForTwoBlocksPiecesWhateverItsPeersAdd(t *testing.T) {
	const bound, pieces = 19_000_000, 3_300_000
	for _, laggards := range []int{0, 1} { // beside two it keeps two sound inputs, whatever that costs
		n := newNode()
		usual := n.inputs()
		var ticks []int
		for range 10 * tenSeconds {
			for _, node := range usual[:laggards] {
				n.beat(n.Find(node), &wire.Beat{Wanted: true, Hurry: 1})
				n.Find(node).Judge(true, false)
			}
			ticks = append(ticks, n.take(shardItems*item.TypicalSize*3/2, false)) // half of the bodies come twice
			if inputs := n.inputs(); len(inputs) < genesis.Rings-1 || slices.ContainsFunc(usual[:laggards], func(node genesis.Node) bool { return !slices.Contains(inputs, node) }) {
				t.Fatalf("its inputs are %v, and %v are in a hurry", inputs, usual[:laggards])
			}
			sum := pieces
			for _, bytes := range ticks[max(0, len(ticks)-tenSeconds):] {
				sum += bytes
			}
			if sum > bound {
				t.Fatalf("beside %d laggards it took %d bytes in the 10 s up to tick %d", laggards, sum, len(ticks))
			}
		}
	}
}

func TestARelayKeepsItsFanInAtTheRatedLoadAndWhileItCatchesUp(t *testing.T) {
	n := newNode()
	usual := n.inputs()
	for tick := range 10 * tenSeconds {
		if tick < tenSeconds {
			n.take(4<<20, true)
		} else {
			n.take(shardItems*item.TypicalSize*(tick%2*2), false) // in lumps
		}
		if !slices.Equal(n.inputs(), usual) {
			t.Fatalf("in tick %d its inputs are %v, and not %v", tick, n.inputs(), usual)
		}
	}
}

func TestNoBurstCostsARelayAnInputForLong(t *testing.T) {
	n := newNode()
	usual := n.inputs()
	if n.take(32<<20, false); len(n.inputs()) != len(usual)-1 {
		t.Fatalf("after a burst its inputs are %v", n.inputs())
	}
	for range 8 {
		n.take(shardItems*item.TypicalSize, false)
	}
	if !slices.Equal(n.inputs(), usual) {
		t.Errorf("its inputs are still %v, and not %v", n.inputs(), usual)
	}
}

func TestARelayThatAllItsPeersTakeRationsOnlyItsStandbys(t *testing.T) {
	n := newNode()
	rationed := func() (nodes []*peers.Peer) {
		return slices.DeleteFunc(slices.Clone(n.Linked()), func(p *peers.Peer) bool { return !p.Rationed() })
	}
	send := func(ofBodies int) {
		for range tenSeconds {
			answer, _ := bodies(ofBodies)
			n.Linked()[0].Send(answer)
			for _, p := range n.Linked() {
				p.Send(&wire.Proof{})
			}
			n.Settle(2*shardItems, false)
			n.pass(set.DefaultTick)
		}
	}
	if send(0); len(rationed()) > 0 {
		t.Fatalf("%d peers are rationed, though it is within its budget", len(rationed()))
	}
	send(3 * shardItems * item.TypicalSize)
	standbys := rationed()
	if len(standbys) != genesis.Rings {
		t.Fatalf("%d peers are rationed, and it has %d standbys", len(standbys), genesis.Rings)
	}
	if n.beat(standbys[0], &wire.Beat{Wanted: true, Stranded: true}); standbys[0].Rationed() {
		t.Error("a stranded peer is rationed")
	}
}
