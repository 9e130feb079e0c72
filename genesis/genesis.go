// Package genesis describes one network: its settings, and the roster of its nodes.
package genesis

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Node is a place in the roster: the relays from 0, and then the builders. A
// relay's Node is also its origin in the grid.
type Node = int

// The bounds of a tick. A shorter one would give the longest lifetime more rows than an offer can name,
// and be less than a long round trip and the error that peers allow a clock. With a longer one,
// a node could not be ready within 10 s of its start, which takes it about three ticks.
const (
	ShortestTick = set.DefaultTick
	LongestTick  = 3 * time.Second
)

// A trusting period must outlast a few failed rounds, and fit a time.Duration.
const leastTrustedBlocks, longestTrust = 10, 100 * 365 * 24 * time.Hour

// Delivery is how long the network has to bring an accepted item to every builder.
const Delivery set.Ticks = 6

const (
	// maxRating is far above what any builder could take, and keeps the limits that follow from it within an int.
	maxRating = 1_000_000
	// maxNameBytes keeps the optional lines that Network hashes shorter than one key, so that they can't pass for some.
	maxNameBytes = 64
)

// Member is what the network knows about one node. The zero value is a spare seat.
type Member struct {
	Address      string    `json:"address,omitempty"`       // host:port for peers
	MemberKey    item.Hash `json:"member_key,omitzero"`     // SHA-256 of its PublicKey
	DialKey      item.Hash `json:"dial_key,omitzero"`       // X25519
	ValidatorKey []byte    `json:"validator_key,omitempty"` // builders: ML-DSA-65
}

// Vacant reports whether nobody has the seat.
func (m *Member) Vacant() bool { return m.MemberKey == item.Hash{} }

// Genesis is the same at every node of a network, except that addresses may
// differ. It must not be changed once it is in use. It fixes the number of seats, and
// names those who have them first; the chain records who has them later.
type Genesis struct {
	Name           string `json:"name"`
	Seed           uint64 `json:"seed,string"` // draws the overlay and the phases; a string, since JavaScript would round a number
	Prover         string `json:"prover"`      // the stand-in's cost profile; for another system, a first guess at its speed
	RatedItemsPerS int    `json:"rated_items_per_s"`
	// ProofSystem names the proof system; empty for the stand-in.
	ProofSystem string `json:"proof_system,omitempty"`
	// MaxProofBytes is the size of its largest proof; 0 for 128 KiB.
	MaxProofBytes int `json:"max_proof_bytes,omitempty"`
	// MinProofBytes is the size of its smallest; 0 if all are as large as the largest.
	MinProofBytes int `json:"min_proof_bytes,omitempty"`
	// TickMs is the period at which every node folds and sends; 0 for 500.
	TickMs int64 `json:"tick_ms,omitempty"`
	// BlockIntervalMs is 0 for no chain: builders then seal by themselves, and items leave by expiry.
	BlockIntervalMs int64 `json:"block_interval_ms"`
	// Engine names what finalizes the blocks; empty for CometBFT. With any other, the roster never changes.
	Engine string `json:"engine,omitempty"`
	// PoolItems is the number of pending items at which relays refuse; 0 derives it from the rating.
	PoolItems int `json:"pool_items,omitempty"`
	// SegmentItems is the most that one relay may accept in a tick; 0 for the lower ceiling of the first networks. See AmpleCeiling.
	SegmentItems int `json:"segment_items,omitempty"`
	// Ordered has relays link their segments, so that no batch takes them out of order (set.Link). New networks have it. It is off in
	// older files, whose provers and verifiers may not read links, and is not in the ID: turn it on once they do. See journal/order.md.
	Ordered bool `json:"ordered,omitempty"`
	// FeeMarket gives an overloaded relay's credit to the items that offer the highest fees. It is off since a fee is only a claim, and false ones would shut
	// everybody out. Turn it on, at every node, if the relays' applications check that senders can pay. It is not in the ID. See journal/fees.md.
	FeeMarket bool `json:"fee_market,omitempty"`
	// Shards is how many meshes the relays are split into; 0 for one.
	// At 4,000 relays, 16 shards with a fan-in of 4 cut what a relay takes in from 8.3 MB/s to 1.6 (simulated).
	// They are off because one mesh is 0.3 tick quicker, and its builders take half the cores. Turn them on,
	// at about 250 relays each, when relays can't carry every body. See journal/shards.md.
	Shards int `json:"shards,omitempty"`
	// FanIn is how many of its 8 peers a relay takes proofs from; 0 for all.
	// Each input fewer saves a relay 0.27 MB/s and 0.012 core (simulated, in shards). All are taken by default,
	// since one mesh with 4 is about 0.4 tick slower at p99. Set 4 along with shards. See journal/shards.md.
	FanIn int `json:"fan_in,omitempty"`
	// QuietMesh has a relay in shards give its proof to one peer a tick, in turn, while builders vouch for its segments in time.
	// That saves a relay a quarter of its CPU and half of its bytes (simulated). It is off because a censored item then reaches the other peers two ticks
	// later, and each builder needs up to 0.3 core more. Turn it on if relays' cores or lines are dear, and builders align. See journal/quiet-mesh.md.
	QuietMesh bool `json:"quiet_mesh,omitempty"`
	// Lockstep has all relays tick together, which suits a prover whose folds take over half a tick.
	// It keeps six ticks with 25 ms for each input, where the default keeps them up to 15 (simulated). It is off
	// because a fast prover waits 1.5 ticks more at p99. Turn it on from 20 ms. See journal/slow-provers.md.
	Lockstep bool `json:"lockstep,omitempty"`
	// FoldMs is how long a relay plans its tick's fold to take at most; 0 for the default.
	// At 170 it keeps six ticks with 20 ms for each input (simulated). It is off because about 1% of items are
	// then refused. Set it for a prover that takes 15 to 20 ms. See journal/slow-provers.md.
	FoldMs int64 `json:"fold_ms,omitempty"`
	// TimeMs is when the file was made, in Unix time.
	TimeMs int64 `json:"time_ms,omitempty"`
	// TrustingPeriodMs is how long what is known of the builders stays good, this file's included; 0 for ever.
	TrustingPeriodMs int64 `json:"trusting_period_ms,omitempty"`
	// NoExitQueue lets a builder's seat change hands in the next block, in place of 256 s later. It is off because `replicated` then
	// always waits for a quorum of the builders, and so stops in a halt. Turn it on for a test network. See journal/former-builders.md.
	NoExitQueue bool `json:"no_exit_queue,omitempty"`
	// SetupSecret is all that the stand-in proof's soundness rests on.
	SetupSecret item.Hash `json:"setup_secret"`
	Relays      []Member  `json:"relays"`
	Builders    []Member  `json:"builders"`

	founding *Genesis // see Raised
}

