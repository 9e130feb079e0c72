package credit

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A pair is origin 0's gate, and another relay that hears each of its segments a tick late. The rest of their shard has half of its rating.
type pair struct {
	own, other *node
	gate       *Gate
	steady     time.Duration
	onItsWay   *set.Segment
}

func newPair() *pair {
	g := network(4000, 16, 100_000)
	g.SegmentItems = g.AmpleCeiling()
	p := &pair{own: newNode(g, false), other: newNode(g, false)}
	p.gate = NewGate(p.own.Ledger, 0)
	for range window {
		p.tick(0)
	}
	return p
}

// tick closes a segment of so many items.
func (p *pair) tick(items int) {
	if p.onItsWay != nil {
		p.other.hear(p.onItsWay)
	}
	for _, n := range []*node{p.own, p.other} {
		n.Heed(unlimited)
		n.run(1, func(origin int) (int, int) { return 6 * min(origin, 1), 0 })
	}
	p.steady += set.DefaultTick
	p.gate.Tick(p.steady)
	if p.onItsWay = nil; items > 0 {
		p.onItsWay = fixture.Must(set.NewSegment(set.Name{Tick: p.own.row}, p.gate.Declare(), bytes.Repeat(ordinary[:300], items)))
		p.own.hear(p.onItsWay)
	}
}

func TestAnOriginWhoseLoadLeapsIsSoonBelievedAndNeverDeferred(t *testing.T) {
	const load = 5000
	p := newPair()
	for tick := range 2 * window {
		taken := 0
		for i := range load {
			if p.gate.Offered(1); p.gate.Room(p.steady+set.DefaultTick*time.Duration(i)/load) > 0 {
				p.gate.Take(1)
				taken++
			}
		}
		if p.tick(taken); len(p.other.deferred[0]) > 0 || tick >= window && taken < load {
			t.Fatalf("in tick %d it took %d items, and %d of its segments are deferred", tick, taken, len(p.other.deferred[0]))
		}
	}
}

func TestBundlesAreDemandAndAFloodIsNone(t *testing.T) {
	for ticks, counts := range map[int]bool{1: true, 3: false} {
		n := newPair().other
		first := n.row
		n.run(ticks, func(origin int) (int, int) { return item.MaxBundle * max(0, 1-origin), 0 })
		if used := n.used.at(first).used; (used == item.MaxBundle) != counts {
			t.Errorf("after %d full segments, the first counts for %v", ticks, used)
		}
	}
}

func TestABuilderLendsForWholeBundlesWithinItsPartAndOneMore(t *testing.T) {
	const builders = 2
	n := newNode(network(20, 1, 4000), true)
	n.run(window, func(int) (int, int) { return 10, 0 })
	lender, lent := NewLender(n.alone), 0
	lender.Tick(builders)
	for ask := range 100 {
		items := lender.LendWhole(max(0, ask-50), 700) // one greedy feed comes first
		if lent += items; items%700 != 0 || ask == 51 && items == 0 {
			t.Errorf("ask %d got %d", ask, items)
		}
	}
	if part := int((lentPart*20*n.calmSpare() + (1+fresh)*n.rating) / builders); lent < part || lent >= part+700 || lender.Lend(0, 256) != 256 {
		t.Errorf("it lent %d, of a part of %d; or nothing is left for single items", lent, part)
	}
	for range maxLag {
		n.run(1, func(int) (int, int) { return 200, 200 })
		lender.Tick(builders)
	}
	if items := lender.LendWhole(99, 2); items > 0 {
		t.Errorf("in an overload it lent %d", items)
	}
}

func TestWhatAGateTookInSeveralTicksIsNotDeferredInOneSegment(t *testing.T) {
	for slow := range span { // the tick in which only a third is proven
		p, unclosed := newPair(), 0
		for tick := range span + fresh {
			for i := range 100 {
				p.gate.Holding(unclosed)
				if p.gate.Offered(50); p.gate.Room(p.steady+set.DefaultTick*time.Duration(i)/100) >= 50 {
					p.gate.Take(50)
					unclosed += 50
				} else if p.gate.BorrowWhole(50, 50*item.TypicalSize) {
					unclosed += 50
				}
			}
			closed := min(8000, unclosed)
			if tick == slow {
				closed /= 3
			}
			if p.tick(closed); len(p.other.deferred[0]) > 0 {
				t.Fatalf("after a slow tick %d, the segment of tick %d is deferred", slow, tick-1)
			}
			unclosed -= closed
		}
	}
}

func TestARecoveredLogIsSoonSentAndNeverDeferred(t *testing.T) {
	p, left := newPair(), 20_000
	for range span {
		items := min(left, p.own.SegmentRoom(1), 8000)
		if p.tick(items); len(p.other.deferred[0]) > 0 {
			t.Fatalf("a segment is deferred, with %d items left", left)
		}
		left -= items
	}
	if left > 0 {
		t.Errorf("%d items are left", left)
	}
}

func TestVacantSeatsLeaveAQuietRelayItsWholeBundle(t *testing.T) {
	g := network(4000, 1, 20_000)
	g.SegmentItems = g.AmpleCeiling()
	for vacant, want := range map[int]bool{0: false, 3996: true} {
		n := newNode(g, false)
		n.Vacate(vacant)
		gate := NewGate(n.Ledger, 0)
		for range 3 * window {
			n.run(1, func(int) (int, int) { return 0, 0 })
		}
		if may := gate.MayBorrowWhole(500, 500*item.TypicalSize); may != want {
			t.Errorf("with %d vacant seats, it may take 500 items: %v", vacant, may)
		}
	}
}
