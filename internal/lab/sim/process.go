package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/memlog"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/machine/relay"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// launchTime is from the start of a process to its machine's first event.
	launchTime = 100 * time.Millisecond
	// readyPoll is how often a starting node is asked whether it is ready.
	readyPoll = 20 * time.Millisecond
	// spareThreads is as in package node.
	spareThreads = 2
)

// A process is one life of a node. It does for a machine what package node does.
type process struct {
	*host
	machine core.Machine     // with the lab's wrappers
	relay   *relay.Relay     // inside them, or nil
	builder *builder.Builder // likewise
	watch   *stopwatch       // around the builder, if its work is measured
	prover  *proof.StandIn
	member  genesis.Member // who it is
	seats   core.Reseated  // who it takes the others to be
	tap     *tap.Tap
	decodes bool          // what it sends goes through the codec
	encoded []byte        // the last message that did
	lead    time.Duration // of the proposal that it was last asked for

	toldEndings uint64 // see noteEndings

	started                 time.Duration
	launched, paused, ended bool
	witnessed               uint64 // the height, as last recorded

	loop
	tenant     tenant
	workers    pool // the prover's tasks, but for
	spare      pool // spare work, and
	checks     pool // clients' proofs
	network    pool // encrypting, decoding and handshakes
	api        pool // reading uploads
	background pool // whatever no event waits for

	door         door
	sockets      []*socket
	dials, conns map[genesis.Node]*socket       // as the transport has them
	links        map[genesis.Node]*socket       // as the loop has them, which hears later
	alarms       int                            // that the machine has set; all but the last are void
	soonestProof map[genesis.Node]time.Duration // by the steady clock
	linking      map[genesis.Node]int           // writes of a proof that have been admitted, and have yet to begin
	readQuotas   map[genesis.Node]*p2p.ReadQuota
	requests     map[uint64]*request     // that the machine has not answered
	parked       map[genesis.Node]parked // by heir
	resubmitted  []func(*core.Refusal)
	coverage     *record.Coverage
	announced    int           // Covered effects so far
	keying       time.Duration // what its keyring has taken in the present task
}

func (h *host) start() {
	h.lives++
	p := &process{
		host: h, started: h.now, member: h.identity, seats: core.Reseated{Roster: h.rosterAtStart()},
		dials: map[genesis.Node]*socket{}, conns: map[genesis.Node]*socket{}, links: map[genesis.Node]*socket{},
		soonestProof: map[genesis.Node]time.Duration{}, linking: map[genesis.Node]int{},
		readQuotas: map[genesis.Node]*p2p.ReadQuota{}, requests: map[uint64]*request{},
	}
	p.prover = h.standIn.Simulated(h.standIn.Profile()).WithTitles(p.seats.Roster.Title).WithCeilings(func(t set.Tick) int { return p.seats.Roster.Ceiling(t) })
	threads := func(n int) pool { return pool{tenant: &p.tenant, free: n} }
	p.thread, p.network, p.background, p.api = threads(1), threads(1), threads(1), threads(h.cores)
	if h.machine.rental != nil { // each link has its own goroutines, and at these prices a builder's need more than a core
		p.network = threads(h.cores)
	}
	widths := core.Widths(h.cores)
	p.workers, p.spare, p.checks = threads(h.cores+spareThreads), threads(widths[core.LaneSpare]), threads(widths[core.LaneItem])
	p.paid, p.door = p.performAll, newDoor(p)
	h.process = p
	h.recorder.Started(h.node, record.At(h.now))
	p.do(func() {
		p.step(core.Wake{})
		p.awaitReady()
	})
	p.boot()
	for _, f := range h.finalized {
		p.apply(f)
	}
	h.after(launchTime, func() {
		p.launched = true
		p.reschedule()
	})
}

func (p *process) keyring() core.Keyring {
	return vouch.Simulated{Self: p.node, Member: p.member.MemberKey, Derives: p.plan.IsBuilder(p.node), Charge: func(d time.Duration) { p.keying += d }}
}

