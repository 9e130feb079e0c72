// Package record holds what one machine, or the simulator, observed during a run.
//
// A record states facts and draws no conclusions; package audit does that. Items
// appear by their number in the scenario's plan, never by ID, which is why every
// (item, builder) pair of a full-size run fits in a few tens of megabytes.
package record

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// Time is true time in milliseconds from the start of the scenario, when every node
// was first ready. It is read from the lab's clock, never from a node's.
type Time int32

// Never is the time of something that was not seen to happen.
const Never Time = math.MaxInt32

// Second is a length of time.
const Second = Time(1000)

// usualTick only helps to predict times, so that a record is small.
const usualTick = Time(set.DefaultTick / time.Millisecond)

// At converts a time of the plan, rounding down. scenario.Never becomes Never.
func At(d time.Duration) Time { return Time(min(d.Milliseconds(), int64(Never))) }

// Duration converts t to a time of the plan.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Millisecond }

func (t Time) String() string {
	if t == Never {
		return "never"
	}
	return t.Duration().String()
}

// Record is one machine's observations.
type Record struct {
	Run     Run
	Machine Machine

	Answers    []Answer
	Stories    []Story
	Finals     []Final
	Lives      []Life
	Coverage   []*Coverage
	SpotChecks []SpotCheck
	Batches    []Batch
	Links      []Link
	Samples    []Sample
	Lapses     []Lapse
	Holdings   []Holding
	Amendments []Amendment
	Traces     []Trace
	Gauges     Gauges
}

// Mode says what ran the nodes.
type Mode string

// The modes.
const (
	Processes Mode = "processes"
	Simulated Mode = "simulated"
)

// Run identifies a run. All of its records agree on it.
type Run struct {
	Scenario []byte // the file's text
	Commit   string
	Mode     Mode
	Machines int
	StartMs  int64 // Unix time of Time 0
	// Measured, if not 0, is how many times its real CPU time a simulated builder's work cost.
	Measured float64
}

// Machine describes the machine that made a record.
type Machine struct {
	Index int
	Host  string
	Cores int
	End   Time // when it stopped observing
	// BusyPercent is the use of all its cores together, for each second from 0.
	BusyPercent []uint8
	// StolenPercent is the part of that which a hypervisor gave to others.
	StolenPercent []uint8
	// Probe is the CPU time that a fixed piece of work took before any node started, or 0.
	Probe time.Duration
	// Stillest is the longest that the lab's own process stood still while there was load.
	Stillest time.Duration
	// Simulated lists the machines that a simulator's nodes shared, if they shared any.
	Simulated []Machine
	// Nodes lists those of such a machine. A real one has the nodes whose lives are in its record.
	Nodes []int
	// ClockOffset is the furthest that its clock was found to be from the others'.
	ClockOffset time.Duration
	// Problems are failures of the lab itself, such as a fault that could not be
	// applied or a gap in a builder's stream. Each one fails the run.
	Problems []string
	// Notes qualify the result, such as a fault that was applied from outside.
	Notes []string
	// Metrics and Logged are the nodes' own word, kept to explain a result and never
	// to judge it. Metrics sums each series over this machine's relays, and over
	// its builders, when the last load or fault is over.
	Metrics map[string]float64
	Logged  []Logged
}

// Logged is a warning or an error that nodes wrote to their logs.
type Logged struct {
	Message string
	Count   int
	First   string // one whole line, with its node
}

// Outcome is how a submission ended.
type Outcome uint8

// The outcomes.
const (
	Unanswered Outcome = iota // no connection, a broken one, or no reply in time
	Accepted                  // success
	Refused                   // explicit and retryable: 429 or 503, with Retry-After
	Rejected                  // bad input: any other 4xx
	Failed                    // any other reply
)

func (o Outcome) String() string {
	return [...]string{"unanswered", "accepted", "refused", "rejected", "failed"}[o]
}

// Answer is what became of one try at a planned send. Every send of the plan has a first try.
type Answer struct {
	Seq      int32 // scenario.Send.Seq
	Try      int16 // scenario.Send.Try
	Relay    int32 // of a try after the first
	Sent     Time  // when the client began to send
	Answered Time  // when it had the reply, or gave up
	Outcome  Outcome
	Code     string // the error's code, if there was one
	// Taken says that the relay had the item on its disk, whatever it answered, and Waited for how long before the reply.
	Taken  bool
	Waited Time
}

// State is what a relay says of an item.
type State uint8

// The states.
const (
	Unknown  State = iota // it has never heard of the item
	Pending               // accepted or covered
	Included              // in the finalized batch at Height
	Expired
	Lost      // it knows of the item, and says that its disk has lost it
	Undecided // it doesn't know whether a batch has it
	Withheld  // it was asked again and again for StoryPatience, and said each time that it was catching up
)

// StoryPatience is how long a simulated client goes on asking for a story: as long as a node may take to return.
const StoryPatience = 10 * time.Second

