package deposit

import (
	"context"
	"slices"
)

// A race that is won goes on for its slower relays, and holds its batch and all the pieces meanwhile. Races can be won much faster than those relays answer.
//
// Invariant: beside the largest, such races hold no more than lingerBytes of pieces. The oldest is left to mending first.

const lingerBytes = 32 << 20

type lingerer struct {
	bytes int
	end   context.CancelFunc
}

// linger releases the batch of a race that has ended, once its relays have answered, or have had spareTime, or the memory is needed.
func (d *Dealer) linger(r *race, batch recut) {
	ctx, end := context.WithTimeout(d.life, spareTime)
	unlist := enlist(&d.mu, &d.lingering, &lingerer{batch.size * len(r.runners), end})
	d.exchanges.Go(func() {
		for running := r.running(); running > 0 && ctx.Err() == nil; running-- {
			select {
			case <-r.ended:
			case <-ctx.Done():
			}
		}
		end()
		r.drop()
		batch.release()
		unlist()
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	all, largest := 0, 0
	for _, l := range slices.Backward(d.lingering) {
		if all, largest = all+l.bytes, max(largest, l.bytes); all-largest > lingerBytes {
			l.end()
		}
	}
}

// running counts the tries whose ends the race has not heard of.
func (r *race) running() (count int) {
	for _, n := range r.runners {
		if n.parcel != nil {
			count++
		}
	}
	return count
}
