package builder

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

// Origin 0 is honest, and its segments come in any order. Origin 1 links to anything. The blocks are full.
func TestLinksFailNoProposalAndKeepEachOriginInOrder(t *testing.T) {
	const rows = 12
	network := fixture.NewChain(2, 1, time.Second)
	tick := network.Genesis.Tick()
	rapid.Check(t, func(t *rapid.T) {
		var waiting []pending
		add := func(name set.Name, links ...set.Link) {
			waiting = append(waiting, pending{Segment: fixture.Must(set.NewSegment(name, 0, network.Body(len(waiting)), links...))})
		}
		add(set.Name{Tick: fixture.Tick - rows})
		for row := fixture.Tick - rows + 1; row < fixture.Tick; row++ {
			add(set.Name{Tick: row}, set.NewLink(row, row-1, fixture.Now.Add(time.Minute), tick))
			add(set.Name{Tick: row, Origin: 1}, set.Link{rapid.ByteMax(rows).Draw(t, "ticks"), rapid.Byte().Draw(t, "time")})
		}
		waiting = rapid.Permutation(waiting).Draw(t, "arrivals")
		var ledger chain.Ledger
		next := fixture.Tick - rows
		for block := range 2 * rows {
			q := sequence{tick, fixture.Now.Add(time.Duration(block) * time.Second), func(name set.Name) bool { return ledger.Had(name, tick) }}
			c := caution{equivocators: make([]set.Bitmap, 1), ripe: fixture.Tick}
			chosen := fixture.Must(set.Of(inSequence(q, c.choose(inSequence(q, waiting), chain.Limits{Items: 3, Segments: 3}))...))
			d, err := ledger.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Set: chosen, Cutoff: q.now})
			if err != nil {
				t.Fatal(err)
			}
			ledger.Apply(d.Head, d.Batch)
			for s := range chosen.Segments() {
				if s.Name().Origin == 0 && s.Name().Tick == next {
					next++
				}
			}
			waiting = slices.DeleteFunc(waiting, func(s pending) bool { return chosen.Segment(s.Name()) != nil })
		}
		if next != fixture.Tick {
			t.Fatalf("the last %d honest segments are out of order, or in no block", fixture.Tick-next)
		}
	})
}

func TestOnlyASegmentThatCanWaitStaysBehindOneThatIsOutOfReach(t *testing.T) {
	network := fixture.NewChain(2, 1, time.Second)
	var live snapshot
	for tick := fixture.Tick - 2; tick <= fixture.Tick; tick++ {
		var r snapshotRow
		for origin := range 2 {
			r.segments = append(r.segments, fixture.Must(set.NewSegment(set.Name{Tick: tick, Origin: origin}, 0, network.Body(origin))))
		}
		live = append(live, r)
	}
	unreached, expiry := set.Name{Tick: fixture.Tick - 2}, network.Body(0).Expiry()
	for next, want := range map[item.Time]map[set.Name]bool{expiry - 1: {unreached: true, {Tick: fixture.Tick}: true}, expiry: {unreached: true}} {
		if got := leftOut(live, func(name set.Name) bool { return name != unreached }, fixture.Tick-1, next); !maps.Equal(got, want) {
			t.Errorf("it leaves out %v, want %v", got, want)
		}
	}
}
