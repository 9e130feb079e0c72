package validator

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// orderTime is how long after a block's time its order may come. Voters allow that time
// to be a second old at least, and the rest of it is for the network and their clocks.
const orderTime = 250 * time.Millisecond

// order lets the builder's own software order a draft, in time that the block can spare.
func (v *Validator) order(ctx context.Context, draft *chain.Draft) {
	if v.Order == nil || draft.Head.Items == 0 {
		return
	}
	patience := draft.Head.Date().Add(orderTime).Sub(v.Now())
	if round, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(round)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v.Order(ctx, draft)
}
