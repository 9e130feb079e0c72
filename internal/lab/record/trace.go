package record

import (
	"encoding/binary"
	"time"

	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	cellTickBits = 10
	// TracedTicks is how much of a run is traced at most. A Cell tells that many ticks apart, with room for clocks that are off.
	TracedTicks set.Ticks = 600
)

// A Cell names a segment by its relay and the low bits of its tick.
type Cell uint32

// CellOf returns the cell of a relay's segment.
func CellOf(relay int, tick set.Tick) Cell {
	return Cell(relay)<<cellTickBits | Cell(tick%(1<<cellTickBits))
}

// Row is equal for the cells of one tick.
func (c Cell) Row() int { return int(c % (1 << cellTickBits)) }

// RowsAfter counts the ticks since an earlier cell's.
func (c Cell) RowsAfter(earlier Cell) int { return (c - earlier).Row() }

// A Mark is the start of a proof. Proofs look random, so it names the same proof at every node. No proof's is 0.
type Mark uint64

// MarkOf returns a proof's mark.
func MarkOf(p proof.Proof) Mark {
	var start [8]byte
	copy(start[:], p)
	return Mark(binary.BigEndian.Uint64(start[:]))
}

// A Trace is what one real process was seen to do in about a second, by its own machine's clock. Package hops joins traces by their marks and cells.
type Trace struct {
	Node     int
	Stamps   []Stamp   `json:",omitempty"`
	Tasks    []Task    `json:",omitempty"`
	Readings []Reading `json:",omitempty"`
	Listings []Listing `json:",omitempty"`
	Spans    []Span    `json:",omitempty"`
}

// A Point is a place that a proof passes in a node.
type Point uint8

// The points.
const (
	Submitted Point = iota // the loop took a client's upload
	Logging                // it was admitted, and its write was asked for
	Synced                 // the loop learnt that it was on the disk
	Queued                 // the loop gave a proof to the link with Peer
	Writing                // the link began to write it
	Written                // the socket had taken all of it
	Heard                  // a builder's loop took it from a link
	Points
)

// A Stamp says when a proof passed a point.
type Stamp struct {
	Point Point
	Mark  Mark
	At    Time
	Peer  int     `json:",omitzero"`
	Items []int32 `json:",omitempty"` // an upload's, at Logging
}

// A Task is a check or a fold, which ran beside the loop.
type Task struct {
	Mark Mark // of the proof that it checked or made
	Fold bool `json:",omitzero"`
	// Asked is when the step that asked for it began, and Taken when the step that had its outcome did.
	Asked, Began, Ended, Taken Time
	CPU                        Time // its thread's
	// Inputs are the proofs that a builder's fold took in.
	Inputs []Mark `json:",omitempty"`
	// Own is the segment that a relay's fold closed, if it has Items.
	Own   Cell    `json:",omitzero"`
	Items []int32 `json:",omitempty"`
}

// A Reading is a builder's reading of a proof from a link. The reader comes to a proof only when it has passed on the offer or export before it.
type Reading struct {
	Mark Mark
	Peer int
	// The message before was whole at Earlier, decoded at Decoded, and passed on at Free. The proof was whole at Whole.
	Earlier, Decoded, Free, Whole Time
	Held                          Time `json:",omitzero"` // by the peer's quota, of both messages
}

// A Listing is some segments that a builder covered in one step, or sent in one export.
type Listing struct {
	Export bool `json:",omitzero"`
	Mark   Mark // the export's proof, or the proof whose check that step took; 0 if it took none
	At     Time
	Cells  []Cell
}

// A Span is other work of a node's, which may have been in a proof's way.
type Span struct {
	Kind        string
	From, Until Time
	CPU         Time   `json:",omitzero"` // or 0 if that was not measured
	Height      uint64 `json:",omitzero"`
}

// The kinds of span. The last three are followed by the kind of event, or by the folder.
const (
	Proposing  = "proposing"  // until the block is ready to be sent
	Gossip     = "gossip"     // from the first word of a block until all of it has come
	Vetting    = "vetting"    // until the builder may vote for it
	Finalizing = "finalizing" // from the decision until it is on the disk
	Dealing    = "dealing"    // until half of the builder's relays have synced their pieces
	Collecting = "collecting" // one cycle of the garbage collector
	LongStep   = "step "
	LongTask   = "task "
	Sync       = "sync "
)

// The syncs that a block brings: of its pieces and its notice at relays, and of the witnessed height at every node.
const SyncPiece, SyncNotice, SyncWitnessed = Sync + "pieces", Sync + "tip", Sync + "roster"

// GaugeEvery is how often a machine is gauged.
const GaugeEvery = 250 * time.Millisecond

// Gauges are what a real machine did while its nodes were traced.
type Gauges struct {
	// ClockAhead is how far its clock was ahead of host 0's, to within ClockDoubt.
	ClockAhead, ClockDoubt time.Duration
	Readings               []Gauge
}

// A Gauge is what a machine did from one time until another.
type Gauge struct {
	From, Until Time
	Used        Use
}

// A Use has an amount for each Resource.
type Use [Resources]int64

// A Resource is something that a machine's kernel counts. Times are in microseconds.
type Resource int

// The resources.
const (
	// These six add up to the time of all the run's cores.
	User Resource = iota
	System
	SoftIRQ // and other interrupts
	IOWait
	Stolen
	Idle

	CoreStall // in which some thread waited for a core
	DiskStall // or for a disk
	DiskBusy  // of the busiest disk

	BytesIn // at the busiest interface but for loopback, so that a tunnel's bytes count once
	BytesOut
	Retransmits // TCP segments
	Drops       // packets, at interfaces and full UDP sockets
	Resources
)

// Trace adds a trace.
func (r *Recorder) Trace(t Trace) { add(r, &r.record.Traces, t) }
