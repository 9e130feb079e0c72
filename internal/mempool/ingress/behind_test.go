package ingress

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

func TestLateBlocksShowAWaitByTheirRoom(t *testing.T) {
	const gap = 10 * time.Second
	g := &genesis.Genesis{BlockIntervalMs: 1000, RatedItemsPerS: 20, SegmentItems: 64}
	var q queue
	date := item.Time(1_000_000)
	for height, before := range []time.Duration{gap, time.Minute, gap / 2} { // neither a halt nor a lucky block sets the pace
		q.note(block{height: uint64(height + 1), previous: date, date: date.Add(before)}, g)
		date = date.Add(before)
	}
	for _, c := range []struct {
		pool        int
		since, want time.Duration
	}{
		{1, 0, 15 * time.Second},
		{g.BlockItems(), 8 * time.Second, 15 * time.Second},
		{g.BlockItems() + 1, 0, 30 * time.Second},
		{3 * g.BlockItems(), 6 * time.Second, 36 * time.Second},
	} {
		if got := q.lateWait(c.pool, date.Add(c.since), g); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
