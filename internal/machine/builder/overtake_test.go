package builder

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAnOwedSegmentDoesNotPassOneThatIsOutOfReach(t *testing.T) {
	body := fixture.NewChain(1, 1, time.Second).Body(0)
	first, second := set.Name{Tick: fixture.Tick - 1}, set.Name{Tick: fixture.Tick}
	var live snapshot
	for _, name := range []set.Name{first, second} {
		live = append(live, snapshotRow{segments: []*set.Segment{fixture.Must(set.NewSegment(name, 0, body))}})
	}
	left := leftOut(live, func(name set.Name) bool { return name != first }, second.Tick, body.Expiry()-1)
	knownbug.Expect(t, 535, left[first] && !left[second], "a proposal has a relay's second segment, and not its first")
}

// The first segment is out of reach and not yet replicated. The third links to the second, and can't wait for another block.
func TestNoSegmentIsHeldBackThatAnUrgentOneMayWaitFor(t *testing.T) {
	urgent := fixture.NewChain(1, 1, time.Second).Body(0)
	it := urgent.Decode()
	it.Expiry = it.Expiry.Add(time.Minute)
	var live snapshot
	for i, body := range [][]byte{fixture.Must(it.Encode()), fixture.Must(it.Encode()), urgent} {
		live = append(live, snapshotRow{segments: []*set.Segment{fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(i)}, 0, body))}})
	}
	reaches := func(name set.Name) bool { return name.Tick != fixture.Tick }
	for segments, want := range map[int]int{2: 2, 3: 1} {
		if left := leftOut(live[:segments], reaches, 0, urgent.Expiry()); len(left) != want {
			t.Errorf("of %d segments, a proposal leaves out %v", segments, left)
		}
	}
}
