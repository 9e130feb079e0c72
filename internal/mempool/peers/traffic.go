package peers

import (
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A relay in shards is promised a line with little room beyond its *share*: the proofs of its fan-in, and its shard's rated bodies once.
// Two blocks' pieces may come within one interval, and they take that room. So whatever else it takes from its peers, it makes up for:
// a spare input, a change of inputs, a body that came twice. See journal/a-budget-for-bytes.md.
//
// Invariant: to make up, it goes without one input at most, and a subscriber loses every other proof at most.
// Neither falls on a stranded peer, and no debt outlasts its cause by more than a few ticks.
const (
	// leastShardRate, in items a second, is what the smallest line of a relay in shards is for.
	leastShardRate = 1250
	// Proofs that come about when the tick does may fall on either side of it. So a debt counts from owedFrom proofs, until it is paid. It is mostOwed at most.
	owedFrom, mostOwed = 2, 8
	// A relay sends to its builder too, and stands in for peers that lag.
	sharesOut = 2
)

// A debt is the bytes that have gone one way beyond a budget.
type debt struct {
	bytes int // since the last tick
	owed  int
	due   bool
}

func (d *debt) settle(budget int) {
	d.owed, d.bytes = min(max(d.owed+d.bytes-budget, 0), mostOwed*proof.Size), 0
	d.due = d.owed > owedFrom*proof.Size || d.due && d.owed > proof.Size/2
}

// traffic is a relay's proofs and bodies.
type traffic struct{ in, out debt }

// Settle is for each tick, of a network that is rated for so many items in one. What a relay needs to catch up is not held against it.
func (t *Table) Settle(rated float64, catchingUp bool) {
	if catchingUp || !t.rationsInputs() {
		t.traffic = traffic{}
		return
	}
	items := max(rated/float64(t.g.ShardCount()), leastShardRate*t.cadence.Length().Seconds())
	share := t.g.Inputs()*proof.Size + int(items)*item.TypicalSize
	t.traffic.in.settle(share)
	t.traffic.out.settle(sharesOut * share)
}

// Rationed reports whether a subscriber should go without every other proof. Only one that the layout has as a standby does.
func (p *Peer) Rationed() bool {
	t := p.table
	if !t.traffic.out.due || !p.IsRelay() || p.Beat.Stranded {
		return false
	}
	rank, _ := t.shape.Rank(p.Node, t.self)
	return rank.Detour > 0 || rank.Order >= t.g.Inputs()
}

// freight is the proof and the bodies in a message of the mesh.
func freight(m wire.Message) (bytes int) {
	switch m := m.(type) {
	case *wire.Proof:
		return proof.Size
	case *wire.Offer:
		for _, s := range m.Pushed {
			bytes += len(s.Bodies())
		}
	case *wire.Segments:
		for _, s := range m.Segments {
			bytes += len(s.Bodies())
		}
	}
	return bytes
}
