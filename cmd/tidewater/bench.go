package main

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/bench"
)

type benchCmd struct {
	Builder bool          `help:"Measure a builder with all its feeds, and one batch of --pending items."`
	Rate    int           `default:"20000" help:"Items a second in the whole network."`
	Pending int           `default:"200000" help:"Items pending in the whole network. A relay holds its shard's."`
	Shards  int           `default:"1" help:"How many meshes the relays are split into."`
	FanIn   int           `default:"8" help:"How many of its 8 peers a relay takes proofs from."`
	Prover  string        `default:"rated" enum:"free,rated,laptop,core" help:"The stand-in prover's cost profile: ${enum}."`
	Cores   *int          `placeholder:"N" help:"The node's own --cores: those that its prover may use. The default is 1 for a relay, and 2 for a builder, which with 1 would make no exports."`
	For     time.Duration `default:"60s" help:"How long to measure, once the node has caught up."`
	Binary  string        `type:"existingfile" placeholder:"FILE" help:"Measure this build of tidewater, which must speak the same protocol, in place of this one."`
	// Safety lets the gate see that the benchmark still runs; there is no gain to measure. It is off since a node that
	// has fallen behind does less work, which flatters its figures. Give it where the cores are shared. See journal/gate.md.
	Safety bool   `help:"Let the node fall behind, and fail only if it is wrong. The figures may then mean nothing."`
	Sweep  string `placeholder:"DIR" help:"Instead, measure 50,000 to 1,000,000 pending and 5,000 to 80,000 items a second, and write the figures and plots here."`
}

func (benchCmd) Help() string {
	return `Starts one ordinary node in the roster of 4,000 relays and 40 builders, and plays its
neighbours over real sockets. It fails if the node does not cover what it should.
The last line is the result, as JSON. Linux only.`
}

func (c *benchCmd) Run(ctx context.Context, k *kong.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return exitError{err, usageStatus}
	}
	cfg := bench.Config{
		Binary: cmp.Or(c.Binary, binary), Builder: c.Builder, Prover: c.Prover, Rate: c.Rate, Pending: c.Pending,
		Shards: c.Shards, FanIn: c.FanIn, Cores: 1, For: c.For, Safety: c.Safety, Progress: k.Stdout,
	}
	if c.Cores != nil {
		cfg.Cores = *c.Cores
	} else if c.Builder {
		cfg.Cores = 2
	}
	if err := cfg.Check(); err != nil {
		return exitError{err, usageStatus}
	}
	if c.Sweep != "" {
		return bench.Sweep(ctx, cfg, c.Sweep)
	}
	result, err := bench.Run(ctx, cfg)
	if err != nil {
		return err
	}
	return json.NewEncoder(k.Stdout).Encode(result)
}
