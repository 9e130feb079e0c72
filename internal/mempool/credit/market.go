package credit

import (
	"math"
	"time"
)

// In an overload each relay gets an equal share, so a busy one would have to refuse items that pay far more than a quiet one takes.
// In a network with a fee market, a busy origin therefore has a bonus above the level, which goes by its demand alone.
//
// Invariant: no fee is read here, so no relay gains credit by the fees that it offers. Whatever demand is claimed,
// a shard's bonuses add up to at most bonusPart of its part of the rating.
const (
	// favoured is the part of its demand that a bonus brings an origin up to: its best-paying quarter, and a margin for chance.
	favoured  = 0.36
	bonusPart = 1.0 / 8
	// overdraftTicks of its rate are what a relay may take ahead for the items that pay most.
	overdraftTicks = 2
)

// award shares the bonuses out, max-min.
func (l *Ledger) award() {
	if l.bonuses == nil {
		return
	}
	for i, d := range l.demands {
		l.bonuses[i] = max(0, favoured*d-l.share())
	}
	most := fairLevel(l.bonuses, bonusPart*l.equalPart)
	for i, wanted := range l.bonuses {
		l.accounts[i].bonus = min(wanted, most)
	}
}

// Strain says how much of what the gate can give at once would be gone with so many more items: 0 if none would, and over 1 if it can't give them.
func (g *Gate) Strain(steady time.Duration, items int) float64 {
	overdraft := overdraftTicks * g.rate
	if float64(items-g.Room(steady)) > overdraft {
		return math.Inf(1)
	}
	return max(0, g.depth-leastDepth-g.tokens+float64(items)) / (g.depth - leastDepth + overdraft)
}
