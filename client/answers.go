package client

import (
	"encoding/hex"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A State is how far an item has come.
type State string

// An item goes from accepted to covered, and ends included or expired. Only once it has expired is it safe to sign another in its place.
const (
	StateAccepted  State = "accepted"  // its proof was checked, and it is on the relay's disk
	StateCovered   State = "covered"   // this node holds an aggregate proof that covers it
	StateLost      State = "lost"      // the relay's disk has lost it: send the same bytes again
	StateUndecided State = "undecided" // this node doesn't know whether a batch has it: it carries it no further, or has just started
	StateIncluded  State = "included"  // it is in a finalized batch
	StateExpired   State = "expired"   // it was never included, and never will be
)

// A Story is what one node knows of one item.
type Story struct {
	ID    item.ID `json:"id"`
	State State   `json:"state"`
	// Final means that this answer will never change. An included or expired story always
	// is. An undecided one is only on a network with no chain, where no relay learns more.
	Final bool `json:"final"`
	// Height is that of the batch that includes the item.
	Height uint64    `json:"height,omitempty"`
	Expiry item.Time `json:"expiry_ms"`
	// Segment is where the item travels. It is zero until the relay's tick has closed one.
	Segment set.Name `json:"segment,omitzero"`
	// Replicated means that over a third of the builders have synced the item. Only relays tell it.
	Replicated bool `json:"replicated,omitempty"`
	// Halt is set by a relay while the chain stands, unless the story is final.
	Halt *Halt `json:"halt,omitempty"`
	// Item is what the item says. Only builders tell it.
	Item *Contents `json:"item,omitempty"`
}

// Contents is what an item says, apart from its network and its expiry.
// A sender may use all 64 bits of a number, and JavaScript keeps 53, so those are strings in JSON.
type Contents struct {
	Kind    item.Kind `json:"kind"`
	Sender  item.Hash `json:"sender"`
	Target  item.Hash `json:"target"` // a transaction's recipient, or the blob's root
	Nonce   uint64    `json:"nonce,string"`
	Fee     uint64    `json:"fee,string"`
	Amount  uint64    `json:"amount,string"`
	Payload string    `json:"payload"` // in hexadecimal
}

// ContentsOf decodes an item.
func ContentsOf(body item.Body) *Contents {
	it := body.Decode()
	return &Contents{it.Kind, it.Sender, it.Target, it.Nonce, it.Fee, it.Amount, hex.EncodeToString(it.Payload)}
}

// An ItemPage is part of the list of an account's included items, newest first.
type ItemPage struct {
	Items []Story `json:"items"`
	// Next is the cursor of the following page, or empty on the last.
	Next string `json:"next,omitempty"`
	// Incomplete says that the builder lacks some batches that it should keep, so the list may leave items out.
	Incomplete bool `json:"incomplete,omitempty"`
	// Searched is the batches that the list is of. Older ones may have more of the account's items.
	Searched *Searched `json:"searched"`
}

// BatchContents is a batch, and a page of its items in order. It is the builder's word: only the file can be verified.
type BatchContents struct {
	Batch   Batch       `json:"batch"`
	Builder int         `json:"builder"` // the index of the one that sealed it
	Items   []BatchItem `json:"items"`
	// Next is the position to ask from for the following page, or 0 on the last.
	Next uint64 `json:"next,omitempty"`
}

// A BatchItem is one item of a batch.
type BatchItem struct {
	ID     item.ID   `json:"id"`
	Expiry item.Time `json:"expiry_ms"`
	Item   *Contents `json:"item"`
}

// A Segment lists the items that one relay accepted in one tick.
type Segment struct {
	set.Name
	Digest item.Hash `json:"digest"`
	Items  []item.ID `json:"items"`
}

// Covered announces that a builder now holds these segments' items and a
// verified proof that covers them.
type Covered struct {
	At       item.Time `json:"at_ms"`
	Segments []Segment `json:"segments"`
}

// A Batch describes a sealed batch. [Node.BatchFile] fetches its contents.
type Batch struct {
	Height uint64    `json:"height"`
	Time   item.Time `json:"time_ms"`
	Items  int       `json:"items"`
	// Final is false on a network without a chain, where each builder counts its own heights.
	Final bool `json:"final"`
}

// A Gap says that the stream skips some events. [Node.Pool] and [Node.Batches]
// list what still matters of them.
type Gap struct {
	// Reason is "slow" if the builder no longer has the events after the cursor,
	// and "restart" if the cursor comes from another builder, or an earlier run of this one. It may also be GapInBatches, GapInItems or GapInEndings.
	Reason string `json:"reason"`
	// Missed counts the skipped events. After a restart it is unknown, and 0.
	Missed uint64 `json:"missed"`
}

// GapInBatches is the reason for a Gap that skips batches, and any of their items that had not come: the builder was away for those heights, or lacks them.
const GapInBatches = "batches"

// GapInItems is the reason for a Gap before a batch with items that the builder has not announced, which are now only in that batch. Missed counts their segments.
const GapInItems = "items"

// GapInEndings is the reason for a Gap in place of some of one batch's [Endings]. Ask for the fates of the items that you still wait for.
const GapInEndings = "endings"

// A BatchPage is part of the list of a builder's batches, lowest first.
type BatchPage struct {
	Batches []Batch `json:"batches"`
	// Next is the height to ask from for the following page, or 0 on the last.
	Next uint64 `json:"next,omitempty"`
	// Incomplete says that the page begins later than was asked, above a batch that the builder should keep and lacks.
	Incomplete bool `json:"incomplete,omitempty"`
}

// A PoolPage is part of the list of a builder's covered items.
type PoolPage struct {
	Items []PoolItem `json:"items"`
	// Next is the cursor of the following page, or empty on the last.
	Next string `json:"next,omitempty"`
	// Searched says that no batch was: an item that is not listed may be included.
	Searched *Searched `json:"searched"`
}

// A PoolItem is all that a pending item says, and where it travels.
type PoolItem struct {
	ID      item.ID   `json:"id"`
	Kind    item.Kind `json:"kind"`
	Sender  item.Hash `json:"sender"`
	Target  item.Hash `json:"target"`
	Nonce   uint64    `json:"nonce,string"`
	Fee     uint64    `json:"fee,string"`
	Amount  uint64    `json:"amount,string"`
	Payload string    `json:"payload"` // in hexadecimal
	Bytes   int       `json:"bytes"`
	Expiry  item.Time `json:"expiry_ms"`
	Segment set.Name  `json:"segment"`
}

// An Order says which items a batch takes first when not all fit.
type Order string

// The orders of a [SealRequest].
const (
	ByAge Order = "age" // oldest first; the default
	ByFee Order = "fee" // highest fee first
)

// A SealRequest chooses the items of a batch. The zero value takes all that fit.
type SealRequest struct {
	MaxItems int   `json:"max_items,omitempty"`
	MaxBytes int   `json:"max_bytes,omitempty"`
	Order    Order `json:"order,omitempty"`
	// Items, if not nil, are exactly the items to take.
	Items []item.ID `json:"items,omitzero"`
}

// Status is what a node says about itself.
type Status struct {
	Version   string       `json:"version"`         // its commit
	Protocol  int          `json:"protocol"`        // the newest version that it speaks with peers
	Role      string       `json:"role"`            // "relay", "builder" or "follower"
	Index     int          `json:"index"`           // among the nodes of that role
	Shard     *int         `json:"shard,omitempty"` // nil for a builder
	Network   item.Network `json:"network"`
	Ready     bool         `json:"ready"`
	NotReady  string       `json:"not_ready,omitempty"` // the reason
	Shedding  string       `json:"shedding,omitempty"`  // what a builder that is short of time has given up
	Clock     string       `json:"clock"`               // "ok", "unconfirmed", "jumped" or "disputed"
	Time      item.Time    `json:"time_ms"`
	Height    uint64       `json:"height"`            // of the newest finalized batch that it knows
	Roster    uint32       `json:"roster"`            // how many amendments to the roster it knows
	Rating    int          `json:"rated_items_per_s"` // the network's, in this tick
	Items     int          `json:"pool_items"`
	Segments  int          `json:"pool_segments"`
	Bytes     int          `json:"pool_bytes"`
	Allowance float64      `json:"allowance_items_per_s,omitempty"` // what a relay may accept now
	Ticks     uint64       `json:"ticks"`
	Skipped   uint64       `json:"ticks_skipped"`
	LatePulls uint64       `json:"late_pulls"`
	Damage    int          `json:"disk_damage"`         // places where the disk lacks what it had synced
	Lost      int          `json:"items_lost"`          // items whose story is StateLost
	Included  uint64       `json:"items_included"`      // of a relay's items, since its start
	Expired   uint64       `json:"items_expired"`       // likewise
	Twins     []int        `json:"twins,omitempty"`     // places in the roster whose key two processes have lately used at once
	Bans      []Ban        `json:"bans,omitempty"`      // of peers, by this node
	BannedBy  []Ban        `json:"banned_by,omitempty"` // of this node, as peers have told it
	Links     []Link       `json:"links"`

	Unreachable string `json:"unreachable,omitempty"` // why others can't dial it, or it can't link
	Upstream    string `json:"upstream,omitempty"`    // the node whose stream a follower takes

	Chain *Chain `json:"chain,omitempty"` // nil if the network has none
	Disk  *Disk  `json:"disk,omitempty"`
	Slow  string `json:"slow,omitempty"` // how its own disk or line holds it back
}

// Chain is what may be wrong with a node's part in the chain.
type Chain struct {
	Halt         *Halt  `json:"halt,omitempty"`           // nil while the chain goes on
	Fork         string `json:"fork,omitempty"`           // two finalized batches that contradict each other
	TooFarBehind string `json:"too_far_behind,omitempty"` // why the node needs a checkpoint
	Checkpoint   string `json:"checkpoint,omitempty"`     // of the newest head that it knows to be witnessed
	Unwitnessed  string `json:"unwitnessed"`              // the same of the newest that it believes, which may yet be replaced
	Renewable    string `json:"renewable"`                // that one, naming the builders' starts; `checkpoint --renew` only sets its AsOf
	NotVoting    string `json:"not_voting,omitempty"`     // why a builder is silent
	Unsure       string `json:"unsure,omitempty"`         // why finality may wait for every node
	NotFinal     string `json:"not_final,omitempty"`      // what an overdue batch waits for, and what an operator can do
	Missing      int    `json:"batches_missing"`          // finalized batches that a builder should serve, and lacks
	Keep         *int   `json:"keep_batches,omitempty"`   // the node's setting, where 0 is all
	OutkeptBy    []int  `json:"outkept_by,omitempty"`     // the builders that are set to keep more
	// LostHeight is the latest batch that the chain has had to go on without. While it lacks a notice too, it includes no item that expires by LostUntil.
	LostHeight uint64    `json:"lost_height,omitempty"`
	LostUntil  item.Time `json:"lost_until,omitempty"`
}

// A Ban is one node's refusal to link with another, which broke the protocol.
type Ban struct {
	Peer   int       `json:"peer"` // the other of the two
	Reason string    `json:"reason"`
	Until  item.Time `json:"until_ms"`
}

// A Link is a node's connection to one peer.
type Link struct {
	Peer      int    `json:"peer"`  // its place in the roster: the relays from 0, then the builders
	State     string `json:"state"` // "new", "healthy", "poor" or "silent"
	Use       string `json:"use"`   // "input" if the node takes this relay's proofs, "standby" if it could, or else "builder"
	ProofsIn  uint64 `json:"proofs_in"`
	ProofsOut uint64 `json:"proofs_out"`

	// The round trips are the kernel's, recent and least, and 0 but on Linux. A link is slow if they are 100 ms apart, or its queue is over 1 MiB.
	RoundTripMs      float64 `json:"round_trip_ms"`
	LeastRoundTripMs float64 `json:"least_round_trip_ms"`
	QueueBytes       int     `json:"queue_bytes"`
	Slow             bool    `json:"slow,omitempty"`

	// Control should be "bbr" where packets are lost. ResentShare is of all the bytes that the node has sent on the link. Both are known only on Linux.
	Control     string  `json:"congestion_control,omitempty"`
	ResentShare float64 `json:"resent_share"`
}

// Disk is how a node's disk is doing. The sizes are 0 if they are unknown.
type Disk struct {
	SyncMs    float64 `json:"sync_ms"` // of the last few syncs, or of one that is taking longer
	FreeBytes uint64  `json:"free_bytes"`
	SizeBytes uint64  `json:"size_bytes"`
}
