package validator

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// widest bounds the heights that are fetched at once. A call takes three round trips, and a horizon has tens or hundreds of blocks.
const widest = 32

func (v *Validator) width() int { return min(widest, callsEach*max(2, len(v.Backbone.Others()))) }

// A step fetches something of one height. It closes here once the height's notice is on the disk, and above is that of the height above, or nil.
type step func(_ context.Context, height uint64, above <-chan struct{}, here chan<- struct{}) (*chain.Notice, error)

// descend takes a step at each height from top down to just above floor, many at once, and yields their results in that order.
// It ends with the first that fails.
func descend(ctx context.Context, top, floor uint64, width int, take step) iter.Seq2[*chain.Notice, error] {
	type result struct {
		notice *chain.Notice
		err    error
	}
	return func(yield func(*chain.Notice, error) bool) {
		var steps sync.WaitGroup
		defer steps.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan result
		var last chan struct{}
		for next := top; next > floor || len(pending) > 0; pending = pending[1:] {
			for ; next > floor && len(pending) < width; next-- {
				height, above, here, done := next, last, make(chan struct{}), make(chan result, 1)
				steps.Go(func() {
					n, err := take(ctx, height, above, here)
					done <- result{n, err}
				})
				pending, last = append(pending, done), here
			}
			if r := <-pending[0]; !yield(r.notice, r.err) || r.err != nil {
				return
			}
		}
	}
}

// lineage is descend for the notices of the tip's chain. It fails at one that the notice above it does not name.
func (v *Validator) lineage(ctx context.Context, tip *chain.Notice, top, floor uint64, take step) iter.Seq2[*chain.Notice, error] {
	return func(yield func(*chain.Notice, error) bool) {
		var child *chain.Notice
		if top < tip.Height() {
			child = v.ownNotice(top + 1)
		}
		for n, err := range descend(ctx, top, floor, v.width(), take) {
			if failure := v.confirm(ctx, n, child); failure != nil {
				yield(nil, failure)
				return
			}
			if child = n; !yield(n, err) {
				return
			}
		}
	}
}

var errReplaced = errors.New("it had the notice of a batch that was replaced, and now has the chain's")

// confirm checks a notice by the one above, if there are both. A commit is not enough: a batch that nobody heard of may
// have been replaced, and it tells nothing of the chain's items. Then this fails, having sought the right notice for the next try.
// If it is the witnessed one that the child does not name, it is the child that is wrong, and nothing is deleted.
func (v *Validator) confirm(ctx context.Context, n, child *chain.Notice) error {
	if n == nil || child == nil || n.Head.Hash() == child.Head.Parent {
		return nil
	}
	height, why := n.Height(), fmt.Errorf("it is %v, and the chain has %v", n.Head.Hash(), child.Head.Parent)
	if v.Firm != nil && v.Firm() == n.Head.Hash() {
		return fmt.Errorf("its tip does not come after batch %d, which is witnessed: %w", height, why)
	}
	if file, err := v.File(height); err == nil {
		if _, err := n.Head.Open(file, v.Network, anyProof{v.Prover}, nil); err == nil {
			v.drop(v.Batches, height)
		}
	}
	v.Log.Warn("dropping a batch that was replaced", "height", height, "why", why)
	v.drop(v.Notices, height)
	open := func(encoded []byte) (*chain.Notice, error) {
		return chain.OpenNotice(encoded, byHash{v.Verifier, child.Head.Parent})
	}
	if right, err := v.seekRest(ctx, height, nil, open); right == nil {
		return err
	}
	return errReplaced
}

// history yields the notices from top down to just above floor, or to the tip's horizon. If they are many it brings their
// batches to the disk as well. When it fails at a batch, it yields that batch's notice with the error.
func (v *Validator) history(ctx context.Context, tip *chain.Notice, top, floor uint64) iter.Seq2[*chain.Notice, error] {
	most := int64(2 * v.Limits.Items) // what spread rated batches have
	room := semaphore.NewWeighted(most)
	take := func(ctx context.Context, height uint64, above <-chan struct{}, here chan<- struct{}) (*chain.Notice, error) {
		n, err := v.seek(ctx, height, above)
		if n == nil && height == tip.Height() { // its file may have gone, and a newer tip have come
			n = tip
		} else if n == nil {
			return nil, err
		}
		if close(here); top-floor <= spread || v.Batches.Has(height) || tip.Head.Bygone(n.Head, 0) {
			return n, nil
		}
		items := min(int64(n.Head.Items), most)
		if err := room.Acquire(ctx, items); err != nil {
			return n, err
		}
		defer room.Release(items)
		_, err = v.keep(ctx, n.Head)
		return n, err
	}
	return func(yield func(*chain.Notice, error) bool) {
		var beside sync.WaitGroup
		defer beside.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if width := uint64(v.width()); top > floor+width && !v.Batches.Has(top-width) {
			beside.Go(func() { v.fetchRuns(ctx, tip, top, floor) })
		}
		for n, err := range v.lineage(ctx, tip, top, floor, take) {
			if !yield(n, err) || err != nil || tip.Head.BygoneBelow(n.Head, 0) {
				return
			}
		}
	}
}
