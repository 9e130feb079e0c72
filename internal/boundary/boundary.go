// Package boundary is all that the mempool and finality know of each other.
//
// The mempool carries items to the builders, and owns the node's links and its clock. Finality finds out what the chain
// made of those items. Each imports this package and never the other, and a relay or a builder hands one to the other.
package boundary

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Finality is that side, as the mempool sees it.
type Finality interface {
	Chain
	Gossip
}

// Chain is what a node has verified of the chain. A method that returns a notice returns nil if there is none.
type Chain interface {
	// Exists is false in a network with no chain, where an item ends only by its expiry.
	Exists() bool
	// NotReady says why the node should not accept or seal, or returns "".
	NotReady() string
	// Roster is the newest. Its last amendments may not be in force yet.
	Roster() *roster.Roster

	// Tip is the newest notice. A reorg may yet replace it.
	Tip() *chain.Notice
	// AllKept lists the recent notices, oldest first.
	AllKept() []*chain.Notice
	// Kept returns one of those by its height, or nil.
	Kept(height uint64) *chain.Notice
	// Settling is the recent notice that settles a segment.
	Settling(*set.Segment) *chain.Notice
	// Deferring lists the notices whose deferred segments have nothing more to give for now.
	Deferring() []*chain.Notice

	// Check is what a builder's ledger says of a segment's items.
	Check(*set.Segment) chain.Check

	// Witnessed is the newest notice that no reorg can replace.
	Witnessed() *chain.Notice
	// Firm reports whether a recent notice is witnessed, or leads by hashes to a witnessed one.
	Firm(*chain.Notice) bool
	// FirmEpoch has the amendments of Roster that a relay knows to be witnessed. A reorg may yet undo the rest.
	FirmEpoch() roster.Epoch

	// BearsOutClock reports whether a quorum of the builders have shown the node's time to be right.
	BearsOutClock() bool
	// AgreedTime is the range in which their answers put the true time, or zeros if no quorum has answered.
	AgreedTime() (earliest, latest item.Time)
	// LatestAt is the latest that the true time can have been at a reading of a relay's steady clock, by what a quorum of
	// the builders have answered since. It is 0 until they have, and they are then asked.
	LatestAt(steady time.Duration) item.Time
	// RosterAsOf is a date of the chain's at which Roster had every amendment, or 0.
	RosterAsOf() item.Time
}

// Gossip is finality's traffic, which the mempool's links carry and its tick paces.
type Gossip interface {
	// Missed takes the ticks that a pause has cost.
	Missed(ticks uint64)
	// BeforeBeats and AfterBeats come once in each tick.
	BeforeBeats()
	AfterBeats(now item.Time)
	// Beat fills in finality's fields of a beat that is about to go out.
	Beat(to genesis.Node, b *wire.Beat)
	// Heard takes a peer's beat. Chosen says that the layout gave this node that peer.
	Heard(from genesis.Node, chosen bool, b *wire.Beat)
	// Receive takes any message that is not the mempool's. An error is an offence.
	Receive(from genesis.Node, m wire.Message) error
	// Unlinked reports that a link has ended.
	Unlinked(genesis.Node)
}

// Mempool is that side, as finality sees it.
type Mempool interface {
	Clock
	// Emit adds an effect to the current step.
	Emit(core.Effect)
	// WakeBy has the node woken no later than a steady time.
	WakeBy(time.Duration)
	// Committed has the segments dropped that a new notice settles.
	Committed(*chain.Notice)
	// Reseat has the links follow the roster, which may have changed.
	Reseat()
	// Convict ends the link with a peer that has broken the protocol.
	Convict(peer genesis.Node, offence error)
	// TryBuilders has a relay try one builder after another, each for so long, and PassOver has it leave one.
	TryBuilders(each set.Ticks)
	PassOver(builder genesis.Node)
	// Live returns the segment that the node carries under a name, or nil.
	Live(set.Name) *set.Segment
	// TermIsOver reports whether the node's key has left the roster, and may sign no more.
	TermIsOver() bool
}

// Clock is the node's time, as of the current step.
type Clock interface {
	// Steady is a clock that is never set, and Ticks counts the node's ticks since it started.
	Steady() time.Duration
	Ticks() uint64
	// Time is what the node's peers must confirm, and TimeAt is what that was at a reading of Steady.
	Time() item.Time
	TimeAt(steady time.Duration) item.Time
	// Kept is how long Time has gone without being set.
	Kept() time.Duration
	// ClockTrusted reports whether peers confirm Time. It may be InDoubt all the same, after a leap.
	ClockTrusted() bool
	InDoubt() bool
	// TellsExpiry reports whether Time is sure enough to say that an item is past its expiry.
	TellsExpiry() bool
}

// Keys authenticates what a relay and a builder tell each other through nodes that they don't trust.
// A tag is not ok until the two share a secret.
type Keys interface {
	PledgeTag(genesis.Node, wire.Pledge) (tag wire.Tag, ok bool)
	DenialTag(genesis.Node, *wire.Inquiry, wire.Denial) (tag wire.Tag, ok bool)
	// MemberKey is that of the holder with whom a seat's secret is shared, or zeros.
	MemberKey(genesis.Node) item.Hash
}
