package peers_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

func TestRefusedMessagesAreNotHeldAgainstLaterOnes(t *testing.T) {
	n := newNode()
	p := n.Linked()[0]
	taken := func() (offers int) {
		for range 100 {
			if p.Hear(new(wire.Offer)) == nil {
				offers++
			}
		}
		return offers
	}
	taken()
	for tick := range 5 {
		n.pass(set.DefaultTick)
		if got := taken(); got != 1 {
			t.Errorf("%d offers were taken in tick %d after the burst, want 1", got, tick)
		}
	}
}
