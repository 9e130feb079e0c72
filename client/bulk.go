package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/item"
)

// bulkLifetime is nearly the longest, since the first bundle of many waits while the others are folded. It leaves room for a fast clock.
const bulkLifetime = item.MaxLifetime - 10*time.Second

// After returns a client of the same relay whose submissions are never in an earlier batch than an item.
// A relay that can't promise that refuses them as out_of_order, as the item's own relay does until the item is replicated.
func (n *Node) After(earlier item.ID) *Node {
	ordered := *n
	ordered.after = earlier
	return &ordered
}

// mostSeeks finds one relay of four behind a balancer that picks at random, nine times in ten.
const mostSeeks = 8

// seek is insist at an address that may be a balancer's. The next request may reach the relay that has the earlier
// item, which spares the wait for that item's batch. So it asks again at once, for as long as that costs no upload.
func (w *Wallet) seek(ctx context.Context, relay *Node, b Bundle) (stories []Story, undecided bool, err error) {
	for range mostSeeks {
		stories, undecided, err = w.insist(ctx, relay, b)
		if p := AsProblem(err); p == nil || p.Code != "out_of_order" || undecided || relay.asksFirst && relay.uploads.Load() > 0 {
			break
		}
		relay.asksFirst = true
	}
	return stories, undecided, err
}

// ProveAll signs and proves items as [Wallet.Prove] does, and folds them in order into as few bundles as the network allows.
// An item without an expiry lives for 110 s from its signing. With the rated prover each takes 6 ms of a core, and all cores are used.
func (w *Wallet) ProveAll(items ...item.Item) ([]Bundle, error) {
	var bundles []Bundle
	for part := range slices.Chunk(items, w.genesis.MaxBundle()) {
		proven, expiry := make([]Submission, len(part)), item.TimeOf(time.Now().Add(bulkLifetime))
		var proving errgroup.Group
		proving.SetLimit(runtime.GOMAXPROCS(0))
		for i, it := range part {
			if it.Expiry == 0 {
				it.Expiry = expiry
			}
			proving.Go(func() (err error) {
				proven[i], err = w.Prove(it)
				return err
			})
		}
		if err := proving.Wait(); err != nil {
			return nil, err
		}
		bundle, err := w.Fold(proven...)
		if err != nil {
			return nil, err
		}
		bundles = append(bundles, bundle)
	}
	return bundles, nil
}

// SendInOrder submits bundles so that none is in an earlier batch than the one before it, through any failover or
// balancer, and waits until they are final. A batch puts one sender's items in the order of their nonces, unless its builder chooses another.
//
// It returns the stories of the items that were accepted, in order. If the error is nil, that is all of them, and each is included.
// It stops at a bundle that no relay accepts, with the error of [Wallet.Submit], and sends no later one.
func (w *Wallet) SendInOrder(ctx context.Context, bundles ...Bundle) ([]Story, error) {
	stories, errs := make([][]Story, len(bundles)), make([]error, len(bundles))
	var waiting sync.WaitGroup
	for i, b := range bundles {
		if i > 0 {
			b.After = bundles[i-1].Bodies[len(bundles[i-1].Bodies)-1].ID()
		}
		receipt, err := w.SubmitBundle(ctx, b)
		if err != nil {
			errs[i] = fmt.Errorf("bundle %d of %d: %w", i+1, len(bundles), err)
			break
		}
		// Waiting sends a lost bundle again, without which no other relay would take the next.
		waiting.Go(func() { stories[i], errs[i] = w.WaitBundle(ctx, receipt) })
	}
	waiting.Wait()
	return slices.Concat(stories...), errors.Join(slices.Compact(errs)...)
}
