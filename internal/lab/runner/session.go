package runner

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fleet"
	"github.com/tidewater-chain/tidewater/internal/lab/load"
	"github.com/tidewater-chain/tidewater/internal/lab/observe"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// earlyStories is how rarely an item's story is also asked for when the load
	// ends, to see whether a final answer ever changes.
	earlyStories = 20
	// linger is how long a machine keeps its nodes after its own last question,
	// because other machines may still be asking theirs.
	// Clients of bundles have far more to ask.
	linger, lingerForBundles = 3 * time.Second, 12 * time.Second
	// largeBatch items are more than the rated load puts in one.
	largeBatch = 400_000
)

// A session is a machine's run once Time 0 is fixed.
type session struct {
	*machine
	start     item.Time
	clock     record.Clock
	recorder  *record.Recorder
	builders  *observe.Builders
	clients   *load.Generator
	powerLoss *scenario.Outage // the one that ends the session, if any does
	end       record.Time
}

func (m *machine) newSession(start item.Time) *session {
	s := &session{machine: m, start: start, clock: record.NewClock(start)}
	s.powerLoss = s.nextPowerLoss()
	s.recorder = record.NewRecorder(
		record.Run{Scenario: m.Plan.Source, Commit: version.Commit(), Mode: record.Processes, Machines: len(m.layout.Machines), StartMs: int64(start)},
		record.Machine{Index: m.Index, Host: m.here.Name, Cores: m.here.Cores, Probe: m.probe},
	)
	if m.Index == 0 {
		for _, line := range m.describeOutside(m.layout) {
			s.recorder.Note(line)
		}
	}
	s.clients = &load.Generator{
		Plan: m.Plan, Items: m.items, Prover: m.prover, Relays: m.clientsHere(), Client: m.client, Wallet: m.wallet, Clock: s.clock, Recorder: s.recorder,
		Makes: func(u scenario.Upload) bool { return m.layout.ClientOf(u) == m.Index },
	}
	if !m.Resume && !slices.ContainsFunc(m.here.Nodes, m.Plan.IsBuilder) { // which derives every key below
		s.clients.Prepare()
	}
	if slices.ContainsFunc(m.here.Nodes, m.Plan.IsBuilder) {
		s.builders = &observe.Builders{
			Network: m.genesis.Network(), Tick: m.genesis.Tick(), Relays: m.Plan.Network.Relays, Verifier: m.prover,
			Index: m.items.Index(start), Clock: s.clock, Recorder: s.recorder,
		}
		if len(m.Plan.Outages)+len(m.Plan.Hostile) == 0 {
			s.builders.LargeBatches = &observe.LargeBatches{Items: largeBatch, OpenFrom: m.Plan.End() + load.Patience, HTTP: m.http}
		}
		for send := range m.Plan.Sends() {
			if !send.Duplicate {
				s.builders.Expiry = append(s.builders.Expiry, record.At(send.Expiry))
			}
		}
	}
	return s
}

// play runs the scenario to its end, and returns what cut it short, if anything did.
// After a failure to launch it only records the lives so far.
func (s *session) play(ctx context.Context, nodes *fleet.Fleet, failure error) error {
	playing, stop := context.WithCancel(ctx)
	defer stop()
	if failure != nil {
		stop()
	} else if !s.alone() && !s.Resume {
		defer s.checkStart(playing, nodes)()
		runtime.GC() // so that the launch's garbage brings on no collection under load
	}
	var background sync.WaitGroup
	background.Go(func() {
		nodes.Follow(playing, fleet.Run{
			Plan: s.inside, Rations: s.rations, Thefts: slices.Collect(s.inside.Thefts(s.here.Nodes)), Clock: s.clock, Recorder: s.recorder, Observe: s.observe, Sealed: s.builders.Sealed, Change: s.change,
		})
	})
	background.Go(func() { observe.CPU(playing, s.clock, s.recorder) })
	background.Go(func() { s.gauge(playing) })
	background.Go(func() { observe.Standstills(playing, s.clock, s.Plan.End(), s.recorder) })
	background.Go(func() { s.raise(playing) })
	background.Go(func() { s.profile(playing) })
	background.Go(func() { s.showProgress(playing) })

	if s.powerLoss != nil {
		s.clock.SleepUntil(playing, s.powerLoss.From)
	} else {
		s.loadAndSettle(playing)
	}
	s.end = s.clock.Now()
	stop()
	background.Wait()
	s.clients.AwaitWallets()
	if failure == nil && ctx.Err() != nil {
		return fmt.Errorf("interrupted at %v", s.end)
	}
	return failure
}

