package validator

import (
	"context"
	"errors"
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

// lineage is descend for the notices of the tip's chain. It fails at one that the head above it does not name.
func (v *Validator) lineage(ctx context.Context, top, floor uint64, take step) iter.Seq2[*chain.Notice, error] {
	return func(yield func(*chain.Notice, error) bool) {
		for n, err := range descend(ctx, top, floor, v.width(), take) {
			if failure := v.confirm(ctx, n); failure != nil {
				yield(nil, failure)
				return
			}
			if !yield(n, err) {
				return
			}
		}
	}
}

var errReplaced = errors.New("it had the notice of a batch that was replaced, and now has the chain's")

// confirm checks a notice, if there is one, by the heads above it. If it is of a replaced batch this fails, having sought the right notice
// for the next try. If it is the witnessed one that they do not name, it is the tip that is wrong, and nothing is deleted.
func (v *Validator) confirm(ctx context.Context, n *chain.Notice) error {
	if n == nil {
		return nil
	}
	height := n.Height()
	if err := v.fetchHeads(ctx, height+1); err != nil {
		return err
	}
	hash, known := v.hashAt(height)
	switch {
	case !known:
		return ErrBehind
	case hash == n.Head.Hash():
		return nil
	case v.forks(height, hash):
		return errors.New(v.Fork())
	}
	if v.Witnessed() > 0 { // the heads below say whether it was replaced, or is of one side of a fork
		if err := v.fetchHeads(ctx, height); err != nil && !errors.Is(err, ErrLost) {
			return err
		}
	}
	if right, err := v.seekRest(ctx, height, nil, v.named(height)); right == nil {
		v.dropReplaced(n.Head)
		return err
	}
	return errReplaced
}

// dropReplaced drops a replaced batch and its notice, though the chain's head of that height has not come.
func (v *Validator) dropReplaced(replaced chain.Head) {
	height := replaced.Height
	if own, read := v.storedHead(height); !read || own != replaced {
		return
	}
	if file, err := v.File(height); err == nil {
		if _, err := replaced.Open(file, v.Network, anyProof{v.Prover}, nil); err == nil {
			v.drop(v.Batches, height)
		}
	}
	v.Log.Warn("dropping a batch that was replaced", "height", height)
	v.drop(v.Notices, height)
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
		// Runs are for a line that is idle. One on which batches break off would carry those twice.
		if width := uint64(v.width()); top > floor+width && !v.Batches.Has(top-width) && !v.suppliers.line.unfinished() {
			atHorizon := func(head chain.Head) bool { return tip.Head.BygoneBelow(head, 0) }
			beside.Go(func() { v.fetchRuns(ctx, top, floor, runsAtOnce, atHorizon) })
		}
		for n, err := range v.lineage(ctx, top, floor, take) {
			if !yield(n, err) || err != nil || tip.Head.BygoneBelow(n.Head, 0) {
				return
			}
		}
	}
}
