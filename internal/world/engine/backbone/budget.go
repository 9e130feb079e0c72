package backbone

import (
	"sync"
	"sync/atomic"
	"time"
)

// What a builder may cost another is counted in bytes sent to it, which take a nanosecond or two each.
const (
	// serviceBytesPerS is shared equally among the builders, for each service. A hostile
	// third then get a tenth of a core, and one builder can fetch 20 times the target's load. It grows with a higher rating.
	serviceBytesPerS = 128 << 20
	// savedFor is how much of its share a builder can save up: a round's votes, and a block.
	savedFor = 2 * time.Second

	// callBytes is for a call's handshake.
	callBytes = 256 << 10
	// CheckedWeight is for each byte that has names to look up, or signatures to check.
	CheckedWeight = 8
)

// A Budget is one builder's share of one service. It goes by who that is, so a new connection gains nothing.
// Work is charged once it is done, so whatever its size it can be had, and the next must wait for it to be paid.
type Budget struct {
	bytesPerS *atomic.Int64

	mu   sync.Mutex
	paid time.Time
}

// Budgets returns one for each builder.
func (b *Backbone) Budgets() []Budget {
	budgets := make([]Budget, b.builders)
	for i := range budgets {
		budgets[i].bytesPerS = &b.share
	}
	return budgets
}

// Charge adds a cost, which may be 0, and returns how long the builder must wait before it is served again.
func (b *Budget) Charge(bytes int) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if saved := time.Now().Add(-savedFor); b.paid.Before(saved) {
		b.paid = saved
	}
	b.paid = b.paid.Add(time.Duration(bytes) * time.Second / time.Duration(b.bytesPerS.Load()))
	return time.Until(b.paid)
}

// Defer has the builder wait for at least so long from now.
func (b *Budget) Defer(d time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if until := time.Now().Add(d); b.paid.Before(until) {
		b.paid = until
	}
}
