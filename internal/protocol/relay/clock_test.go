package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func TestARelayWhoseClockIsNeverConfirmedIsNeverBanned(t *testing.T) {
	for _, skew := range []time.Duration{400 * time.Millisecond, -400 * time.Millisecond, time.Minute, -time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			s := stage.New(fixture.NewNetwork(2, "free"))
			s.Kill(0)
			s.Nodes[0].Skew = skew
			s.Start(0)
			for range wire.MaxRows + 20 {
				s.Submit(1, lasting(s, 100*time.Second))
				s.Ticks(1)
			}
			nobodyIsConvicted(t, s)
			if status := s.Relay(0).Status(); status.Ready || status.Segments > wire.MaxRows {
				t.Errorf("the relay has %d segments, and ready is %v", status.Segments, status.Ready)
			}
		})
	}
}

// The whole network's clocks are ahead, so the relay accepts an item that outlives the horizon by the true time.
func TestAnItemWaitsForItsRowAfterTheClockIsSetBack(t *testing.T) {
	const ahead = 10 * time.Second
	for _, restart := range []bool{false, true} {
		s := newStage(3)
		setClocks := func(skew time.Duration, restart bool) {
			for i, n := range s.Nodes {
				if n.Skew = skew; restart || i > 0 {
					s.Kill(i)
					s.Start(i)
				}
			}
		}
		setClocks(ahead, true)
		s.Ticks(8)
		early := lasting(s, ahead+item.MaxLifetime)
		accept(t, s, 0, early)
		setClocks(0, restart)
		s.Ticks(ticksIn(ahead) + 2*ticksIn(time.Second))
		accept(t, s, 0, s.Body(1))
		if s.Ticks(6); !s.Covered(early) || !s.Covered(s.Body(1)) {
			t.Errorf("with restart %v, the early item is covered: %v, and the next: %v", restart, s.Covered(early), s.Covered(s.Body(1)))
		}
	}
}

func ticksIn(d time.Duration) int { return int(d / set.DefaultTick) }
