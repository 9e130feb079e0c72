package credit

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Whole networks of gates are tested in experiments/admission. These tests are of one node.

func network(relays, shards, rating int) *genesis.Genesis {
	return &genesis.Genesis{Relays: make([]genesis.Member, relays), Shards: shards, RatedItemsPerS: rating}
}

func bodies(size int) []byte {
	body := item.Item{Kind: item.Transaction, Expiry: fixture.Now, Payload: make([]byte, size-item.HeaderSize)}
	return bytes.Repeat(fixture.Must(body.Encode()), 1024)
}

var ordinary, largest = bodies(300), bodies(item.MaxSize)

func segment(tick set.Tick, origin, items, refused int) *set.Segment {
	return fixture.Must(set.NewSegment(set.Name{Tick: tick, Origin: origin}, uint16(min(items+refused, math.MaxUint16)), ordinary[:300*items]))
}

// A node keeps a ledger, and what the ledger has deferred.
type node struct {
	*Ledger
	row      set.Tick
	deferred map[int][]*set.Segment
	carried  []int // bytes, by tick
}

func newNode(g *genesis.Genesis, builder bool) *node {
	n := &node{Ledger: NewLedger(g, 0, builder), row: fixture.Tick, deferred: map[int][]*set.Segment{}}
	n.tick()
	return n
}

func (n *node) hear(s *set.Segment) bool {
	origin := s.Name().Origin
	if n.Waiting(s.Name().Tick).Has(origin) || !n.Carry(s) {
		n.deferred[origin] = append(n.deferred[origin], s)
		return false
	}
	n.carried[len(n.carried)-1] += len(s.Bodies())
	return true
}

func (n *node) tick() {
	var s Situation
	for origin, queue := range n.deferred {
		if len(queue) > 0 {
			s.Deferred.Add(origin)
		}
	}
	n.row, n.carried = n.row+1, append(n.carried, 0)
	n.Tick(n.row, s)
	for _, origin := range n.Turns() {
		if queue := n.deferred[origin]; len(queue) > 0 && n.Carry(queue[0]) {
			n.carried[len(n.carried)-1] += len(queue[0].Bodies())
			n.deferred[origin] = queue[1:]
		}
	}
}

// run has every origin carry and refuse so many items in each tick.
func (n *node) run(ticks int, load func(origin int) (items, refused int)) {
	for range ticks {
		for origin := range n.accounts {
			if items, refused := load(origin); items > 0 {
				n.hear(segment(n.row, origin, items, refused))
			}
		}
		n.tick()
	}
}

func cutAt(level float64, demands []float64) (total float64) {
	for _, d := range demands {
		total += min(d, level)
	}
	return total
}

func TestFairLevelSpendsTheBudgetExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		demands := rapid.SliceOfN(rapid.Float64Range(0, 1000), 1, 50).Draw(t, "demands")
		budget := rapid.Float64Range(1, 20_000).Draw(t, "budget")
		want := min(budget, cutAt(math.Inf(1), demands))
		if got := cutAt(fairLevel(demands, budget), demands); math.Abs(got-want) > 1e-6 {
			t.Fatalf("%v is given out, want %v", got, want)
		}
	})
}

