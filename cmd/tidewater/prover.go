package main

import (
	"cmp"
	"context"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/relation"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/proof"
)

type proverCmd struct {
	Genesis string `env:"TIDEWATER_GENESIS" default:"genesis.json" placeholder:"FILE" help:"The network's genesis file (${default})."`
	Socket  string `env:"TIDEWATER_PROVER_SOCKET" default:"prover.sock" placeholder:"FILE" help:"The prover's Unix socket (${default})."`

	Serve proverServeCmd `cmd:"" default:"1" help:"Serve the stand-in prover to a node that has --prover-socket."`
	Check proverCheckCmd `cmd:"" help:"Test any prover at a socket: what it must prove, and each forgery that it must refuse."`
}

func (c *proverCmd) network() (*genesis.Genesis, error) {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return nil, exitError{fmt.Errorf("--genesis: %w", err), usageStatus}
	}
	return g, nil
}

type proverServeCmd struct{}

func (proverServeCmd) Run(ctx context.Context, c *proverCmd) error {
	g, err := c.network()
	if err != nil {
		return err
	}
	standIn, err := proof.NewStandIn(g)
	if err != nil {
		return err
	}
	l, err := prover.Listen(c.Socket)
	if err != nil {
		return exitError{fmt.Errorf("--socket: %w", err), usageStatus}
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	node.TuneProver(0)
	return prover.Serve(ctx, l, g.Network(), prover.Titled(g, standIn))
}

type proverCheckCmd struct {
	First  string `arg:"" type:"existingfile" help:"A relay's secret key."`
	Second string `arg:"" type:"existingfile" help:"That of another relay in its shard."`
	Signer string `placeholder:"COMMAND" help:"A program that signs as some sender, if the prover's senders are not ML-DSA-44."`
}

func (proverCheckCmd) Help() string {
	return `Exits with 0 if every case passed. Make a network for the purpose, and start the prover on it:

    tidewater genesis --relays 2 --dir net --proof-system NAME --max-proof-bytes N
    tidewater prover check --genesis net/genesis.json --socket FILE net/relay0.key net/relay1.key`
}

func (k *proverCheckCmd) Run(out *kong.Context, c *proverCmd) error {
	g, err := c.network()
	if err != nil {
		return err
	}
	first, firstErr := genesis.LoadKey(k.First)
	second, secondErr := genesis.LoadKey(k.Second)
	client, err := prover.Dial(g, c.Socket)
	if err = cmp.Or(firstErr, secondErr, err); err != nil {
		return exitError{err, usageStatus}
	}
	defer client.Close()
	sender, err := (&keyFlags{Signer: k.Signer}).signer()
	if err != nil {
		return exitError{err, usageStatus}
	}
	outcomes, err := relation.CheckAs(sender, client, g, [2]genesis.Key{first, second})
	if err != nil {
		return exitError{err, usageStatus}
	}
	passed, failed := 0, 0
	for o := range outcomes {
		if o.Err != nil {
			failed++
			fmt.Fprintf(out.Stdout, "FAIL  %s: %v\n", o.Case, o.Err)
		} else {
			passed++
			fmt.Fprintf(out.Stdout, "ok    %s (%v)\n", o.Case, o.Took.Round(time.Millisecond))
		}
	}
	if fmt.Fprintf(out.Stdout, "%d passed, %d failed\n", passed, failed); failed > 0 {
		return fmt.Errorf("the prover at %s failed", c.Socket)
	}
	return nil
}
