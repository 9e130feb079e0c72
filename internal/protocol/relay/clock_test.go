package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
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