// Load reads and checks a genesis file.
func Load(path string) (*Genesis, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var g Genesis
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&g); err == nil {
		err = g.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return &g, nil
}

// Save writes a genesis file, whole or not at all. It returns once that would survive a power cut.
func (g *Genesis) Save(path string) error {
	data, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		return err
	}
	return text.OnDisk().Replace(path, append(data, '\n'), 0o644)
}

// Check reports the first setting that no network could run with.
func (g *Genesis) Check() error {
	switch relays, builders := len(g.Relays), len(g.Builders); {
	case relays < 1 || relays > set.MaxOrigins:
		return fmt.Errorf("relays: %d, want 1 to %d", relays, set.MaxOrigins)
	case builders < 1 || builders > 2*relays:
		return fmt.Errorf("builders: %d, want 1 to %d, since a relay feeds at most two", builders, 2*relays)
	case seated(g.Builders) < 1 || seated(g.Builders) > 2*seated(g.Relays):
		return fmt.Errorf("builders: %d in seats that are not spare, want 1 to %d", seated(g.Builders), 2*seated(g.Relays))
	case g.RatedItemsPerS < 1 || g.RatedItemsPerS > maxRating:
		return fmt.Errorf("rated_items_per_s: %d, want 1 to %d", g.RatedItemsPerS, maxRating)
	case g.TickMs != 0 && (g.TickMs < ShortestTick.Milliseconds() || g.TickMs > LongestTick.Milliseconds()):
		return fmt.Errorf("tick_ms: %d, want %d to %d", g.TickMs, ShortestTick.Milliseconds(), LongestTick.Milliseconds())
	case g.BlockIntervalMs < 0 || g.BlockIntervalMs > g.longestInterval().Milliseconds():
		return fmt.Errorf("block_interval_ms: %d, want 0 to %d, so that an item can live through its delivery and two blocks", g.BlockIntervalMs, g.longestInterval().Milliseconds())
	case max(len(g.Prover), len(g.ProofSystem), len(g.Engine)) > maxNameBytes || strings.Contains(g.Prover, "\n"):
		return fmt.Errorf("prover, proof_system and engine: want names of one line, and at most %d bytes", maxNameBytes)
	case g.FoldMs < 0 || g.FoldMs > g.Tick().Of(Delivery).Milliseconds():
		return fmt.Errorf("fold_ms: %d, want 0 to %d", g.FoldMs, g.Tick().Of(Delivery).Milliseconds())
	case g.Shards < 0 || g.Shards > min(relays, set.MaxShards):
		return fmt.Errorf("shards: %d, want 1 to %d", g.Shards, min(relays, set.MaxShards))
	case g.Inputs() < Rings || g.Inputs() > 2*Rings:
		return fmt.Errorf("fan_in: %d, want %d to %d", g.FanIn, Rings, 2*Rings)
	case g.QuietMesh && (g.ShardCount() == 1 || g.Inputs() != Rings || g.Lockstep):
		return fmt.Errorf("quiet_mesh: needs 2 shards or more, a fan_in of %d, and no lockstep", Rings)
	case g.TrustingPeriodMs != 0 && (g.TrustingPeriodMs < leastTrustedBlocks*g.BlockIntervalMs || g.TrustingPeriodMs > longestTrust.Milliseconds()):
		return fmt.Errorf("trusting_period_ms: %d, want %d to %d, or 0 for ever", g.TrustingPeriodMs, leastTrustedBlocks*g.BlockIntervalMs, longestTrust.Milliseconds())
	case g.TimeMs < 0 || g.TimeMs == 0 && g.TrustingPeriodMs != 0:
		return fmt.Errorf("time_ms: %d, want the time from which the first trusting period runs", g.TimeMs)
	case g.Engine != "" && (g.BlockIntervalMs == 0 || g.TrustingPeriodMs != 0):
		return fmt.Errorf("engine: %q needs a block_interval_ms, and no trusting_period_ms, since nobody ever leaves", g.Engine)
	case g.SegmentItems != 0 && (g.SegmentItems < leastCeiling || g.SegmentItems > mostCeiling):
		return fmt.Errorf("segment_items: %d, want %d to %d", g.SegmentItems, leastCeiling, mostCeiling)
	case g.PoolItems < 0:
		return fmt.Errorf("pool_items: %d, want 0 or more", g.PoolItems)
	}
	return cmp.Or(g.ProofSizes().Check(), g.checkKeys())
}

