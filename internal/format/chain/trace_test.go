package chain_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

func TestASearchAfterALossFindsAnItemFromBeforeTheDatesFellBack(t *testing.T) {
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
	found := chain.LookUp(&c.records, []item.ID{body.ID()}, body.Expiry())
	if _, at := found.Evidence(&c.records, new(chain.BatchCache)); at != height || len(found.Untagged) > 0 {
		t.Errorf("the item is in batch %d, and the builder says %+v", height, found.Traced)
	}
}
