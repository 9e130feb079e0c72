package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelayThatMayHaveMissedARaiseCallsNoBundleTooLarge(t *testing.T) {
	network := fixture.NewChain(3, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.SegmentItems = 100, 500
	s := stage.New(network)
	bundle := bundleOf(s, slices.Repeat([]item.Body{s.Body(1)}, 600)...)
	if code := sendBundle(t, s, bundle); code != core.CodeOversized {
		t.Errorf("a ready relay says %q", code)
	}
	for n := range s.Nodes {
		s.Kill(n)
	}
	s.Start(0)
	if code := sendBundle(t, s, bundle); code != core.CodeNotReady {
		t.Errorf("a relay that has heard nobody says %q", code)
	}
}
