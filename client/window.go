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
)

var errNoTurn = errors.New("the item was not sent: the wallet's earlier submissions took all of its life; send fewer, or fold them into bundles")

// A window bounds a wallet's submissions in progress by what its relays take, since each refusal may waste a whole upload.
// Each success widens it by one until the first refusal. From then on each refusal narrows it by one, and successes widen it slowly.
type window struct {
	places chan struct{} // the free ones; those who wait get them in turn

	mu        sync.Mutex
	size      int
	made      int // places, free or taken. It is above size until enough have been given back
	successes int
	refused   bool
}

func newWindow() *window {
	w := &window{places: make(chan struct{}, mostWindow), size: firstWindow, made: firstWindow}
	for range firstWindow {
		w.places <- struct{}{}
	}
	return w
}

// enter takes a place. If none is free, it waits for as long as the item has life to spare.
func (w *window) enter(ctx context.Context, spare time.Duration) error {
	select {
	case <-w.places:
		return nil
	default:
	}
	select {
	case <-w.places:
		return nil
	case <-time.After(spare):
		return errNoTurn
	case <-ctx.Done():
		return ctx.Err()
	}
}

// narrow notes a refusal. The submission keeps its place, and so gets the relay's next room ahead of those that wait.
func (w *window) narrow() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size, w.refused = max(leastWindow, w.size-1), true
}

// leave gives a place back.
func (w *window) leave(succeeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if succeeded && len(w.places) == 0 {
		if w.successes++; !w.refused || w.successes%successesPerPlace == 0 {
			w.size = min(mostWindow, w.size+1)
		}
	}
	for w.made--; w.made < w.size; w.made++ {
		w.places <- struct{}{}
	}
}
