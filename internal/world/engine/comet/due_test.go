package comet

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

func TestTheMakingOfABlockIsNotAddedToTheInterval(t *testing.T) {
	for making, want := range map[time.Duration]time.Duration{400 * time.Millisecond: time.Second, 3 * time.Second: 3500 * time.Millisecond} {
		var p pace
		dated := p.next(1, item.Time(1e6), time.Second).Add(making)
		for height := uint64(2); height < 6; height++ {
			next := p.next(height, dated, time.Second).Add(making)
			if gap := next.Sub(dated); gap != want {
				t.Errorf("blocks that take %v to make came %v apart, not %v", making, gap, want)
			}
			dated = next
		}
	}
}