func (p *process) boot() {
	config := core.Config{
		Genesis: p.genesis, Network: p.world.network, Roster: p.seats.Roster, Self: p.node, Term: p.term, Sign: p.prover.SimulatedSigner(p.node),
		Profile: p.prover.Profile(), Cores: p.cores, Uplink: p.plan.Uplink(p.node), Random: p.secret("salts", p.node, p.lives),
		Keyring: p.keyring(), AcceptsBehind: p.options.AcceptsBehind, AnyBuilders: true,
	}
	if p.options.Shape != nil {
		config.Shape = p.options.Shape(p.genesis)
	}
	if p.consensus != nil {
		config.Commits = p.commits()
	}
	if p.plan.IsBuilder(p.node) {
		if p.consensus != nil && p.consensus.batches != nil {
			config.Records = records{&p.history, p.host}
		}
		config.Replicas = &p.disk.durable.replicas
		p.builder = builder.New(config)
		for _, s := range slices.Backward(p.shelf) {
			p.builder.Recall(s.Batch)
		}
		if p.machine = p.builder; p.options.Measured > 0 {
			p.watch = &stopwatch{Machine: p.builder, factor: p.options.Measured}
			p.machine = p.watch
		}
	} else {
		p.disk.endings = memlog.EndingsOf(p.disk.durable.Stories)
		config.Endings = p.disk.endings
		p.relay = relay.New(config, p.disk.durable.recover())
		p.machine = p.relay
	}
	p.tap, p.decodes = p.newTap(), p.options.Decode
	if turn, ok := p.plan.Turn(p.node); ok {
		p.decodes = p.decodes || turn.Kind == scenario.Garbage
		p.machine = hostile.New(p.machine, hostile.Config{
			Plan: p.plan, Attack: p.options.Attack, Node: config, Prover: p.tap.AttackersProver(p.standIn), Vouch: p.standIn.Vouch,
			Turned: func() bool { return p.now >= turn.From }, NoEngine: true,
		})
	}
	if p.options.Wrap != nil {
		p.machine = p.options.Wrap(config, p.machine)
	}
	p.machine = p.tap.Machine(p.machine)
}

func (p *process) newTap() *tap.Tap {
	return tap.New(tap.Observer{
		LinkUp:    func(peer genesis.Node) { p.recorder.LinkUp(p.node, peer, record.At(p.now)) },
		LinkDown:  func(peer genesis.Node) { p.recorder.LinkDown(p.node, peer, record.At(p.now)) },
		SetSent:   func(peer genesis.Node, bytes int) { p.recorder.SetSent(p.node, peer, record.At(p.now), bytes) },
		ProofSent: func(peer genesis.Node, ofItem bool) { p.recorder.ProofSent(p.node, peer, record.At(p.now), ofItem) },
		Injected:  func(items int) { p.usage.Injected += int64(items) },
		Amended: func(a record.Amendment) {
			if !p.plan.HostileAt(p.node, p.now) {
				p.recorder.Amended(p.node, record.At(p.now), a)
			}
		},
	})
}

// spaced reports whether its links hold its proofs to one a tick.
func (p *process) spaced() bool { return !p.options.Unspaced && !p.plan.HostileAt(p.node, p.now) }

func (p *process) awaitReady() {
	if p.machine.Status().Ready {
		p.recorder.Ready(p.node, record.At(p.now))
		p.watchReady()
	} else {
		p.later(readyPoll, p.awaitReady)
	}
}

// end kills the process. Crash is empty if a fault did it.
func (p *process) end(crash string) {
	p.ended, p.host.process = true, nil
	p.reschedule()
	p.disk.crash(p.unpowered)
	for _, s := range slices.Clone(p.sockets) {
		s.close()
	}
	p.dropRequests()
	p.recorder.Ended(p.node, record.At(p.now), crash)
}

// reschedule puts the process on the cores that it may use now, if it may run at all.
func (p *process) reschedule() {
	var cores *resource
	if p.running() {
		cores = cmp.Or(p.starved[p.plan.Starving(p.node, p.now)], p.host.machine.cpu)
	}
	p.tenant.moveTo(cores)
	p.serve()
}

func (p *process) running() bool { return p.launched && !p.paused && !p.ended }

func (p *process) clocks() core.Now {
	return core.Now{Steady: p.now - p.started, Wall: wallAt(p.now + p.skew)}
}

// wallAt is what a true clock reads at a time of the plan.
func wallAt(t time.Duration) item.Time { return item.TimeOf(epoch.Add(t)) }
