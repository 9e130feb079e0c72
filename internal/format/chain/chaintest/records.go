package chaintest

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Records is a chain.Records in memory, of consecutive batches.
type Records struct {
	Batches []Record // oldest first
	Stale   bool     // the builder has not caught up
	// Tags are the notices that it has of batches that are gone.
	Tags []*chain.Notice
	// Censuses are kept only if this is not nil.
	Censuses map[uint64][]byte
	// LongServed is what Served returns.
	LongServed uint64
	// Fetching is what Filling returns.
	Fetching bool
	// Replaying says that its ledger is being made again, so that no check is complete.
	Replaying bool
}

// A Record is one finalized batch.
type Record struct {
	Notice *chain.Notice
	Batch  *batch.Batch
}

// Add takes a later batch, and drops the rest if that leaves a gap.
func (r *Records) Add(n *chain.Notice, b *batch.Batch) {
	if _, last, _ := r.Span(); n.Height() != last+1 {
		r.Batches = nil
	}
	r.Batches = append(r.Batches, Record{n, b})
}

// Span implements chain.Records.
func (r *Records) Span() (first, last uint64, current bool) {
	if len(r.Batches) == 0 {
		return 1, 0, !r.Stale
	}
	return r.Batches[0].Notice.Height(), r.Batches[len(r.Batches)-1].Notice.Height(), !r.Stale
}

func (r *Records) at(height uint64) Record {
	if first, last, _ := r.Span(); first <= height && height <= last {
		return r.Batches[height-first]
	}
	return Record{}
}

// Served implements chain.Records.
func (r *Records) Served() uint64 { return r.LongServed }

// Filling implements chain.Records.
func (r *Records) Filling() bool { return r.Fetching }

// Discards implements chain.Records.
func (r *Records) Discards() uint64 { return 0 }

// Notice implements chain.Records.
func (r *Records) Notice(height uint64) *chain.Notice {
	if i := slices.IndexFunc(r.Tags, func(n *chain.Notice) bool { return n.Height() == height }); i >= 0 {
		return r.Tags[i]
	}
	return r.at(height).Notice
}

// Head implements chain.Records.
func (r *Records) Head(height uint64) (chain.Head, bool) {
	if n := r.Notice(height); n != nil {
		return n.Head, true
	}
	return chain.Head{}, false
}

// Batch implements chain.Records.
func (r *Records) Batch(height uint64) *batch.Batch { return r.at(height).Batch }

// Census implements chain.Records.
func (r *Records) Census(height uint64) []byte { return r.Censuses[height] }

// KeepCensus implements chain.Records.
func (r *Records) KeepCensus(height uint64, c *chain.Census) {
	if r.Censuses != nil && c.Storable() {
		r.Censuses[height] = c.Encode()
	}
}

// Check implements chain.Records. It goes by the batches, as if the ledger had no tags.
func (r *Records) Check(s *set.Segment) chain.Check {
	first, last, current := r.Span()
	c, oldest := chain.Check{Depth: chain.Complete, Height: last}, r.Notice(first)
	if current {
		c.Depth = chain.Current
	}
	places, _ := r.Places(s.IDs())
	for position, body := range s.Items() {
		if _, included := places[s.ID(position, body)]; included {
			c.Repeats |= chain.GroupOf(position, s.Len())
		} else if r.Replaying || oldest != nil && body.Expiry() <= oldest.Head.ExpiriesBelow() {
			c.Depth = chain.Partial
		}
	}
	return c
}

// Places implements chain.Records.
func (r *Records) Places(ids []item.ID) (map[item.ID]chain.Place, error) {
	places := make(map[item.ID]chain.Place)
	for _, record := range slices.Backward(r.Batches) {
		bodies := bodiesOf(record.Batch)
		for _, id := range ids {
			if body, included := bodies[id]; included {
				places[id] = chain.Place{Height: record.Notice.Height(), Body: body}
			}
		}
	}
	return places, nil
}

// indexes has the function that returns each live batch's. A simulator's builders share their batches, and search each thousands of times.
var indexes sync.Map

func bodiesOf(b *batch.Batch) map[item.ID]item.Body {
	key := weak.Make(b)
	index, known := indexes.LoadOrStore(key, sync.OnceValue(func() map[item.ID]item.Body {
		bodies := make(map[item.ID]item.Body)
		for id, body := range key.Value().Items() {
			bodies[id] = body
		}
		return bodies
	}))
	if !known {
		runtime.AddCleanup(b, indexes.Delete, any(key))
	}
	defer runtime.KeepAlive(b)
	return index.(func() map[item.ID]item.Body)()
}
