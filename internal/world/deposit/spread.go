package deposit

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// spreadParts of a block interval is the longest that a deal is spread over, since `final` waits for it.
	spreadParts = 5
	// leastBytesPerS keeps a small batch from being spread at all.
	leastBytesPerS = 32 << 20
)

// Spread is the time over which a builder sends pieces of so many bytes in all. A rated batch takes the longest.
func Spread(g *genesis.Genesis, bytes int) time.Duration {
	perS := max(leastBytesPerS, 2*spreadParts*g.RatedItemsPerS*item.TypicalSize)
	return min(g.BlockInterval()/spreadParts, time.Duration(bytes)*time.Second/time.Duration(perS))
}
