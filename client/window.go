package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// firstWindow is what a relay with one core proves in a second.
	firstWindow = 128
	// leastWindow keeps a few items that no relay will have from holding up the rest.
	leastWindow = 16
	// mostWindow keeps a gateway of 32 cores busy.
	mostWindow = 8192
	// successesPerPlace widen a window that has met a refusal, so about one upload in so many is wasted.
	successesPerPlace = 32
	// wariness is how long that lasts, so that a wallet is soon as fast as before an outage.
	wariness = 10 * time.Second
)

var errNoTurn = errors.New("the item was not sent: it got no turn behind the wallet's earlier submissions; send fewer, or fold them into bundles")

// A window bounds a wallet's submissions in progress by what its relays take, since each refusal may waste a whole upload.
// Each refusal narrows it by one. Each success widens it by one, but by much less for a while after a refusal.
type window struct {
	places chan struct{} // the free ones; those who wait get them in turn

	mu        sync.Mutex
	size      int
	made      int // places, free or taken. It is above size until enough have been given back
	successes int
	refusedAt time.Time
}

func newWindow() *window {
	w := &window{places: make(chan struct{}, mostWindow), size: firstWindow, made: firstWindow}
	for range firstWindow {
		w.places <- struct{}{}
	}
	return w
}

// enter takes a place. If none is free, it waits for as long as the item has life to spare.
func (w *window) enter(ctx context.Context, spare time.Duration) bool {
	select {
	case <-w.places:
		return true
	default:
	}
	select {
	case <-w.places:
		return true
	case <-time.After(spare):
		return false
	case <-ctx.Done():
		return false
	}
}

// forItsOwnSake reports whether a submission was refused though others may be taken. It must then not hold those up.
func forItsOwnSake(p *Problem) bool {
	return p != nil && (p.Code == "out_of_order" || p.Code == "fee_too_low")
}

// narrow notes a refusal. The submission keeps its place, and so gets the relay's next room ahead of those that wait.
func (w *window) narrow() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size, w.refusedAt = max(leastWindow, w.size-1), time.Now()
}

// leave gives a place back.
func (w *window) leave(succeeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if succeeded && len(w.places) == 0 {
		if w.successes++; time.Since(w.refusedAt) > wariness || w.successes%successesPerPlace == 0 {
			w.size = min(mostWindow, w.size+1)
		}
	}
	for w.made--; w.made < w.size; w.made++ {
		w.places <- struct{}{}
	}
}
