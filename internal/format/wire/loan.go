package wire

import "github.com/tidewater-chain/tidewater/item"

// Ask is a relay's, to one of its builders, for credit for items that are waiting. It gets exactly one Loan.
type Ask struct {
	Items int
	Whole bool // they are in bundles, so a part of the credit is of no use
}

// Loan answers an Ask.
type Loan struct {
	Asked, Lent int
	Whole       bool
}

const (
	// MaxAsked is the most that a relay asks for at once, unless that is for bundles.
	MaxAsked = 256
	// AsksPerTick is the most that a relay sends.
	AsksPerTick = 8
)

// Kind implements Message.
func (*Ask) Kind() Kind { return KindAsk }

// Kind implements Message.
func (*Loan) Kind() Kind { return KindLoan }

func mostAsked(whole bool) int {
	if whole {
		return item.MaxBundle
	}
	return MaxAsked
}