func (g *Genesis) longestInterval() time.Duration {
	return (item.MaxLifetime - g.Tick().Of(Delivery)) / 2
}

func seated(seats []Member) (n int) {
	for _, m := range seats {
		if !m.Vacant() {
			n++
		}
	}
	return n
}

// checkKeys fails if two nodes share a key: each could then speak, fill a column or vote as the other.
func (g *Genesis) checkKeys() error {
	type key struct{ kind, value string }
	owners := make(map[key]Node, 2*g.Nodes())
	for n := range g.Nodes() {
		m, want := g.Member(n), mldsa65.PublicKeySize
		if g.IsRelay(n) || m.Vacant() {
			want = 0
		}
		if len(m.ValidatorKey) != want { // Network hashes the keys with no lengths
			return fmt.Errorf("%s has a validator_key of %d bytes, want %d", g.Describe(n), len(m.ValidatorKey), want)
		}
		if m.Vacant() {
			continue
		}
		if m.DialKey == (item.Hash{}) {
			return fmt.Errorf("%s has no dial_key", g.Describe(n))
		}
		keys := []key{{"member_key", string(m.MemberKey[:])}}
		if !g.IsRelay(n) {
			keys = append(keys, key{"validator_key", string(m.ValidatorKey)})
		}
		for _, k := range keys {
			if other, repeated := owners[k]; repeated {
				return fmt.Errorf("%s and %s have the same %s", g.Describe(other), g.Describe(n), k.kind)
			}
			owners[k] = n
		}
	}
	return nil
}

