package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// rejects reports whether a node would give the same request the same error again.
func rejects(err error) bool {
	p := AsProblem(err)
	return p != nil && (p.Code == "wrong_role" || slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, p.Status))
}

// A weight is how much one node's error says about the items.
type weight int

const (
	noWord      weight = iota
	ofTheNode          // it may be of another network, or have a small quota
	forNow             // a refusal
	ofTheItems         // another node is likely to agree, but is asked all the same
	ofTheLedger        // no node can say otherwise
)

func weightOf(err error) weight {
	switch p := AsProblem(err); {
	case p == nil:
		return noWord
	case p.Refused():
		return forNow
	case p.Code == "expired", p.Code == "order_broken":
		return ofTheLedger
	case !rejects(p), p.Code == "wrong_network", p.Code == "oversized", p.Code == "wrong_role":
		return ofTheNode
	}
	return ofTheItems
}

// A delivery is one bundle's tries at a wallet's relays.
type delivery struct {
	wallet    *Wallet
	bundle    Bundle
	failures  []error // each relay's last
	undecided bool    // a relay may have taken the items without saying so
	slow      bool    // a try has run out of time, which may be the fault of the wallet's own line
}

func (w *Wallet) deliver(b Bundle) *delivery {
	return &delivery{wallet: w, bundle: b, failures: make([]error, len(w.relays))}
}

// A round is the result of trying each relay at most once.
type round struct {
	receipt  BundleReceipt
	err      error // every relay's, the weightiest first, or nil if one accepted
	hopeless bool  // no retry can help
	pause    time.Duration
}

// offer tries each relay that has not rejected the bundle. It asks for room before each upload if every relay has refused, and so none has the items from this wallet.
func (d *delivery) offer(ctx context.Context, refused bool, except ...*Node) round {
	w, pause, reached := d.wallet, maxPause, false
	first := int(w.first.Load())
	for i := range w.relays {
		at := (first + i) % len(w.relays)
		if rejects(d.failures[at]) || slices.Contains(except, w.relays[at]) {
			continue
		}
		relay := *w.relays[at]
		relay.asksFirst, relay.after, relay.uploadTime = refused, cmp.Or(d.bundle.After, relay.after), d.uploadTime()
		stories, undecided, err := w.seek(ctx, &relay, d.bundle)
		if err == nil {
			w.first.Store(int64(at))
			return round{receipt: BundleReceipt{d.bundle, w.relays[at], stories}}
		}
		d.failures[at] = fmt.Errorf("relay %s: %w", relay.URL(), err)
		d.undecided, d.slow = d.undecided || undecided, d.slow || undecided && errors.Is(err, context.DeadlineExceeded)
		if errors.Is(err, context.DeadlineExceeded) { // or callers with little time would never get past the silent relays
			w.first.CompareAndSwap(int64(at), int64(at+1)%int64(len(w.relays)))
		}
		problem := cmp.Or(AsProblem(err), new(Problem))
		if problem.Refused() && !forItsOwnSake(problem) {
			w.window.narrow()
		}
		if !rejects(err) {
			pause, reached = min(pause, problem.RetryAfter()), reached || undecided || problem.Refused()
		}
		if ctx.Err() != nil || weightOf(err) == ofTheLedger || d.rejectedByAll() || w.outwaited(problem, d.bundle) {
			return round{err: d.failure(), hopeless: true}
		}
		if w.OnFailure != nil {
			w.OnFailure(d.failures[at])
		}
	}
	err := d.failure() // bad input doesn't wait for a relay that is down
	return round{err: err, hopeless: d.rejectedByAll() || weightOf(err) >= ofTheItems && !reached, pause: pause}
}

func (d *delivery) rejectedByAll() bool {
	return !slices.ContainsFunc(d.failures, func(err error) bool { return !rejects(err) })
}

func (d *delivery) failure() error {
	weightiestFirst := func(a, b error) int { return cmp.Compare(weightOf(b), weightOf(a)) }
	return cmp.Or(errors.Join(slices.SortedStableFunc(slices.Values(d.failures), weightiestFirst)...), errors.New("the wallet has no relays"))
}

// uploadTime is short at first, so that a silent relay is soon left. Buffers hide an upload's progress, so a slow line looks
// the same. Later tries therefore get as long as a relay allows, but leave half of the spare life for another relay.
func (d *delivery) uploadTime() time.Duration {
	if d.wallet.UploadTime != 0 || !d.slow {
		return cmp.Or(d.wallet.UploadTime, uploadTime)
	}
	return max(uploadTime, min(slowUploadTime, (d.bundle.lifeLeft()-d.wallet.minLife)/2))
}
