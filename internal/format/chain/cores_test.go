package chain_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Items repeat within blocks and across them, and expire all the time. The digest is what a ledger with one thread made of them.
func TestLargeBlocksAreTheSameOnAnyNumberOfCores(t *testing.T) {
	const want = "835378e7be9d551f8b49341cf4937e58ebf145e277000f1616d63b4df7535314"
	const blocks, segments, each = 8, 200, 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, threads := range []int{1, 10} {
		runtime.GOMAXPROCS(threads)
		var ledger chain.Ledger
		rng, digest := rand.New(rand.NewPCG(1, 1)), sha256.New()
		for block := range blocks {
			var all []*set.Segment
			for i := range segments {
				var bodies []byte
				for range each {
					nonce := 3000*block + rng.IntN(40_000)
					it := item.Item{Kind: item.Transaction, Expiry: fixture.Now + item.Time(nonce/2), Nonce: uint64(nonce), Payload: make([]byte, nonce%9)}
					bodies = append(bodies, fixture.Must(it.Encode())...)
				}
				all = append(all, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(i%3), Shard: i % 7, Origin: i}, 0, bodies)))
			}
			a := proof.Aggregate{Set: fixture.Must(set.Of(all...)), Cutoff: fixture.Now + item.Time(2500*block), Proof: make(proof.Proof, proof.Size)}
			d := fixture.Must(ledger.Draft(item.Network{}, chain.LimitsOf(network.Genesis), 0, a))
			file := fixture.Must(d.Batch.MarshalBinary())
			census := ledger.Apply(d.Head, fixture.Must(d.Head.Open(file, item.Network{}, trusting{}, nil)))
			digest.Write(append(d.Head.Append(file), census.Encode()...))
		}
		if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
			t.Errorf("with %d threads the heads, files and censuses hash to %s", threads, got)
		}
	}
}
