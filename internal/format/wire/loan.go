package wire

// Ask is a relay's, to one of its builders, for credit for items that are waiting. It gets exactly one Loan.
type Ask struct{ Items int }

// Loan answers an Ask.
type Loan struct{ Asked, Lent int }

const (
	// MaxAsked is as many items as may wait at a relay.
	MaxAsked = 256
	// AsksPerTick is the most that a relay sends.
	AsksPerTick = 8
)

// Kind implements Message.
func (*Ask) Kind() Kind { return KindAsk }

// Kind implements Message.
func (*Loan) Kind() Kind { return KindLoan }
