package deposit

import (
	"bytes"
	"context"
	"slices"
)

// A deal is content with half of a group, and what a builder remembers of the rest goes with its life.
// So it goes by what relays have: whenever it reaches one anew, each is given every piece that it lacks and has room for.
// All are asked, since a batch is cut otherwise once the group has changed, and pieces of two cuts don't go together.

// Mending begins a round if some relay has been reached anew since the last, or has stopped refusing pieces, and otherwise returns nil.
// Call the result with one batch after another, newest first, until it reports that no relay takes older ones.
func (d *Dealer) Mending() func(_ context.Context, height uint64, notice, file []byte) (more bool) {
	if !d.unchecked.Swap(false) {
		return nil
	}
	round := d.holders()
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
				if h != nil {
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
	return answer.height == height
}

func sealOf(piece []byte) []byte { return bytes.Clone(piece[max(0, len(piece)-sealBytes):]) }
