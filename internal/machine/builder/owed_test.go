package builder_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/set"
)

func TestABlockPassesOverOnlyALiveSegmentThatItOwedAndLacks(t *testing.T) {
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	segment, began := s.Segment(s.Genesis.Tick().At(s.Time()), 0, 0), s.Time()
	showColumn(s, began, segment)
	for name, c := range map[string]struct {
		after time.Duration
		has   []*set.Segment
		want  bool
	}{
		"too young to be owed": {after: 2 * time.Second},
		"left out":             {after: 3 * time.Second, want: true},
		"taken":                {after: 3 * time.Second, has: []*set.Segment{segment}},
		"expired":              {after: 2 * time.Minute},
	} {
		a := s.Aggregate(c.has...)
		a.Cutoff = began.Add(c.after)
		draft := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
		if got := s.Builder().PassedOver(chaintest.Commits{}.Sign(&draft.Block), a.Cutoff)(); got != c.want {
			t.Errorf("a segment that is %s is passed over: %v", name, got)
		}
	}
}
