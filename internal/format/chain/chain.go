// Package chain says what it means for a batch to be finalized, whatever
// engine the builders use to agree on it.
//
// A batch is made of whole segments. It includes each of their items that is
// neither expired nor included already, and so leaves nothing in them to be
// carried: it settles them. The [Ledger] derives the batch from the segments,
// with no choice left to the proposer but their order, and a validator votes
// only for a [Head] that it has derived itself.
//
// An engine orders [Block]s for an [App], and turns each into a [Notice], which
// anybody can check with its [Verifier]. Those two interfaces are all that
// another chain would have to meet. Nothing in this package does I/O.
package chain

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// App is a builder, as an engine sees it. An engine makes one call at a time,
// except to Tip.
type App interface {
	// Tip returns the newest notice that Finalize has made durable, or nil.
	Tip() *Notice
	// Propose seals a batch for the height after the tip. It dates it later than it expects to be done by a
	// lead, and holds it if it is earlier than that. See Lead.
	Propose(_ context.Context, lead time.Duration) (*Block, error)
	// Vet returns nil if this builder may vote for a block at the height after
	// the tip. The batch is then on its disk. It waits for one that is dated ahead: see Hold.
	Vet(context.Context, Proposal) error
	// Finalize makes a notice the tip. It is above the last, though not always
	// by one: an engine that has fallen behind goes straight to the newest.
	Finalize(*Notice) error
	// Recent returns the batch at a height if that is the tip's and is still in memory, or else nil.
	Recent(height uint64) *batch.Batch
}

// Verifier checks an engine's evidence that the builders of a head's height finalized it. Whether
// their word is still good is for a [Trust] to say. It is safe for concurrent use.
type Verifier interface {
	// Verify fails with ErrOldRoster, and not otherwise, if the commit may be that of builders that it does not know of.
	Verify(head Head, commit []byte) error
	// Under returns a verifier that takes its builders from a roster.
	Under(*roster.Roster) Verifier
}

// Proposal is a block, and what the engine knows about how it came.
type Proposal struct {
	Block
	// Round counts the attempts at this height that have failed.
	Round int
	// Proposer is the builder whose turn it is in this round.
	Proposer int
	// Arrived is when this builder first heard of the block, by its own clock.
	Arrived item.Time
	// Endorsed says that more than two thirds of the builders voted for this
	// very block in an earlier round, and so found it timely then, and its proposer's own.
	Endorsed bool
	// Abandoned says, by its head's hash, whether an earlier block at this height may lose its batch to make room for this one's.
	// Nil means that any may, which suits only an engine that vets no other block while it is bound to one.
	Abandoned func(head item.Hash) bool
}

// MaxAge is how far a batch's time may be from the true time of sealing.
const MaxAge set.Ticks = 2

// roundGrowth is what a failed round adds to the next one's timeout.
const roundGrowth = time.Second

// Timely reports whether a proposal's time can be the true time of sealing.
//
// An endorsed block may be any age: builders can be bound to it, so refusing it
// would halt the chain for good. No other may be older for failed rounds: a proposer that is slow,
// or far from the voters, dates its block ahead instead. So it may come early by the round's lead.
func (p Proposal) Timely(tick set.Cadence) bool {
	age, allowance := p.Arrived.Sub(p.Head.Date()), tick.Of(MaxAge)
	return p.Endorsed || -allowance-time.Duration(p.Round)*roundGrowth/2 <= age && age <= allowance
}

// Lead is by how much a proposer dates its block ahead, in a round with some timeout. It is half of what
// failed rounds have added, so that the time to draft a block and the time to send it both grow.
func Lead(g *genesis.Genesis, timeout time.Duration) time.Duration {
	return (timeout - ProposeTimeout(g, 0)) / 2
}

// Hold is how long a builder keeps back its vote for a block that has come early: until a tick before its time, which leaves another
// for its clock. A proposer sends its block sooner than that by its lead, so the time that is left for the way grows with each round.
func Hold(tick set.Cadence, dated, now item.Time) time.Duration {
	return max(0, dated.Sub(now)-tick.Length())
}

// ProposeTimeout is how long builders wait for a round's proposal before they
// pass to the next proposer. It allows for a small fold, however slow the
// prover. A longer interval or a higher rating means a larger block to derive and to send.
func ProposeTimeout(g *genesis.Genesis, round int) time.Duration {
	const inputs, perItem = 3, 4 * time.Microsecond
	size := max(g.BlockInterval()/5, time.Duration(g.BlockInterval().Seconds()*float64(g.RatedItemsPerS))*perItem)
	profile, _ := proof.ProfileNamed(g.Prover) // no node starts with an unknown one
	return time.Second + profile.FoldCost(inputs, 0) + size + time.Duration(round)*roundGrowth
}

// Quorum is how many builders it takes to finalize a block: more than two thirds.
func Quorum(builders int) int { return roster.Quorum(builders) }
