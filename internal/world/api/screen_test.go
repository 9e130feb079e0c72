package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const checkCost = time.Millisecond

// A checker stands for a relay with one core for checks, which are taken in order.
type checker struct {
	screen screen
	core   chan struct{}
	bad    atomic.Int64
}

func (c *checker) submit(ctx context.Context, rec *record, result outcome) (took time.Duration, passed bool) {
	start := time.Now()
	passed = c.screen.pass(ctx, rec, func() outcome {
		c.core <- struct{}{}
		time.Sleep(checkCost)
		<-c.core
		if result == badProof {
			c.bad.Add(1)
		}
		return result
	})
	return time.Since(start), passed
}

// flood sends bad proofs from 200 clients until stop is called.
func (c *checker) flood(from source, reconnect bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for range 200 {
		clients.Go(func() {
			for rec := (&record{source: from}); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				if c.submit(ctx, rec, badProof); reconnect {
					rec = &record{source: from}
				}
			}
		})
	}
	return func() { cancel(); clients.Wait(); time.Sleep(time.Second) }
}

func TestHonestClientsGetThroughAFloodOfBadProofs(t *testing.T) {
	attacker, elsewhere := sourceOf("192.0.2.1:1"), sourceOf("192.0.2.2:1")
	for name, c := range map[string]struct {
		honest    record
		reconnect bool
	}{
		"from another address":                     {record{source: elsewhere}, true},
		"from its address, with a good record":     {record{source: attacker, good: 1}, true},
		"from its address, while it keeps sockets": {record{source: attacker}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				relay := &checker{core: make(chan struct{}, 1)}
				defer relay.flood(attacker, c.reconnect)()
				time.Sleep(2 * time.Second)
				start, before, worst := time.Now(), relay.bad.Load(), time.Duration(0)
				for range 20 {
					rec := c.honest
					took, passed := relay.submit(t.Context(), &rec, goodProof)
					if !passed {
						t.Fatal("the honest client was refused")
					}
					worst = max(worst, took)
					time.Sleep(50 * time.Millisecond)
				}
				share := float64(time.Duration(relay.bad.Load()-before)*checkCost) / float64(time.Since(start))
				if t.Logf("worst wait %v; the flood got %.2f of the core", worst, share); worst > 5*checkCost || share > 0.51 {
					t.Error("want at most 5 checks' time, and half of the core")
				}
			})
		})
	}
}

func TestTheLaneEndsWithTheFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := &checker{core: make(chan struct{}, 1)}
		stop := relay.flood(source{}, true)
		time.Sleep(time.Second)
		if relay.screen.join(new(record)) == nil {
			t.Error("a stranger passed during the flood")
		}
		stop()
		time.Sleep(2 * floodWindow)
		if relay.screen.join(new(record)) != nil {
			t.Error("a stranger is screened after the flood")
		}
	})
}
