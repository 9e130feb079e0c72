package main

import (
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// hashesPerItem is what a fold spends on opening and building rows.
	hashesPerItem = 6
	// With fewer relays, a shard repeats its links, and a small part of the roster can fill it.
	leastShardSize = 64
	// With fewer feeds in a shard, a builder depends on each of them.
	leastFeeds = 8
)

// relayCost is what a relay of a busy network pays in a second, for its peers' items.
type relayCost struct {
	proofBytes, bodyBytes float64 // received
	cores                 float64 // for the prover
}

func costOf(g *genesis.Genesis) relayCost {
	profile, _ := proof.ProfileNamed(g.Prover) // the flag allows no other
	inputs, tick := min(g.Inputs(), g.ShardSize(0)-1), g.Tick().Length().Seconds()
	items := g.RatedPerTick() / float64(g.ShardCount())
	proving := profile.FoldCost(inputs+1, int(hashesPerItem*items)).Seconds() + float64(inputs)*profile.Check.Seconds()
	return relayCost{float64(inputs*proof.Size) / tick, items * item.TypicalSize / tick, proving / tick}
}

func (c relayCost) bytes() float64 { return c.proofBytes + c.bodyBytes }

// sharded returns the network in as many shards as pay, with the least fan-in.
// Only bodies are divided among shards, so more stop paying once the proofs are most of the bytes.
func sharded(g genesis.Genesis) *genesis.Genesis {
	g.Shards, g.FanIn = g.ShardCount(), genesis.Rings
	for c := costOf(&g); c.bodyBytes > c.proofBytes/2; c = costOf(&g) {
		if len(g.Relays) < 2*g.Shards*leastShardSize || overlay.MaxFeeds(&g) < 2*leastFeeds {
			break
		}
		g.Shards *= 2
	}
	return &g
}

// describeShape says what the shards and the fan-in cost a relay, and whether more shards would pay.
func describeShape(out io.Writer, g *genesis.Genesis) {
	c := costOf(g)
	fmt.Fprintf(out, "With --shards %d --fan-in %d, a relay at the rating receives about %.1f MB/s (%.1f of proofs, %.1f of items), and proves with %.2f of a core.\n",
		g.ShardCount(), g.Inputs(), c.bytes()/1e6, c.proofBytes/1e6, c.bodyBytes/1e6, c.cores)
	if better := sharded(*g); better.Shards > g.ShardCount() {
		b := costOf(better)
		fmt.Fprintf(out, "Shards would pay: with --shards %d --fan-in %d it is %.1f MB/s and %.2f of a core. But a shard need accept only 4 times its equal part of the rating.\n",
			better.Shards, better.FanIn, b.bytes()/1e6, b.cores)
	}
}
