package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

func TestJobsShareCoresAndStandStillWhileFrozen(t *testing.T) {
	e := newEngine(1, 1, time.Second)
	clock := e.actors[0]
	cores := newResource(clock, 2, 1)
	threads := pool{tenant: &tenant{on: cores}, free: 4}
	var ended []time.Duration
	for _, cost := range []time.Duration{10, 10, 10, 40, 5} { // the last waits for a thread
		threads.start(cost*time.Millisecond, func() { ended = append(ended, clock.now/time.Millisecond) })
	}
	clock.after(30*time.Millisecond, func() { threads.tenant.moveTo(nil) })
	clock.after(130*time.Millisecond, func() { threads.tenant.moveTo(cores) })
	e.runUntil(time.Second)
	if want := []time.Duration{20, 20, 20, 25, 150}; !slices.Equal(ended, want) || cores.busy != 75*time.Millisecond {
		t.Errorf("jobs ended at %d ms, want %d; the cores were busy for %v", ended, want, cores.busy)
	}
}

func TestOnlyAPowerLossTakesUnsyncedWrites(t *testing.T) {
	for powerLost, want := range map[bool]int{false: 2, true: 1} {
		e := newEngine(1, 1, time.Second)
		d, confirmed := disk{clock: e.actors[0]}, 0
		for seq := range uint64(2) { // the second misses the first's sync
			d.log(core.Log{Seq: seq + 1}, func(error) { confirmed++ })
		}
		e.runUntil(syncTime * 3 / 2)
		d.crash(powerLost)
		e.runUntil(time.Second)
		if kept := len(d.durable.recover().Items); kept != want || confirmed != 1 {
			t.Errorf("power lost: %v; %d kept and %d confirmed, want %d and 1", powerLost, kept, confirmed, want)
		}
	}
}
