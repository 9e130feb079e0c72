// Package bequest passes items on from a node that can't have them included to a relay that can, its heir.
//
// No batch takes a segment whose key had been removed, and few builders have one whose name a batch has given to another.
// Only a relay with a seat can put the items in a new segment, which is to salvage them (package relay).
//
// Invariant: an heir promises nothing. The giver has the items on its disk, and goes on offering them. A builder with a seat
// sees what comes of that, so it tries one heir after another until it has them again (HeirAt). A removed node can't, and keeps a Will.
package bequest

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// TurnTicks is how long one relay of each shard is the builders' heir.
	TurnTicks = 12
	// bequestBytes is the most that one has in bodies and stubs, beyond its first segment.
	bequestBytes = 1 << 20
	// stubBytes is the most that a name and a digest take.
	stubBytes = 48
)

// MaxBytes bounds an encoded one: its bodies and stubs, a proof, and heads and names for over an hour of rows.
func MaxBytes(g *genesis.Genesis) int {
	return bequestBytes + g.SegmentCeiling()*item.MaxSize + len(g.Relays)*stubBytes + g.ProofSizes().Most + 1<<20
}

// A Bequest is an aggregate with some rows of one shard open. It hands on the segments in those that are whole.
type Bequest struct {
	proof.Input
	// Until is the tick from which the heir should begin no segment, since the rest will go to another; or 0.
	Until set.Tick
}

// An Offer is an effect: try once to give a relay a bequest. No event follows.
type Offer struct {
	Heir genesis.Node
	Bequest
}

// HeirAt returns a shard's heir in the turn that has some tick, unless no relay there has a seat.
// All builders choose alike, so that an item which many of them hold is salvaged once. Each relay has a turn before any has another.
func HeirAt(g *genesis.Genesis, seats *roster.Roster, shard int, tick set.Tick) (_ genesis.Node, ok bool) {
	var seated []genesis.Node
	for origin := range g.ShardSize(shard) {
		relay := g.RelayAt(genesis.Seat{Shard: shard, Origin: origin})
		if holder := seats.Latest(relay); !holder.Vacant() {
			seated = append(seated, relay)
		}
	}
	if seated == nil {
		return 0, false
	}
	const stride = 1_000_003 // a prime, so that no run of dead or hostile seats has many turns in a row
	return seated[uint64(tick/TurnTicks)*stride%uint64(len(seated))], true
}

// Fair sorts segments so that their origins share whatever room there is: each origin's in their order, and first those of the one that has had least.
func Fair(segments []*set.Segment) {
	places, taken := make(map[*set.Segment]int, len(segments)), map[int]int{}
	for _, s := range segments {
		taken[s.Name().Origin] += s.Len()
		places[s] = taken[s.Name().Origin]
	}
	slices.SortStableFunc(segments, func(a, b *set.Segment) int { return cmp.Compare(places[a], places[b]) })
}

// Segments lists those that it hands on.
func (b Bequest) Segments() []*set.Segment {
	return slices.DeleteFunc(slices.Collect(b.Open.Segments()), (*set.Segment).IsStub)
}

// Bytes encodes a bequest.
func (b Bequest) Bytes() []byte {
	w := codec.AppendTo(nil)
	w.Int(int64(b.Until))
	w.Opening(codec.Opening{Cutoff: b.Cutoff, Heads: b.Heads, Cells: slices.Collect(b.Open.Segments())})
	w.Proof(b.Proof)
	return w.Buffer()
}

// Open decodes a bequest, and checks that it opens only rows of one shard, under a valid proof.
func Open(encoded []byte, shard int, system proof.System) (b Bequest, _ error) {
	r := codec.NewReader(encoded)
	b.Until = set.Tick(r.Int())
	b.Input = r.Opening()
	b.Proof = r.Proof()
	if err := r.Finish(); err != nil {
		return Bequest{}, err
	}
	if slices.ContainsFunc(b.Open.Rows(), func(r *set.Row) bool { return r.ID().Shard != shard }) {
		return Bequest{}, errors.New("a row is not the shard's")
	}
	return b, system.Verify(b.Statement(), b.Proof)
}
