package credit

import (
	"testing"
	"time"
)

// pressed is the gate of one relay of ten, which are each offered ten times their share.
type pressed struct {
	*node
	gate   *Gate
	steady time.Duration
}

func newPressed() *pressed {
	p := &pressed{node: newNode(network(10, 1, 200), false)}
	p.gate = NewGate(p.Ledger, 0)
	for range window {
		p.step(10, Situation{})
	}
	return p
}

// step is a tick in which so many origins are heard. It returns what the gate took.
func (p *pressed) step(heard int, s Situation) (taken int) {
	for range 100 {
		if p.steady += 5 * time.Millisecond; open(p.gate, p.steady) {
			p.gate.Take(1)
			taken++
		}
	}
	for origin := range heard {
		p.hear(segment(p.row, origin, 11, 89))
	}
	p.row++
	p.Tick(p.row, s)
	p.gate.Tick(p.steady)
	return taken
}

func TestALeaseAtMostDoublesWhenTheOthersFallSilent(t *testing.T) {
	p := newPressed()
	for range maxLag {
		before := p.gate.rate
		if p.step(1, Situation{}); p.gate.rate > 2*before {
			t.Fatalf("the rate went from %v to %v", before, p.gate.rate)
		}
	}
	if p.gate.rate < 80 {
		t.Errorf("the others are dead, and the rate is only %v", p.gate.rate)
	}
}
