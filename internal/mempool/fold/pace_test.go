package fold

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/proof"
)

const ms = time.Millisecond

// run measures folds of 2 to 9 inputs, of which one in five has something in its way.
func run(p *pace, folds int, truth proof.Profile, slowdown time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range folds {
		inputs := 2 + random.IntN(8)
		took := slowdown * truth.FoldCost(inputs, 0)
		if i%5 == 0 {
			took += time.Duration(random.Int64N(int64(took)))
		}
		p.measure(inputs, took, 0)
	}
}

func near(got, want time.Duration) bool { return (got - want).Abs() <= want/5 }

func TestThePriceIsLearntWhateverTheFirstGuess(t *testing.T) {
	for _, guess := range []proof.Profile{{}, {PerInput: 5 * ms}, {Base: 250 * ms, PerInput: 1000 * ms}} {
		for _, truth := range []proof.Profile{{Base: ms, PerInput: 5 * ms}, {PerInput: 89 * ms}, {Base: 100 * ms, PerInput: 50 * ms}} {
			p := newPace(guess)
			run(&p, 40, truth, 1)
			for _, inputs := range []int{2, 9, 30} {
				if got, want := p.best(inputs), truth.FoldCost(inputs, 0); !near(got, want) || !near(p.likely(inputs), want) {
					t.Errorf("from %+v: %d inputs take %v, but %v at best and likely %v", guess, inputs, want, got, p.likely(inputs))
				}
			}
		}
	}
}

func TestAShortageIsNotTakenForThePriceUnlessItLasts(t *testing.T) {
	truth := proof.Profile{Base: 10 * ms, PerInput: 50 * ms}
	p, price := newPace(truth), truth.FoldCost(5, 0)
	run(&p, 40, truth, 1)
	if run(&p, 40, truth, 4); !near(p.best(5), price) || !near(p.likely(5), 4*price) {
		t.Errorf("in a shortage: %v at best, and likely %v", p.best(5), p.likely(5))
	}
	if run(&p, 1000, truth, 4); !near(p.best(5), 4*price) {
		t.Errorf("long after: %v at best", p.best(5))
	}
	if run(&p, 20, truth, 1); !near(p.likely(5), price) {
		t.Errorf("once it is over: likely %v", p.likely(5))
	}
}

func TestAShortageIsNeverTakenForThePriceIfTheProverTellsItsCPUTime(t *testing.T) {
	truth := proof.Profile{Base: 10 * ms, PerInput: 50 * ms}
	for name, c := range map[string]struct{ tells, price time.Duration }{"truly": {1, 1}, "more than the fold took": {8, 4}} {
		p := newPace(proof.Profile{})
		for i := range 1000 {
			price := truth.FoldCost(2+i%8, 0)
			p.measure(2+i%8, 4*price, c.tells*price)
		}
		if price := truth.FoldCost(5, 0); !near(p.best(5), c.price*price) || !near(p.likely(5), 4*price) {
			t.Errorf("it tells %s: %v at best, and likely %v, for a price of %v", name, p.best(5), p.likely(5), price)
		}
	}
}

func TestOneStalledFoldIsNoStrainButTwoAre(t *testing.T) {
	truth := proof.Profile{Base: 10 * ms, PerInput: 50 * ms}
	p, price := newPace(truth), truth.FoldCost(5, 0)
	if p.measure(5, 20*price, price); p.slowdown < 4 || p.strain > 2.25 {
		t.Errorf("after one, the slowdown is %.2f and the strain %.2f", p.slowdown, p.strain)
	}
	if p.measure(5, 20*price, price); p.strain < 3 {
		t.Errorf("after two, the strain is %.2f", p.strain)
	}
}

func TestTheFirstFoldShowsASlowdownInFull(t *testing.T) {
	truth := proof.Profile{Base: 10 * ms, PerInput: 50 * ms}
	p, price := newPace(truth), truth.FoldCost(5, 0)
	if p.measure(5, 5*price, price); !near(p.likely(5), 5*price) {
		t.Errorf("after one fold of %v, the next is likely to take %v", 5*price, p.likely(5))
	}
}
