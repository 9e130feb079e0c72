package deposit

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// spreadParts of a block interval is what a deal is usually spread over at most, since `final` waits for it.
	spreadParts = 5
	// leastBytesPerS keeps a small batch from being spread at all.
	leastBytesPerS = 32 << 20
	// Pieces that leave faster than mostBytesPerS, which is 1 Gbit/s, hold up the builder's exports. They may have up to half of the interval instead.
	mostBytesPerS = 125_000_000
)

// Spread is the time over which a builder sends pieces of so many bytes in all. A rated batch takes the longest.
func Spread(g *genesis.Genesis, bytes int) time.Duration {
	perS := max(leastBytesPerS, 2*spreadParts*g.RatedItemsPerS*item.TypicalSize)
	at := func(perS int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(perS) }
	return max(min(g.BlockInterval()/spreadParts, at(perS)), min(g.BlockInterval()/2, at(mostBytesPerS)))
}
