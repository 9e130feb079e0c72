package forecast

import "math"

// mostParts is how many equal parts of the rating one shard may have. More would pass the bound on its relays' bytes.
const mostParts = 4

// Parts is a builder's sharing of the rating among shards, as a Ledger shares it among origins.
//
// Invariant: a part is between one and mostParts equal parts. In an overload, the shards'
// demands, each cut at its part's target, add up to the whole rating's target at most.
type Parts struct {
	ledgers []*Ledger
	parts   []float64
}

// NewParts takes the builder's ledgers, by shard.
func NewParts(ledgers []*Ledger) *Parts {
	p := &Parts{ledgers: ledgers, parts: make([]float64, len(ledgers))}
	p.Tick()
	return p
}

// Tick shares out the rating by what the ledgers made of their last Tick.
func (p *Parts) Tick() {
	equal := p.ledgers[0].equalPart
	rating, total := equal*float64(len(p.ledgers)), 0.0
	demands := make([]float64, len(p.ledgers))
	for shard, l := range p.ledgers {
		demands[shard] = min(l.total, target*mostParts*equal)
		total += demands[shard]
	}
	level, scale := math.Inf(1), min(1, rating/max(total, 1))
	if beyond(total, rating) {
		level, scale = fairLevel(demands, target*rating)/target, 1
	}
	for shard, demand := range demands {
		// A busy shard is given a little more than it asks for, since the answer takes a while.
		wanted := equal + 2*(scale*demand-equal)
		p.parts[shard] = max(equal, min(wanted, scale*demand*target, level, mostParts*equal))
	}
}

// Of returns a shard's part, in items a tick.
func (p *Parts) Of(shard int) float64 { return p.parts[shard] }
