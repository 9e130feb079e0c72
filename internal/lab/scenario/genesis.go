package scenario

import (
	"crypto/sha256"
	"fmt"

	"github.com/tidewater-chain/tidewater/genesis"
)

// newSeating returns as much of a genesis as decides the shards and the overlay.
func newSeating(s *Scenario) *genesis.Genesis {
	n := s.Network
	return &genesis.Genesis{
		Seed: s.Seed, Shards: n.Shards, FanIn: n.FanIn, QuietMesh: n.QuietMesh, TickMs: n.Tick.Milliseconds(),
		Relays: make([]genesis.Member, n.Relays), Builders: make([]genesis.Member, n.Builders),
	}
}

// Genesis returns the scenario's network, and the key of each of its nodes. All
// keys follow from secret, so machines that share it need exchange nothing.
func (s *Scenario) Genesis(secret [32]byte, address func(genesis.Node) string) (*genesis.Genesis, []genesis.Key, error) {
	n := s.Network
	g := &genesis.Genesis{
		Name: s.Name, Seed: s.Seed, Prover: n.Prover, RatedItemsPerS: n.RatedItemsPerS,
		Shards: n.Shards, FanIn: n.FanIn, QuietMesh: n.QuietMesh, TickMs: n.Tick.Milliseconds(),
		BlockIntervalMs: n.BlockInterval.Milliseconds(), PoolItems: n.PoolItems, Lockstep: n.Lockstep, FoldMs: n.FoldMs, NoExitQueue: n.NoExitQueue,
		MinProofBytes: s.ProofSizes().Least, MaxProofBytes: s.ProofSizes().Most,
		Ordered: !n.Unordered, FeeMarket: s.HasFees(), SetupSecret: sha256.Sum256(fmt.Append(secret[:], "setup")),
	}
	g.SegmentItems = g.AmpleCeiling()
	keys := make([]genesis.Key, n.Nodes())
	for node := range keys {
		keys[node] = keyOf(secret, node, 0)
		if node < n.Relays {
			g.Relays = append(g.Relays, keys[node].Relay(address(node)))
		} else {
			g.Builders = append(g.Builders, keys[node].Builder(address(node)))
		}
	}
	return g, keys, g.Check()
}

// Genesis is the scenario's, with spare seats for the relays that join.
func (p *Plan) Genesis(secret [32]byte, address func(genesis.Node) string) (*genesis.Genesis, []genesis.Key, error) {
	g, keys, err := p.Scenario.Genesis(secret, address)
	for relay := range g.Relays {
		if p.Joins(relay) {
			g.Relays[relay] = genesis.Member{}
		}
	}
	return g, keys, err
}
