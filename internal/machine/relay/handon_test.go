package relay_test

import (
	"testing"
	"time"
)

func TestAFastClockHandsNothingOn(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	s.Kill(2)
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	s.Ticks(14)
	for relay := range 2 {
		s.Kill(relay)
		s.Nodes[relay].Skew = 70 * time.Second
	}
	s.Start(0)
	s.Start(1)
	s.Relay(0).Drain()
	for range 80 {
		if s.Ticks(1); s.Relay(0).HandedOn() {
			t.Fatal("no builder has its item, which is alive")
		}
	}
}
