package core

import (
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// An Ack is what a client wants to be true before it is told of success.
type Ack uint8

// The acknowledgements. The safer one is the default.
const (
	AckReplicated Ack = iota // over a third of the builders have synced the item too
	AckLogged                // the relay has synced it
)

func (a Ack) String() string { return [...]string{"replicated", "logged"}[a] }

// ClientPatience is the time in which a relay owes a client a refusal, or `logged`.
const ClientPatience = 2 * time.Second

// ReplicatedWithin is the time in which it owes an answer to a request for `replicated`. Vouchers come by ticks, however long those are.
func ReplicatedWithin(tick set.Cadence) time.Duration { return max(ClientPatience, tick.Of(4)) }

// ErrUnconfirmed is the answer when that time has run out.
var ErrUnconfirmed = Refuse(CodeUnconfirmed,
	"this relay has logged the item and carries it, so it may be included, but too few builders have yet said that they have synced it; "+
		"ask for it by ID until it is replicated, or send the same bytes again, and sign no other in its place")

// MayBeIncluded ends each rejection that a copy which was sent earlier, to any relay, would get too.
const MayBeIncluded = "If it was sent before, it may be included all the same: sign no other in its place until /v1/fates, at any node, says never"

// ErrClockInDoubt stands in for a rejection until builders have borne the relay's clock out. After a start that takes a tick or two more than to be ready.
var ErrClockInDoubt = Refuse(CodeNotReady, "by this relay's clock an item's expiry is out of range, but that clock is in doubt; try again, or try another")

// ErrCatchingUp is the answer while a relay finds out what it knew of an item before its start.
var ErrCatchingUp = Refuse(CodeNotReady, "this relay has yet to find out whether a batch has the item, which may be pending; try again, or ask a builder. Sending the same bytes again is safe")

// ErrCrowded is for a submission that has no place among the proofs that wait for their check.
var ErrCrowded = Refuse(CodeProverBusy, "this relay has too many proofs to check, and your address has its share of them; try again, or try another")
