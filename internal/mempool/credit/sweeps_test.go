//go:build sweeps

package credit

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"pgregory.net/rapid"
)

func TestNoLoanForBundlesGetsASegmentDeferred(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPair()
		if !p.gate.MayBorrowWhole(item.MaxBundle, item.MaxBundle*item.MaxSize) {
			t.Fatal("a quiet relay can't take the largest bundle")
		}
		for tick := range window {
			taken := 0
			for _, items := range rapid.SliceOfN(rapid.IntRange(2, item.MaxBundle), 0, 4).Draw(t, "bundles") {
				if p.gate.Offered(items); p.gate.BorrowWhole(items, 300*items) {
					taken += items
				}
			}
			p.other.reserve = 0 // hostile origins have spent it
			if p.tick(taken); len(p.other.deferred[0]) > 0 {
				t.Fatalf("a segment is deferred in tick %d", tick)
			}
		}
	})
}

func TestABuilderFitsInItsMemoryWithAFullCacheOfBatches(t *testing.T) {
	if bytes, parts := fullBuilder(mostIncluded, 0, each); bytes+chain.MaxCachedBytes > 2e9 {
		t.Error(parts)
	}
	bytes, parts := fullBuilder(mostIncluded, 2*13*400_000, each/2-1)
	bytes += chain.MaxCachedBytes // all that was proposed expires at once, which alone takes it to about its bound
	const fullBatch = 400_000 * item.MaxSize
	knownbug.Expect(t, 366, bytes+fullBatch > 2e9, "it reads a full batch for evidence just then, and %s", parts)
}