// Origins send anything, for any row, while the node's clock jumps and it falls behind.
func TestInvariantsHoldWhateverIsHeard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		relays := rapid.IntRange(1, 12).Draw(t, "relays")
		l := NewLedger(network(relays, 1, rapid.SampledFrom([]int{10, 200, 2000}).Draw(t, "rating")), 0, false)
		g, row, steady := NewGate(l, 0), fixture.Tick, time.Duration(0)
		var budget float64
		for range 30 {
			row += rapid.SampledFrom([]set.Tick{1, 1, 1, 1, 1, 9, -40}).Draw(t, "step")
			odd := rapid.IntRange(0, 9).Draw(t, "situation")
			l.Tick(row, Situation{CatchingUp: odd == 1, Unheard: odd == 2})
			g.Tick(steady)
			debt, shortfall := l.alone.balance(0, l.now)
			if !l.skipped { // or else the last terms stand
				budget = target*l.part + max(0, shortfall-borneShortfall*l.part)/fresh
			}
			level := l.terms.Level
			if l.terms.overloaded() && cutAt(level, l.demands) > budget+1e-6 {
				t.Fatalf("%v is given out, of %v", cutAt(level, l.demands), budget)
			}
			if !(g.rate > 0 && g.rate <= level && g.tokens <= g.depth && debt <= mostDebt*l.part) {
				t.Fatalf("rate %v at level %v, %v tokens of %v, debt %v", g.rate, level, g.tokens, g.depth, debt)
			}
			most, taken := g.depth+g.rate, 0.0
			for range 50 {
				for steady += 10 * time.Millisecond; open(g, steady); taken++ {
					g.Take(1)
				}
			}
			if taken > most {
				t.Fatalf("%v items were taken in a tick, of %v", taken, most)
			}
			for range rapid.IntRange(0, 2*relays).Draw(t, "segments") {
				age, origin := set.Tick(rapid.IntRange(-3, 30).Draw(t, "age")), rapid.IntRange(0, relays-1).Draw(t, "origin")
				l.Carry(segment(row-age, origin, rapid.IntRange(1, 64).Draw(t, "items"), int(rapid.Uint16().Draw(t, "refused"))))
			}
		}
	})
}

func TestALiarIsLeftLittleMoreThanItUses(t *testing.T) {
	const ticks = 200
	rapid.Check(t, func(t *rapid.T) {
		n, room := newNode(network(4, 1, 500), false), 0.0
		items, period := rapid.IntRange(1, 20).Draw(t, "items"), rapid.IntRange(1, 30).Draw(t, "period")
		for tick := range ticks {
			n.hear(segment(n.row, 0, items, math.MaxUint16*min(1, tick/period%3)))
			n.tick()
			room += n.demands[0]
		}
		// On top of the benefit, it can be believed on trust once more, until it is found out.
		// The figure is written out, so that it can't follow the package's constants.
		if most := float64(items) * (1.5*ticks + 60); room > most {
			t.Fatalf("room was left for %v items, want at most %v", room, most)
		}
	})
}

func TestAnOriginThatNamesItsSegmentsEarlyIsHeard(t *testing.T) {
	n := newNode(network(5, 1, 200), false)
	for range 10 {
		n.hear(segment(n.row+2, 1, 110, 100))
		n.tick()
	}
	if !n.terms.overloaded() {
		t.Errorf("a demand of 210 was taken for %v", n.total)
	}
}

func TestTheLargestItemsAtTheRatingAreNoOverloadAndAreNotDeferred(t *testing.T) {
	const relays, each = 200, 50
	one := newNode(network(1, 1, 2*each), false)
	one.hear(fixture.Must(set.NewSegment(set.Name{Tick: one.row}, each, largest[:each*item.MaxSize])))
	if counted := one.used.at(one.row).used; counted != each {
		t.Errorf("%d items were counted as %v", each, counted)
	}
	for _, builder := range []bool{false, true} {
		n := newNode(network(relays, 1, 2*relays*each), builder)
		for tick := range 200 {
			for origin := range relays {
				if !n.carry(set.Name{Tick: n.row, Origin: origin}, weigh(each, each*item.MaxSize), entry{used: each, asked: each}) {
					t.Fatalf("origin %d was deferred in tick %d", origin, tick)
				}
			}
			if n.tick(); n.terms.overloaded() {
				t.Fatalf("%d items in a tick were taken for %v", relays*each, n.total)
			}
		}
	}
}

