package validator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// The keeper skips a batch that a quorum lack. A quorum stored it before they voted, so no
// hostile minority can bring that about: only lost disks can. Until the chain has given the batch
// up the keeper still asks for it, and the builder votes meanwhile: see [chain.Ledger.Gap].
//
// Invariant: builders that alone have the history can't hold the chain up for long by withholding it.

// holdOut is how long that is: once while the builder catches up, and once more if batches then turn up.
const holdOut = 10 * time.Second

// errTurningUp passes a proposer's turn, so that the chain doesn't give up what an honest builder has just come back with.
var errTurningUp = errors.New("batches that seemed lost are turning up")

// applyAboveLoss is for notices whose first batch is lost. It looks for the highest that is, since nothing below that matters.
func (v *Validator) applyAboveLoss(ctx context.Context, notices []*chain.Notice) error {
	above := len(notices)
	for lost := false; !lost && above > 1; {
		_, errs := v.keepAll(ctx, notices[max(1, above-spread):above])
		for _, err := range slices.Backward(errs) {
			if lost = errors.Is(err, ErrLost); lost {
				break
			} else if err != nil {
				return err
			}
			above--
		}
	}
	v.skip(notices[above-1].Head)
	for _, n := range notices[:above] {
		v.announce(n, nil)
	}
	return v.applyAll(ctx, notices[above:])
}

func (v *Validator) skip(head chain.Head) {
	v.Log.Error("a quorum of the builders lack a finalized batch or its notice; going on without it",
		"height", head.Height, "its_items_expire_by", head.LastExpiry)
	v.narrowing.Lock()
	v.ledger.Skip(head)
	v.firstTurnedUp = time.Time{}
	v.narrowing.Unlock()
	v.advance(func() { v.fillFrom(head.Height) })
}

// outOfPatience reports whether the keeper has been catching up for so long that it waits for no builder that a quorum can do without.
func (v *Validator) outOfPatience() bool {
	since := v.behindSince.Load()
	return since != nil && time.Since(*since) > holdOut
}

// gap is for the keeper, and for the engine's calls once they have caught up. So is narrow.
func (v *Validator) gap() chain.Loss {
	v.narrowing.Lock()
	defer v.narrowing.Unlock()
	return v.ledger.Gap()
}

// narrow fetches what is at the top of the gap, if there is one: its notice if that tells more, or else its batch.
func (v *Validator) narrow(ctx context.Context) error {
	gap := v.gap()
	if gap.Height == 0 {
		return nil
	}
	n, err := v.notice(ctx, gap.Height)
	var b *batch.Batch
	if err == nil && !gap.Exceeds(n.Head.Loss()) {
		b, err = v.keep(ctx, n.Head)
	}
	if err != nil {
		return err
	}
	v.narrowing.Lock()
	defer v.narrowing.Unlock()
	v.ledger.Narrow(n.Head, b)
	if v.lastTurnedUp = time.Now(); v.firstTurnedUp.IsZero() {
		v.firstTurnedUp = v.lastTurnedUp
		v.Log.Info("what seemed lost is turning up", "height", gap.Height)
	}
	return nil
}

// turnsUp narrows the gap, unless there is a new tip to see to first.
func (v *Validator) turnsUp(ctx context.Context, changed <-chan struct{}) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return v.narrow(ctx) == nil
}

// narrowTo fetches what a proposer's loss says that it has. If that doesn't come, the block won't be derived.
func (v *Validator) narrowTo(ctx context.Context, lost chain.Loss) {
	// Each turn must lower the gap, so that no value of the proposer's keeps this going.
	for gap := v.gap(); gap.Height != 0 && gap.Exceeds(lost) && ctx.Err() == nil; gap = v.gap() {
		if v.narrow(ctx) != nil || v.gap() == gap {
			return
		}
	}
}

func (v *Validator) turningUp() bool {
	v.narrowing.Lock()
	defer v.narrowing.Unlock()
	return v.ledger.Gap().Height != 0 && time.Since(v.lastTurnedUp) < answerTime && time.Since(v.firstTurnedUp) < holdOut
}
