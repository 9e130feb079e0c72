package validator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// The keeper skips a batch that a quorum lack. A quorum stored it before they voted, so no hostile minority can bring
// that about: only lost disks can. It goes on by the tags in the notices, from relays if need be. Until the chain has
// given the batch up the keeper still asks for it, and the builder votes meanwhile: see [chain.Ledger.Gap].
// Tags that don't come in time are asked for until they no longer matter: see [chain.Ledger.Blank].
//
// Invariant: nothing is given up while it keeps arriving, but those that alone have the history can hold
// the chain up by doling it out only for holdOut, and for as long again with the tags. Relays may add relayTime to each.

const (
	// holdOut leaves most of a life to the items that wait. One builder can supply 375 small blocks in that time, over round trips of 200 ms.
	holdOut = 45 * time.Second
	// gapTime is the part of that for which turns are passed while batches turn up.
	// Giving those up costs censuses and no item, while each second of a halt is taken from every item that waits.
	gapTime = 10 * time.Second
	// linkTime lets relays find a builder that has just started, and other builders get as far as this one.
	linkTime = 5 * time.Second
	// relayTime comes after holdOut, and is only for relays. So no builder can use up the time in which they are asked.
	relayTime = 15 * time.Second
)

// losses is what the keeper has gone on without, and how that is turning up.
type losses struct {
	skipped skipped // under Validator.mu

	// narrowing guards the ledger while applied is the tip, and these times.
	narrowing                   sync.Mutex
	firstTurnedUp, lastTurnedUp time.Time
	heldFor                     time.Duration // how long the keeper had been catching up when it last skipped a batch
}

// errTurningUp passes a proposer's turn, so that the chain doesn't give up what an honest builder has just come back with.
var errTurningUp = errors.New("batches that seemed lost are turning up")

// standIn is all that a ledger needs of the head of a lost batch that is below the tip.
func standIn(lost chain.Loss) chain.Head {
	return chain.Head{Height: lost.Height, LastExpiry: lost.Until}
}

// recall returns the notices that have the tags of a lost batch and those below it, newest first, as far as they
// matter after the tip and can be had. The last may be only a part. It fails if too few builders answer to tell.
func (v *Validator) recall(ctx context.Context, tip *chain.Notice, lost chain.Loss) (notices []*chain.Notice, _ error) {
	if !tip.Head.NeedsTags(lost) {
		return nil, nil
	}
	began := time.Now()
	defer v.keeper.behindSince.Store(v.keeper.behindSince.Swap(&began))
	if lost.Height > tip.Head.Lost.Height { // those that have just lost a batch are the less likely to have its notice
		v.parts.seek()
	}
	take := func(ctx context.Context, height uint64, above <-chan struct{}, here chan<- struct{}) (*chain.Notice, error) {
		for linked := time.Now().Add(linkTime); ; {
			n, err := v.seek(ctx, height, above)
			if err == nil {
				close(here)
			}
			if !errors.Is(err, ErrLost) || v.Relays == nil || height <= tip.Head.Barred.Height || time.Now().After(linked) || v.keeper.outOfPatience() || !wait.For(ctx, retryPause) {
				return n, err
			}
		}
	}
	for n, err := range v.lineage(ctx, lost.Height, 0, take) {
		if err != nil && !errors.Is(err, ErrLost) {
			return nil, err
		}
		if n != nil {
			notices = append(notices, n)
		}
		if err != nil || !tip.Head.NeedsTags(n.Head.LossBelow()) {
			break
		}
	}
	return notices, nil
}

// skip takes up the chain just above a batch that is lost, whose notice may be nil.
func (v *Validator) skip(ctx context.Context, tip *chain.Notice, lost chain.Head, notice *chain.Notice) error {
	heldFor := time.Since(*v.keeper.behindSince.Load())
	notices, err := v.recall(ctx, tip, lost.Loss())
	if err != nil {
		return err
	}
	if lost.Height > tip.Head.Lost.Height {
		v.advance(func() { v.losses.skipped = skipped{lost.Height, tip.Height()} })
	}
	v.startAbove(lost.Height)
	v.losses.narrowing.Lock()
	v.ledger.Skip(lost, notices...)
	v.losses.firstTurnedUp, v.losses.heldFor = time.Time{}, heldFor
	v.losses.narrowing.Unlock()
	if lost.Height <= tip.Head.Lost.Height { // the chain has been through this
		return nil
	}
	v.Log.Error("a quorum of the builders lack a finalized batch or its notice; going on without it",
		"height", lost.Height, "its_items_expire_by", lost.LastExpiry, "notices_found", len(notices))
	if len(notices) == 0 && notice != nil {
		notices = append(notices, notice)
	}
	for _, n := range slices.Backward(notices) {
		if _, applied, _ := v.progress(); n.Height() > applied {
			v.announce(n, nil)
		}
	}
	return nil
}