func (s *session) observe(ctx context.Context, n genesis.Node) {
	if s.Plan.IsBuilder(n) {
		s.builders.Observe(ctx, n, s.client(n))
	}
}

func (s *session) loadAndSettle(ctx context.Context) {
	s.clients.Send(ctx)
	s.clock.SleepUntil(ctx, s.Plan.End())
	s.gatherMetrics(ctx)
	s.clients.AskStories(ctx, earlyStories)
	s.settle(ctx)
	s.clients.AskStories(ctx, 1)
	if !s.alone() && s.Plan.HasBundles() {
		s.clock.SleepUntil(ctx, audit.Horizon(s.Plan)+lingerForBundles)
	}
	if !s.alone() {
		s.clock.SleepUntil(ctx, s.clock.Elapsed()+linger)
	}
}

// settle waits until every item's fate is known. A machine that sees only its own
// share can't tell when that is, so it waits for the latest time that it can be.
func (s *session) settle(ctx context.Context) {
	if !s.alone() {
		s.clock.SleepUntil(ctx, audit.Horizon(s.Plan))
		return
	}
	watch := audit.NewWatch(s.Plan)
	for settled := false; !settled && s.clock.SleepUntil(ctx, s.clock.Elapsed()+time.Second); {
		s.recorder.With(func(r *record.Record) { settled = watch.Settled(r, s.clock.Now()) })
	}
}

func (s *session) gatherMetrics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range s.here.Nodes {
		role := "relay"
		if _, turns := s.Plan.Turn(n); turns {
			role = "hostile"
		} else if s.Plan.IsBuilder(n) {
			role = "builder"
		}
		asking.Go(func() { observe.AddMetrics(ctx, role, s.client(n), s.recorder) })
	}
	asking.Wait()
}

// checkStart compares this machine's clock with host 0's, and waits for the start
// to see that its nodes are ready. It returns the function that ends its work.
func (s *session) checkStart(ctx context.Context, nodes *fleet.Fleet) (stop func()) {
	teller := s.teller()
	stop = func() {}
	// This stops short of Time 0, so that the clients have their first sends ready.
	ctx, cancel := context.WithTimeout(ctx, -s.clock.Elapsed()-lead/2)
	defer cancel()

	if s.Index == 0 {
		if conn, err := net.ListenPacket("udp", s.listenOn(teller)); err == nil {
			go observe.TellTime(conn)
			stop = func() { conn.Close() }
		}
	} else if offset, err := observe.ClockOffset(ctx, teller); err != nil {
		s.recorder.Note(fmt.Sprintf("host %d could not compare its clock with host 0's: %v", s.Index, err))
	} else {
		s.recorder.With(func(r *record.Record) { r.Machine.ClockOffset = offset })
	}
	if err := nodes.WaitReady(ctx); err != nil {
		s.recorder.Problem("at the start, " + err.Error())
		s.say("%v", err)
	} else {
		s.say("its nodes are ready, %v before the start", -s.clock.Elapsed().Round(100*time.Millisecond))
	}
	return stop
}

func (s *session) finish(nodes *fleet.Fleet, failure error) *record.Record {
	if failure != nil {
		s.recorder.Problem(failure.Error())
	}
	r := s.recorder.Finish(s.end)
	r.Machine.Logged = nodes.Complaints()
	if s.powerLoss != nil && failure == nil {
		for i := range r.Lives {
			r.Lives[i].Ended = min(r.Lives[i].Ended, s.end)
		}
		if s.powerLoss.Until == scenario.Never {
			r.Machine.End = record.Never // nothing more can happen here
		}
	}
	return r
}
