package shaper

import (
	"io"
	"sync"
	"testing"
	"time"
)

func TestConnectionsShareOneThinLine(t *testing.T) {
	const bytesPerS, each = 1e6, 100_000
	thin, ample := func() float64 { return bytesPerS }, func() float64 { return 0 }
	for name, limit := range map[string]func(b *bench){
		"up":   func(b *bench) { b.ends[1].Down, b.ends[1].Up = NewThrottle(ample), NewThrottle(thin) },
		"down": func(b *bench) { b.ends[2].Down, b.ends[2].Up = NewThrottle(thin), NewThrottle(ample) },
	} {
		b := newBench(t)
		limit(b)
		began := time.Now()
		var streams sync.WaitGroup
		for range 3 {
			from, to := b.connect(t)
			streams.Go(func() { _, _ = from.Write(make([]byte, each)) }) // a failure shows at the other end
			streams.Go(func() {
				if _, err := io.ReadFull(to, make([]byte, each)); err != nil {
					t.Error(err)
				}
			})
		}
		streams.Wait()
		if took := time.Since(began); took.Seconds() < (3*each-sliceBytes)/bytesPerS {
			t.Errorf("%s: %d bytes took only %v", name, 3*each, took)
		}
	}
}
