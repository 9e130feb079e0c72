package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

const (
	// togetherFor is how long a shared bundle is tried. Its callers may then try again, each for its own reasons.
	togetherFor = 15 * time.Second
	// splitInto is how many parts a shared bundle is cut into, if they may do better than the whole.
	splitInto = 10
	// mostQuestions bounds a wallet's polls in progress, and so their memory, when many orders have a long halt to ask about.
	mostQuestions = 1 << 14
)

// A parcel is one caller's part of a shared bundle.
type parcel struct {
	Submission
	skip int // how many relays to pass over, since one that has accepted the item may be lying
}

// An arrival is how the sending of a parcel ended.
type arrival struct {
	receipt  Receipt
	err      error
	rejected bool // by every relay, when it came alone
}

// SubmitTogether is [Wallet.Submit] for a program with many callers, of any senders. The items that they give at about the same time go in one bundle,
// in no order, and an item that relays turn down fails alone. It gives up after about 15 s of refusals.
func (w *Wallet) SubmitTogether(ctx context.Context, s Submission) (Receipt, error) {
	a := w.sendTogether(ctx, parcel{Submission: s})
	return a.receipt, a.err
}

func (w *Wallet) sendTogether(ctx context.Context, p parcel) arrival {
	p.skip %= max(1, len(w.relays))
	a, err := w.sends.join(ctx, p, w.sendRound)
	if err != nil {
		return arrival{receipt: Receipt{Submission: p.Submission}, err: fmt.Errorf("%w: %w", ErrUndecided, err)}
	}
	return a
}

func (w *Wallet) sendRound(ctx context.Context, parcels []parcel) []arrival {
	bySkip, ids, arrivals := map[int][]Submission{}, make([]item.ID, len(parcels)), map[item.ID]*arrival{}
	for i, p := range parcels {
		if ids[i] = p.Body.ID(); arrivals[ids[i]] == nil { // two callers may have one item
			arrivals[ids[i]], bySkip[p.skip] = new(arrival), append(bySkip[p.skip], p.Submission)
		}
	}
	var sending sync.WaitGroup
	for skip := range maps.Keys(bySkip) {
		via := w
		if skip > 0 {
			via = w.WithSigner(w.key)
			via.first.Store((w.first.Load() + int64(skip)) % int64(len(w.relays)))
		}
		for some := range slices.Chunk(bySkip[skip], w.genesis.MaxBundle()) {
			sending.Go(func() { via.sendShared(ctx, some, false, arrivals) })
		}
	}
	sending.Wait()
	answers := make([]arrival, len(parcels))
	for i, id := range ids {
		answers[i] = *arrivals[id]
	}
	return answers
}

// sendShared fills in the arrivals of some items. They are undecided if a larger bundle that had them may be carried.
func (w *Wallet) sendShared(ctx context.Context, items []Submission, undecided bool, arrivals map[item.ID]*arrival) {
	var receipt BundleReceipt
	b, err := w.Fold(items...)
	d, folded := w.deliver(b), err == nil
	if d.undecided = undecided; folded {
		trying, cancel := context.WithTimeout(ctx, togetherFor)
		receipt, err = d.submit(trying)
		cancel()
	} else if undecided {
		err = errors.Join(ErrUndecided, err)
	}
	if len(items) > 1 && ctx.Err() == nil && (!folded || partsMayDoBetter(err)) {
		var parts sync.WaitGroup
		for part := range slices.Chunk(items, (len(items)+splitInto-1)/splitInto) {
			parts.Go(func() { w.sendShared(ctx, part, d.undecided, arrivals) })
		}
		parts.Wait()
		return
	}
	for i, s := range items {
		a := arrivals[s.Body.ID()]
		if *a = (arrival{Receipt{Submission: s}, err, err != nil && len(items) == 1 && d.rejectedByAll()}); err == nil {
			a.receipt.Relay, a.receipt.Story = receipt.Relay, receipt.Stories[i]
		}
	}
}

func partsMayDoBetter(err error) bool {
	p := AsProblem(err)
	return p != nil && (rejects(err) || slices.Contains([]string{"over_quota", "no_credit", "fee_too_low", "checker_failing"}, p.Code))
}

// An inquiry is one caller's part of a poll.
type inquiry struct {
	bodies []item.Body
	// byDates takes an item that has [Fate.Missed] its batches for `never`. The two differ only after an outage of the builders' machines, when nodes hold
	// `never` back in case all their clocks are wrong. No date from another answer would do: behind a balancer, that may be a fresher node's.
	byDates bool
}

// pollTogether is poll for concurrent callers.
func (w *Wallet) pollTogether(ctx context.Context, panels []panel, q inquiry) ([]poll, error) {
	if err := w.questions.Acquire(ctx, int64(len(q.bodies))); err != nil {
		return nil, err
	}
	defer w.questions.Release(int64(len(q.bodies)))
	return w.polls.join(ctx, q, func(ctx context.Context, asked []inquiry) (answers [][]poll) {
		var bodies []item.Body
		for _, q := range asked {
			bodies = append(bodies, q.bodies...)
		}
		said := w.poll(ctx, panels, bodies...)
		for _, q := range asked {
			for i, body := range q.bodies {
				for node, f := range said[i] {
					if q.byDates && f.State == StateUnseen && f.Missed && lifeLeft(body) < 0 {
						f.Fate = Fate{ID: f.ID, State: StateNever, Final: true, Expiry: f.Expiry}
						said[i][node] = f
					}
				}
			}
			answers, said = append(answers, said[:len(q.bodies)]), said[len(q.bodies):]
		}
		return answers
	})
}
