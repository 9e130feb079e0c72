package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

const (
	// spread is how many batches are opened at once. Many more would hold too many rated ones in memory.
	spread = 4
	// retryPause is the wait after no builder could supply something.
	retryPause = 500 * time.Millisecond
)

// keeper is how far Run has got.
type keeper struct {
	told         uint64                    // the highest batch that the pool has heard of
	resumed      uint64                    // the tip that it found on its disk
	behindSince  atomic.Pointer[time.Time] // nil unless it is catching up
	piecesFailed atomic.Pointer[time.Time] // what behindSince was when relays last failed to rebuild something

	// These are under Validator.mu.
	base     uint64        // the ledger began with the batch above this
	remaking bool          // see reconsider; it is as if applied were below the tip
	stuck    error         // why it can't reach the tip, or nil
	changed  chan struct{} // closed when the tip or the applied height changes
}

// Run is the keeper. Until ctx ends, it brings each finalized batch to the
// disk, applies it to the ledger, tells the pool, and prunes.
//
// It skips a batch that a quorum lack: see loss.go.
func (v *Validator) Run(ctx context.Context) {
	v.loadServings()
	v.tendServings() // a disk that is full takes no batch until it is pruned
	step := servingStep
	if v.Keep > 0 && v.keeper.resumed > uint64(v.Keep) {
		step = firstServingStep
	}
	tending := time.NewTicker(step)
	defer tending.Stop()
	var filling sync.WaitGroup
	defer filling.Wait()
	filling.Go(func() { v.repair(ctx) })
	filling.Go(func() { v.holes.reviewer.Run(ctx, v.read, v.Notices, v.Batches) })
	filling.Go(func() { v.watchKept(ctx) })
	filling.Go(func() { v.keepHeads(ctx) })
	if v.Deposits != nil {
		filling.Go(func() { v.deal(ctx) })
		filling.Go(func() { v.mend(ctx) })
	}

	for failures := 0; ctx.Err() == nil; {
		v.mu.Lock()
		tip, applied, remaking, changed := v.tip, v.applied, v.keeper.remaking, v.keeper.changed
		v.mu.Unlock()
		var retry <-chan time.Time
		if tip.Height() > applied || remaking {
			err := v.catchUp(ctx, tip)
			v.mu.Lock()
			v.keeper.stuck = err
			v.mu.Unlock()
			if err == nil && remaking {
				v.advance(func() { v.keeper.remaking = false })
			}
			if err == nil {
				failures = 0
				continue
			} else if failures++; failures%20 == 1 && ctx.Err() == nil {
				v.Log.Warn("cannot catch up with the chain yet", "height", tip.Height(), "err", err)
			}
			retry = time.After(retryPause)
		} else if v.gap().Height != 0 || v.blank().Height != 0 {
			if v.turnsUp(ctx, tip, changed) {
				continue
			}
			retry = time.After(retryPause)
		}
		select {
		case <-changed:
		case <-retry:
		case <-tending.C:
			v.tendServings()
			v.saveServings()
			v.suppliers.line.forget(nil)
			if step < servingStep {
				step = min(2*step, servingStep)
				tending.Reset(step)
			}
		case <-ctx.Done():
		}
	}
}

// catchUp applies batches up to the tip: all that follow the ledger's, or if
// that is too long ago, those that still matter to a new ledger.
func (v *Validator) catchUp(ctx context.Context, tip *chain.Notice) error {
	v.keeper.behindSince.Store(new(time.Now()))
	defer v.keeper.behindSince.Store(nil)
	v.suppliers.forgetWhoLacked()
	v.parts.tidy()
	floor := max(v.ledger.Tip().Height, tip.Head.Lost.Height)
	var notices []*chain.Notice // newest first
	var unsupplied *chain.Notice
	var err error
	for n, failure := range v.history(ctx, tip, tip.Height(), floor) {
		if unsupplied, err = n, failure; err == nil {
			notices = append(notices, n)
		}
	}
	slices.Reverse(notices)
	v.walkTo(tip.Height() - uint64(len(notices))) // so that a short leap waits for no search for older heads
	switch below := tip.Height() - uint64(len(notices)); {
	case errors.Is(err, ErrLost) && unsupplied != nil:
		err = v.skip(ctx, tip, unsupplied.Head, unsupplied)
	case errors.Is(err, ErrLost) && len(notices) > 0: // nobody has that head, and the next tells enough of it
		err = v.skip(ctx, tip, standIn(notices[0].Head.LossBelow()), nil)
	case err != nil || below == v.ledger.Tip().Height:
	case below == tip.Head.Lost.Height:
		err = v.skip(ctx, tip, standIn(tip.Head.Lost), nil)
	default:
		v.startAbove(below)
	}
	if err != nil {
		return err
	}
	return v.applyAll(ctx, tip, notices)
}

