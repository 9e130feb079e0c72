package credit

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestABuilderLendsNoMoreThanItsPartOfTheSpare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const builders = 4
		n := newNode(network(20, 1, 2000), true)
		lender, lent := NewLender(n.alone), []int{}
		for range 30 {
			demand := rapid.SampledFrom([]int{40, 40, 40, 150}).Draw(t, "demand")
			n.run(1, func(int) (int, int) { return min(demand, 55), demand - min(demand, 55) })
			lender.Tick(builders)
			lent = append(lent, lender.Lend(len(lent)%3, rapid.IntRange(0, 1000).Draw(t, "asked")))
			unheard, last := 0, lent[len(lent)-1]
			for _, items := range lent[max(0, len(lent)-fresh-1):] {
				unheard += items
			}
			if most := lentPart * 20 * min(n.calmSpare(), n.terms.Spare) / builders; last > 0 && (n.terms.overloaded() || float64(unheard) > most) {
				t.Fatalf("it lent %v, on terms of %v", lent, n.terms)
			}
		}
	})
}

func TestGreedyFeedsLeaveSomethingToLend(t *testing.T) {
	n := newNode(network(20, 1, 2000), true)
	n.run(window, func(int) (int, int) { return 10, 0 })
	lender := NewLender(n.alone)
	lender.Tick(1)
	for ask := range 200 {
		lender.Lend(ask%2, 256)
	}
	if lent := lender.Lend(2, 256); lent != 256 {
		t.Errorf("two feeds have asked for everything, and a third gets %d", lent)
	}
}

func TestABuilderCannotOpenAGate(t *testing.T) {
	p := newPressed()
	p.gate.Back(true)
	if p.gate.Borrow(math.MaxInt32); p.gate.unspent > 0 {
		t.Errorf("in an overload it borrowed %d", p.gate.unspent)
	}
	for p.terms.overloaded() {
		p.run(1, func(int) (int, int) { return 5, 0 })
		p.steady += p.cadence.Length()
		p.gate.Tick(p.steady)
	}
	p.gate.Borrow(math.MaxInt32)
	p.gate.Borrow(math.MaxInt32)
	if most := p.gate.rate + leastDepth + p.spare(); !p.gate.Wary() || p.gate.unspent == 0 || float64(p.gate.unspent) > most {
		t.Errorf("after one it borrowed %d, and may have %v", p.gate.unspent, most)
	}
	p.gate.Tick(p.steady)
	if p.gate.Tick(p.steady); p.gate.unspent > 0 {
		t.Errorf("two ticks later it still has %d", p.gate.unspent)
	}
}
