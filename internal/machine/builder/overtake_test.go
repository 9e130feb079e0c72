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
