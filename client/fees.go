package client

import "context"

// Fees is what an item must offer to get in at one relay. Both figures are 0 unless a network with a fee market is overloaded.
type Fees struct {
	// Market says whether fees count for admission at all.
	Market bool `json:"market"`
	// Min is the least that would do at this moment. It changes with every item.
	Min uint64 `json:"min_fee,string"`
	// Suggested is nearly always enough, for as long as the load stays as it is.
	Suggested uint64 `json:"suggested_fee,string"`
}

// Fees asks a relay for its estimate.
func (n *Node) Fees(ctx context.Context) (Fees, error) {
	return decode[Fees](1)(n.get(ctx, "/v1/fees"))
}
