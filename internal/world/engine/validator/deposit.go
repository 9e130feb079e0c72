package validator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/deposit"
)

// Deposits keep this builder's recent batches at relays. A deposit.Dealer does.
type Deposits interface {
	Deal(_ context.Context, height uint64, notice, file []byte) error
	Missed() []uint64
	Mending() func(_ context.Context, height uint64, notice, file []byte) (more bool)
	Withdraw(_ context.Context, height uint64, fits func(notice, file []byte) bool) (notice, file []byte)
	Below(_ context.Context, height uint64) uint64
	InReach(_ context.Context, height uint64) bool
	Heads(_ context.Context, top uint64, helps func(trail []byte) bool) bool
}

// maxUndealt heights wait while relays are away. It is a horizon of 128 ms blocks.
const maxUndealt = 1024

// undealt is a batch that waits for its turn. It is late if the builder was only catching up with it.
type undealt struct {
	head chain.Head
	late bool
}

// Dealt returns the height up to which this builder's relays can rebuild the batches that await their witnesses. None is final before.
func (v *Validator) Dealt() uint64 { return v.dealtTo.Load() }

// toDeal is the keeper's, for a batch that has just reached the disk.
func (v *Validator) toDeal(head chain.Head) {
	if len(v.undealt) == maxUndealt { // the oldest makes room
		select {
		case <-v.undealt:
		default:
		}
	}
	v.undealt <- undealt{head, head.Height+spread <= v.Tip().Height()}
}

// deal goes through the batches in order. After each it deals again one that some relay was
// away for, unless the next is waiting. So however relays come and go, they cost the rest twice the bytes at most.
func (v *Validator) deal(ctx context.Context) {
	var recent []chain.Head
	var again []uint64
	for {
		select {
		case next := <-v.undealt:
			if v.insist(ctx, next) {
				v.dealtTo.Store(max(v.Dealt(), next.head.Height))
			}
			tip := v.Tip().Head
			recent = append(slices.DeleteFunc(recent, func(h chain.Head) bool { return tip.Bygone(h, 0) }), next.head)
		case <-ctx.Done():
			return
		}
		for _, height := range v.Deposits.Missed() {
			if !slices.Contains(again, height) {
				again = append(again, height)
			}
		}
		again = slices.DeleteFunc(again, func(height uint64) bool { return height < recent[0].Height })
		if len(again) > 0 && len(v.undealt) == 0 {
			_ = v.dealOnce(ctx, again[0]) // those that fail have missed it again
			again = again[1:]
		}
	}
}

// mend gives the pieces of older batches to relays that lack them. It runs beside deal, so that `final` doesn't wait
// for it, and rests so as to take a fifth of a core at most.
func (v *Validator) mend(ctx context.Context) {
	for started := time.Now(); wait.For(ctx, 2*retryPause); {
		top := v.Dealt()
		if top == 0 && time.Since(started) > maxRepairPause { // it has started in a halt
			top = v.Witnessed()
		}
		if top == 0 || v.History().Filling != 0 {
			continue
		}
		give := v.Deposits.Mending()
		if give == nil {
			continue
		}
		for _, height := range slices.Backward(v.Batches.Heights()) {
			if height > top {
				continue
			}
			began, n := time.Now(), v.ownNotice(height)
			file, err := v.File(height)
			if n != nil && err == nil && !give(ctx, height, n.Bytes(), file) || !wait.For(ctx, min(4*time.Since(began), 4*retryPause)) {
				break
			}
		}
	}
}

// insist stays with a batch until relays have it, and reports false if it has to pass it over.
// One that is witnessed has been dealt by some builder, and perhaps by an earlier life of this one.
func (v *Validator) insist(ctx context.Context, u undealt) bool {
	height, inherited := u.head.Height, u.head.Height <= v.resumed
	for pause := retryPause; !v.Tip().Head.Bygone(u.head, 0); pause = min(2*pause, gapTime) {
		witnessed := height <= v.Witnessed()
		if witnessed && (u.late || !v.Batches.Has(height) || inherited && v.Deposits.Below(ctx, height+1) == height) {
			return false
		}
		err := v.dealOnce(ctx, height)
		if err == nil || errors.Is(err, deposit.ErrNoGroup) {
			return err == nil
		}
		if pause == retryPause && !inherited && !u.late && ctx.Err() == nil {
			v.Log.Warn("this builder's relays have no copy of a batch", "height", height, "err", err)
		}
		if !witnessed || v.Witnessed()+spread < v.Tip().Height() { // clients may be waiting for this builder
			pause = min(pause, 2*retryPause)
		}
		if !wait.For(ctx, pause) {
			break
		}
	}
	return false
}

func (v *Validator) dealOnce(ctx context.Context, height uint64) error {
	n := v.ownNotice(height)
	if n == nil {
		return errors.New("its notice is gone")
	}
	file, err := v.File(height)
	if err != nil {
		return err
	}
	return v.Deposits.Deal(ctx, height, n.Bytes(), file)
}

// withdraw is for what a quorum lack. It holds up the chain for gapTime at most: what is left then comes by the backfill.
func (v *Validator) withdraw(ctx context.Context, height uint64, fits func(notice, file []byte) bool) (found bool) {
	if v.Deposits == nil {
		return false
	}
	if since := v.behindSince.Load(); since != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, since.Add(gapTime))
		defer cancel()
	}
	notice, _ := v.Deposits.Withdraw(ctx, height, fits)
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
		if above == nil || dealt == 0 && v.Tip().Head.Bygone(above.Head, core.StoryRetention) {
			break
		}
		_, _ = v.seekRest(ctx, height, nil, v.named(height)) // any part has the head
	}
	return dealt
}

// withdrawNotice returns a whole notice, which is then on the disk, or nil.
func (v *Validator) withdrawNotice(ctx context.Context, height uint64, open opener) *chain.Notice {
	var n *chain.Notice
	whole := func(encoded, _ []byte) bool {
		var err error
		n, err = open(encoded)
		return err == nil && n.Settlement.Whole()
	}
	if !v.withdraw(ctx, height, whole) || v.putNotice(n) != nil {
		return nil
	}
	return n
}
