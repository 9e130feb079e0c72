// Package wire defines what peers say to each other, and how it is encoded.
//
// A link is one ordered stream each way. Every tick both ends send a Beat, and
// a relay sends an Offer, and then a Proof of it. The other end answers an
// Offer with a Pull, and gets Segments. Messages are immutable once sent.
package wire

import (
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// MaxRows bounds the rows of a set: the longest lifetime, and slack for clocks.
const MaxRows = 256

// MaxSegmentsBytes bounds the bodies and digests in one message. It holds the largest segment.
const MaxSegmentsBytes = 1 << 20

// Message is a pointer to one of this package's message types.
type Message interface{ Kind() Kind }

// Beat says that the sender is alive, and what it has heard.
type Beat struct {
	Time item.Time // by the sender's clock
	// Echo is the Time of the last Beat that the sender received (0 if none), and
	// Held how long ago that was. They let the receiver tell delay from a wrong clock.
	Echo item.Time
	Held time.Duration
	// Offers counts the offers that the sender has received on this link.
	Offers uint64
	// Wanted says that the sender needs this link. A link that neither end wants is closed.
	Wanted bool
	// Need and Spare are how a builder is fed; Spare says that it has more than
	// one feed that delivers. A relay with too many builders chooses by them.
	Need  Need
	Spare bool
	// Busy says that the sender is serving far more than its share of pulls.
	Busy bool
	// Height is that of the newest notice that the sender has.
	Height uint64
}

// Need is how badly a builder wants another feed.
type Need uint8

// The needs, from least to most.
const (
	NeedNone Need = iota
	NeedNews      // its feeds bring nothing new: the network is idle, or they are hostile
	NeedFeed      // it has no live feed
)

// Offer describes the sender's set, as changes from its last offer on this link.
type Offer struct {
	Salt   set.Salt // of the prints; the same in every offer on a link
	Cutoff item.Time
	Rows   []RowChange    // by rising tick; at most 2*MaxRows
	Pushed []*set.Segment // added segments so young that the receiver is unlikely to have them
}

// RowChange is how one row differs. A row that ends up empty has a zero Root,
// and needs no Dropped.
type RowChange struct {
	Tick    set.Tick
	Root    item.Hash
	Added   set.Bitmap
	Dropped set.Bitmap
	Prints  []set.Print // one for each added origin, in order
}

// Proof proves the statement of the last Offer on this link.
type Proof struct {
	Proof proof.Proof
}

// Pull asks for segments that the receiver has offered.
type Pull struct {
	Rows []RowPull // at most MaxRows
}

// RowPull is the part of a Pull that concerns one row.
type RowPull struct {
	Tick  set.Tick
	Whole set.Bitmap // wanted with their items
	Stubs set.Bitmap // wanted as digests only
}

// Segments answers the oldest unanswered Pull. It leaves out what the sender no longer has.
type Segments struct {
	Segments []*set.Segment // whole or stubs
	More     bool           // another message continues this answer
}
