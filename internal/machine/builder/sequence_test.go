package builder

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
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
			q := sequence{tick, fixture.Now.Add(time.Duration(block) * time.Second), func(name set.Name, least set.Term) bool { return ledger.Had(name, least, tick) }, nil}
			c := caution{equivocators: make([]set.Bitmap, 1), harvest: harvest{ripe: fixture.Tick}}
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

// A retired relay that is cut off signs the same ticks as its seat's next key.
func TestARetiredKeysSegmentMeetsNoLinkOfTheNextKey(t *testing.T) {
	network, next := fixture.NewChain(2, 1, time.Second), fixture.Key(99).Relay("next:1")
	tick, limits := network.Genesis.Tick(), chain.LimitsOf(network.Genesis)
	seats := roster.New(network.Genesis).With(&roster.Amendment{Number: 1, From: fixture.Tick - 10, Grants: []roster.Grant{{Change: roster.Change{Member: next, OldKey: roster.Retired}, ByBuilders: true}}})
	pair := func(term set.Term) (a, b *set.Segment) {
		title, link := set.TitleOf(term, next.MemberKey), set.NewLink(fixture.Tick, fixture.Tick-1, fixture.Now.Add(time.Minute), tick)
		return fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick - 1}, title, 0, network.Body(2*int(term)))),
			fixture.Must(set.NewTitledSegment(set.Name{Tick: fixture.Tick}, title, 0, network.Body(2*int(term)+1), link))
	}
	oldA, oldB := pair(0)
	a, b := pair(1)
	var ledger chain.Ledger
	for i, block := range []struct {
		segments []*set.Segment
		fit      bool
	}{
		{[]*set.Segment{oldA, b}, false},
		{[]*set.Segment{oldA}, true},
		{[]*set.Segment{b}, false},
		{[]*set.Segment{oldB}, true},
		{[]*set.Segment{a}, true},
		{[]*set.Segment{b}, true},
	} {
		q := sequence{tick, fixture.Now.Add(time.Duration(i) * time.Second), func(name set.Name, least set.Term) bool { return ledger.Had(name, least, tick) }, seats}
		if proposed := len(inSequence(q, block.segments)) == len(block.segments); proposed != block.fit {
			t.Errorf("block %d is proposed: %v", i, proposed)
		}
		d, err := ledger.DraftWith(chain.Head{}, seats, network.ID, limits, 0, proof.Aggregate{Set: fixture.Must(set.Of(block.segments...)), Cutoff: q.now})
		if (err == nil) != block.fit {
			t.Fatalf("of block %d the voters say: %v", i, err)
		}
		if block.fit {
			ledger.Apply(d.Head, d.Batch)
		}
	}
}
