package validator

import (
	"context"
	"errors"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// withdraw is for what a quorum lack. Pieces may hold up the chain for as long as a builder may, but only for gapTime once
// some have failed to come, since silent relays make each failure slow. What is left then comes by the backfill.
func (v *Validator) withdraw(ctx context.Context, height uint64, fits func(notice, file []byte) bool) (found bool) {
	if v.Deposits == nil {
		return false
	}
	since := v.keeper.behindSince.Load()
	if since != nil {
		patience := holdOut
		if v.keeper.piecesFailed.Load() == since {
			patience = gapTime
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, since.Add(patience))
		defer cancel()
	}
	notice, _ := v.Deposits.Withdraw(ctx, height, fits)
	if notice == nil && since != nil && ctx.Err() == nil {
		v.keeper.piecesFailed.Store(since)
	}
	return notice != nil
}

// withdrawBatch returns a head's batch, or nil. It fails only if the prover does.
func (v *Validator) withdrawBatch(ctx context.Context, head chain.Head) (b *batch.Batch, err error) {
	opens := func(_, file []byte) bool {
		b, err = v.open(head, file)
		return err == nil || errors.Is(err, errProver)
	}
	if !v.withdraw(ctx, head.Height, opens) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Genuine reports whether a notice and a file are those of a batch that was committed at a height. It may have been replaced since.
func (v *Validator) Genuine(height uint64, notice, file []byte) bool {
	n, err := v.named(height)(notice)
	if err != nil {
		n, err = chain.OpenNotice(notice, v.Verifier)
	}
	if err == nil {
		_, err = n.Head.Open(file, v.Network, anyProof{v.Prover}, nil)
	}
	return err == nil && n.Height() == height
}

// named takes only the notice that the heads above it name.
// Batches are dealt before they are witnessed, so relays may have the pieces of one that was replaced.
func (v *Validator) named(height uint64) opener {
	return func(encoded []byte) (*chain.Notice, error) {
		hash, known := v.hashAt(height)
		if !known {
			return nil, errLacks
		}
		return chain.OpenNotice(encoded, byHash{v.Verifier, hash})
	}
}

// dealtBelow returns the highest batch under a height that relays may rebuild, or 0. It seeks the notices that
// lead down to that, and any others whose tags a relay's story may be waiting for.
func (v *Validator) dealtBelow(ctx context.Context, height uint64) uint64 {
	if v.Deposits == nil {
		return 0
	}
	dealt := v.Deposits.Below(ctx, height)
	for ; dealt < height && ctx.Err() == nil; height-- {
		if v.Notices.Has(height) {
			continue
		}
		above := v.ownNotice(height + 1)
		if above == nil || dealt == 0 && v.Tip().Head.Outlives(above.Head, core.StoryRetention) {
			break
		}
		_, _ = v.seekRest(ctx, height, nil, v.named(height)) // any part has the head
	}
	return dealt
}

// withdrawNotice returns a whole notice, which is then on the disk, or nil. It stages the batch, so that the same pieces are not fetched again.
func (v *Validator) withdrawNotice(ctx context.Context, height uint64, open opener) *chain.Notice {
	var n *chain.Notice
	var file []byte
	whole := func(encoded, beside []byte) bool {
		var err error
		n, err = open(encoded)
		file = beside
		return err == nil && n.Settlement.Whole()
	}
	if !v.withdraw(ctx, height, whole) || v.putNotice(n) != nil {
		return nil
	}
	if !v.Batches.Has(height) {
		if _, err := v.open(n.Head, file); err == nil {
			_ = v.Batches.Stage(height, n.Head.Hash(), file) // or else they are
		}
	}
	return n
}
