package credit

import "math"

// mostParts is how many equal parts of the rating one shard may have. More would pass the bound on its relays' bytes.
const mostParts = 4

// Parts is a builder's sharing of the rating among shards.
type Parts struct {
	ledgers       []*Ledger
	parts, sorted []float64
}

// NewParts takes the builder's ledgers, by shard.
func NewParts(ledgers []*Ledger) *Parts {
	p := &Parts{ledgers: ledgers, parts: make([]float64, len(ledgers)), sorted: make([]float64, len(ledgers))}
	p.Tick()
	return p
}

// Tick shares out the rating, after the ledgers' Ticks.
func (p *Parts) Tick() {
	equal := p.ledgers[0].equalPart
	rating, total := equal*float64(len(p.ledgers)), 0.0
	for i, l := range p.ledgers {
		p.sorted[i] = min(l.total, T.Target*mostParts*equal)
		total += p.sorted[i]
	}
	level, scale := math.Inf(1), min(1, rating/max(total, 1))
	if beyond(total, rating) {
		level, scale = fairLevel(p.sorted, T.Target*rating)/T.Target, 1
	}
	for i, l := range p.ledgers {
		p.parts[i] = max(equal, min(l.total*scale, level, mostParts*equal))
	}
}

// Of returns a shard's part, in items a tick.
func (p *Parts) Of(shard int) float64 { return p.parts[shard] }
