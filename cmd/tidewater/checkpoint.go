package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// checkpointFlag is for every command that decides what to believe of the chain.
type checkpointFlag struct {
	Checkpoint chain.Checkpoint `env:"TIDEWATER_CHECKPOINT" placeholder:"TEXT" help:"What 'tidewater checkpoint' printed at a node that you trust. It takes the place of genesis, which serves for one trusting period."`
}

type checkpointCmd struct {
	API string `env:"TIDEWATER_API" default:"127.0.0.1:7400" placeholder:"URL" help:"The node's API address (${default})."`
	// Renew lets a chain start again after a whole trusting period; there is no gain to measure. It is off since no node can
	// check that word. Give it only once the operators agree that no block was made. See journal/light-client.md.
	Renew bool `help:"Vouch yourself that the chain has made no block since the node's last. This is for a network that has stood still for a whole trusting period, or has lost or restored most of its disks. It counts only for the builders that have started by now."`
}

func (checkpointCmd) Help() string {
	return `Nothing can check a checkpoint: whoever uses it takes this node's word. Ask your own, or that of an
operator whom you know, and not over a connection that others could tamper with.`
}

func (c *checkpointCmd) Run(ctx context.Context, k *kong.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	status, err := c.await(ctx)
	var checkpoint chain.Checkpoint
	switch {
	case err != nil:
	case status.Chain == nil:
		err = errors.New("its network has no chain")
	case status.Chain.Fork != "":
		err = errors.New(status.Chain.Fork)
	case status.Chain.TooFarBehind != "" && !c.Renew:
		err = fmt.Errorf("%s; ask another node, or if the whole network has stood still, use --renew", status.Chain.TooFarBehind)
	case c.Renew && status.Role == "follower":
		err = errors.New("it is a follower, whose batches no member can take; ask the highest member")
	case c.Renew && status.Chain.Renewable == "":
		err = errors.New("it is of an older release, so run that release's command")
	case c.Renew:
		err = checkpoint.UnmarshalText([]byte(status.Chain.Renewable))
	case !status.Ready:
		err = fmt.Errorf("it is not ready, and so may be behind: %s", status.NotReady)
	case status.Chain.Checkpoint == "":
		err = errors.New("it knows of no batch that relays have witnessed; try again, or ask another node")
	default:
		err = checkpoint.UnmarshalText([]byte(status.Chain.Checkpoint))
	}
	if err != nil {
		return fmt.Errorf("--api %s: %w", shown(c.API), err)
	}
	if c.Renew {
		checkpoint.AsOf = item.TimeOf(time.Now())
	}
	// A node that is behind gives one that is true, but less safe.
	fmt.Fprintf(k.Stderr, "Height %d, after %d amendments, as of %s.\n", checkpoint.Height, checkpoint.Amendments, utc(checkpoint.AsOf))
	if c.Renew {
		fmt.Fprintf(k.Stderr, "It is your word to the builders whose starts the node has heard of: %d. Any other that asks for a word needs a new one.\n", len(checkpoint.Starts()))
	}
	_, err = fmt.Fprintln(k.Stdout, checkpoint)
	return err
}

// startHeardTicks is how long a builder's start takes to reach a node: a builder pledges every four ticks, by way of another.
const startHeardTicks = 6

// await gives a node a while to hear what the checkpoint needs, and returns its last status.
func (c *checkpointCmd) await(ctx context.Context) (client.Status, error) {
	node := client.NewNode(c.API, nil)
	status, err := node.Status(ctx)
	for first := status; err == nil && !c.heard(first, status) && wait.For(ctx, askPause); {
		if next, err := node.Status(ctx); err == nil {
			status = next
		}
	}
	return status, err
}

// heard reports whether a node has caught up with how things were at its first status: who had started, or else that its batches were witnessed.
func (c *checkpointCmd) heard(first, now client.Status) bool {
	switch {
	case now.Chain == nil:
		return true
	case c.Renew:
		return now.Ticks >= first.Ticks+startHeardTicks
	}
	var witnessed chain.Checkpoint
	return !now.Ready || witnessed.UnmarshalText([]byte(now.Chain.Checkpoint)) == nil && witnessed.Height >= first.Height
}

// withRemedy says what to do about an error that leaves the truth open.
func withRemedy(err error) error {
	switch {
	case errors.Is(err, chain.ErrOldRoster):
		return fmt.Errorf("%w; get a newer `tidewater roster history`", err)
	case errors.Is(err, chain.ErrExpired):
		return fmt.Errorf("%w; give a new --checkpoint", err)
	case errors.Is(err, chain.ErrFormerBuilders):
		return fmt.Errorf("%w; give --heads-from a builder, which has the heads since then", err)
	case errors.Is(err, verify.ErrUncommitted):
		return fmt.Errorf("%w; to check its proof alone, give --proof-only", err)
	case errors.Is(err, chain.ErrEarly):
		return fmt.Errorf("%w; check this machine's clock", err)
	}
	return err
}
