package export_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/mempool/export"
)

func TestTheLastProofFindsAllTheOthersJoined(t *testing.T) {
	for landed := 1; landed < feeds; landed++ {
		b := newAligned(8)
		b.at(0, 0)
		last := b.offer(landed, 0)
		for feed := range landed {
			b.add(feed, b.offer(feed, 0))
		}
		b.at(0, export.FirstCut)
		b.prove()
		b.inputs = 0
		if b.add(landed, last); !slices.Equal(b.sizes(), []int{landed + 1}) || b.inputs != 2 {
			t.Errorf("after %d others, the last proof waited for %d inputs, and the exports had %v segments", landed, b.inputs, b.sizes())
		}
	}
}
