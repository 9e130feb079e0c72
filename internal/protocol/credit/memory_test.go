package credit

import (
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// heapOf returns the bytes that a value keeps alive.
func heapOf(build func() any) float64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // for what pools held
	runtime.ReadMemStats(&before)
	v := build()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(v)
	return float64(after.HeapAlloc) - float64(before.HeapAlloc)
}

// Hostile relays have had arrears included for 100 s, beside the rated load. A halt then fills the builder's
// room, its feeds prove nothing, and a full block comes. The pool and the ledger are measured at a small scale.
func TestABuilderWhoseRoomIsFullFitsInItsMemory(t *testing.T) {
	const segments, each, unproven = 625, 160, 300e6
	n := fixture.NewChain(4000, 1, 10*time.Second)
	limits := chain.LimitsOf(n.Genesis)
	sample := func() set.Set {
		var all []*set.Segment
		for origin := range segments {
			var bodies []byte
			for i := range each {
				it := item.Item{Kind: item.Transaction, Network: n.ID, Expiry: fixture.Now + 60_000, Nonce: uint64(origin*each + i), Payload: make([]byte, itemBytes-item.HeaderSize)}
				bodies = append(bodies, fixture.Must(it.Encode())...)
			}
			all = append(all, fixture.Must(set.NewListedSegment(set.Name{Tick: fixture.Tick, Origin: origin}, set.Title{}, 0, bodies)))
		}
		return fixture.Must(set.Of(all...))
	}
	pool := heapOf(func() any { return sample() }) / (segments * each) * wholeRoom * ratedPool
	ledger := heapOf(func() any {
		l := new(chain.Ledger)
		d := fixture.Must(l.Draft(n.ID, limits, 0, proof.Aggregate{Set: sample(), Cutoff: fixture.Now}))
		l.Apply(d.Head, d.Batch)
		return l
	}) / (segments * each) * (1 + cutOff) * float64(n.Genesis.RatedItemsPerS) * 100
	file := float64(limits.Items * item.MaxSize)
	knownbug.Expect(t, 15, pool+ledger+file+unproven > 2e9, "the pool takes %.0f MB, the chain's ledger %.0f, a batch's file %.0f, and unproven answers %.0f", pool/1e6, ledger/1e6, file/1e6, unproven/1e6)
}
