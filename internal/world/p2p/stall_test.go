package p2p

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAppealStallsOnlyIfItLeavesItsThinLineIdle(t *testing.T) {
	const far, queued, quick = 300 * time.Millisecond, 900 * time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		at   func(second uint64) flow
		want time.Duration // until it has stalled, or 0 for never
	}{
		"the builder stops, and the line recovers": {func(s uint64) flow {
			if s < 3 {
				return flow{moved: s, inFlight: true, recent: queued, least: queued}
			}
			return flow{moved: 3, recent: quick, least: quick}
		}, 7500 * time.Millisecond},
		"the builder stops, and the line stays thin": {func(s uint64) flow { return flow{moved: min(s, 9), recent: queued, least: far} }, 13500 * time.Millisecond},
		"bytes trickle":              {at: func(s uint64) flow { return flow{moved: s / 3, recent: queued, least: far} }},
		"lost packets are resent":    {at: func(uint64) flow { return flow{moved: 1, inFlight: true, recent: queued, least: far} }},
		"a near proxy has the bytes": {at: func(uint64) flow { return flow{moved: 1, recent: 40 * time.Millisecond, least: quick} }},
		"a far proxy has the bytes":  {at: func(uint64) flow { return flow{moved: 1, recent: far + 40*time.Millisecond, least: far} }},
		"the kernel tells nothing":   {at: func(uint64) flow { return flow{} }},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began, got := time.Now(), time.Duration(0)
			if stalls(ctx, func() flow { return c.at(uint64(time.Since(began) / time.Second)) }) {
				got = time.Since(began)
			}
			if got != c.want {
				t.Errorf("%s: it stalls after %v, want %v", name, got, c.want)
			}
		})
	}
}
