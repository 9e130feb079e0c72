package credit

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

// allocatedBy counts also what is soon let go.
func allocatedBy(f func()) float64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc - before.TotalAlloc)
}

// Hostile relays have had arrears included for 100 s, beside the rated load.
func TestABuilderWhoseRoomIsFullFitsInItsMemory(t *testing.T) {
	if bytes, parts := fullBuilder((1+cutOff)*20_000*100, 0, each); bytes > 2e9 {
		t.Error(parts)
	}
}

// They have for the longest life, and a third of the builders have filled the blocks of two rotations
// with items that no honest builder carried. The honest blocks of that time make less than one.
const mostIncluded = (1+cutOff)*20_000*120 + 2*13*400_000

func TestABuilderFitsInItsMemoryWhateverIsProposed(t *testing.T) {
	if bytes, parts := fullBuilder(mostIncluded, 0, each); bytes > 2e9 {
		t.Error(parts)
	}
}

func TestABuilderFitsInItsMemoryWhenAllThatWasProposedExpiresAtOnce(t *testing.T) {
	for _, closing := range []int{each, each/2 - 1} { // the last is the most that a census copies
		if bytes, parts := fullBuilder(mostIncluded, 2*13*400_000, closing); bytes > 2e9 {
			t.Errorf("with %d in %d closed, %s", closing, each, parts)
		}
	}
}

// A relay asks about that block when the ledger is as full again. A census that is made from the disk has nothing to share.
func TestABuilderFitsInItsMemoryWhileItRecountsSuchABlock(t *testing.T) {
	bytes, parts := fullBuilder(mostIncluded, 0, each)
	n := fixture.NewChain(4000, 1, 10*time.Second)
	var l chain.Ledger
	var records chaintest.Records
	for _, a := range []proof.Aggregate{{Set: sampleOf(n, each), Cutoff: fixture.Now}, {Cutoff: fixture.Now + 60_000}} {
		d := fixture.Must(l.Draft(n.ID, chain.LimitsOf(n.Genesis), 0, a))
		l.Apply(d.Head, d.Batch)
		records.Add(chaintest.Commits{}.Sign(&d.Block), d.Batch)
	}
	const proposed, sample = 2 * 13 * 400_000, segments * each
	whole := heapOf(func() any {
		_, census := chain.Recount(&records, fixture.Now+60_000)
		return census
	}) / sample * chain.MaxRecounted
	watched := &watchedRecords{Records: &records}
	before := watched.note()
	_, census := chain.RecountWithin(chain.MaxRecounted*sample/proposed, watched, fixture.Now+60_000)
	if watched.note(); census == nil {
		t.Fatal("it can't make the census")
	}
	runtime.KeepAlive(census)
	if recounted := max(whole, (watched.most-before)/sample*proposed); bytes+recounted > 2e9 {
		t.Errorf("%s, and the recount %.0f", parts, recounted/1e6)
	}
}

// watchedRecords note the most that is alive whenever a batch is read.
type watchedRecords struct {
	chain.Records
	most float64
}

func (r *watchedRecords) note() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // for what pools held
	runtime.ReadMemStats(&m)
	r.most = max(r.most, float64(m.HeapAlloc))
	return r.most
}

func (r *watchedRecords) Batch(height uint64) *batch.Batch {
	r.note()
	return r.Records.Batch(height)
}

const segments, each = 625, 160

// sampleOf has so many items of each segment expire after a minute, and the rest just after that.
func sampleOf(n *fixture.Network, closing int) set.Set {
	var all []*set.Segment
	for origin := range segments {
		var bodies []byte
		for i := range each {
			it := item.Item{Kind: item.Transaction, Network: n.ID, Expiry: fixture.Now + 60_000, Nonce: uint64(origin*each + i), Payload: make([]byte, itemBytes-item.HeaderSize)}
			if i >= closing {
				it.Expiry++
			}
			bodies = append(bodies, fixture.Must(it.Encode())...)
		}
		all = append(all, fixture.Must(set.NewListedSegment(set.Name{Tick: fixture.Tick, Origin: origin}, set.Title{}, 0, bodies)))
	}
	return fixture.Must(set.Of(all...))
}

// fullBuilder returns the memory of a builder whose chain remembers so many items. A halt has filled its room, its
// feeds prove nothing, and a full block comes, which closes the expiries of a part of those that were proposed.
// The pool, the ledger and the census are measured at a small scale.
func fullBuilder(included, proposed float64, closing int) (bytes float64, parts string) {
	const unproven = 300e6
	n := fixture.NewChain(4000, 1, 10*time.Second)
	limits := chain.LimitsOf(n.Genesis)
	pool := heapOf(func() any { return sampleOf(n, closing) }) / (segments * each)
	l := new(chain.Ledger)
	ledger := heapOf(func() any {
		d := fixture.Must(l.Draft(n.ID, limits, 0, proof.Aggregate{Set: sampleOf(n, closing), Cutoff: fixture.Now}))
		return l.Apply(d.Head, d.Batch)
	}) / (segments * each)
	census := allocatedBy(func() {
		fixture.Must(l.Draft(n.ID, limits, 0, proof.Aggregate{Cutoff: fixture.Now + 60_000}))
	}) / (segments * each)
	runtime.KeepAlive(l)
	b := ratedBuilder()
	b.include(100, int(included))
	b.fill()
	pool, ledger = pool*float64(b.held), ledger*included+census*proposed
	file := float64(limits.Items * item.MaxSize)
	return pool + ledger + file + unproven, fmt.Sprintf("the pool takes %.0f MB, the chain's ledger and census %.0f, a batch's file %.0f, and unproven answers %.0f", pool/1e6, ledger/1e6, file/1e6, unproven/1e6)
}

// include finalizes some items of the longest life, in a batch each second.
func (n *bigBuilder) include(seconds, items int) {
	for second := range seconds {
		at := fixture.Now.Add(time.Duration(second) * time.Second)
		NewBudget(n.Ledger).Included(chain.Head{Time: at, LastExpiry: at.Add(item.MaxLifetime), Items: uint32(items / seconds)})
	}
}

// fill has every origin send its share, with no block, for long enough to fill any room.
func (n *bigBuilder) fill() {
	for range 300 {
		for origin := range n.accounts {
			n.hear(cell{n.row, origin, 3})
		}
		n.tick()
	}
}

func TestWhatTheChainRemembersNeverShutsOutNewItems(t *testing.T) {
	n := ratedBuilder()
	n.include(100, 40_000_000) // a full block each second
	if n.fill(); n.held < 2*400_000 {
		t.Errorf("there was room for %d items, which is not two blocks", n.held)
	}
}

func TestTheRoomComesBackWhenIncludedItemsHaveExpired(t *testing.T) {
	n := ratedBuilder()
	n.include(100, 4_000_000)
	NewBudget(n.Ledger).Included(chain.Head{Time: fixture.Now.Add(100*time.Second + item.MaxLifetime)})
	if n.fill(); n.held < oldRoom*ratedPool {
		t.Errorf("there was room for only %d items", n.held)
	}
}
