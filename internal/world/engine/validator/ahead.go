package validator

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// The backfill judges one height at a time, and each would cost it several round trips. So it fetches ahead, in rounds.
// That decides nothing: it only puts on the disk what the backfill is about to ask for.
//
// Invariant: a round asks for at most twice what the line has just brought in a quickRound, so calls never starve each other on a thin line.

const (
	quickRound = veryLate * answerTime
	// roundBytes bounds the memory.
	roundBytes   = 64 << 20
	typicalProof = 128 << 10
)

// fetchAhead follows a batch that took some time to fetch. It goes down from there until something fails, or the line is full with one batch at a time.
func (v *Validator) fetchAhead(ctx context.Context, above uint64, took time.Duration) {
	for bytes := v.Batches.Size(above); ; {
		bytes = nextRoundBytes(bytes, took)
		began := time.Now()
		r := v.planRound(above, bytes)
		if r.heights < 2 || !v.fetchRound(ctx, r) {
			return
		}
		above, bytes, took = above-r.heights, r.bytes, time.Since(began)
	}
}

func nextRoundBytes(bytes int, took time.Duration) int {
	return min(roundBytes, int(float64(2*bytes)*quickRound.Seconds()/max(took, time.Millisecond).Seconds()))
}

// A round is some heights from a top downwards. Its sizes are estimates.
type round struct {
	top, heights   uint64
	bytes, largest int
}

// planRound takes the batches below a height that are lacked and wanted, as far as their heads are known and their bytes fit.
func (v *Validator) planRound(above uint64, bytes int) round {
	r := round{top: above - 1}
	child, known := v.Head(above)
	for known && child.Height > 1 && !v.Batches.Has(child.Height-1) && v.wantsUnder(&child, child.Height-1) {
		if child, known = v.Head(child.Height - 1); !known || !r.grow(child, bytes) {
			break
		}
	}
	r.trim()
	return r
}

// grow adds a head's batch, unless the round would then have over so many bytes.
func (r *round) grow(head chain.Head, bytes int) bool {
	size := typicalProof + int(head.Items)*item.TypicalSize
	if r.bytes+size > bytes {
		return false
	}
	r.heights, r.bytes, r.largest = r.heights+1, r.bytes+size, max(r.largest, size)
	return true
}

// trim leaves to the next round what fills no whole run.
func (r *round) trim() {
	if r.inRuns() {
		whole := r.heights - r.heights%runHeights
		r.heights, r.bytes = whole, r.bytes*int(whole)/int(r.heights)
	}
}

func (r round) inRuns() bool { return r.heights >= runHeights && r.largest*runHeights <= runBytes }

// fetchRound reports whether all of a round is on the disk.
func (v *Validator) fetchRound(ctx context.Context, r round) bool {
	ctx, cancel := context.WithTimeout(ctx, veryLate*quickRound)
	defer cancel()
	floor := r.top - r.heights
	if r.inRuns() {
		v.fetchRuns(ctx, r.top, floor, min(roundBytes/runBytes, 2*max(1, len(v.Backbone.Others()))), func(chain.Head) bool { return false })
	}
	fetch := func(ctx context.Context, height uint64, _ <-chan struct{}, _ chan<- struct{}) (*chain.Notice, error) {
		if v.Batches.Has(height) {
			return nil, nil
		}
		return nil, v.fetch(ctx, height)
	}
	for _, err := range descend(ctx, r.top, floor, v.width(), fetch) {
		if err != nil {
			return false
		}
	}
	return true
}