// startAbove begins a new ledger, and leaves the batches up to a height to the backfill.
func (v *Validator) startAbove(height uint64) {
	v.advance(func() {
		v.ledger, v.keeper.base, v.retention.owedKnown = new(chain.Ledger), height, false
		v.holes.fillFrom(height)
	})
}

func (v *Validator) applyAll(ctx context.Context, tip *chain.Notice, notices []*chain.Notice) error {
	for len(notices) > 0 {
		group := notices[:min(spread, len(notices))]
		if v.rebuild(ctx, group[0].Head) { // the next may be rebuilt too, once this one is applied
			group = group[:1]
		}
		notices = notices[len(group):]
		batches, errs := v.keepAll(ctx, group)
		above := len(group) // the highest that is lost, since only the tags of those below it matter
		for above > 0 && !errors.Is(errs[above-1], ErrLost) {
			above--
		}
		if above > 0 {
			if err := v.skip(ctx, tip, group[above-1].Head, group[above-1]); err != nil {
				return err
			}
		}
		for i := above; i < len(group); i++ {
			if errs[i] != nil {
				return errs[i]
			}
			v.announce(group[i], v.ledger.Apply(group[i].Head, batches[i]))
			v.toDeal(group[i].Head) // only now does History show the hole below it, for which a deal must wait
		}
	}
	return nil
}

// announce tells of a height that the ledger has reached.
func (v *Validator) announce(n *chain.Notice, census *chain.Census) {
	if n.Height() > v.keeper.told {
		v.keeper.told = n.Height()
		v.Pool.Finalized(n, census)
	}
	v.prune(n.Head)
	v.advance(func() { v.applied = max(v.applied, n.Height()) })
}

// inParallel returns the results of n calls.
func inParallel[T any](n int, call func(i int) (T, error)) ([]T, []error) {
	results, errs := make([]T, n), make([]error, n)
	var calls sync.WaitGroup
	for i := range results {
		calls.Go(func() { results[i], errs[i] = call(i) })
	}
	calls.Wait()
	return results, errs
}

// fetch brings a height's notice and batch to the disk.
func (v *Validator) fetch(ctx context.Context, height uint64) error {
	n, err := v.confirmedNotice(ctx, height)
	if err == nil {
		_, err = v.keep(ctx, n.Head)
	}
	return err
}

// confirmedNotice fails unless hashes lead to the notice from the tip.
func (v *Validator) confirmedNotice(ctx context.Context, height uint64) (*chain.Notice, error) {
	unlinked := v.fetchHeads(ctx, height+1)
	n, err := v.notice(ctx, height)
	if _, known := v.hashAt(height); !known {
		return nil, cmp.Or(unlinked, err, ErrBehind)
	}
	if err == nil {
		err = v.confirm(ctx, n)
	}
	return n, err
}

func (v *Validator) keepAll(ctx context.Context, notices []*chain.Notice) ([]*batch.Batch, []error) {
	return inParallel(len(notices), func(i int) (*batch.Batch, error) { return v.keep(ctx, notices[i].Head) })
}

// keep returns a finalized batch, which is then on the disk at its height.
func (v *Validator) keep(ctx context.Context, head chain.Head) (*batch.Batch, error) {
	published := v.Batches.Publish(head.Height, head.Hash()) == nil
	if c, known := v.proposals.candidate(head.Hash()); known {
		if published {
			return c.Batch, nil
		}
		return c.Batch, v.put(c.Batch)
	}
	if file, err := v.File(head.Height); err == nil {
		if b, err := v.open(head, file); err == nil || errors.Is(err, errProver) {
			return b, err
		}
	}
	b, err := v.retrieve(ctx, head, true)
	if errors.Is(err, ErrLost) {
		if rebuilt, failure := v.withdrawBatch(ctx, head); failure != nil {
			return nil, failure
		} else if rebuilt != nil {
			b, err = rebuilt, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("batch %d: %w", head.Height, err)
	}
	return b, v.put(b)
}

func (v *Validator) put(b *batch.Batch) error {
	if err := v.sparesOwn(b.Height); err != nil {
		return err
	}
	file, err := b.MarshalBinary()
	if err != nil {
		return err
	}
	return v.Batches.Put(b.Height, file)
}
