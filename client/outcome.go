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
	StateInvalid   State = "invalid"   // the order itself is wrong, so that nobody can pay it
)

// An Outcome is how a call that paid an order has ended, as `submit --signed` and `prove --serve` tell it.
type Outcome struct {
	Order  item.Hash `json:"order"`
	State  State     `json:"state"`
	Item   item.ID   `json:"item,omitzero"` // that paid it
	Height uint64    `json:"height,omitempty"`
	Detail string    `json:"detail,omitempty"`
	// Setup says of an undecided order that the payer's settings or folder are wrong, so that it is no use to ask this payer again.
	Setup bool `json:"setup,omitempty"`
}

// A setupError has stopped a payer before it asked any node.
type setupError struct{ error }

func (e setupError) Unwrap() error { return e.error }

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
		_, o.Setup = errors.AsType[setupError](err)
	}
	return o
}
