package validator

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
)

// Deposits keep this builder's recent batches at relays. A deposit.Dealer does.
type Deposits interface {
	Deal(_ context.Context, height uint64, notice, file []byte) error
	Missed() []uint64
	Withdraw(_ context.Context, height uint64) (notice, file []byte)
	Below(_ context.Context, height uint64) uint64
}

// maxUndealt heights wait while relays are away. It is a horizon of 128 ms blocks.
const maxUndealt = 1024

// toDeal is for a batch that has just reached the disk. One that the builder is only catching up with was dealt by those that were there.
func (v *Validator) toDeal(head chain.Head) {
	if head.Height+spread <= v.Tip().Height() {
		return
	}
	select {
	case v.undealt <- head:
	default:
	}
}

// deal goes through the batches in order. After each it deals again one that some relay
// was away for. So however relays come and go, they cost the rest twice the bytes at most.
func (v *Validator) deal(ctx context.Context) {
	var recent []chain.Head
	var again []uint64
	for {
		select {
		case head := <-v.undealt:
			v.insist(ctx, head.Height)
			tip := v.Tip().Head
			recent = append(slices.DeleteFunc(recent, func(h chain.Head) bool { return tip.Bygone(h, 0) }), head)
		case <-ctx.Done():
			return
		}
		for _, height := range v.Deposits.Missed() {
			if !slices.Contains(again, height) {
				again = append(again, height)
			}
		}
		if again = slices.DeleteFunc(again, func(height uint64) bool { return height < recent[0].Height }); len(again) > 0 {
			v.dealt(ctx, again[0], false) // those that fail have missed it again
			again = again[1:]
		}
	}
}

// insist stays with a batch until relays have it. One that an earlier life stored, that life may have dealt.
func (v *Validator) insist(ctx context.Context, height uint64) {
	inherited := height <= v.resumed
	for pause := retryPause; ; pause = min(2*pause, gapTime) {
		if inherited && v.Deposits.Below(ctx, height+1) == height {
			return
		}
		if v.dealt(ctx, height, pause == retryPause && !inherited) || !wait.For(ctx, pause) {
			return
		}
	}
}

// dealt reports false if it is worth another try.
func (v *Validator) dealt(ctx context.Context, height uint64, warn bool) bool {
	n := v.ownNotice(height)
	if n == nil || v.Tip().Head.Bygone(n.Head, 0) {
		return true
	}
	file, err := v.File(height)
	if err != nil {
		return true
	}
	if err = v.Deposits.Deal(ctx, height, n.Bytes(), file); err != nil && warn && ctx.Err() == nil {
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

// named takes only the notice that the one above names, or else the part that is here. It is nil if there is neither.
// Batches are dealt before they are witnessed, so relays may have the pieces of one that was replaced.
func (v *Validator) named(height uint64, part *chain.Notice) opener {
	verifier := byHash{Verifier: v.Verifier}
	if child := v.ownNotice(height + 1); child != nil {
		verifier.hash = child.Head.Parent
	} else if part != nil {
		verifier.hash = part.Head.Hash()
	} else {
		return nil
	}
	return func(encoded []byte) (*chain.Notice, error) { return chain.OpenNotice(encoded, verifier) }
}

// dealtBelow returns the highest batch under a height that relays may rebuild, or 0. It seeks the notices that lead down to that.
func (v *Validator) dealtBelow(ctx context.Context, height uint64) uint64 {
	if v.Deposits == nil {
		return 0
	}
	dealt := v.Deposits.Below(ctx, height)
	for ; 0 < dealt && dealt < height; height-- {
		if v.Notices.Has(height) {
			continue
		}
		open := v.named(height, nil)
		if open == nil {
			break
		}
		_, _ = v.seekRest(ctx, height, nil, open) // any part has the head
	}
	return dealt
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
