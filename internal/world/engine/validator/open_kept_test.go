package validator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func TestABuilderStillKnowsWhoKeepsMoreAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.other(1).Handle(keptService, newRuin().v.answerKept)
		r.join(t, 5)
		stop := r.run(t)
		if time.Sleep(time.Second); !slices.Contains(r.v.OutkeptBy(), 1) {
			t.Errorf("before the restart it names %v", r.v.OutkeptBy())
		}
		stop()
		r.other(1).Handle(keptService, func(int, []byte) ([]byte, error) { return nil, errLacks })
		r.join(t, 5)
		defer r.run(t)()
		time.Sleep(time.Minute)
		knownbug.Expect(t, 2351, !slices.Contains(r.v.OutkeptBy(), 1), "it names %v", r.v.OutkeptBy())
	})
}
