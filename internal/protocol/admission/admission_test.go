package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

const relays, ratedPerTick = 64, 250

// town is a gate for each relay, each hearing the others a tick late, or later still.
type town struct {
	gates  []*Gate
	body   []byte
	random *rand.Rand
	tick   set.Tick
	unseen [][]*set.Segment // by tick, oldest first
	later  int
}

func newTown() *town { return townOf(relays, ratedPerTick, 1) }

func townOf(relays, ratedPerTick int, seed uint64) *town {
	n := fixture.NewNetwork(relays, "free")
	n.Genesis.RatedItemsPerS = 2 * ratedPerTick
	t := &town{body: n.Body(0), random: rand.New(rand.NewPCG(seed, 1)), tick: fixture.Tick}
	for r := range relays {
		t.gates = append(t.gates, NewGate(n.Genesis, r))
	}
	return t
}

// zipf is the offered rate of each relay when the network is offered a multiple of its rating.
func zipf(multiple float64) func(int) float64 {
	var sum float64
	for r := range relays {
		sum += 1 / math.Sqrt(float64(r+1))
	}
	return func(r int) float64 { return multiple * ratedPerTick / sum / math.Sqrt(float64(r+1)) }
}

// run offers Poisson arrivals, and counts the outcomes at each relay.
func (t *town) run(ticks int, rate func(relay int) float64) (accepted, refused [relays]int) {
	for range ticks {
		var closed []*set.Segment
		for r, g := range t.gates {
			taken := 0
			for at := t.random.ExpFloat64() / rate(r); at < 1; at += t.random.ExpFloat64() / rate(r) {
				if g.Open(time.Duration((float64(t.tick-fixture.Tick) + at) * float64(set.DefaultTick))) {
					g.Take()
					taken++
				} else {
					refused[r]++
				}
			}
			if accepted[r] += taken; taken > 0 {
				closed = append(closed, t.segment(r, g.Declare(), taken))
			}
		}
		t.tick++
		due := max(0, len(t.unseen)-t.later)
		for _, g := range t.gates {
			for _, s := range slices.Concat(t.unseen[:due]...) {
				g.Observe(s)
			}
			g.Tick(t.tick)
		}
		t.unseen = append(t.unseen[due:], closed)
	}
	return accepted, refused
}

func (t *town) segment(origin int, demand uint16, items int) *set.Segment {
	return fixture.Must(set.NewSegment(set.Name{Tick: t.tick + 1, Origin: origin}, demand, slices.Repeat(t.body, items)))
}

func sum(counts [relays]int) (n int) {
	for _, c := range counts {
		n += c
	}
	return n
}

func TestOverloadIsHeldNearTheRatingAndForgottenSoon(t *testing.T) {
	for _, multiple := range []float64{1.3, 2, 3, 10} {
		town := newTown()
		town.run(20, zipf(1))
		if accepted, refused := town.run(100, zipf(1)); 1000*sum(refused) > sum(accepted) {
			t.Errorf("at the rating, %d were refused and %d accepted", sum(refused), sum(accepted))
		}
		town.run(10, zipf(multiple))
		accepted, _ := town.run(20, zipf(multiple))
		if share := float64(sum(accepted)) / (20 * ratedPerTick); share < 0.9 || share > 1.25 {
			t.Errorf("at %v times the rating, %.2f of it was accepted", multiple, share)
		}
		town.run(6, zipf(1))
		if _, refused := town.run(20, zipf(1)); sum(refused) > 0 {
			t.Errorf("six ticks after %v times the rating, %d were still refused", multiple, sum(refused))
		}
	}
}