// Network hashes everything but how nodes are dialled, so that one can move. The first members are
// in it, since all later ones are checked from them; no later change is. It
// reads the whole roster: call it once and keep the result.
func (g *Genesis) Network() item.Network {
	g = g.Founding()
	h := sha256.New()
	fmt.Fprintf(h, "tidewater/genesis\n%x\n%d\n%s\n%d\n%d\n%d\n%s\n%d\n%d\n", g.Name, g.Seed, g.Prover,
		g.RatedItemsPerS, g.BlockIntervalMs, g.PoolItems, g.SetupSecret, len(g.Relays), len(g.Builders))
	if g.ShardCount() != 1 || g.Inputs() != 2*Rings {
		fmt.Fprintf(h, "shards %d fan_in %d\n", g.ShardCount(), g.Inputs())
	}
	if sizes := g.ProofSizes(); g.System() != StandIn || sizes != (Sizes{DefaultProofBytes, DefaultProofBytes}) {
		fmt.Fprintf(h, "proof_system %x %d %d\n", g.System(), sizes.Least, sizes.Most)
	}
	if g.Tick() != set.DefaultCadence {
		fmt.Fprintf(h, "tick_ms %d\n", g.TickMs)
	}
	if g.Lockstep {
		fmt.Fprint(h, "lockstep\n")
	}
	if g.FoldMs != 0 {
		fmt.Fprintf(h, "fold_ms %d\n", g.FoldMs)
	}
	if g.TimeMs != 0 {
		fmt.Fprintf(h, "time_ms %d trusting_period_ms %d\n", g.TimeMs, g.TrustingPeriodMs)
	}
	if g.Engine != "" {
		fmt.Fprintf(h, "engine %x\n", g.Engine)
	}
	if g.SegmentItems != 0 {
		fmt.Fprintf(h, "segment_items %d\n", g.SegmentItems)
	}
	if g.NoExitQueue {
		fmt.Fprint(h, "no_exit_queue\n")
	}
	if g.QuietMesh {
		fmt.Fprint(h, "quiet_mesh\n")
	}
	for n := range g.Nodes() {
		m := g.Member(n)
		h.Write(m.MemberKey[:])
		h.Write(m.ValidatorKey)
	}
	return item.Network(h.Sum(nil))
}

// Nodes counts the seats of relays and of builders.
func (g *Genesis) Nodes() int { return len(g.Relays) + len(g.Builders) }

// IsRelay tells a relay from a builder.
func (g *Genesis) IsRelay(n Node) bool { return n < len(g.Relays) }

// Member returns a node's entry in the roster.
func (g *Genesis) Member(n Node) *Member {
	if g.IsRelay(n) {
		return &g.Relays[n]
	}
	return &g.Builders[n-len(g.Relays)]
}

// Describe names a node for people: "relay 7", "builder 0".
func (g *Genesis) Describe(n Node) string {
	if g.IsRelay(n) {
		return fmt.Sprint("relay ", n)
	}
	return fmt.Sprint("builder ", n-len(g.Relays))
}

// Find returns the node that has a member key, given its hash.
func (g *Genesis) Find(key item.Hash) (Node, bool) {
	for n := range g.Nodes() {
		if g.Member(n).MemberKey == key {
			return n, true
		}
	}
	return 0, false
}

// Tick is the length of the network's tick.
func (g *Genesis) Tick() set.Cadence {
	return cmp.Or(set.Cadence(time.Duration(g.TickMs)*time.Millisecond), set.DefaultCadence)
}

// MinLifetime is the least time to live with which an item is accepted whenever it is submitted: that of
// its delivery, and of a block interval too, if so short a life could fit between two blocks.
func (g *Genesis) MinLifetime() time.Duration {
	delivery := g.Tick().Of(Delivery)
	if g.BlockInterval() > delivery {
		return delivery + g.BlockInterval()
	}
	return delivery
}

// BlockInterval is the time between blocks, or 0 if there is no chain.
func (g *Genesis) BlockInterval() time.Duration {
	return time.Duration(g.BlockIntervalMs) * time.Millisecond
}

// TrustingPeriod is how long builders who may have left are trusted not to misuse their keys, or 0 for ever.
func (g *Genesis) TrustingPeriod() time.Duration {
	return time.Duration(g.TrustingPeriodMs) * time.Millisecond
}

// RatedPerTick is the rating in items a tick.
func (g *Genesis) RatedPerTick() float64 {
	return float64(g.RatedItemsPerS) * g.Tick().Length().Seconds()
}

const (
	// leastPoolSeconds of the rating fit in any default pool: a block's interval, and as long again for the block to be decided and heard of.
	leastPoolSeconds = 20
	// MostShardParts is how many equal parts of the rating one shard may have. More would pass the bound on its relays' bytes.
	MostShardParts = 4
)

// PoolLimit is the number of pending items at which relays refuse. By default
// it lets the rating live as long as any item can, up to about 400 MB of bodies.
func (g *Genesis) PoolLimit() int {
	if g.PoolItems > 0 {
		return g.PoolItems
	}
	return min(150*g.RatedItemsPerS, max(1_250_000, leastPoolSeconds*g.RatedItemsPerS))
}

// ShardPoolLimit is the number of pending items in its own shard at which a relay refuses. Shards are not equally busy,
// so each may hold twice its equal part. By default it may also hold leastPoolSeconds of all that it may accept.
func (g *Genesis) ShardPoolLimit() int {
	parts := 2 * g.PoolLimit()
	if g.PoolItems == 0 {
		parts = max(parts, MostShardParts*leastPoolSeconds*g.RatedItemsPerS)
	}
	return min(g.PoolLimit(), parts/g.ShardCount())
}
