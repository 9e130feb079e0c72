package deposit

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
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
	d.mu.Lock()
	passed := d.passed
	d.passed = 0
	d.mu.Unlock()
	look := !d.unchecked.Swap(false) && passed == 0 && slices.Equal(round, d.lookedOver)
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
		have := d.mendAll(ctx, round, holders, d.recut(height, notice, file, len(holders)), mayRecut)
		round = slices.DeleteFunc(have, func(h *holder) bool { return slices.Contains(settled, h) })
		return len(round) > 0 && ctx.Err() == nil
	}
}

// mendAll returns those of a round that have their pieces of a batch. It waits only while bytes move. Any that it leaves behind are owed another round.
func (d *Dealer) mendAll(ctx context.Context, round, holders []*holder, old recut, mayRecut func() bool) (have []*holder) {
	moving, watch := wait.WhileMoving(ctx, 2*patience, usefulBytesPerS) // a question, and then a piece
	defer watch.Stop()
	ended := make(chan *holder, len(round))
	for _, h := range round {
		d.exchanges.Go(func() {
			p, remove := h.add(old.size)
			defer remove()
			o := offer{old: true, ask: true, mayReplace: mayRecut, moved: func(bytes int) { p.moved(bytes); watch.Moved(bytes) }}
			if i := slices.Index(holders, h); i >= 0 && d.give(moving, h, old, i, o).has {
				ended <- h
				return
			}
			ended <- nil
		})
	}
	for range round {
		select {
		case h := <-ended:
			if h != nil {
				have = append(have, h)
			}
		case <-moving.Done():
			for _, h := range round {
				if !slices.Contains(have, h) {
					h.owed.Store(true)
				}
			}
			return have
		}
	}
	return have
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
	answers := 0
	for answer := range d.askAll(d.life, holders, frame{height: 1}) {
		if answer.came {
			answers++
		}
		if answers == half(len(holders)) {
			return true
		}
	}
	return false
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
	old, mayRecut := d.recut(height, notice, file, len(holders)), d.recutting(holders)
	give := func(ctx context.Context, index int, _ bool, moved func(int)) outcome {
		return d.give(ctx, holders[index], old, index, offer{old: true, ask: true, mayReplace: mayRecut, moved: moved})
	}
	return d.run(ctx, &race{size: old.size, give: give}, holders, new(pace))
}

// An offer is how a relay is to be given a piece.
type offer struct {
	old, ask   bool        // it must push out no later piece; the relay may have it
	mayReplace func() bool // a piece of another deal, which has another seal
	moved      func(bytes int)
}

// give sees to it that a relay has the piece of an index. If that fails, the relay is owed a round of mending.
func (d *Dealer) give(ctx context.Context, h *holder, batch recut, index int, o offer) outcome {
	if h.failed.Load() {
		d.showAmendments(ctx, h)
	}
	answer := frame{came: true}
	if o.ask {
		answer = d.exchange(ctx, h, frame{height: batch.height})
	}
	if answer.came && (!o.ask || !bytes.Equal(answer.piece, batch.seal(index))) {
		if answer.height == batch.height && !o.mayReplace() {
			h.owed.Store(true)
			return outcome{has: true}
		}
		pieces, err := batch.pieces()
		if err != nil {
			return outcome{}
		}
		answer = d.convey(ctx, h, errand{frame{height: batch.height, wanted: o.old, piece: pieces[index]}, o.moved})
	}
	has := answer.came && answer.height == batch.height
	full := !has && answer.wanted && o.old
	if h.failed.Store(!has && !full); !has && !full {
		h.owed.Store(true)
	}
	return outcome{has, full}
}

func sealOf(piece []byte) []byte { return bytes.Clone(piece[max(0, len(piece)-sealBytes):]) }
