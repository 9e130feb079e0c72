package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestATransferEndsOnlyWhenItFallsBehindTheLeastRate(t *testing.T) {
	const patience, least, long = 5 * time.Second, 1000, time.Hour
	for name, c := range map[string]struct {
		first, eachSecond int
		want              time.Duration
	}{
		"silence":               {0, 0, patience},
		"a burst, then silence": {1e9, 0, patience},
		"a drip":                {0, least / 10, patience},
		"the least rate":        {0, least, long},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, watch := WhileMoving(t.Context(), patience, least)
			defer watch.Stop()
			for watch.Moved(c.first); time.Since(began) < long && For(ctx, time.Second); {
				watch.Moved(c.eachSecond)
			}
			if took := time.Since(began); took != c.want || errors.Is(context.Cause(ctx), ErrStalled) != (took < long) {
				t.Errorf("%s has lasted %v, want %v; its end: %v", name, took, c.want, context.Cause(ctx))
			}
		})
	}
}
