package p2p

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAppealStallsOnlyIfItLeavesItsThinLineIdle(t *testing.T) {
	const far, queued, quick = 300 * time.Millisecond, 900 * time.Millisecond, time.Millisecond
	const patience = 32 * time.Second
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
		"the builder's machine dies late":            {func(s uint64) flow { return flow{moved: min(s, 40), inFlight: true, recent: queued, least: far} }, 44500 * time.Millisecond},
		"the builder reads slowly, and the line recovers": {func(s uint64) flow {
			if s < 3 {
				return flow{moved: s, inFlight: true, recent: queued, least: far}
			}
			return flow{moved: s, inFlight: true, recent: far, least: far}
		}, patience},
		"bytes trickle":              {at: func(s uint64) flow { return flow{moved: s / 3, recent: queued, least: far} }},
		"lost packets are resent":    {func(uint64) flow { return flow{moved: 1, inFlight: true, recent: queued, least: far} }, patience},
		"a near proxy has the bytes": {func(uint64) flow { return flow{moved: 1, recent: 40 * time.Millisecond, least: quick} }, patience},
		"a far proxy has the bytes":  {func(uint64) flow { return flow{moved: 1, recent: far + 40*time.Millisecond, least: far} }, patience},
		"the kernel tells nothing":   {func(uint64) flow { return flow{} }, patience},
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