func TestATroughBetweenWavesDoesNotOpenTheGate(t *testing.T) {
	const relays, rated = 14, 100
	for seed := range uint64(10) {
		town := townOf(relays, rated, seed)
		offer := func(ticks int, multiple float64) (accepted, refused int) {
			a, r := town.run(ticks, func(int) float64 { return multiple * rated / relays })
			return sum(a), sum(r)
		}
		offer(20, 0.75)
		previous := 0
		for wave := range 8 {
			crest, _ := offer(6, 3)
			trough, _ := offer(4, 1.25)
			if share := float64(previous+crest+trough) / (20 * rated); wave >= 2 && (share < 0.9 || share > 1.25) {
				t.Errorf("seed %d: %.2f of the rating was accepted in the 10 s up to wave %d", seed, share, wave)
			}
			previous = crest + trough
		}
		offer(6, 3)
		offer(6, 1)
		if _, refused := offer(20, 1); refused > 0 {
			t.Errorf("seed %d: six ticks after the last wave, %d were still refused", seed, refused)
		}
	}
}

// What is accepted before the level is known must still be proven, all at once.
func TestAJumpAtAllRelaysIsCaughtByTheFirstNews(t *testing.T) {
	town := newTown()
	town.run(20, zipf(0.5))
	jump := func(int) float64 { return 10.0 * ratedPerTick / relays }
	town.run(2, jump) // nobody can have heard yet
	if accepted, _ := town.run(4, jump); sum(accepted) > 4*ratedPerTick*5/4 {
		t.Errorf("in the four ticks after the first news, %d were accepted, and %d are rated", sum(accepted), 4*ratedPerTick)
	}
}

// A network that is too busy to spread its segments in time must not take that for a lull.
func TestLateNewsDoesNotOpenTheGate(t *testing.T) {
	town := newTown()
	town.run(20, zipf(3))
	for ; town.later <= 8; town.later++ {
		accepted, _ := town.run(5, zipf(3))
		if share := float64(sum(accepted)) / (5 * ratedPerTick); share < 0.9 || share > 1.25 {
			t.Errorf("with news %d ticks later than usual, %.2f of the rating was accepted", town.later, share)
		}
	}
}

func TestARelayWithinItsShareIsNotRefusedForOthers(t *testing.T) {
	_, refused := newTown().run(60, func(r int) float64 {
		if r == 0 {
			return 0.6 * ratedPerTick / relays
		}
		return 100
	})
	if refused[0] > 0 || refused[1] == 0 {
		t.Errorf("the quiet relay refused %d, and a flooded one %d", refused[0], refused[1])
	}
}

func TestFloodersAreRationedAtOnceAndUntilTheyStop(t *testing.T) {
	const honest = 34
	town := newTown()
	g := town.gates[0]
	// step has every origin from firstFlooder up send a segment, and returns the bytes of the next row that would be carried.
	step := func(firstFlooder, items int) (carried int) {
		for origin := firstFlooder; origin < relays; origin++ {
			g.Observe(town.segment(origin, 1, items))
		}
		town.run(1, func(r int) float64 { return zipf(1)(r) * float64(1-r/honest) }) // flooders have no clients
		for origin := range relays {
			if shed := g.Sheds(set.Name{Tick: town.tick + 1, Origin: origin}); shed && origin < honest {
				t.Fatalf("honest relay %d is shed", origin)
			} else if !shed && origin >= firstFlooder {
				carried += items * len(town.body)
			}
		}
		return carried
	}
	for range 10 {
		step(relays, 0)
	}
	if step(63, 300) == 0 {
		t.Error("one flooder, which any link has room for, was shed")
	}
	carried := 0
	for range 20 {
		carried += step(honest, 300)
	}
	if mean := carried / 20; mean < leastFloodBytes*8/10 || mean > leastFloodBytes*12/10 {
		t.Errorf("of 30 flooders' 2.7 MB a row, %d bytes are carried", mean)
	}
	if step(honest, 1) != 30*len(town.body) {
		t.Error("origins that have stopped flooding are still shed")
	}
}

func TestABusyRelayTakesUpWhereItLeftOff(t *testing.T) {
	town := newTown()
	busy := func(r int) float64 { return []float64{100, 1}[min(r, 1)] }
	town.run(20, busy)
	town.run(40, func(r int) float64 { return float64(min(r, 1)) })
	if _, refused := town.run(10, busy); refused[0] > 0 {
		t.Errorf("back after 20 s, it refused %d", refused[0])
	}
}