// endOfPatience is when to stop waiting for builders that a quorum can do without, in a wait that began at a moment.
func (k *keeper) endOfPatience(began time.Time) time.Time {
	if since := k.behindSince.Load(); since != nil && since.Before(began) {
		began = *since
	}
	return began.Add(holdOut)
}

// outOfPatience reports whether it is too late for relays as well.
func (k *keeper) outOfPatience() bool { return time.Since(k.endOfPatience(time.Now())) >= relayTime }

// gap is for the keeper, and for the engine's calls once they have caught up. So are blank and their narrowing.
func (v *Validator) gap() chain.Loss {
	v.losses.narrowing.Lock()
	defer v.losses.narrowing.Unlock()
	return v.ledger.Gap()
}

func (v *Validator) blank() chain.Loss {
	v.losses.narrowing.Lock()
	defer v.losses.narrowing.Unlock()
	return v.ledger.Blank()
}

// narrowGap fetches what is at the top of a gap: its notice if that tells more, or else its batch. It reports whether that helped.
func (v *Validator) narrowGap(ctx context.Context, gap chain.Loss) bool {
	n, err := v.confirmedNotice(ctx, gap.Height)
	var b *batch.Batch
	if err == nil && !gap.Exceeds(n.Head.Loss()) {
		b, err = v.keep(ctx, n.Head)
	}
	return err == nil && v.narrow(func() { v.ledger.Narrow(n.Head, b) })
}

// narrowBlank does the same with the notice at the top of a blank.
func (v *Validator) narrowBlank(ctx context.Context, blank chain.Loss) bool {
	v.parts.seek()
	n, _ := v.seek(ctx, blank.Height, nil)
	return n != nil && v.confirm(ctx, n) == nil && v.narrow(func() { v.ledger.Recall(n) })
}

// narrow gives the ledger something, and reports whether it then lacks less.
func (v *Validator) narrow(give func()) bool {
	v.losses.narrowing.Lock()
	defer v.losses.narrowing.Unlock()
	gap, blank := v.ledger.Gap(), v.ledger.Blank()
	if give(); gap == v.ledger.Gap() && blank == v.ledger.Blank() {
		return false
	}
	if v.losses.lastTurnedUp = time.Now(); v.losses.firstTurnedUp.IsZero() {
		v.losses.firstTurnedUp = v.losses.lastTurnedUp
		v.Log.Info("what seemed lost is turning up", "height", max(gap.Height, blank.Height))
	}
	return true
}

// turnsUp narrows the blank and the gap, unless there is a new tip to see to first. Where one batch has turned up, it asks for many.
func (v *Validator) turnsUp(ctx context.Context, tip *chain.Notice, changed <-chan struct{}) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	if blank := v.blank(); blank.Height != 0 && v.narrowBlank(ctx, blank) {
		return true
	}
	if gap := v.gap(); gap.Height == 0 || !v.narrowGap(ctx, gap) {
		return false
	}
	for n, err := range v.history(ctx, tip, v.gap().Height, tip.Head.Lost.Height) {
		if err != nil {
			break
		}
		for gap := v.gap(); gap.Height >= n.Height() && v.narrowGap(ctx, gap); {
			gap = v.gap()
		}
		if v.gap().Height == 0 {
			break
		}
	}
	return true
}

// narrowTo fetches what a proposer's head says that it has. If that doesn't come, the block won't be derived.
// Each turn must leave less lacking, so that no value of the proposer's keeps this going.
func (v *Validator) narrowTo(ctx context.Context, head chain.Head) {
	for gap := v.gap(); gap.Height != 0 && gap.Exceeds(head.Lost) && ctx.Err() == nil && v.narrowGap(ctx, gap); {
		gap = v.gap()
	}
	for blank := v.blank(); blank.Height != 0 && blank.Exceeds(head.Barred) && ctx.Err() == nil && v.narrowBlank(ctx, blank); {
		blank = v.blank()
	}
}

// reconsider is for a block that this builder can't derive. If that gives up a batch which the ledger has
// applied, and which a quorum do lack now, the keeper makes the ledger again from the disk, as it would after a restart.
func (v *Validator) reconsider(ctx context.Context, lost uint64) {
	v.mu.Lock()
	applied := v.keeper.base < lost && lost <= v.applied && v.retention.pruned <= lost && v.tip.Head.Lost.Height < lost
	v.mu.Unlock()
	if !applied || !errors.Is(v.fetch(ctx, lost), ErrLost) {
		return
	}
	v.Log.Warn("a batch that this builder has applied is lost; it goes through the others again", "height", lost)
	v.losses.narrowing.Lock()
	defer v.losses.narrowing.Unlock()
	v.advance(func() { v.ledger, v.keeper.remaking = new(chain.Ledger), true })
}

func (v *Validator) turningUp() bool {
	v.losses.narrowing.Lock()
	defer v.losses.narrowing.Unlock()
	since := time.Since(v.losses.firstTurnedUp)
	worthIt := v.ledger.Gap().Height != 0 && since < gapTime
	return worthIt && time.Since(v.losses.lastTurnedUp) < veryLate*answerTime && v.losses.heldFor+since < holdOut
}
