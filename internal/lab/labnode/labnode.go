// Package labnode is a node as the lab starts it: the real node, with the faults
// that happen inside a process injected at its seams, and with taps on them.
// The relay and builder commands can reach none of this.
//
// The parent writes a Spec to the node's standard input, and reads Notes from its
// standard output. Nobody tells the node when to apply a fault: it has the plan
// and the start time.
package labnode

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/byzantine"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/lab/tracer"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Token lets the lab take its nodes' profiles. It is no secret, and neither are their keys.
const Token = "lab"

// A Spec is all that a lab node is told.
type Spec struct {
	Scenario []byte
	Outside  Outside
	Genesis  string // its path
	Node     genesis.Node
	Key      genesis.Key
	Dir      string
	Join     []string                // as node.Options has it
	Moves    map[string]genesis.Node // the addresses that nodes will have, beside those in genesis
	Listen   string
	API      string
	Cores    int
	// Unshaped is for a node whose peers are not lab nodes, and so know nothing of a shaper's greeting.
	Unshaped bool
	// Twin is for a builder that shares its key, and may reach no quorum. It goes by its own clock, where an honest one would not vote.
	Twin bool
	// ProverAt, a socket, makes the process a node's prover instead.
	ProverAt string
	// Start is the Unix time of the run's Time 0. On one machine that is fixed only
	// once every node is ready: it is then 0 here, and follows as a second JSON value.
	Start item.Time
}

// subject is a node and what the lab knows about its world.
type subject struct {
	self   genesis.Node
	plan   *scenario.Plan // only what is to be applied here
	prover *proof.StandIn
	clock  atomic.Pointer[record.Clock]
	meters meters
	notes  notebook
	tap    *tap.Tap
	voter  *byzantine.Builder // nil unless it is a builder that turns hostile
	// stepBegan is when the machine's current step did. A link that is admitted and the one
	// that makes room for it change at that one moment, as they do in the simulator.
	stepBegan time.Time
}

// Run runs the node that in describes, until ctx or in ends. Defects are for
// tests that the audit catches a broken node.
func Run(ctx context.Context, in io.Reader, out io.Writer, log *slog.Logger, defects ...func(*node.Options)) error {
	parent := json.NewDecoder(in)
	var spec Spec
	if err := parent.Decode(&spec); err != nil {
		return fmt.Errorf("reading the node's description: %w", err)
	}
	plan, err := scenario.Parse(spec.Scenario)
	if err != nil {
		return err
	}
	g, err := genesis.Load(spec.Genesis)
	if err != nil {
		return err
	}
	prover, err := proof.NewStandIn(g)
	if err != nil {
		return err
	}
	if spec.ProverAt != "" {
		return serveProver(ctx, spec, g, prover, out)
	}
	clients, err := edge.Listen(spec.API)
	if err != nil {
		return err
	}
	defer clients.Close()

	s := &subject{self: spec.Node, plan: spec.Outside.Inside(plan), prover: prover, notes: newNotebook()}
	s.tap, s.meters.dues.profile = s.newTap(), prover.Profile()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	begin := func(start item.Time) {
		clock := record.NewClock(start)
		s.clock.Store(&clock)
		go s.notes.copyTo(ctx, out, clock)
		go s.sample(ctx, clock)
	}
	if spec.Start != 0 {
		begin(spec.Start)
	}
	go func() {
		defer stop()
		for start := item.Time(0); parent.Decode(&start) == nil; {
			begin(start)
		}
	}()

	end, role := s.shapers(g), "relay"
	if maps.Copy(end.Nodes, spec.Moves); plan.IsBuilder(spec.Node) {
		role = "builder"
	}
	opts := node.Options{
		Genesis: g, Key: spec.Key, Role: role, Join: spec.Join, Dir: spec.Dir, Address: spec.Listen,
		Cores: spec.Cores, Uplink: plan.Uplink(s.self), KeepBatches: plan.Network.KeepBatches, Pprof: true, Token: Token, Log: log,
		Seams: node.Seams{
			Dial: end.Dial, Listen: end.Listen, APIListener: shaper.Metered(clients, &s.meters.clients),
			Wall: s.wall, FS: s.disk(), Prover: prover.Watched(s.watchProver), Machine: s.wrap, Wrote: s.left, Stepped: s.meters.loop.add,
			AnyBuilders: true,
		},
	}
	if spec.Unshaped {
		opts.Dial, opts.Listen = nil, nil
	}
	if spec.Twin {
		opts.StartedBy = item.TimeOf(time.Now())
	}
	opts.Unspaced = func() bool { return s.hostile(s.self) }
	if turn, turns := plan.Turn(s.self); turns && role == "builder" {
		s.voter, err = byzantine.New(ctx, byzantine.Config{Genesis: g, Self: s.self, Key: spec.Key, Kind: turn.Kind, Turned: opts.Unspaced})
		if err != nil {
			return err
		}
		opts.Services, opts.App = s.voter.Services, s.voter.App
	}
	opts.App = s.watchProposals(opts.App)
	s.meters.chain.attach(&opts)
	if plan.Network.ProverSocket {
		// The name is short, as a socket's must be, and is in no folder that a fault may wipe or copy.
		spec.ProverAt = filepath.Join(filepath.Dir(spec.Dir), fmt.Sprint(spec.Node, ".sock"))
		opts.Prover, opts.ProverSocket, opts.ProverFollowsRaises = nil, spec.ProverAt, true
		go func() {
			if err := s.keepProver(ctx, spec, log); err != nil {
				panic(err) // the run then reports a crash
			}
		}()
	}
	for _, plant := range defects {
		plant(&opts)
	}
	tracer.Attach(ctx, &opts, tracer.Config{
		Self: s.self, Plan: plan, Clock: s.clock.Load,
		Report: func(t record.Trace) { s.notes.add(time.Now(), Note{Kind: Traced, Trace: &t}) },
	})
	opts.TuneRuntime()
	return node.Run(ctx, opts)
}

// beforeStart stands for any moment at which the start has not been fixed.
const beforeStart = -time.Hour

// planTime converts a moment that is not far from the present.
func (s *subject) planTime(t time.Time) time.Duration {
	if clock := s.clock.Load(); clock != nil {
		return clock.Elapsed() + time.Until(t)
	}
	return beforeStart
}

func (s *subject) hostile(n genesis.Node) bool { return s.plan.HostileAt(n, s.planTime(time.Now())) }

// wrap puts the taps outside any misbehaviour, where they see what peers see.
func (s *subject) wrap(m core.Machine, cfg core.Config) core.Machine {
	builder, _ := m.(witness)
	if _, turns := s.plan.Turn(s.self); turns {
		attacker := hostile.Config{
			Plan: s.plan, Node: cfg, Prover: s.tap.AttackersProver(s.prover.Unmetered()),
			Turned: func() bool { return s.hostile(s.self) },
		}
		if s.voter != nil {
			attacker.Counterfeit = s.voter.Counterfeit
		}
		m = hostile.New(m, attacker)
	}
	return &watched{Machine: s.tap.Machine(m), subject: s, witness: builder}
}
