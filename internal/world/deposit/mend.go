package deposit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A deal is content with half of a group, and what a builder remembers of the rest goes with its life.
// So it goes by what relays have: whenever it reaches one anew, or one leaves, each is given every piece that it lacks and has room for.
// All are asked, since a batch is cut otherwise once the group has changed, and pieces of two cuts don't go together.

// lookEvery is how long relays go unasked, as they would in a halt, and how long one waits whose last round failed.
const lookEvery = 30 * time.Second

// Mending begins a round if one is due, and otherwise returns nil. It is for one goroutine. Call the result with one
// batch after another, newest first, until it reports that no relay takes older ones.
// A round that is only a look asks all for the newest, and goes on with those that have failed since their last.
func (d *Dealer) Mending() func(_ context.Context, height uint64, notice, file []byte) (more bool) {
	round := d.holders()
	look := !d.unchecked.Swap(false) && slices.Equal(round, d.lookedOver)
	if look && time.Since(d.lookedAt) < lookEvery {
		return nil
	}
	d.lookedAt, d.lookedOver = time.Now(), round
	settled := slices.DeleteFunc(slices.Clone(round), func(h *holder) bool { return h.owed.Swap(false) || !look })
	mayRecut := d.recutting(d.holders())
	return func(ctx context.Context, height uint64, notice, file []byte) bool {
		holders := d.holders()
		if len(holders) == 0 {
			return false
		}
		old := d.recut(height, notice, file, len(holders))
		have := make(chan *holder, len(round))
		for _, h := range round {
			d.exchanges.Go(func() {
				if i := slices.Index(holders, h); i >= 0 {
					if has, _ := d.mend(h, height, old, i, mayRecut); has {
						have <- h
						return
					}
				}
				have <- nil
			})
		}
		var left []*holder
		for range round {
			select {
			case h := <-have:
				if h != nil && !slices.Contains(settled, h) {
					left = append(left, h)
				}
			case <-ctx.Done():
				return false
			}
		}
		round = left
		return len(round) > 0
	}
}

// recutting returns reachesHalf, which it asks at most once. Unlike with a sync.Once, virtual time passes while callers wait.
func (d *Dealer) recutting(holders []*holder) func() bool {
	turn, reaches := make(chan struct{}, 1), sync.OnceValue(func() bool { return d.reachesHalf(holders) })
	return func() bool {
		turn <- struct{}{}
		defer func() { <-turn }()
		return reaches()
	}
}

// reachesHalf reports whether so many of the group answer that their pieces would rebuild a batch. With fewer, the old cut is the only one that can.
func (d *Dealer) reachesHalf(holders []*holder) bool {
	var asking sync.WaitGroup
	var answers atomic.Int64
	for _, h := range holders {
		asking.Go(func() {
			if d.exchange(h, frame{height: 1}).came {
				answers.Add(1)
			}
		})
	}
	asking.Wait()
	return int(answers.Load()) >= half(len(holders))
}

// Restore is Deal for an old batch. It sends no piece that a relay has, and pushes out none that is later.
// It is content, and reports full, if those that have no room for it are needed to make up half of the group.
func (d *Dealer) Restore(ctx context.Context, height uint64, notice, file []byte) (full bool, err error) {
	err = d.among(height, func(holders []*holder) (err error) {
		full, err = d.restore(ctx, holders, height, notice, file)
		return err
	})
	return full, err
}

func (d *Dealer) restore(ctx context.Context, holders []*holder, height uint64, notice, file []byte) (full bool, _ error) {
	old := d.recut(height, notice, file, len(holders))
	type result struct{ has, full bool }
	results, kept, refused, mayRecut := make(chan result, len(holders)), 0, 0, d.recutting(holders)
	for i, h := range holders {
		d.exchanges.Go(func() {
			has, full := d.mend(h, height, old, i, mayRecut)
			results <- result{has, full}
		})
	}
	for range holders {
		select {
		case r := <-results:
			if r.has {
				kept++
			} else if r.full {
				refused++
			}
		case <-ctx.Done():
			return false, ctx.Err()
		}
		if kept == half(len(holders)) {
			return false, nil
		}
	}
	if kept+refused >= half(len(holders)) {
		return true, nil
	}
	return false, fmt.Errorf("%d of %d relays have kept their pieces", kept, len(holders))
}

// mend reports whether a relay has a piece in the end, or else has no room for it. One of another deal has another seal, and is replaced if it may be.
func (d *Dealer) mend(h *holder, height uint64, old recut, index int, mayReplace func() bool) (has, full bool) {
	answer := d.exchange(h, frame{height: height})
	if answer.came && !bytes.Equal(answer.piece, old.seal(index)) {
		if answer.height == height && !mayReplace() {
			h.owed.Store(true)
			return true, false
		}
		pieces, err := old.pieces()
		if err != nil {
			return false, false
		}
		answer = d.convey(h, frame{height: height, wanted: true, piece: pieces[index]})
	}
	if answer.height != height && !answer.wanted {
		h.owed.Store(true)
	}
	return answer.height == height, answer.height != height && answer.wanted
}

func sealOf(piece []byte) []byte { return bytes.Clone(piece[max(0, len(piece)-sealBytes):]) }
