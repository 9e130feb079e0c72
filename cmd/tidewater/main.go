// Tidewater is the one binary of the mempool relay network: the nodes, the
// operator's tools and the lab.
//
// Each command is a struct in a file of its own, with a Run method that turns
// flags into one call.
package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
)

type cli struct {
	ShowVersion kong.VersionFlag `name:"version" help:"Print the version."`

	// Nodes.
	Relay   relayCmd   `cmd:"" group:"Running a node" help:"Run a relay, which accepts items and spreads them."`
	Builder builderCmd `cmd:"" group:"Running a node" help:"Run a builder, which gathers covered items and seals batches."`
	Follow  followCmd  `cmd:"" group:"Running a node" help:"Run a follower, which has no seat: it verifies the chain, and serves readers in place of a builder."`
	Prover  proverCmd  `cmd:"" group:"Running a node" help:"Run the stand-in prover in a process of its own, or check another prover."`

	// Operators.
	Keygen     keygenCmd     `cmd:"" group:"Operating a network" help:"Make a node's or a sender's secret key, and print its public half."`
	Genesis    genesisCmd    `cmd:"" group:"Operating a network" help:"Make a network's genesis file."`
	Launch     launchCmd     `cmd:"" group:"Operating a network" help:"Tell a builder that the network is new, so that it begins the chain."`
	Roster     rosterCmd     `cmd:"" group:"Operating a network" help:"Show the members, or add, move, re-key or remove one."`
	Status     statusCmd     `cmd:"" group:"Operating a network" help:"Show how running nodes are doing."`
	Checkpoint checkpointCmd `cmd:"" group:"Operating a network" help:"Print what a node that you trust believes of the chain, for --checkpoint."`
	Verify     verifyCmd     `cmd:"" group:"Operating a network" help:"Check a batch, or evidence that an item is included or covered, offline."`
	Version    versionCmd    `cmd:"" group:"Operating a network" help:"Print the version."`

	// Wallets.
	Submit submitCmd `cmd:"" group:"Sending items" help:"Sign, prove and submit an item or a bundle, and with --wait follow it. With --until-included or --signed, pay exactly once."`
	Sign   signCmd   `cmd:"" group:"Sending items" help:"Sign an order offline, which submit --signed pays once within up to 7 days."`
	Fate   fateCmd   `cmd:"" group:"Sending items" help:"Ask any node what has become of some items."`
	Prove  proveCmd  `cmd:"" group:"Sending items" help:"Sign and prove items for another program to submit."`

	// The lab.
	Devnet    devnetCmd    `cmd:"" group:"The lab" help:"Start a small network on this machine, and watch items pass through it."`
	Run       runCmd       `cmd:"" group:"The lab" help:"Run a scenario, and check the five promises."`
	Audit     auditCmd     `cmd:"" group:"The lab" help:"Check the records of a run on many machines."`
	Bench     benchCmd     `cmd:"" group:"The lab" help:"Measure one node at the whole network's load."`
	Search    searchCmd    `cmd:"" group:"The lab" help:"Simulate many small random scenarios, and print the seeds of those that fail."`
	Forks     forksCmd     `cmd:"" group:"The lab" help:"Give real builders old, empty and damaged disks at random, and look for a fork."`
	Calibrate calibrateCmd `cmd:"" group:"The lab" help:"Measure what the nodes' work costs in CPU time, for the simulator."`
	LabNode   labNodeCmd   `cmd:"" hidden:""`

	WrapLog wrapLogCmd `cmd:"" hidden:""`
}

// exitError ends the process with a status other than 1.
type exitError struct {
	error
	status int
}

// ExitCode implements kong.ExitCoder.
func (e exitError) ExitCode() int { return e.status }

func (e exitError) Unwrap() error { return e.error }

// usageStatus is the exit status of a command that could not start.
const usageStatus = 2

func main() {
	// The first signal asks for a clean end; a second one kills the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	http.DefaultTransport.(*http.Transport).DialContext = client.DialContext
	args := withHelp(os.Args[1:])
	parser, inJSON := newParser(ctx), logsJSON(args)
	command, err := parser.Parse(args)
	if parseErr, ok := errors.AsType[*kong.ParseError](err); ok {
		err = exitError{parseErr.Unwrap(), usageStatus}
	}
	if err == nil && inJSON {
		if err := wrapStderr(); err != nil {
			slog.New(slog.NewJSONHandler(os.Stderr, nil)).Warn("the report of a crash would not be JSON", "err", err)
		}
	}
	if err == nil {
		err = command.Run()
	}
	if err == nil {
		return
	}
	failure, _ := errors.AsType[exitError](err)
	exit := func() { os.Exit(max(1, failure.status)) }
	if runsNode(args) { // its last words must not wait for a log that nobody reads
		time.AfterFunc(time.Second, exit)
	}
	if err = withoutPasswords(err, args); inJSON {
		slog.New(slog.NewJSONHandler(os.Stderr, nil)).Error("the node has ended", "err", err)
		exit()
	}
	parser.FatalIfErrorf(err)
}

// withHelp reads `tidewater help COMMAND` as `tidewater COMMAND --help`, and no command at all as help.
func withHelp(args []string) []string {
	if len(args) == 0 || args[0] == "help" {
		return append(args[min(1, len(args)):], "--help")
	}
	return args
}

// newParser makes ctx available to every command's Run method.
func newParser(ctx context.Context, options ...kong.Option) *kong.Kong {
	return kong.Must(&cli{}, slices.Concat([]kong.Option{
		kong.Name("tidewater"),
		kong.Description("A mempool relay network that sends one proof per peer per tick, however many items are pending."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": versionLine(), "lifetime": client.DefaultLifetime.String()},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.PostBuild(refuseEmptyValues),
	}, decimalsOnly(), options)...)
}
