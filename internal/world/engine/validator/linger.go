package validator

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// Neither the chain nor the backfill waits for one batch beyond holdOut, since a slow liar looks like a slow honest builder.
// So a builder whose answer was cut off is asked again beside them, where nothing else waits for it.
//
// Invariant: a batch that an honest builder sends at a useful rate comes in the end, however long it takes.

// linger is for a batch that the keeper or the backfill has failed to fetch. It asks each builder for one at a time.
func (v *Validator) linger(ctx context.Context, height uint64) {
	for _, builder := range v.Backbone.Others() {
		begins := false
		v.suppliers.each(func(b *supplier) {
			if begins = b.unfinished && !b.lingering; begins {
				b.unfinished, b.lingering = false, true
			}
		}, builder)
		if begins {
			v.holes.lingering.Go(func() {
				v.lingerBelow(ctx, builder, height)
				v.suppliers.each(func(b *supplier) { b.lingering = false }, builder)
			})
		}
	}
}

// lingerBelow goes down from a height until the builder fails to supply one.
func (v *Validator) lingerBelow(ctx context.Context, builder int, height uint64) {
	for ; height > 0 && !v.Batches.Has(height) && v.wants(height); height-- {
		n, err := v.confirmedNotice(ctx, height)
		if err != nil || !v.lingerOver(ctx, builder, n.Head) {
			return
		}
		v.mu.Lock()
		v.holes.fillFrom(height) // for a pass that sees what is left
		v.mu.Unlock()
	}
}

// lingerOver reports whether the batch is on the disk. It calls again while the builder is busy with this one's other calls.
func (v *Validator) lingerOver(ctx context.Context, builder int, head chain.Head) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q := query{service: batchService, bytes: int(head.Items) * item.TypicalSize, limit: v.Limits.BatchBytes}
	longest := time.Duration(q.limit/usefulBytes+1) * veryLate * answerTime
	for busy := true; busy; busy = busy && wait.For(ctx, retryPause) {
		file, err := v.call(ctx, builder, q, head.Append(nil), longest, func() {
			if v.Batches.Has(head.Height) {
				cancel()
			}
		})
		if err == nil {
			b, err := v.open(head, file)
			return err == nil && v.put(b) == nil
		}
		v.suppliers.each(func(b *supplier) { busy = time.Since(b.usefulAt) < veryLate*answerTime }, builder)
	}
	return v.Batches.Has(head.Height)
}
