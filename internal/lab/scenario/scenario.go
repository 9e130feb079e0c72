// Package scenario reads a scenario file and turns it into a plan: who sends what
// to which relay when, and what goes wrong.
//
// A plan is a pure function of the file. Every machine of a run, the simulator and
// the audit each work it out for themselves, so none has to tell another anything.
// docs/scenarios.md describes the format.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Scenario is a checked scenario file, with defaults filled in.
type Scenario struct {
	Name    string    `toml:"name"`
	Seed    uint64    `toml:"seed"`
	Network Network   `toml:"network"`
	Loads   []Load    `toml:"load"`
	Faults  []Fault   `toml:"fault"`
	Hostile []Hostile `toml:"hostile"`
	Changes []Change  `toml:"change"`
	Raises  []Raise   `toml:"raise"`
	Expect  Expect    `toml:"expect"`

	// KnownBug is set if the run is expected to fail.
	KnownBug *knownbug.Mark `toml:"known_bug"`

	// Source is the file's text. Records carry it, so that an audit needs nothing else.
	Source []byte `toml:"-"`
}

// Network is the size and configuration of the network under test.
type Network struct {
	Relays         int        `toml:"relays"`
	Builders       int        `toml:"builders"`
	Shards         int        `toml:"shards"`
	FanIn          int        `toml:"fan_in"`
	Prover         string     `toml:"prover"`
	RatedItemsPerS int        `toml:"rated_items_per_s"`
	Tick           Duration   `toml:"tick"`           // zero: 500 ms
	BlockInterval  Duration   `toml:"block_interval"` // zero: no chain
	RoundTrip      []Duration `toml:"round_trip"`     // empty, or least and most
	// SlowStart has the simulator model TCP's congestion window. It is off since the lab's real processes have their
	// distance added above TCP, and the two must agree. Turn it on to predict a wide-area network. See journal/slow-start.md.
	SlowStart bool `toml:"slow_start"`
	// LossPercent of the links' packets are lost, each way, in the simulator. On processes the loss must be real.
	LossPercent float64 `toml:"loss_percent"`
	PoolItems   int     `toml:"pool_items"`   // zero: the nodes' default
	KeepBatches int     `toml:"keep_batches"` // zero: builders keep them all
	ProofKiB    []int   `toml:"proof_kib"`    // least and most; empty: the profile's size
	// ProverSocket gives each node's prover a process of its own. The simulator has none.
	ProverSocket      bool     `toml:"prover_socket"`
	ProverKilledEvery Duration `toml:"prover_killed_every"` // on average; zero: never
	QuietMesh         bool     `toml:"quiet_mesh"`
	Lockstep          bool     `toml:"lockstep"`
	FoldMs            int64    `toml:"fold_ms"`       // zero: the nodes' default
	NoExitQueue       bool     `toml:"no_exit_queue"` // see genesis.Genesis
	Unordered         bool     `toml:"unordered"`     // as with an older genesis
	// MostCores sizes a simulated builder's own machine, and the largest of a relay's, for a slow prover. Zero: as usual.
	MostCores int `toml:"most_cores"`
}

// Nodes counts relays and builders. Relays are numbered first.
func (n Network) Nodes() int { return n.Relays + n.Builders }

// Tick is the length of the network's tick.
func (s *Scenario) Tick() set.Cadence {
	return cmp.Or(set.Cadence(s.Network.Tick.Duration), set.DefaultCadence)
}

// Slowed is from the start of the first fault to the end of the last, which may be Never.
func (s *Scenario) Slowed() (from, until time.Duration) {
	from = Never
	for _, f := range s.Faults {
		if from, until = min(from, f.At.Duration), max(until, f.At.Duration+f.For.Duration); f.For.Duration == 0 {
			until = Never
		}
	}
	return from, until
}

// ProofSizes bounds the network's proofs.
func (s *Scenario) ProofSizes() genesis.Sizes {
	if kib := s.Network.ProofKiB; len(kib) == 2 {
		return genesis.Sizes{Least: kib[0] << 10, Most: kib[1] << 10}
	}
	profile, _ := proof.ProfileNamed(s.Network.Prover) // it has been checked
	return genesis.Sizes{Least: profile.ProofBytes, Most: profile.ProofBytes}
}

// HasFees reports whether any load names its fees. The network then has a fee market.
func (s *Scenario) HasFees() bool {
	return slices.ContainsFunc(s.Loads, func(l Load) bool { return l.Fees != nil })
}

// HasChain reports whether the builders finalize batches.
func (n Network) HasChain() bool { return n.BlockInterval.Duration > 0 }

// Load is one Poisson stream of items.
type Load struct {
	From           Duration   `toml:"from"`
	Until          Duration   `toml:"until"`
	ItemsPerS      float64    `toml:"items_per_s"`
	Relays         Selection  `toml:"relays"`
	RelaySkew      float64    `toml:"relay_skew"`
	Senders        int        `toml:"senders"`
	SenderSkew     float64    `toml:"sender_skew"`
	Lifetime       []Duration `toml:"lifetime"` // least and most
	BlobShare      float64    `toml:"blob_share"`
	DuplicateShare float64    `toml:"duplicate_share"`
	InvalidShare   float64    `toml:"invalid_share"`
	LoggedShare    float64    `toml:"logged_share"` // ask for `logged`; the rest for `replicated`
	Resend         bool       `toml:"resend"`
	BundleShare    float64    `toml:"bundle_share"` // of the items
	BundleItems    []int      `toml:"bundle_items"` // least and most
	Fees           []uint64   `toml:"fees"`         // least and most
	// MostSinglesPerS is what one relay is offered singly at most, if there are bundles. The rest comes in those.
	MostSinglesPerS float64 `toml:"most_singles_per_s"`
}

