package labnode

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

const troubled = `
name = "troubled"
network = {relays = 2, builders = 1, rated_items_per_s = 1, round_trip = ["80ms", "80ms"]}
load = [{from = "0s", until = "1s", items_per_s = 1, lifetime = ["9s", "9s"]}]
fault = [
	{at = "10s", for = "10s", relays = "0", kind = "skew", by = "-1m"},
	{at = "10s", for = "10s", relays = "0", kind = "disk-full"},
	{at = "10s", for = "10s", relays = "0", kind = "one-way"},
	{at = "30s", for = "10s", relays = "0", kind = "slow-disk", by = "300ms"},
]`

// felt is what relay 0 finds at its seams.
type felt struct {
	skew, toPeer, fromPeer time.Duration
	diskFull               bool
	sync                   time.Duration
}

func feel(t *testing.T, s *subject) felt {
	now := time.Now()
	f := felt{skew: s.wall().Sub(now)}
	if arrival := s.shapers(new(genesis.Genesis)).Arrival; arrival != nil {
		f.toPeer, f.fromPeer = arrival(0, 1, now).Sub(now), arrival(1, 0, now).Sub(now)
	}
	file, err := s.disk().Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if f.diskFull = errors.Is(err, syscall.ENOSPC); err == nil {
		if err := errors.Join(file.Sync(), file.SyncData(), file.Close()); err != nil {
			t.Error(err)
		}
		f.sync = time.Since(now) / 2
	}
	return f
}

func TestSeamsFollowThePlan(t *testing.T) {
	plan, err := scenario.Parse([]byte(troubled))
	if err != nil {
		t.Fatal(err)
	}
	const oneWay = 40 * time.Millisecond
	healthy := felt{toPeer: oneWay, fromPeer: oneWay}
	for _, c := range []struct {
		outside Outside
		at      time.Duration
		want    felt
	}{
		{nil, 9 * time.Second, healthy},
		{nil, 15 * time.Second, felt{-time.Minute, 5*time.Second + oneWay, oneWay, true, 0}},
		{nil, 20 * time.Second, healthy},
		{nil, 35 * time.Second, felt{toPeer: oneWay, fromPeer: oneWay, sync: 300 * time.Millisecond}},
		{Outside{"one-way", RoundTrips}, 15 * time.Second, felt{skew: -time.Minute, diskFull: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &subject{plan: c.outside.Inside(plan)}
			s.clock.Store(new(record.NewClock(item.TimeOf(time.Now()))))
			time.Sleep(c.at)
			if got := feel(t, s); got != c.want {
				t.Errorf("at %v, with %v from outside: got %+v, want %+v", c.at, c.outside, got, c.want)
			}
		})
	}
}
