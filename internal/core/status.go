package core

import (
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Status is what a node says about itself.
type Status struct {
	Role      string         `json:"role"`            // "relay", "builder" or "follower"
	Index     int            `json:"index"`           // among the nodes of that role
	Shard     *int           `json:"shard,omitempty"` // a relay's
	Network   item.Network   `json:"network"`
	Ready     bool           `json:"ready"`
	NotReady  string         `json:"not_ready,omitempty"` // why
	Code      Code           `json:"-"`                   // for /readyz, if it is not CodeNotReady
	Shedding  string         `json:"shedding,omitempty"`  // what a builder that is short of time has given up
	Clock     string         `json:"clock"`               // "ok", "unconfirmed", "jumped" or "disputed"
	Time      item.Time      `json:"time_ms"`
	Height    uint64         `json:"height"`            // of the last finalized batch that the node knows
	Roster    uint32         `json:"roster"`            // how many amendments to the roster it knows
	Rating    int            `json:"rated_items_per_s"` // the network's, in this tick
	Items     int            `json:"pool_items"`
	Segments  int            `json:"pool_segments"`
	Bytes     int            `json:"pool_bytes"`
	Allowance float64        `json:"allowance_items_per_s,omitempty"` // what a relay may accept now
	Ticks     uint64         `json:"ticks"`
	Skipped   uint64         `json:"ticks_skipped"` // because the last fold was still running
	LatePulls uint64         `json:"late_pulls"`
	Damage    int            `json:"disk_damage"`         // places where the disk lacks what it had synced
	Lost      int            `json:"items_lost"`          // stories in StateLost
	Included  uint64         `json:"items_included"`      // of a relay's items, since its start
	Expired   uint64         `json:"items_expired"`       // likewise
	Twins     []genesis.Node `json:"twins,omitempty"`     // nodes whose key two processes have lately used at once
	Bans      []Ban          `json:"bans,omitempty"`      // of peers, by this node
	BannedBy  []Ban          `json:"banned_by,omitempty"` // of this node, as peers have told it
	Links     []LinkStatus   `json:"links"`

	Unreachable string `json:"unreachable,omitempty"` // why others can't dial it, or it can't link
	Upstream    string `json:"upstream,omitempty"`    // the node whose stream a follower takes

	Chain *ChainStatus `json:"chain,omitempty"` // filled in by the node, if there is a chain
	Disk  *DiskStatus  `json:"disk,omitempty"`
	Slow  string       `json:"slow,omitempty"` // how its own disk or line holds it back

	Fees Fees `json:"-"` // a relay's
}

// ChainStatus is what may be wrong with a node's part in the chain.
type ChainStatus struct {
	Halt         *Halt  `json:"halt,omitempty"`
	Fork         string `json:"fork,omitempty"`           // two finalized batches that contradict each other
	TooFarBehind string `json:"too_far_behind,omitempty"` // why the node needs a checkpoint
	Checkpoint   string `json:"checkpoint,omitempty"`     // of the newest head that is witnessed
	Unwitnessed  string `json:"unwitnessed"`              // of the newest that is believed
	Renewable    string `json:"renewable"`                // the same, naming the builders' starts: an operator's word
	NotVoting    string `json:"not_voting,omitempty"`     // why a builder is silent
	Unsure       string `json:"unsure,omitempty"`         // why finality may wait for every node
	NotFinal     string `json:"not_final,omitempty"`      // what an overdue batch waits for, and what an operator can do
	Missing      int    `json:"batches_missing"`          // finalized batches that a builder should serve, and lacks
	Keep         *int   `json:"keep_batches,omitempty"`   // a builder's setting, where 0 is all
	OutkeptBy    []int  `json:"outkept_by,omitempty"`     // the builders that are set to keep more
	// LostHeight is the latest batch that the chain has had to go on without. While it lacks a notice too, it includes no item that expires by LostUntil.
	LostHeight uint64    `json:"lost_height,omitempty"`
	LostUntil  item.Time `json:"lost_until,omitempty"`
}

// DiskFailing begins NotVoting while consensus waits for the disk.
const DiskFailing = "its disk is failing"

// A Ban is one node's refusal to link with another, which broke the protocol.
type Ban struct {
	Peer   genesis.Node `json:"peer"` // the other of the two
	Reason string       `json:"reason"`
	Until  item.Time    `json:"until_ms"`
}

// LinkStatus describes one link.
type LinkStatus struct {
	Peer      genesis.Node `json:"peer"`
	State     string       `json:"state"` // "new", "healthy", "poor" or "silent"
	Use       string       `json:"use"`   // "input" or "standby" for a link to a relay, and "builder" for one to a builder
	ProofsIn  uint64       `json:"proofs_in"`
	ProofsOut uint64       `json:"proofs_out"`

	// The node fills in the rest.
	RoundTripMs      float64 `json:"round_trip_ms"`
	LeastRoundTripMs float64 `json:"least_round_trip_ms"`
	QueueBytes       int     `json:"queue_bytes"`
	Slow             bool    `json:"slow,omitempty"`
	Control          string  `json:"congestion_control,omitempty"`
	ResentShare      float64 `json:"resent_share"`
}

// DiskStatus is how a node's disk is doing. The sizes are 0 if they are unknown.
type DiskStatus struct {
	SyncMs    float64 `json:"sync_ms"` // of the last few syncs, or of one that is taking longer
	FreeBytes uint64  `json:"free_bytes"`
	SizeBytes uint64  `json:"size_bytes"`
}

// StoryRetention is how long after an item's expiry its relay still tells its story.
const StoryRetention = 11 * time.Minute

// State is how far an item has come.
type State string

// The states of an item.
const (
	StateAccepted State = "accepted" // checked, and durable here
	StateCovered  State = "covered"  // under a proof that this node holds
	StateLost     State = "lost"     // the disk has lost the item, which could still be sent again
	// StateUndecided is for an item whose fate the node doesn't know: it carries it no further, or can't yet tell that it is new.
	StateUndecided State = "undecided"
	StateIncluded  State = "included"
	StateExpired   State = "expired" // never included, and told only as final
)

// Story is what a node knows about one item.
type Story struct {
	ID      item.ID   `json:"id"`
	State   State     `json:"state"`
	Final   bool      `json:"final"` // the story will never change
	Height  uint64    `json:"height,omitempty"`
	Expiry  item.Time `json:"expiry_ms"`
	Segment set.Name  `json:"segment,omitzero"`
	// Replicated is a relay's word that over a third of the builders have synced the item. It is not saved: vouchers come again.
	Replicated bool `json:"replicated,omitempty"`
	// Followed says that nothing which the relay logs from now on can be in an earlier batch than the item.
	Followed bool `json:"-"`
	// Renewed is for a relay's disk. A story that has outlasted its retention with no ending is kept as if it expired then.
	Renewed item.Time `json:"-"`
}

// Code is a stable name for why a request was turned down.
type Code string

// Codes for bad input, which no retry can mend.
const (
	CodeBadProof     Code = "bad_proof"
	CodeWrongNetwork Code = "wrong_network"
	CodeExpired      Code = "expired" // as StateExpired; an item that is merely past its expiry gets CodeExpiresSoon
	CodeExpiresSoon  Code = "expires_too_soon"
	CodeExpiresLate  Code = "expires_too_late"
	CodeOversized    Code = "oversized"
	CodeBadRequest   Code = "bad_request"
	CodeUnknownItem  Code = "unknown_item" // a chosen item is not there to be sealed
	CodeDeclined     Code = "declined"     // by the relay's application, as things stand
)

// Codes for refusals, which may be retried. The first five are about load (HTTP
// 429), and the others about this node (503).
const (
	CodeOverRating Code = "over_rating"
	CodeFeeTooLow  Code = "fee_too_low"
	CodeNoCredit   Code = "no_credit"
	CodeRelayBusy  Code = "relay_busy"
	CodeProverBusy Code = "prover_busy"
	CodePoolFull   Code = "pool_full"
	CodeDisk       Code = "disk_failing"
	CodeNotReady   Code = "not_ready"
	CodeChecker    Code = "checker_failing"
	// CodeUnconfirmed is for an item that the relay has synced and carries, but that is not known to be replicated.
	CodeUnconfirmed Code = "unconfirmed"
	// CodeRemoved is for a story that a relay can never end, since its key has left the roster.
	CodeRemoved Code = "removed"
)

// OfOverload reports whether a refusal says that the whole network is offered more than its rating.
func (c Code) OfOverload() bool { return c == CodeOverRating || c == CodeFeeTooLow }

// Fees are the least that an item must offer at a relay now, and what is likely to be enough.
type Fees struct{ Min, Suggested uint64 }

// Refusal turns a request down.
type Refusal struct {
	Code       Code
	Detail     string        // a sentence that says what to change
	RetryAfter time.Duration // 0 for bad input
	Item       item.ID       // of a bundle, if that item alone is the cause
	Fees       Fees          // with CodeFeeTooLow
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Code, r.Detail) }

// Of returns the answer to a submission whose item at a position got this refusal, which may be nil. The other
// items of a bundle may be included, so its answer is never CodeExpired.
func (r *Refusal) Of(bodies []item.Body, position int) *Refusal {
	if r == nil || r == ErrClockInDoubt || len(bodies) == 1 {
		return r
	}
	whole := *r
	if r.Code == CodeExpired {
		whole.Code, whole.Detail = CodeExpiresSoon, "it has expired. Ask for each item by ID before you sign another in its place"
	}
	whole.Item, whole.Detail = bodies[position].ID(), fmt.Sprintf("item %d of %d: %s", position+1, len(bodies), whole.Detail)
	return &whole
}

// Reject turns down bad input.
func Reject(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// Refuse turns down a request that may succeed later, or at another node.
func Refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Detail: fmt.Sprintf(format, args...), RetryAfter: time.Second}
}

// CheckBundleSize rejects a bundle that no segment could hold.
func CheckBundleSize(g *genesis.Genesis, items int) *Refusal {
	if items > g.MaxBundle() {
		return Reject(CodeOversized, "a bundle on this network has at most %d items, and this one has %d; fold them into several", g.MaxBundle(), items)
	}
	return nil
}
