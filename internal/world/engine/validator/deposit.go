package validator

import (
	"context"
	"errors"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
)

// Deposits keep this builder's recent batches at relays. A deposit.Dealer does.
type Deposits interface {
	Deal(_ context.Context, height uint64, notice, file []byte) error
	Withdraw(_ context.Context, height uint64) (notice, file []byte)
	Below(_ context.Context, height uint64) uint64
}

// maxUndealt heights wait while relays are away. It is a horizon of 128 ms blocks.
const maxUndealt = 1024

// toDeal is for a batch that has just reached the disk. One that the builder is only catching up with was dealt by those that were there.
func (v *Validator) toDeal(height uint64) {
	if height <= v.resumed || height+spread <= v.Tip().Height() {
		return
	}
	select {
	case v.undealt <- height:
	default:
	}
}

// deal goes through the batches in order, and stays with each until relays have it.
func (v *Validator) deal(ctx context.Context) {
	for {
		select {
		case height := <-v.undealt:
			for pause := retryPause; !v.dealt(ctx, height, pause == retryPause) && wait.For(ctx, pause); {
				pause = min(2*pause, gapTime)
			}
		case <-ctx.Done():
			return
		}
	}
}

// dealt reports false if it is worth another try.
func (v *Validator) dealt(ctx context.Context, height uint64, first bool) bool {
	n := v.ownNotice(height)
	if n == nil || v.Tip().Head.Bygone(n.Head, 0) {
		return true
	}
	file, err := v.File(height)
	if err != nil {
		return true
	}
	if err = v.Deposits.Deal(ctx, height, n.Bytes(), file); err != nil && first && ctx.Err() == nil {
		v.Log.Warn("this builder's relays have no copy of a batch", "height", height, "err", err)
	}
	return err == nil || errors.Is(err, deposit.ErrTooLarge)
}

// withdraw is for what a quorum lack. It holds up the chain for gapTime at most: what is left then comes by the backfill.
func (v *Validator) withdraw(ctx context.Context, height uint64) (notice, file []byte) {
	if v.Deposits == nil {
		return nil, nil
	}
	if since := v.behindSince.Load(); since != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, since.Add(gapTime))
		defer cancel()
	}
	return v.Deposits.Withdraw(ctx, height)
}

// withdrawNotice returns a whole notice, which is then on the disk, or nil.
func (v *Validator) withdrawNotice(ctx context.Context, height uint64, open opener) *chain.Notice {
	encoded, _ := v.withdraw(ctx, height)
	if encoded == nil {
		return nil
	}
	n, err := open(encoded)
	if err != nil || !n.Settlement.Whole() || v.putNotice(n) != nil {
		return nil
	}
	return n
}
