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
	for height := range uint64(2) {
		q.note(block{height: height + 1, previous: date, date: date.Add(gap)})
		date = date.Add(gap)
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
