package deposit

import (
	"bytes"
	"context"
	"slices"
	"time"
)

// A deal is content with half of a group, and what a builder remembers of the rest goes with its life.
// So it goes by what relays have: whenever it reaches one anew, each is given every piece that it lacks and has room for.
// All are asked, since a batch is cut otherwise once the group has changed, and pieces of two cuts don't go together.

// lookEvery is how long relays go unasked, as they would in a halt, and how long one waits whose last round failed.
const lookEvery = 30 * time.Second

// Mending begins a round if one is due, and otherwise returns nil. It is for one goroutine. Call the result with one
// batch after another, newest first, until it reports that no relay takes older ones.
// A round that is only a look asks all for the newest, and goes on with those that have failed since their last.
func (d *Dealer) Mending() func(_ context.Context, height uint64, notice, file []byte) (more bool) {
	look := !d.unchecked.Swap(false)
	if look && time.Since(d.lookedAt) < lookEvery {
		return nil
	}
	d.lookedAt = time.Now()
	round := d.holders()
	settled := slices.DeleteFunc(slices.Clone(round), func(h *holder) bool { return h.owed.Swap(false) || !look })
	return func(ctx context.Context, height uint64, notice, file []byte) bool {
		holders := d.holders()
		if len(holders) == 0 {
			return false
		}
		pieces, err := cut(height, notice, file, len(holders), d.overlap)
		if err != nil {
			return false
		}
		have := make(chan *holder, len(round))
		for _, h := range round {
			d.exchanges.Go(func() {
				if i := slices.Index(holders, h); i >= 0 && d.mend(h, height, pieces[i]) {
					have <- h
				} else {
					have <- nil
				}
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

// mend reports whether a relay has a piece in the end. One of another deal has another seal, and is replaced.
func (d *Dealer) mend(h *holder, height uint64, piece []byte) bool {
	answer := d.exchange(h, frame{height: height})
	if answer.came && !bytes.Equal(answer.piece, sealOf(piece)) {
		answer = d.convey(h, frame{height: height, wanted: true, piece: piece})
	}
	if answer.height != height && !answer.wanted {
		h.owed.Store(true)
	}
	return answer.height == height
}

func sealOf(piece []byte) []byte { return bytes.Clone(piece[max(0, len(piece)-sealBytes):]) }