// Story is a relay's reply when asked about an item that it had accepted. A run may
// ask about any of them, any number of times.
type Story struct {
	Seq        int32 // the send that was accepted, which names the item and the relay
	Try        int16
	Asked      Time
	State      State
	Final      bool
	Height     uint64
	Replicated bool
	Unsure     bool // its answer to the send was undecided too, or had no story: it was unconfirmed, or is yet to come
}

// Life is one run of a node's process. A node's first has negative times.
type Life struct {
	Node    int
	Started Time
	Ready   Time // when it first reported ready, or Never
	Ended   Time // when it was killed or exited, or Never if it lasted the run
	// Crash says why it ended, if no fault ended it.
	Crash string
}

// Lapse is a time in which a builder that had been ready said that it was not.
type Lapse struct {
	Builder     int
	From, Until Time   // Until is Never if that life was not ready again
	Why         string // its first reason
}

// Holding is what one relay held, with a proof, of the items of relays that had just
// lost their disks. Only the simulator can see it.
type Holding struct {
	Relay int
	At    Time
	Items []int32 // sorted
}

// Amendment is a change of the roster, with the first honest node of this machine that took it.
type Amendment struct {
	Node   int
	At     Time
	Number uint32
	Digest uint64 // the first bytes of the hash of the head that is said to have made it
	Seats  []int
	Raises []int // each new rating, in items a second
}

// Same reports whether two nodes took one amendment.
func (a Amendment) Same(b Amendment) bool {
	return a.Number == b.Number && a.Digest == b.Digest
}

// Coverage is when one life of a builder first held each item with a verified proof.
type Coverage struct {
	Builder int  // its node number
	Started Time // as in its Life
	// Times is indexed by item number. It is Never, or too short, for an item that
	// was not covered.
	Times []Time
}

// Mark notes that the builder announced an item as covered. Only the first time counts.
func (c *Coverage) Mark(item int32, at Time) {
	for len(c.Times) <= int(item) {
		c.Times = append(c.Times, Never)
	}
	c.Times[item] = min(c.Times[item], at)
}

// Time returns when the item was first covered, or Never.
func (c *Coverage) Time(item int32) Time {
	if int(item) >= len(c.Times) {
		return Never
	}
	return c.Times[item]
}

// SpotCheck is the lab's own check of the proof behind a builder's announcement.
type SpotCheck struct {
	Builder int
	Item    int32
	At      Time
	Failure string // why the proof did not verify, if it did not
	Denied  bool   // the builder showed none: the failure is its answer
}

// Batch is a batch as one builder served it. With a chain, several builders may
// each report the batch at a height; at least one of them must be Opened.
type Batch struct {
	Builder int
	Height  uint64
	Final   bool   // finalized by the chain
	Digest  uint64 // the first bytes of any hash that identifies the batch
	// Timestamp is the time that the batch claims.
	Timestamp Time
	// Sealed is the true time of sealing, or Never if this machine did not see it.
	Sealed Time
	// Seen is when this builder announced it.
	Seen Time
	// Listed is when it was first served to a client, which waits for relays to witness it. The simulator leaves it 0.
	Listed Time
	// Witnessed is the simulator's instead: when some builder first took it as witnessed, or Never.
	Witnessed Time

	// Opened says that the lab verified the batch and filled in the rest.
	Opened   bool
	Proposer int     // the node number of the builder that sealed it
	Failure  string  // why it did not verify, if it did not
	Items    []int32 // the numbers of the plan's items in it, in any order
	Foreign  int     // how many other items it has; hostile relays make their own
}

// Link is one connection, as seen at one of its ends.
type Link struct {
	Node, Peer int
	Up, Down   Time   // Down is Never if it outlasted the node's life
	Proofs     []Time // when each proof left Node on it
	ItemProofs int    // how many of those were item proofs
	// Sets are the two ticks in which Node sent the most set encoding on it, the larger
	// first. One tick may pass the bound, so those two say whether any other did.
	Sets [2]SetSent
}

// SetSent is the set encoding of one tick on one link.
type SetSent struct {
	At    Time // when the tick ended
	Bytes int
}

// Sample is what one node used in one second. A second without a sample counts as idle.
type Sample struct {
	Node   int
	Second int // covers Time 1000*Second up to the next

	// Bytes at the socket. Traffic between builders is left out.
	In, Out int64
	// InHostile is the part of In that came from relays that had turned hostile.
	InHostile int64
	Uploads   int64 // bytes from clients
	// Injected counts the valid items of its own making that a hostile relay first sent.
	Injected int64

	CPUMs    int64 // all of the process's CPU time; in the simulator, by the table of costs
	ProverMs int64 // what the prover's formula charged
	ChecksMs int64 // the part of that for checking proofs
	// ProverUsedMs is the CPU time that the lab saw the prover use, rounded up; zero in the simulator.
	ProverUsedMs int64
	// ProverOwedMs is the lab's own price for the proofs that it saw made and used; likewise.
	ProverOwedMs int64
	RSSKB        int64
	Pending      int64 // items in its pool
	Loop         Loop
	Chain        ChainBytes
}
