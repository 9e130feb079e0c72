package sim

import (
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/hostile"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/protocol/builder"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/relay"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// launchTime is from the start of a process to its machine's first event.
	launchTime = 100 * time.Millisecond
	// readyPoll is how often a starting node is asked whether it is ready.
	readyPoll = 20 * time.Millisecond
)

// A process is one life of a node. It does for a machine what package node does.
type process struct {
	*host
	machine core.Machine     // with the lab's wrappers
	relay   *relay.Relay     // inside them, or nil
	builder *builder.Builder // likewise
	prover  *proof.StandIn
	tap     *tap.Tap
	decodes bool // what it sends goes through the codec

	started         time.Duration
	launched, ended bool
	paused          bool
	held            []func() // what came while it could not run

	cpu       cpu
	itemTasks []core.Task // waiting for a place in their lane
	itemsBusy int
	charged   time.Duration // by the prover, in all

	sockets      []*socket
	links, dials map[genesis.Node]*socket
	requests     map[uint64]*scenario.Send // submitted, and not answered
	coverage     *record.Coverage
	announced    int // Covered effects so far
}

func (h *host) start() {
	h.lives++
	p := &process{
		host: h, started: h.now, cpu: cpu{cores: h.cores, clock: h.actor}, prover: h.standIn.Simulated(h.standIn.Profile()),
		links: map[genesis.Node]*socket{}, dials: map[genesis.Node]*socket{}, requests: map[uint64]*scenario.Send{},
	}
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
		p.release()
	})
}

func (p *process) boot() {
	config := core.Config{
		Genesis: p.genesis, Network: p.network, Self: p.node, Key: p.keys[p.node],
		Profile: p.prover.Profile(), Cores: p.cores, Random: p.secret("salts", p.node, p.lives),
	}
	if p.options.Shape != nil {
		config.Shape = p.options.Shape(p.genesis)
	}
	if p.consensus != nil {
		config.Commits = p.commits()
	}
	if p.plan.IsBuilder(p.node) {
		p.builder = builder.New(config)
		for _, s := range slices.Backward(p.shelf) {
			p.builder.Recall(s.Batch)
		}
		p.machine = p.builder
	} else {
		p.relay = relay.New(config, p.disk.durable.recover())
		p.machine = p.relay
	}
	p.tap, p.decodes = p.newTap(), p.options.Decode
	if turn, ok := p.plan.Turn(p.node); ok {
		p.decodes = p.decodes || turn.Kind == scenario.Garbage
		p.machine = hostile.New(p.machine, hostile.Config{
			Plan: p.plan, Attack: p.options.Attack, Node: config, Prover: p.tap.AttackersProver(p.standIn),
			Turned: func() bool { return p.now >= turn.From },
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
	})
}

func (p *process) awaitReady() {
	if p.machine.Status().Ready {
		p.recorder.Ready(p.node, record.At(p.now))
	} else {
		p.later(readyPoll, p.awaitReady)
	}
}

// end kills the process. Crash is empty if a fault did it.
func (p *process) end(crash string) {
	p.ended, p.held, p.host.process = true, nil, nil
	p.cpu.freeze(true)
	p.disk.crash(p.unpowered)
	for _, s := range slices.Clone(p.sockets) {
		s.close()
	}
	p.dropRequests()
	p.recorder.Ended(p.node, record.At(p.now), crash)
}

func (p *process) pause(paused bool) {
	p.paused = paused
	p.cpu.freeze(paused)
	p.release()
}

func (p *process) running() bool { return p.launched && !p.paused && !p.ended }

// do runs f as soon as the process can, which is never if it has ended.
func (p *process) do(f func()) {
	switch {
	case p.running():
		defer p.dieOnPanic()
		f()
	case !p.ended:
		p.held = append(p.held, f)
	}
}

func (p *process) release() {
	held := p.held
	p.held = nil
	for _, f := range held {
		p.do(f)
	}
}

func (p *process) later(d time.Duration, f func()) { p.after(d, func() { p.do(f) }) }

// dieOnPanic makes a panic end this process, not the run, and the audit report it.
func (p *process) dieOnPanic() {
	if cause := recover(); cause != nil {
		p.end(fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
	}
}

func (p *process) clocks() core.Now {
	return core.Now{Steady: p.now - p.started, Wall: wallAt(p.now + p.skew)}
}

// wallAt is what a true clock reads at a time of the plan.
func wallAt(t time.Duration) item.Time { return item.TimeOf(epoch.Add(t)) }

func (p *process) step(event core.Event) {
	effects := p.machine.Step(p.clocks(), event)
	if p.options.Trace != nil {
		p.options.Trace(p.now, p.node, event, effects)
	}
	for _, effect := range effects {
		p.perform(effect)
	}
}

// perform starts an effect. It never steps the machine itself: the rest of the
// effects are still to be started.
func (p *process) perform(effect core.Effect) {
	switch e := effect.(type) {
	case core.Send:
		p.send(e.Peer, e.Message)
	case core.WakeAt:
		p.later(p.started+e.Steady-p.now, func() { p.step(core.Wake{}) })
	case core.Dial:
		p.dial(e.Peer, e.Need)
	case core.Hangup:
		p.hangUp(e.Peer)
	case core.Task:
		p.startTask(e)
	case core.Log:
		p.disk.log(e, func(err error) { p.do(func() { p.step(core.Logged{Seq: e.Seq, Err: err}) }) })
	case core.Checkpoint:
		p.disk.checkpoint(e, func(err error) { p.do(func() { p.step(core.Checkpointed{Err: err}) }) })
	case core.Answer:
		p.answer(e)
	case core.Covered:
		p.covered(e.Segments)
	case core.Proposed:
		p.proposed(e)
	case core.Sealed:
		p.sealed(e)
	default:
		panic(fmt.Sprintf("the simulator does not know the effect %T", effect))
	}
}

// startTask runs a task at once, and holds back its result until the cores have
// paid what the prover charged for it.
func (p *process) startTask(task core.Task) {
	if task.Lane == core.LaneItem {
		if p.itemsBusy == max(1, p.cores/2) {
			p.itemTasks = append(p.itemTasks, task)
			return
		}
		p.itemsBusy++
	}
	result := task.Run(p.prover)
	before := p.charged
	p.charged = p.prover.Charged()
	p.usage.ProverMs += p.charged.Milliseconds() - before.Milliseconds()
	p.cpu.start(p.charged-before, func() {
		p.do(func() {
			if task.Lane == core.LaneItem {
				p.nextItemTask()
			}
			p.step(result)
		})
	})
}

func (p *process) nextItemTask() {
	p.itemsBusy--
	if len(p.itemTasks) > 0 {
		task := p.itemTasks[0]
		p.itemTasks = p.itemTasks[1:]
		p.startTask(task)
	}
}
