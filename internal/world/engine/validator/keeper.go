package validator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

const (
	// spread is how many heights are fetched at once, each from another
	// builder. One at a time would barely outrun 2 s blocks on long round
	// trips; many more would hold too many rated batches in memory.
	spread = 4
	// retryPause is the wait after no builder could supply something.
	retryPause = 500 * time.Millisecond
)

// Run is the keeper. Until ctx ends, it brings each finalized batch to the
// disk, applies it to the ledger, tells the pool, and prunes.
func (v *Validator) Run(ctx context.Context) {
	var filling sync.WaitGroup
	defer filling.Wait()
	filling.Go(func() { v.repair(ctx) })

	for failures := 0; ctx.Err() == nil; {
		tip, applied, changed := v.progress()
		var retry <-chan time.Time
		if tip.Height() > applied {
			err := v.catchUp(ctx, tip)
			v.mu.Lock()
			v.stuck = err
			v.mu.Unlock()
			if err == nil {
				failures = 0
				continue
			} else if failures++; failures%20 == 1 && ctx.Err() == nil {
				v.Log.Warn("cannot catch up with the chain yet", "height", tip.Height(), "err", err)
			}
			retry = time.After(retryPause)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// catchUp applies batches up to the tip: all that follow the ledger's, or if
// that is too long ago, those within the horizon to a new ledger.
func (v *Validator) catchUp(ctx context.Context, tip *chain.Notice) error {
	notices, err := v.noticesUpTo(ctx, tip)
	if err != nil {
		return err
	}
	if first := notices[0].Height(); first != v.ledger.Tip().Height+1 {
		v.ledger, v.recent = new(chain.Ledger), nil
		v.advance(func() { v.fillFrom(first - 1) })
	}
	for group := range slices.Chunk(notices, spread) {
		batches, err := inParallel(len(group), func(i int) (*batch.Batch, error) { return v.keep(ctx, group[i].Head) })
		if err != nil {
			return err
		}
		for i, n := range group {
			v.Roster.Raise(n.Amend(v.Roster.Current()))
			v.Pool.Finalized(n, v.ledger.Apply(n.Head, batches[i]))
			v.prune(n.Head)
			v.advance(func() { v.applied = n.Height() })
		}
	}
	return nil
}

// noticesUpTo returns, oldest first, the notices that the ledger needs to reach the tip.
func (v *Validator) noticesUpTo(ctx context.Context, tip *chain.Notice) ([]*chain.Notice, error) {
	notices, floor := []*chain.Notice{tip}, v.ledger.Tip().Height+1
	for {
		oldest := notices[len(notices)-1].Head
		if oldest.Height == floor || oldest.Previous.Add(chain.Horizon) <= tip.Head.Time {
			slices.Reverse(notices)
			return notices, nil
		}
		// The group may reach below what is needed, and so what anybody has kept.
		group, err := inParallel(int(min(spread, oldest.Height-floor)), func(i int) (*chain.Notice, error) {
			return v.notice(ctx, oldest.Height-1-uint64(i))
		})
		if group[0] == nil {
			return nil, err
		}
		for _, n := range group {
			if n == nil || n.Head.Time.Add(chain.Horizon) <= tip.Head.Time {
				break
			}
			notices = append(notices, n)
		}
	}
}

// inParallel returns the results of n calls, of which those that failed are nil, and the first error.
func inParallel[T any](n int, call func(i int) (*T, error)) ([]*T, error) {
	results := make([]*T, n)
	var calls errgroup.Group
	for i := range results {
		calls.Go(func() error {
			result, err := call(i)
			if err == nil {
				results[i] = result
			}
			return err
		})
	}
	return results, calls.Wait()
}

// keep returns a finalized batch, which is then on the disk at its height.
func (v *Validator) keep(ctx context.Context, head chain.Head) (*batch.Batch, error) {
	published := v.Batches.Publish(head.Height, head.Hash()) == nil
	if c, known := v.candidate(head.Hash()); known {
		if published {
			return c.Batch, nil
		}
		return c.Batch, v.put(c.Batch)
	}
	if file, err := v.File(head.Height); err == nil {
		if b, err := v.open(head, file); err == nil {
			return b, nil
		}
	}
	b, err := v.retrieve(ctx, head)
	if err != nil {
		return nil, fmt.Errorf("batch %d: %w", head.Height, err)
	}
	return b, v.put(b)
}

func (v *Validator) put(b *batch.Batch) error {
	file, err := b.MarshalBinary()
	if err != nil {
		return err
	}
	return v.Batches.Put(b.Height, file)
}

// prune deletes what is beyond both the setting and twice the horizon: a
// builder that joins needs one horizon, and may take another to fetch it.
func (v *Validator) prune(applied chain.Head) {
	v.recent = append(v.recent, applied)
	expired := slices.IndexFunc(v.recent, func(h chain.Head) bool { return h.Time.Add(2*chain.Horizon) > applied.Time })
	if expired == 0 {
		return // after a start, nothing is known of the times of older batches
	}
	v.recent = v.recent[expired:]
	oldest := min(v.recent[0].Height, v.oldestWanted(applied.Height))
	v.mu.Lock()
	v.pruned = max(v.pruned, oldest) // first, so that no reader takes a pruned file for a lost one
	v.mu.Unlock()
	v.Batches.Prune(oldest)
	v.Notices.Prune(oldest)
}

func (v *Validator) oldestWanted(tip uint64) uint64 {
	if v.Keep == 0 || tip < uint64(v.Keep) {
		return 1
	}
	return tip - uint64(v.Keep) + 1
}
