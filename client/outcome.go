package client

import (
	"errors"

	"github.com/tidewater-chain/tidewater/item"
)

// MaxOrders is how many orders the commands pay at once. Each holds its item's proof.
const MaxOrders = 4000

// The states of an [Outcome], beside [StatePending] and [StateUndecided].
const (
	StatePaid      State = "paid"
	StateLapsed    State = "lapsed"    // see ErrLapsed
	StateRejected  State = "rejected"  // by every relay; see ErrExpired
	StateUnvouched State = "unvouched" // see ErrUnvouched
	StateForgotten State = "forgotten" // see ErrForgotten
	StateInvalid   State = "invalid"   // the order or the payer's settings are wrong, and this call has sent nothing
)

// An Outcome is how a call that paid an order has ended, as `submit --signed` and `prove --serve` tell it.
type Outcome struct {
	Order  item.Hash `json:"order"`
	State  State     `json:"state"`
	Item   item.ID   `json:"item,omitzero"` // that paid it
	Height uint64    `json:"height,omitempty"`
	Detail string    `json:"detail,omitempty"`
}

// OutcomeOf takes an order's ID, and what [Wallet.Pay] has returned for it.
func OutcomeOf(order item.Hash, fate Fate, err error) Outcome {
	if err == nil {
		return Outcome{Order: order, State: StatePaid, Item: fate.ID, Height: fate.Height}
	}
	o := Outcome{Order: order, State: StateInvalid, Detail: err.Error()}
	switch {
	case errors.Is(err, ErrLapsed):
		o.State = StateLapsed
	case errors.Is(err, ErrUnvouched):
		o.State = StateUnvouched
	case errors.Is(err, ErrForgotten):
		o.State = StateForgotten
	case errors.Is(err, ErrExpired):
		o.State = StateRejected
	case errors.Is(err, ErrUndecided):
		o.State = StateUndecided
	}
	return o
}
