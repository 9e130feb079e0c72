package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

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
// If any item has a nonce, all are taken to state theirs, 0 too.
// The first bundle ages while the others are folded. With the rated prover each takes 6 ms of a core, and all cores are used.
func (w *Wallet) ProveAll(items ...item.Item) ([]Bundle, error) {
	var bundles []Bundle
	counted := slices.ContainsFunc(items, func(it item.Item) bool { return it.Nonce != 0 })
	for part := range slices.Chunk(items, w.genesis.MaxBundle()) {
		proven := make([]Submission, len(part))
		var proving errgroup.Group
		proving.SetLimit(runtime.GOMAXPROCS(0))
		for i, it := range part {
			if !counted {
				it = w.numbered(it) // in turn, so that the nonces rise
			}
			proving.Go(func() (err error) {
				proven[i], err = w.proveAsGiven(DefaultLifetime, it)
				return err
			})
		}
		if err := proving.Wait(); err != nil {
			return nil, err
		}
		bundle, err := w.Fold(proven...)
		if repeat, ok := errors.AsType[*RepeatError](err); ok {
			before := len(bundles) * w.genesis.MaxBundle()
			err = &RepeatError{before + repeat.First, before + repeat.Second}
		}
		if err != nil {
			return nil, err
		}
		bundles = append(bundles, bundle)
	}
	if err := checkDistinct(bundles...); err != nil {
		return nil, err
	}
	return bundles, nil
}

// ErrOutOfOrder means that every item is included, but that a bundle is in an earlier batch than the one before it.
var ErrOutOfOrder = errors.New("every item is included, but not in order")

// SendInOrder submits bundles so that none is in an earlier batch than the one before it, through any failover or
// balancer, and waits until they are final. A batch puts one sender's items in the order of their nonces, unless its builder chooses another.
//
// It returns the stories of the items that were or may have been accepted, in order. If the error is nil, that is all of them, and each is included.
// It stops at a bundle that no relay accepts and that is not included, with the error of [Wallet.Submit], and sends no later one.
// An earlier call may have sent those, so it then waits for their expiry, unless the bundle could never be valid.
// The error wraps ErrUndecided if it can't learn how one of those items ended, and then never ErrExpired. After that, or a crash, call it again with the same bundles.
func (w *Wallet) SendInOrder(ctx context.Context, bundles ...Bundle) ([]Story, error) {
	if slices.ContainsFunc(bundles, func(b Bundle) bool { return len(b.Bodies) == 0 }) {
		return nil, errors.New("a bundle has no items")
	}
	if err := checkDistinct(bundles...); err != nil {
		return nil, err
	}
	stories, endings := make([][]Story, len(bundles)), make([]error, len(bundles))
	var waiting sync.WaitGroup
	var stop error
	for i, b := range bundles {
		if i > 0 {
			b.After = bundles[i-1].Bodies[len(bundles[i-1].Bodies)-1].ID()
		}
		if stop != nil {
			stories[i], endings[i] = w.trace(ctx, b, false, neverValid(stop))
			continue
		}
		receipt, err := w.SubmitBundle(ctx, b)
		if err == nil { // waiting sends a lost bundle again, without which no other relay would take the next
			waiting.Go(func() { stories[i], endings[i] = w.WaitBundle(ctx, receipt) })
		} else if stories[i], endings[i] = w.trace(ctx, b, errors.Is(err, ErrUndecided), neverValid(err)); stories[i] == nil || endings[i] != nil {
			if stop = fmt.Errorf("bundle %d of %d: %w", i+1, len(bundles), err); errors.Is(err, ErrUndecided) && errors.Is(endings[i], ErrExpired) {
				stop = fmt.Errorf("bundle %d of %d: no relay confirmed it", i+1, len(bundles))
			}
		}
	}
	waiting.Wait()
	ending := cmp.Or(endings...)
	if i := slices.IndexFunc(endings, func(err error) bool { return errors.Is(err, ErrUndecided) }); i >= 0 {
		ending = endings[i]
	}
	if err := errors.Join(ending, stop); err != nil {
		return slices.Concat(stories...), err
	}
	return slices.Concat(stories...), checkOrder(stories)
}

// trace follows a bundle that has no receipt, if it may have been sent just now or the network has it from an earlier call. Otherwise it returns nothing.
// An item that is unseen may be in the log of a relay that is down, so it waits for that item's end, unless no relay could have taken it.
func (w *Wallet) trace(ctx context.Context, b Bundle, sent, impossible bool) ([]Story, error) {
	if !w.chain {
		return nil, nil
	}
	for pause, lived := pollInterval, false; !sent; pause = min(2*pause, maxPause) {
		fates, err := w.Fates(ctx, About(b.Bodies...))
		if err != nil {
			return nil, fmt.Errorf("%w: %v", ErrUndecided, err) // the caller's Problem is that of the submission
		}
		lived = lived || b.lifeLeft() > w.minLife
		switch {
		case slices.ContainsFunc(fates, func(f Fate) bool { return f.State != StateNever && (f.State != StateUnseen || !lived) }):
			sent = true
		case impossible || !slices.ContainsFunc(fates, func(f Fate) bool { return f.State == StateUnseen }):
			return nil, nil
		case b.lifeLeft() < -storyRetention || b.lifeLeft() > storyRetention || !wait.For(ctx, pause):
			return nil, errors.Join(fmt.Errorf("%w: an earlier call may have sent it", ErrUndecided), ctx.Err())
		}
	}
	return w.WaitBundle(ctx, BundleReceipt{Bundle: b})
}

// neverValid reports whether no relay would ever have taken a submission.
func neverValid(err error) bool {
	p := AsProblem(err)
	return p != nil && slices.Contains([]string{"truncated", "malformed", "bad_proof"}, p.Code)
}

// checkOrder takes each bundle's stories, all included.
func checkOrder(bundles [][]Story) error {
	byHeight := func(a, b Story) int { return cmp.Compare(a.Height, b.Height) }
	for i := 1; i < len(bundles); i++ {
		if earlier, later := slices.MaxFunc(bundles[i-1], byHeight), slices.MinFunc(bundles[i], byHeight); later.Height < earlier.Height {
			return fmt.Errorf("%w: bundle %d is in batch %d, and the next in batch %d", ErrOutOfOrder, i, earlier.Height, later.Height)
		}
	}
	return nil
}