// Fault is something that happens to honest nodes, as the file states it.
type Fault struct {
	At       Duration  `toml:"at"`
	For      Duration  `toml:"for"` // zero: never undone
	Kind     FaultKind `toml:"kind"`
	Relays   Selection `toml:"relays"`
	Builders Selection `toml:"builders"`
	By       Duration  `toml:"by"`
	Cores    int       `toml:"cores"`
	Share    float64   `toml:"share"`
	DownMbit float64   `toml:"down_mbit"`
	UpMbit   float64   `toml:"up_mbit"`
}

// Hostile names relays, or else builders, that break the protocol from some moment on.
type Hostile struct {
	Kind     HostileKind `toml:"kind"`
	Relays   Selection   `toml:"relays"`
	Builders Selection   `toml:"builders"`
	From     Duration    `toml:"from"`
	Attack   string      `toml:"attack"` // empty: all of the kind's Attacks
}

// Expect holds the bounds that a file adds to the promises. Nil means no bound.
type Expect struct {
	Target          Target   `toml:"target"` // empty: the bounds follow from the network's shape
	MinAccepted     *int     `toml:"min_accepted"`
	MaxRefusedShare *float64 `toml:"max_refused_share"`
	// MaxRefusedWithinRating leaves out overloads, those that hostile relays make included, and the six ticks after them.
	MaxRefusedWithinRating *float64 `toml:"max_refused_within_rating"`
	MaxExpired             *int     `toml:"max_expired"`
	P99Ticks               *float64 `toml:"p99_ticks"`
	// These bound the time from an intended send until the wallet hears `final`.
	FinalP50Ms *float64 `toml:"final_p50_ms"`
	FinalP99Ms *float64 `toml:"final_p99_ms"`
	// MaxExtraWork is the share by which the work of a node may grow while faults slow others. All must be back to normal 10 s later.
	MaxExtraWork *float64 `toml:"max_extra_work"`
}

// FaultKind says what a fault does to its nodes.
type FaultKind string

// The kinds of fault.
const (
	Kill      FaultKind = "kill"       // restarted on the same disk
	PowerLoss FaultKind = "power-loss" // as Kill, and unsynced writes are lost
	Wipe      FaultKind = "wipe"       // restarted on an empty disk
	Rollback  FaultKind = "rollback"   // restarted on a copy taken RollbackAge earlier
	Pause     FaultKind = "pause"      // frozen, with connections left open
	Partition FaultKind = "partition"  // they reach each other and no other node
	OneWay    FaultKind = "one-way"    // they hear the others, and are not heard
	Delay     FaultKind = "delay"      // all that they send takes By longer
	Skew      FaultKind = "skew"       // their clocks are off by By
	DiskFull  FaultKind = "disk-full"  // writes to their disks fail
	Starve    FaultKind = "starve"     // together they have only Cores cores
	Line      FaultKind = "line"       // each one's traffic with other nodes is held to DownMbit and UpMbit
	Steal     FaultKind = "steal"      // their machines, with every node on them, get no CPU for Share of the time
	SlowDisk  FaultKind = "slow-disk"  // each of their syncs takes By longer
)

// ShortageKinds lists the faults that break nothing, but leave their nodes less to work with.
var ShortageKinds = []FaultKind{Starve, Line}

// TenancyKinds lists those that other tenants of a host cause. The search's seeds depend on their being a list apart.
var TenancyKinds = []FaultKind{Steal, SlowDisk}

// FaultKinds lists every other kind of fault.
var FaultKinds = []FaultKind{Kill, PowerLoss, Wipe, Rollback, Pause, Partition, OneWay, Delay, Skew, DiskFull}

// RollbackAge is how long before a Rollback its copy of the disk is taken.
const RollbackAge = 10 * time.Second

// Kills reports whether the fault ends its nodes' processes.
func (k FaultKind) Kills() bool { return k == Kill || k == PowerLoss || k == Wipe || k == Rollback }

// Stops reports whether the fault's nodes do nothing at all while it lasts.
func (k FaultKind) Stops() bool { return k.Kills() || k == Pause }

// HostileKind says how a hostile node breaks the protocol.
type HostileKind string

// The kinds of hostile node.
const (
	Forge      HostileKind = "forge"
	Withhold   HostileKind = "withhold"
	Equivocate HostileKind = "equivocate"
	Replay     HostileKind = "replay"
	Flood      HostileKind = "flood"
	Garbage    HostileKind = "garbage"
	Silent     HostileKind = "silent"
	Stall      HostileKind = "stall"
	Squat      HostileKind = "squat"
	Lie        HostileKind = "lie"
	Censor     HostileKind = "censor"
	Random     HostileKind = "random"
	Amplify    HostileKind = "amplify"
	Propose    HostileKind = "propose" // only a builder can
)

// ColludingKinds lists the kinds whose relays know each other, and act on one plan.
var ColludingKinds = []HostileKind{Stall, Squat, Lie, Censor, Random}

// HostileKinds lists those whose relays act alone. The search's seeds depend on both lists.
var HostileKinds = []HostileKind{Forge, Withhold, Equivocate, Replay, Flood, Garbage, Silent}

// RelayKinds lists every kind that a relay may be, and BuilderKinds every kind that a builder may.
var (
	RelayKinds   = slices.Concat(HostileKinds, ColludingKinds, []HostileKind{Amplify})
	BuilderKinds = slices.Concat(RelayKinds, []HostileKind{Propose})
)

// Duration is a time.Duration written as a string, such as "500ms".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%q is not a duration such as "500ms" or "20s"`, text)
	}
	return nil
}
