package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
)

// watchers are the streams, and what they have had since the measuring began.
type watchers struct {
	mu          sync.Mutex
	first       int                   // the number of the first item that counts, or 0 for now
	lags        map[int]time.Duration // by an item's number
	gaps, wrong int
}

func watch(ctx context.Context, node *client.Node, running *sync.WaitGroup) (*watchers, error) {
	w := &watchers{lags: map[int]time.Duration{}}
	for rank := range *streams {
		stream, err := node.StreamBodies(ctx, client.Filter{Senders: []item.Hash{account(rank)}, Events: strings.Split(*events, ",")}, client.FromNow)
		if err != nil {
			return nil, fmt.Errorf("stream %d: %w", rank, err)
		}
		running.Go(func() {
			defer stream.Close()
			for event, err := stream.Next(); err == nil; event, err = stream.Next() { // one that ends misses its items
				if event.Bodies != nil || event.Gap != nil {
					w.note(rank, event, time.Now())
				}
			}
		})
	}
	return w, nil
}

func (w *watchers) count(first int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.first = first
}

func (w *watchers) note(rank int, event client.Event, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.first == 0:
	case event.Gap != nil:
		w.gaps++
	default:
		for _, body := range event.Bodies.Items {
			if _, again := w.lags[int(body.Nonce())]; !again {
				w.lags[int(body.Nonce())] = at.Sub(time.UnixMilli(int64(event.Bodies.At)))
			}
			if body.Sender() != account(rank) {
				w.wrong++
			}
		}
	}
}

// report returns how many of the items with some numbers were accepted. Each of those that a stream watches for must have come.
func (w *watchers) report(l *load, first, end int, r *result) (accepted int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var lags []time.Duration
	for number := first; number < end; number++ {
		if !l.bundleOf(number).accepted {
			continue
		}
		accepted++
		if lag, came := w.lags[number]; came {
			lags = append(lags, lag)
		} else if senderOf(number) < *streams {
			r.Missed++
		}
	}
	r.Lag, r.Gaps, r.Wrong = spreadOf(lags), w.gaps, r.Wrong+w.wrong
	return accepted
}
