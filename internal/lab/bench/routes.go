package bench

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// The rated network's round trips, and its fold with the rated prover.
	leastRoundTrip, mostRoundTrip = 20 * time.Millisecond, 200 * time.Millisecond
	foldTime                      = 65 * time.Millisecond
)

// routes is a timing model of the real overlay: it says at which of its ticks a
// relay first holds each origin's segment. Phases are fixed, so every segment of
// an origin takes the same route.
type routes struct {
	genesis *genesis.Genesis
	peers   [][]genesis.Node
	inputs  [][]genesis.Node // the relays among them whose proofs a node takes
	phases  []time.Duration
}

func newRoutes(g *genesis.Genesis) *routes {
	r, layout := &routes{genesis: g}, overlay.NewLayout(g)
	for n := range g.Nodes() {
		r.peers = append(r.peers, layout.Peers(n))
		r.inputs = append(r.inputs, inputs(g, layout, n, r.peers[n]))
		r.phases = append(r.phases, overlay.Phase(g, n))
	}
	return r
}

func inputs(g *genesis.Genesis, layout *overlay.Layout, self genesis.Node, peers []genesis.Node) []genesis.Node {
	relays := slices.DeleteFunc(slices.Clone(peers), func(n genesis.Node) bool { return !g.IsRelay(n) })
	if !g.IsRelay(self) || len(relays) <= g.Inputs() {
		return relays
	}
	rank := func(n genesis.Node) overlay.Rank {
		r, _ := layout.Rank(self, n)
		return r
	}
	slices.SortFunc(relays, func(a, b genesis.Node) int { return rank(a).Compare(rank(b)) })
	return relays[:g.Inputs()]
}

// vouchersBy lists the relays whose vouchers a node passes on.
func (r *routes) vouchersBy(n genesis.Node) (relays set.Bitmap) {
	for _, peer := range r.peers[n] {
		if !r.genesis.IsRelay(peer) {
			continue
		}
		if relays.Add(peer); !r.genesis.IsRelay(n) {
			relays = relays.Or(r.vouchersBy(peer))
		}
	}
	return relays
}

// shards lists those whose segments a node holds.
func shards(g *genesis.Genesis, n genesis.Node) (held []int) {
	for shard := range g.ShardCount() {
		if !g.IsRelay(n) || g.Seat(n).Shard == shard {
			held = append(held, shard)
		}
	}
	return held
}

func roundTrip(a, b genesis.Node) time.Duration {
	pair := rand.New(rand.NewPCG(uint64(min(a, b)), uint64(max(a, b))))
	return leastRoundTrip + time.Duration(pair.Int64N(int64(mostRoundTrip-leastRoundTrip))).Truncate(time.Millisecond)
}

// hop is the time from a relay's tick to the first tick of a peer by which that
// peer has both the proof and the bodies that it pulled.
func (r *routes) hop(from, to genesis.Node) time.Duration {
	rtt := roundTrip(from, to)
	ready := max(foldTime+rtt/2, 3*rtt/2)
	wait := (r.phases[to] - r.phases[from] - ready) % set.DefaultTick
	return ready + (wait+set.DefaultTick)%set.DefaultTick
}

// A route is how one origin's segments reach one node.
type route struct {
	took    time.Duration // from the origin's tick to the node's
	lastHop genesis.Node  // the peer that it gets them from
}

// to returns the quickest route to a node from each relay that has one, by Dijkstra's method.
func (r *routes) to(node genesis.Node) []route {
	best, settled := make([]route, len(r.peers)), make([]bool, len(r.peers))
	for open := (&frontier{{node: node, route: route{lastHop: node}}}); open.Len() > 0; {
		at := heap.Pop(open).(reached)
		if settled[at.node] {
			continue
		}
		best[at.node], settled[at.node] = at.route, true
		for _, peer := range r.inputs[at.node] {
			if settled[peer] {
				continue
			}
			next := reached{peer, route{at.took + r.hop(peer, at.node), at.lastHop}}
			if at.node == node {
				next.lastHop = peer
			}
			heap.Push(open, next)
		}
	}
	return best[:len(r.genesis.Relays)]
}

type reached struct {
	node genesis.Node
	route
}

// frontier implements heap.Interface.
type frontier []reached

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].took < f[j].took }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(x any)        { *f = append(*f, x.(reached)) }
func (f *frontier) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}