func TestAnOriginWhoseNewsComesLateAndInBunchesIsNotTakenForDead(t *testing.T) {
	n := newNode(network(2, 1, 200), false)
	for bunch := range 6 {
		for age := set.Tick(9); age >= 5; age-- {
			n.hear(segment(n.row-age, 1, 55, 0))
		}
		for tick := range 5 {
			if n.tick(); bunch > 1 && n.demands[1] == 0 {
				t.Fatalf("%d ticks after bunch %d, no room was left for it", tick+1, bunch)
			}
		}
	}
}

// Each origin has one item in 11 ticks, which is 90% of the rating. Half of them were cut off for that long.
func TestTheBacklogOfQuietOriginsIsNoOverload(t *testing.T) {
	const origins, period = 2000, 11
	n := newNode(network(origins, 1, 400), true)
	var held []*set.Segment
	for tick := range 4 * period {
		cut := tick/period == 2
		for origin := tick % period; origin < origins; origin += period {
			held = append(held, segment(n.row-1, origin, 1, 0))
		}
		held = slices.DeleteFunc(held, func(s *set.Segment) bool { return (!cut || s.Name().Origin%2 == 0) && n.hear(s) })
		if n.tick(); n.terms.overloaded() {
			t.Fatalf("%d ticks after the heal, a demand of %.0f is an overload of %.0f", tick-3*period, n.total, n.rating)
		}
	}
}

func TestSilenceFreesCreditUnlessTheNodeIsUnheard(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		n := newNode(network(10, 1, 200), false)
		n.run(20, func(int) (int, int) { return 11, 30 })
		for range 4 {
			n.hear(segment(n.row, 0, 11, 30))
			n.row++
			n.Tick(n.row, Situation{Unheard: unheard})
		}
		if held := n.terms.Level < 12; held != unheard {
			t.Errorf("unheard %v: the level is %v", unheard, n.terms.Level)
		}
	}
}

// At full size and rated load, a tenth of the origins start to fill every cell that they can, at once.
func TestAFloodIsHeldToTheBoundAndDefersNobodyElse(t *testing.T) {
	const proofs = 8 * 2 * 131_072 // bytes a second
	for _, c := range []struct {
		shards, oldRows int
		bound           float64
	}{{1, 0, 13e6}, {1, 2, 13e6}, {16, 0, 4e6}, {16, 2, 4e6}} {
		g := network(4000, c.shards, 20_000)
		n, size := newNode(g, false), g.ShardSize(0)
		full := func(tick set.Tick, origin int) *set.Segment {
			return fixture.Must(set.NewSegment(set.Name{Tick: tick, Origin: origin}, 0, largest[:g.SegmentCeiling()*item.MaxSize]))
		}
		for tick := range 26 {
			for origin := range size {
				if origin%10 > 0 || tick < 4 {
					if !n.hear(segment(n.row, origin, 2+(origin+tick)%2, 0)) {
						t.Fatalf("%+v: honest origin %d was deferred", c, origin)
					}
					continue
				}
				for old := c.oldRows; old >= 0; old-- {
					if n.Waiting(0).Has(origin) && len(n.deferred[origin]) > 2 {
						break // it has enough on offer
					}
					n.hear(full(n.row-set.Tick(100*old), origin))
				}
			}
			n.tick()
		}
		for from := 0; from+window <= len(n.carried); from++ {
			total := 0
			for _, b := range n.carried[from : from+window] {
				total += b
			}
			if rate := float64(total)/10 + proofs; rate > c.bound {
				t.Errorf("%+v: %.1f MB/s", c, rate/1e6)
			}
		}
	}
}

func TestEveryDeferredSegmentGetsItsTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, weight := newNode(network(40, 1, 20), rapid.Bool().Draw(t, "builder")), 0
		n.reserve = 0
		for origin := range rapid.IntRange(1, 8).Draw(t, "origins") {
			items := rapid.SliceOfN(rapid.IntRange(1, 64), 8, 12).Draw(t, "items")
			for i, count := range items {
				n.hear(segment(n.row-set.Tick(i), origin, count, 0))
			}
			weight = max(weight, len(items)*slices.Max(items))
		}
		// An origin pays for each segment as for its largest, at an equal share or more, and may wait as long again for its tick.
		for range int(2 * float64(weight+64) / n.share()) {
			if n.tick(); n.Waiting(0).Empty() {
				return
			}
		}
		t.Fatalf("origins %v are still waiting", slices.Collect(n.Waiting(0).All()))
	})
}

func TestATurnWaitsForItsSegment(t *testing.T) {
	l, s := newNode(network(4000, 1, 20_000), false).Ledger, segment(fixture.Tick, 7, 150, 0)
	if l.Carry(s) {
		t.Fatal("a leap from nothing to 150 items was carried")
	}
	var waiting Situation
	waiting.Deferred.Add(7)
	row := fixture.Tick + 1
	for ; !slices.Contains(l.Turns(), 7); row++ {
		l.Tick(row, waiting)
	}
	if l.Tick(row, waiting); !l.Carry(s) {
		t.Error("a segment that took over a tick to fetch lost its turn")
	}
}

func TestAnHonestOriginThatWasDeferredOnceStopsWaiting(t *testing.T) {
	n := newNode(network(5, 1, 200), false)
	var s Situation
	s.Deferred.Add(2) // in every tick, since its newest segment is fetched as a stub
	for range 3 {
		n.row++
		n.Tick(n.row, s)
		n.Carry(segment(n.row-1, 2, 20, 0))
	}
	if n.Waiting(0).Has(2) {
		t.Error("it is still waiting, well within its allowance")
	}
}

func TestAHealsBacklogIsCarriedAtOnce(t *testing.T) {
	n := newNode(network(64, 1, 500), false)
	half := func(origin int) (int, int) { return 8 * (origin % 2), 0 }
	n.run(80, half)
	for age := range set.Tick(80) {
		for origin := 0; origin < 64; origin += 2 {
			if !n.hear(segment(n.row-age, origin, 1+40/(1+origin), 0)) {
				t.Fatalf("origin %d was deferred, %d ticks into its backlog", origin, age)
			}
		}
	}
}

func TestANodeThatIsCatchingUpTakesAboutAPoolOfAFloodAndAllOfTheRest(t *testing.T) {
	const relays, hostile, rows = 4000, 400, 240
	g := network(relays, 1, 20_000)
	l, taken := NewLedger(g, 0, true), 0
	l.Tick(fixture.Tick, Situation{CatchingUp: true})
	for i := 0; i < hostile*rows/4; i++ {
		if l.Carry(segment(fixture.Tick-set.Tick(i/hostile), i%hostile, g.SegmentCeiling(), 0)) {
			taken += g.SegmentCeiling()
		}
	}
	if taken > g.PoolLimit()*5/4 {
		t.Errorf("it took %d items of a hostile tenth, and a full pool has %d", taken, g.PoolLimit())
	}
	for age := range set.Tick(rows) {
		if !l.Carry(segment(fixture.Tick-age, hostile, 5, 0)) {
			t.Fatalf("an honest origin was deferred, %d ticks into its backlog", age)
		}
	}
}

func TestShardsShareOneBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := network(64, rapid.IntRange(1, 16).Draw(t, "shards"), 20_000)
		var ledgers []*Ledger
		for shard := range g.ShardCount() {
			l := NewLedger(g, shard, true)
			l.total = l.equalPart * rapid.Float64Range(0, 6).Draw(t, "load")
			for origin := range l.demands {
				l.demands[origin] = l.total / l.origins()
			}
			l.capped, ledgers = fairLevel(l.demands, l.limit()), append(ledgers, l)
		}
		budget, accepted := NewBudget(ledgers...), 0.0
		budget.Tick()
		for shard, l := range ledgers {
			l.Heed(budget.Terms())
			part := cutAt(l.terms.Level, l.demands)
			if accepted += part; part > target*mostParts*l.equalPart+1e-6 {
				t.Fatalf("shard %d has %v equal parts", shard, part/l.equalPart)
			}
			if owed := min(l.total, g.RatedPerTick()*l.origins()/64); part < owed-1e-6 {
				t.Fatalf("shard %d has %v, and its relays' shares of the rating would give it %v", shard, part, owed)
			}
		}
		if accepted > 1.12*g.RatedPerTick()+1e-6 {
			t.Fatalf("the shards would accept %v, of %v", accepted, g.RatedPerTick())
		}
	})
}

