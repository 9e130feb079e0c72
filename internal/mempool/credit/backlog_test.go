package credit

import (
	"math"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

// A bigBuilder is a node at full size, whose segments have weights and no bodies.
type bigBuilder struct {
	*Ledger
	row      set.Tick
	deferred map[int][]cell
	held     int // it is never told of a block
}

type cell struct {
	row           set.Tick
	origin, items int
}

func ratedBuilder() *bigBuilder {
	g := network(4000, 1, 20_000)
	g.Builders = make([]genesis.Member, 40)
	n := &bigBuilder{Ledger: NewLedger(g, 0, true), row: fixture.Tick, deferred: map[int][]cell{}}
	n.tick()
	return n
}

func (n *bigBuilder) take(c cell) bool {
	carried := n.carry(set.Name{Tick: c.row, Origin: c.origin}, float64(c.items), entry{used: float32(c.items), asked: float32(c.items)})
	if carried {
		n.held += c.items
	}
	return carried
}

func (n *bigBuilder) hear(c cell) bool {
	carried := !n.Waiting(c.row).Has(c.origin) && n.take(c)
	if !carried {
		n.deferred[c.origin] = append(n.deferred[c.origin], c)
	}
	return carried
}

func (n *bigBuilder) tick() {
	s := Situation{Pending: n.held}
	for origin, queue := range n.deferred {
		if len(queue) > 0 {
			s.Deferred.Add(origin)
		}
	}
	n.row++
	n.Tick(n.row, s)
	for _, origin := range n.Turns() {
		if queue := n.deferred[origin]; len(queue) > 0 && n.take(queue[0]) {
			n.deferred[origin] = queue[1:]
		}
	}
}

// zipf is the rated load of an origin in a row.
func zipf(origin int, row set.Tick) int {
	return int(80/math.Sqrt(float64(origin+1)) + float64((int(row)*7+origin)%10)/10)
}

// runZipf has the origins that are heard carry the rated load.
func (n *bigBuilder) runZipf(ticks int, heard func(origin int) bool) {
	for range ticks {
		for origin := range n.accounts {
			if heard(origin) {
				n.hear(cell{n.row, origin, zipf(origin, n.row)})
			}
		}
		n.tick()
	}
}

// heal brings what some origins made in the last so many ticks, youngest first.
func (n *bigBuilder) heal(ticks set.Tick, cut func(origin int) bool, items func(int, set.Tick) int) {
	for row := n.row - 1; row >= n.row-ticks; row-- {
		for origin := range n.accounts {
			if cut(origin) {
				n.hear(cell{row, origin, items(origin, row)})
			}
		}
	}
}

func (n *bigBuilder) deferredOf(some func(origin int) bool) (items int) {
	for origin, queue := range n.deferred {
		for _, c := range queue {
			if some(origin) {
				items += c.items
			}
		}
	}
	return items
}

func all(int) bool         { return true }
func none(int) bool        { return false }
func even(origin int) bool { return origin%2 == 0 }
func odd(origin int) bool  { return origin%2 == 1 }

func TestABuilderCarriesWhatTheOtherSideOfACutAccepted(t *testing.T) {
	for name, before := range map[string]int{"that it heard before": 20, "that it has never heard": 0} {
		n := ratedBuilder()
		n.runZipf(before, all)
		for range 200 {
			n.held = 200_000 // blocks go on
			n.runZipf(1, odd)
		}
		n.heal(200, even, zipf)
		for tick := range 40 { // and the busiest go on at their pace
			if items := n.deferredOf(even); items > 0 {
				t.Fatalf("of a side %s, %d items wait %d ticks after the heal", name, items, tick)
			}
			n.runZipf(1, all)
			n.held -= 10_000
		}
	}
}

func TestOldSegmentsMakeNoYoungOneWait(t *testing.T) {
	const busiest = 0
	n := ratedBuilder()
	for items := 2; items < 160; items++ { // it is long past any silence, and believed
		n.hear(cell{n.row, busiest, min(items, 80)})
		n.tick()
	}
	for origin := range 8 { // they use up the reserve too
		for age := range set.Tick(200) {
			n.hear(cell{n.row - 10 - age, origin, 160})
		}
	}
	for tick := range 20 {
		n.hear(cell{n.row - 210 - set.Tick(tick), busiest, 160})
		if !n.hear(cell{n.row, busiest, 80}) {
			t.Fatalf("%d ticks after its old segments were replayed, an origin's new one was deferred", tick)
		}
		n.tick()
	}
}

func TestArrearsThatWaitAreFetchedInEqualParts(t *testing.T) {
	const honest = 1
	hostile := func(origin int) bool { return origin%10 == 0 }
	n := ratedBuilder()
	n.runZipf(10, none)
	n.heal(200, hostile, func(int, set.Tick) int { return 160 })
	n.heal(40, func(origin int) bool { return origin == honest }, zipf)
	before := n.deferredOf(hostile)
	const ticks = 70
	for range ticks {
		n.held = 0 // blocks take it all
		n.tick()
	}
	if items := n.deferredOf(func(origin int) bool { return origin == honest }); items > 0 {
		t.Errorf("%d of the second busiest relay's items still wait, behind a hostile tenth's", items)
	}
	if taken := before - n.deferredOf(hostile); taken > ticks*2*10_000 {
		t.Errorf("the hostile tenth had %d items a tick, over twice the rating", taken/ticks)
	}
}

// No block comes and nothing expires. A tenth of the origins fall silent and dump all that they can, again and again, beside the rated load.
func TestABuilderHoldsNoMoreThanItsRoom(t *testing.T) {
	const room, full = 930e6 / itemBytes, 250 // the weight of 160 items of the largest size
	n := ratedBuilder()
	n.Tick(n.row, Situation{CatchingUp: true})
	for tick := range 240 {
		for origin := range n.accounts {
			if origin%10 != 5 && !n.hear(cell{n.row, origin, zipf(origin, n.row)}) && tick < 120 {
				t.Fatalf("honest origin %d was deferred at tick %d, with %d items held", origin, tick, n.held)
			}
			for age := set.Tick(0); origin%10 == 5 && tick%20 == 19 && age < 40; age++ {
				n.hear(cell{n.row - 10 - age*5, origin, full})
			}
		}
		n.tick()
	}
	if float64(n.held) > room {
		t.Errorf("it holds %d MB of bodies", n.held*itemBytes/1e6)
	}
}
