package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/devnet"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

type devnetCmd struct {
	Relays      int           `default:"6" placeholder:"N" help:"How many relays (${default})."`
	Builders    int           `default:"4" placeholder:"N" help:"How many builders (${default}). With fewer than four, the chain halts while any is down."`
	Followers   int           `placeholder:"N" help:"How many followers, which have no seat, and pass submissions on to the relays (0)."`
	Shards      int           `default:"1" placeholder:"N" help:"How many meshes to split the relays into (${default})."`
	FanIn       int           `default:"8" placeholder:"N" help:"How many of its 8 peers a relay takes proofs from (${default})."`
	For         time.Duration `placeholder:"DURATION" help:"Stop this long after the nodes are ready; by default, at Ctrl-C."`
	Dir         string        `placeholder:"DIR" help:"Keep genesis.json, endpoints.json, and the nodes' logs and disks here. If it has a devnet, that goes on, with its shape, ports, page and history."`
	Port        int           `placeholder:"N" help:"The first port, two for each member and then one for each follower; by default, free ones are found."`
	Page        string        `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Where to serve the live page; by default, at a free port. Whoever reaches it can kill nodes."`
	AllowOrigin []string      `placeholder:"ORIGIN" help:"Let the pages of these origins call the nodes, or * for all."`

	Traffic       float64       `default:"40" placeholder:"N" help:"Items a second to send, or 0 for none (${default})."`
	Rating        int           `default:"200" placeholder:"N" help:"Items a second that the network is to carry (${default})."`
	Prover        string        `default:"rated" enum:"free,rated,laptop,core" help:"The stand-in prover's cost profile: ${enum}."`
	BlockInterval time.Duration `default:"1s" placeholder:"DURATION" help:"Time between blocks, or 0s for no chain (${default})."`
}

func (c *devnetCmd) Validate() error {
	if c.Relays < 1 || c.Builders < 1 {
		return errors.New("--relays and --builders must be at least 1")
	}
	if c.For < 0 || c.Traffic < 0 || c.Followers < 0 {
		return errors.New("--for, --traffic and --followers can't be negative")
	}
	if c.Followers > 0 && c.BlockInterval == 0 {
		return errors.New("--followers: a follower needs a chain, and --block-interval is 0s")
	}
	return nil
}

func (c *devnetCmd) Run(ctx context.Context, k *kong.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var given []string
	for _, step := range k.Path {
		if step.Flag != nil {
			given = append(given, step.Flag.Name)
		}
	}
	return devnet.Run(ctx, devnet.Config{
		Network: scenario.Network{
			Relays: c.Relays, Builders: c.Builders, Shards: c.Shards, FanIn: c.FanIn, Prover: c.Prover, RatedItemsPerS: c.Rating,
			BlockInterval: scenario.Duration{Duration: c.BlockInterval},
		},
		Followers: c.Followers, ItemsPerS: c.Traffic, For: c.For, Dir: c.Dir, Given: given, Port: c.Port, Page: c.Page, Origins: c.AllowOrigin, Program: self, Out: k.Stdout,
	})
}
