package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The clocks go back, so a wiped relay uses its names again. The builder had synced the first segments of those names, and can't sync the second.
func TestNoBuilderVouchesForASegmentBecauseItSyncedAnotherOfThatName(t *testing.T) {
	const builder, ticks, back = 3, 40, 30 * time.Second
	s := newStage(builder)
	used := map[set.Name]bool{}
	for range ticks {
		short := lasting(s, 5*time.Second)
		accept(t, s, 0, short)
		accept(t, s, 1, lasting(s, 100*time.Second)) // which keeps the row in the pool
		s.Ticks(1)
		story, _ := s.Relay(0).Story(short.ID())
		used[story.Segment] = true
	}
	s.Ticks(ticksIn(back) - ticks)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Nodes[builder].Replicas, s.Nodes[builder].DiskError = nil, errFull
	skewAll(s, -back)
	s.Start(0)
	var bodies []item.Body
	for range ticks {
		body := lasting(s, time.Minute)
		if a, _ := s.Submit(0, body); a.Refusal == nil {
			bodies = append(bodies, body)
		}
		s.Ticks(1)
	}
	s.Ticks(12)
	reused := 0
	for _, body := range bodies {
		story, _ := s.Relay(0).Story(body.ID())
		if used[story.Segment] && s.Covered(body) {
			reused++
		}
		if replicated(s, body) {
			t.Fatalf("no builder has synced segment %v, and its item is told as replicated", story.Segment)
		}
	}
	if reused == 0 {
		t.Error("the builder has covered no second segment of a name")
	}
}
