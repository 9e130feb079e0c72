package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/node"
)

type followCmd struct {
	servingFlags
	From        addresses `env:"TIDEWATER_FROM" placeholder:"URL" help:"The API addresses of builders or other followers, which need not be honest. It follows one, and fails over to the others."`
	Relay       addresses `env:"TIDEWATER_RELAY" placeholder:"URL" help:"Pass submissions on to these relays, so that a wallet needs one address. Their acknowledgements and refusals are taken on their word."`
	Cores       uint16    `env:"TIDEWATER_CORES" placeholder:"N" help:"Cores that readers may use; all by default."`
	KeepBatches uint32    `env:"TIDEWATER_KEEP_BATCHES" default:"1000" placeholder:"N" help:"How many of the newest batches to keep, or 0 for all (${default}). Those of the last 790 s are kept whatever this says."`
	MaxStreams  uint32    `env:"TIDEWATER_MAX_STREAMS" placeholder:"N" help:"How many streams may be open, and how many clients may wait for an ending (16384)."`
}

func (c *followCmd) Run(ctx context.Context, k *kong.Context) error {
	return c.serve(ctx, k, c.options, func(opts node.Options) error {
		return node.RunFollower(ctx, opts, node.Upstreams{From: c.From, Relays: c.Relay})
	})
}

func (c *followCmd) options(log *slog.Logger) (node.Options, error) {
	if len(c.From) == 0 {
		return node.Options{}, errors.New("--from: give the API address of a builder or a follower, such as 127.0.0.1:7400")
	}
	if err := cmp.Or(c.From.check("--from"), c.Relay.check("--relay"), checkCores(int(c.Cores))); err != nil {
		return node.Options{}, err
	}
	opts, err := c.servingOptions(log)
	opts.Cores, opts.KeepBatches, opts.Limits.Streams = int(c.Cores), int(c.KeepBatches), int(c.MaxStreams)
	opts.TuneFollower()
	return opts, err
}
