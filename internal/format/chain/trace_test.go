package chain_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

func TestABuilderAfterALossFindsAnItemFromBeforeTheDatesFellBack(t *testing.T) {
	const ahead = 10 * time.Minute
	c := newDated()
	c.leap(ahead)
	body := expiring(c.now.Add(time.Minute))
	height := c.block(time.Second, body).Height
	c.leap(-ahead)
	c.block(time.Second)
	c.block(ahead)
	c.ledger.Skip(c.block(time.Second, expiring(c.now.Add(2*time.Minute)))) // the others lose it, and this builder has it
	for range 20 {
		c.block(10 * time.Second)
	}
	fate, _ := fateOf(&c.records, body.ID(), body.Expiry(), time.Minute)
	if _, at := new(chain.BatchCache).Findings(&c.records, []item.ID{body.ID()}); at != height || fate.Height != height {
		t.Errorf("the item is in batch %d, and the builder shows %d, and says %+v", height, at, fate)
	}
}