// Whatever has been accepted in an overload, the spare is no more than the window has left.
func TestTheSpareFitsInTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const origins = 20
		n := newNode(network(origins, 1, 2000), false)
		n.run(20, func(int) (int, int) { return 55, 100 })
		var over []float64
		for range 12 {
			items := rapid.IntRange(50, 90).Draw(t, "items")
			n.run(1, func(int) (int, int) { return items, 100 })
			over = append(over, float64(origins*items)-target*n.part)
			for from := range over {
				if spare := origins * n.terms.Spare; spare > 0 && cutAt(math.Inf(1), over[from:])+spare > leeway*n.part {
					t.Fatalf("a spare of %v, on top of %v", spare, over[from:])
				}
			}
		}
	})
}

// open offers a gate one item.
func open(g *Gate, steady time.Duration) bool {
	g.Offered(1)
	return g.Room(steady) > 0
}

func TestABuilderDoesNotHurryItsOwnFeedsFloodForLong(t *testing.T) {
	g := network(4000, 16, 20_000)
	g.Builders = make([]genesis.Member, 40)
	n := newNode(g, true)
	for range 140 {
		n.hear(fixture.Must(set.NewSegment(set.Name{Tick: n.row}, 0, largest[:g.SegmentCeiling()*item.MaxSize])))
		n.run(1, func(origin int) (int, int) { return min(origin, 3), 0 }) // the others use the shard's part of the rating
	}
	total := 0
	for _, bytes := range n.carried[40:] {
		total += bytes - 300*(3*250-6)
	}
	if full := total / (g.SegmentCeiling() * item.MaxSize); full < 1 || full > 15 {
		t.Errorf("it carried %d full segments of 100", full)
	}
}

// At full size, a relay carries items of the largest size: the rated load, or all that a hostile tenth have credit for in an idle network.
func TestTheLargestItemsKeepARelaysBoundsOnBytes(t *testing.T) {
	const relays, proofs = 4000, 8 * 2 * 131_072
	for _, c := range []struct {
		hostile     bool
		bound, cost float64
	}{{false, 8.9e6, 12.4e6}, {true, 13e6, 14e6}} {
		n, carried := newNode(network(relays, 1, 20_000), false), 0.0
		for tick := range 4 * window {
			for origin := range relays {
				items, asked := float32(2+(origin+tick)%2), float32(1)
				if c.hostile {
					affordable := math.Floor(n.accounts[origin].balance * itemBytes / item.MaxSize)
					items, asked = float32(min(affordable, n.mostItems)), mostAsked
				}
				if c.hostile && origin%10 > 0 || items == 0 {
					continue
				}
				weight := weigh(int(items), int(items)*item.MaxSize)
				if n.carry(set.Name{Tick: n.row, Origin: origin}, weight, entry{used: items, asked: asked * items}) && tick >= 3*window {
					carried += float64(items) * item.MaxSize
				}
			}
			n.tick()
		}
		rate := carried/10 + proofs
		if rate > c.cost {
			t.Errorf("%+v: %.1f MB/s is more than the cost that was recorded", c, rate/1e6)
		}
		knownbug.Expect(t, 114, rate > c.bound, "%+v: it takes %.1f MB/s", c, rate/1e6)
	}
}
