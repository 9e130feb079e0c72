package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
)

// An Engine takes the place of CometBFT, on a network whose genesis names one.
type Engine interface {
	chain.Verifier
	// Seat is called once, at a builder, with all that CometBFT would have had but its Verifier.
	Seat(comet.Config) Voter
}

// A Voter is one builder's part in an engine. See comet.Engine for the methods.
type Voter interface {
	Run(context.Context)
	Silent() string
	CaughtUp(height uint64) bool
}

// verifier returns one that goes by whatever roster current returns.
func (o Options) verifier(current func() *roster.Roster) (chain.Verifier, error) {
	if o.Engine != nil {
		return o.Engine, nil
	}
	first, err := comet.NewVerifier(o.Genesis)
	if err != nil {
		return nil, err
	}
	return first.Following(current), nil
}

func (n *node) openVoter(cfg comet.Config) (Voter, error) {
	if n.opts.Engine != nil {
		return n.opts.Engine.Seat(cfg), nil
	}
	cfg.Verifier = n.commits.(*comet.Verifier)
	return comet.New(cfg)
}

func (o Options) checkEngine() error {
	if o.Engine != nil && o.Genesis.Engine == "" {
		return fmt.Errorf("the genesis of %q names no engine of its own, so the node can't have one", o.Genesis.Name)
	}
	return nil
}

// givenUp lists the absent of both roles, by their places in the roster.
func (o Options) givenUp() []genesis.Node {
	nodes := slices.Clone(o.AbsentRelays)
	for _, builder := range o.Absent {
		nodes = append(nodes, len(o.Genesis.Relays)+builder)
	}
	return nodes
}
