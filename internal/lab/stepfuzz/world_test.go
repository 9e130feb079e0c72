package stepfuzz

import (
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/memlog"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/machine/relay"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const tick = set.DefaultTick

type event struct {
	at  time.Duration
	seq int
	run func()
}
type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].seq < e[j].seq
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any     { x := (*e)[len(*e)-1]; *e = (*e)[:len(*e)-1]; return x }

type node struct {
	id       genesis.Node
	machine  core.Machine
	hostile  bool
	life     int
	born     time.Duration
	disk     core.Recovered
	replicas memlog.Replicas
	endings  memlog.Endings
	copied   time.Duration     // when its last replica is on the disk
	records  chaintest.Records // a builder's
	links    map[genesis.Node]*link
	wake     int
	paused   time.Duration
	waiting  []func()
	skew     time.Duration
	told     int
	decoder  *wire.Decoder
}

// link is one end's.
type link struct {
	other  *link
	open   bool
	freeAt time.Duration
	trip   time.Duration
	act    *act // a hostile end's
}

type world struct {
	*rand.Rand
	g           *genesis.Genesis
	id          item.Network
	prover      *proof.StandIn
	now         time.Duration
	queue       events
	seq         int
	nodes       []*node
	faults      []string
	wrongClocks bool
	slowly      float64 // how often a task or a message is very late
	nonce       uint64
	commits     chaintest.Commits
	ledger      chain.Ledger
	final       []core.Finalized
	batches     []*batch.Batch    // of those
	ids         []item.ID         // of the latest items
	known       []proof.Aggregate // to hostile nodes
	said        []wire.Message
	stats       map[string]int
}

var members = func() (m []genesis.Member) {
	for n := range 64 {
		m = append(m, fixture.Key(n).Builder("x:1"))
	}
	return m
}()

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }
func (w *world) chance(p float64) bool  { return w.Float64() < p }
func (w *world) time() item.Time        { return fixture.Now.Add(w.now) }
func (w *world) fail(format string, args ...any) {
	w.faults = append(w.faults, fmt.Sprintf(format, args...))
}

func (w *world) after(d time.Duration, run func()) {
	w.seq++
	heap.Push(&w.queue, event{w.now + d, w.seq, run})
}

func (w *world) within(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d))) }

func (w *world) delay(usual time.Duration) time.Duration {
	if w.chance(w.slowly) {
		return w.within(pick(w, tick, 3*tick, 8*tick))
	}
	return w.within(usual)
}

// do runs something at a node, in order, once it is not paused, and only in this life.
func (w *world) do(n *node, life int, run func()) {
	switch {
	case n.life != life || n.machine == nil:
	case w.now < n.paused || len(n.waiting) > 0:
		n.waiting = append(n.waiting, run)
	default:
		run()
	}
}

func (w *world) post(n *node, d time.Duration, e func() core.Event) {
	life := n.life
	w.after(d, func() { w.do(n, life, func() { w.step(n, e()) }) })
}

func just(e core.Event) func() core.Event { return func() core.Event { return e } }

func (w *world) start(n *node) {
	cfg := core.Config{
		Genesis: w.g, Network: w.id, Roster: roster.New(w.g), Self: n.id, Sign: w.prover.SimulatedSigner(n.id), Profile: w.prover.Profile(),
		Keyring: vouch.Simulated{Self: n.id, Member: w.g.Member(n.id).MemberKey, Derives: !w.g.IsRelay(n.id)},
		Cores:   pick(w, 1, 2, 8), Random: [32]byte{byte(w.Uint32()), byte(w.Uint32()), byte(n.id)}, Uplink: pick(w, 0, 0, 3e6),
		AcceptsBehind: n.id%2 == 0, // so that backlogs and their refusal are both tried
	}
	if w.g.BlockIntervalMs > 0 {
		if cfg.Commits = w.commits; !w.g.IsRelay(n.id) {
			n.records, cfg.Records = chaintest.Records{}, &n.records
		}
	}
	n.life, n.born, n.links, n.waiting, n.paused, n.told = n.life+1, w.now, map[genesis.Node]*link{}, nil, 0, 0
	if w.g.IsRelay(n.id) {
		disk := n.disk
		disk.Items, disk.Stories = slices.Clone(disk.Items), slices.Clone(disk.Stories)
		n.endings = memlog.EndingsOf(disk.Stories)
		cfg.Endings = n.endings
		n.machine = relay.New(cfg, disk)
	} else {
		cfg.Replicas = &n.replicas
		n.machine = builder.New(cfg)
	}
	w.step(n, core.Wake{})
}

func (w *world) kill(n *node) {
	for peer := range w.nodes {
		w.unlink(n, peer)
	}
	n.machine = nil
}

func (w *world) unlink(n *node, peer genesis.Node) {
	if l := n.links[peer]; l != nil {
		delete(n.links, peer)
		l.open = false
		w.arrive(l, w.nodes[peer], func(to *node) {
			l.other.open = false
			delete(to.links, n.id)
			w.step(to, core.Disconnected{Peer: n.id})
		})
	}
}

func (w *world) arrive(l *link, to *node, run func(*node)) {
	l.freeAt = max(l.freeAt, w.now+l.trip)
	if w.chance(w.slowly / 20) {
		l.freeAt += w.within(3 * tick)
	}
	life := to.life
	w.after(l.freeAt-w.now, func() {
		w.do(to, life, func() {
			if l.other.open {
				run(to)
			}
		})
	})
}

func (w *world) dial(n *node, e core.Dial) {
	to, life := w.nodes[e.Peer], n.life
	w.after(w.delay(100*time.Millisecond), func() {
		w.do(n, life, func() {
			switch {
			case n.links[to.id] != nil:
			case to.machine == nil || to.links[n.id] != nil || w.now < to.paused || len(to.waiting) > 0:
				w.step(n, core.DialFailed{Peer: to.id})
			default:
				trip := time.Millisecond + w.within(100*time.Millisecond)
				a, b := &link{open: true, trip: trip}, &link{open: true, trip: trip}
				a.other, b.other, n.links[to.id], to.links[n.id] = b, a, a, b
				w.step(to, core.Connected{Peer: n.id, Column: e.Column})
				w.step(n, core.Connected{Peer: to.id})
			}
		})
	})
}

// send passes a message through the encoding. A simulated proof has none.
func (w *world) send(n *node, peer genesis.Node, m wire.Message) {
	l, to := n.links[peer], w.nodes[peer]
	if l == nil {
		return
	}
	if _, isProof := m.(*wire.Proof); !isProof {
		decoded, err := to.decoder.Decode(wire.Append(nil, m))
		if err != nil {
			if !n.hostile && !to.hostile {
				w.fail("an honest message is malformed: %v", err)
			}
			return
		}
		m = decoded
	} else if len(m.(*wire.Proof).Proof) == 0 {
		if !n.hostile {
			w.fail("an honest proof is empty")
		}
		return
	}
	w.arrive(l, to, func(to *node) {
		if !to.hostile || !w.hears(to, n.id, m) {
			w.step(to, core.Received{Peer: n.id, Message: m})
		}
	})
}

func (w *world) step(n *node, e core.Event) {
	w.stats["steps"]++
	life := n.life
	if r, ok := n.machine.(*relay.Relay); ok {
		r.Tally().NoteSaved(r.Follower().Tip())
	}
	for _, effect := range slices.Clone(n.machine.Step(core.Now{Steady: w.now - n.born, Wall: w.time().Add(n.skew)}, e)) {
		switch e := effect.(type) {
		case core.WakeAt:
			n.wake++
			wake := n.wake
			w.after(max(0, e.Steady+n.born-w.now), func() {
				w.do(n, life, func() {
					if n.wake == wake {
						w.step(n, core.Wake{})
					}
				})
			})
		case core.Dial:
			w.dial(n, e)
		case core.Hangup:
			if e.Guilty && !n.hostile && !w.nodes[e.Peer].hostile {
				w.fail("one honest node banned another: %s", e.Reason)
			} else if e.Guilty && !n.hostile {
				w.stats["bans"]++
			}
			w.unlink(n, e.Peer)
		case core.Send:
			if n.hostile {
				w.says(n, e.Peer, e.Message)
			} else {
				w.send(n, e.Peer, e.Message)
			}
		case core.Task:
			w.post(n, w.delay(30*time.Millisecond), func() core.Event { return e.Run(flaky{w.prover, w.chance(w.slowly / 8)}) })
		case core.Log:
			n.disk.Items = append(n.disk.Items, e)
			w.post(n, w.within(10*time.Millisecond), just(core.Logged{Seq: e.Seq}))
		case core.Checkpoint:
			n.endings.Note(e.Stories)
			e.Stories = slices.Concat(n.disk.Stories, e.Stories)
			n.disk = core.Recovered{Checkpoint: e, Items: slices.DeleteFunc(n.disk.Items, func(l core.Log) bool { return l.Seq <= e.Through })}
			w.post(n, w.delay(10*time.Millisecond), just(core.Checkpointed{}))
		case core.Replica:
			w.replicate(n, e)
		case core.Covered:
			w.stats["covered"] += len(e.Segments)
			s := pick(w, e.Segments...)
			w.after(w.within(6*tick), func() { w.do(n, life, func() { w.checkCover(n, s) }) })
		case core.Sealed:
			if e.Batch != nil {
				w.stats["sealed"]++
				if err := e.Batch.Verify(w.id, w.prover); err != nil {
					w.fail("a sealed batch is invalid: %v", err)
				}
			}
		case core.Proposed:
			if e.Refusal == nil {
				w.finalize(e.Aggregate)
			}
		}
	}
}

// replicate ends writes in their order, as the disk does.
func (w *world) replicate(n *node, r core.Replica) {
	w.stats["replicas"]++
	n.copied = max(n.copied, w.now+w.delay(10*time.Millisecond))
	w.post(n, n.copied-w.now, func() core.Event {
		synced := core.ReplicaSynced{Seq: r.Seq}
		if w.chance(w.slowly / 2) {
			synced.Err = fmt.Errorf("full")
		}
		n.replicas.Apply(r, synced.Err)
		return synced
	})
}

type flaky struct {
	proof.System
	fails bool
}

func (p flaky) Fold(f proof.Fold) (proof.Proof, error) {
	if p.fails {
		return nil, fmt.Errorf("gone")
	}
	return p.System.Fold(f)
}

func (p flaky) Verify(s set.Statement, pr proof.Proof) error {
	if p.fails {
		return fmt.Errorf("gone")
	}
	return p.System.Verify(s, pr)
}

func (w *world) checkCover(n *node, s *set.Segment) {
	b := n.machine.(*builder.Builder)
	if live := b.Segment(s.Name()); live != nil {
		if _, ok := b.Cover(live); !ok {
			w.fail("a live segment has no cover")
		}
	}
	id := pick(w, s.IDs()...)
	if c, ok := b.Coverage(id); ok {
		w.stats["coverages"]++
		_, _ = c.MarshalBinary()
		if err := c.Verify(id, w.prover); err != nil {
			w.fail("a coverage is invalid: %v", err)
		}
	}
	b.Pool(s.Name(), 10)
}

func (w *world) finalize(a proof.Aggregate) {
	if err := w.prover.Verify(a.Statement(), a.Proof); err != nil {
		w.fail("a proposal is invalid: %v", err)
		return
	}
	draft, err := w.ledger.Draft(w.id, chain.LimitsOf(w.g), 0, a)
	if err != nil {
		return
	}
	w.stats["blocks"]++
	w.batches = append(w.batches, draft.Batch)
	w.final = append(w.final, core.Finalized{Notice: w.commits.Sign(&draft.Block), Census: w.ledger.Apply(draft.Head, draft.Batch)})
}

func (w *world) body(expiry item.Time, payload int) item.Body {
	w.nonce++
	b := fixture.Must(item.Item{Kind: item.Transaction, Network: w.id, Expiry: expiry, Nonce: w.nonce, Payload: make([]byte, payload)}.Encode())
	w.ids = append(w.ids[max(0, len(w.ids)-4095):], b.ID())
	return b
}

// disturb is called five times a tick.
func (w *world) disturb(load int, faults float64) {
	for range w.IntN(load + 1) {
		if n := w.nodes[w.IntN(len(w.g.Relays))]; n.machine != nil {
			b := w.body(w.time().Add(3500*time.Millisecond+w.within(pick(w, 5*time.Second, 116*time.Second))), w.IntN(item.MaxPayload))
			w.post(n, w.within(tick/5), just(core.Submitted{Request: w.nonce, Source: fair.Source{0, uint32(w.IntN(3))}, Bodies: []item.Body{b}, Proof: w.prover.Vouch(b.ID())}))
		}
	}
	for _, n := range w.nodes {
		if n.machine != nil && n.hostile {
			w.do(n, n.life, func() { w.plot(n) })
		}
		if r, ok := n.machine.(*relay.Relay); ok && len(w.ids) > 0 && w.chance(0.05) {
			w.do(n, n.life, func() { r.Tell(pick(w, w.ids...)) })
		}
		if n.machine == nil || w.g.IsRelay(n.id) {
			continue
		}
		for ; n.told < len(w.final) && w.chance(0.7); n.told++ {
			n.records.Add(w.final[n.told].Notice, w.batches[n.told])
			w.post(n, 0, just(w.final[n.told]))
		}
		if n.told > 0 && w.chance(0.02) {
			w.nonce++
			w.post(n, 0, just(core.FetchPart{Request: w.nonce, Height: 1 + w.Uint64N(uint64(n.told)), Shard: w.IntN(w.g.ShardCount())}))
		}
		if lost := n.records.Batches; len(lost) > 1 && w.chance(0.01) {
			n.records.Batches, n.records.Tags = lost[1:], append(n.records.Tags, lost[0].Notice)
		}
		if w.chance(0.01) {
			w.nonce++
			w.post(n, 0, just(core.Seal{Request: w.nonce, Choice: core.Choice{MaxItems: w.IntN(20), ByFee: w.chance(0.5)}}))
		}
		if w.g.BlockIntervalMs > 0 && w.chance(100/float64(w.g.BlockIntervalMs)/float64(len(w.g.Builders))) {
			if n.hostile && w.chance(0.5) {
				w.finalize(w.compose(-1, nil, w.time()))
			} else {
				w.post(n, 0, just(core.Propose{Request: 1, Unavailable: pick(w, 0, 0, 1, 5, 100)}))
			}
		}
	}
	n := pick(w, w.nodes...)
	if n.machine == nil || !w.chance(faults) {
		return
	}
	switch w.IntN(5) {
	case 0:
		if w.kill(n); w.chance(0.3) && w.g.IsRelay(n.id) {
			n.disk, n.replicas = core.Recovered{}, nil
		}
		w.after(w.within(8*tick), func() { w.start(n) })
	case 1:
		if len(n.waiting) == 0 && w.now >= n.paused {
			life := n.life
			n.paused = w.now + w.within(pick(w, 2*tick, 12*tick))
			w.after(n.paused-w.now, func() {
				for n.life == life && n.machine != nil && len(n.waiting) > 0 {
					run := n.waiting[0]
					run()
					n.waiting = n.waiting[1:]
				}
			})
		}
	case 2:
		if w.wrongClocks {
			n.skew = pick(w, 0, 0, 200*time.Millisecond, -2*time.Second, 3*time.Second, 150*time.Second, -150*time.Second)
		}
	default:
		if peer := w.IntN(len(w.nodes)); n.links[peer] != nil && w.now >= n.paused && len(n.waiting) == 0 {
			w.unlink(n, peer)
			w.step(n, core.Disconnected{Peer: peer})
		}
	}
}

func run(seed uint64, stats map[string]int) (faults []string, shape string) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), stats: stats, wrongClocks: seed%2 == 1}
	relays, builders := 2+w.IntN(pick(w, 4, 10, 24)), 1+w.IntN(4)
	w.g = &genesis.Genesis{
		Name: "fuzz", Seed: seed, Prover: pick(w, "free", "rated"), RatedItemsPerS: pick(w, 10, 200, 2000, 20_000), SetupSecret: item.Hash{1},
		BlockIntervalMs: pick[int64](w, 0, 1000, 2000, 10_000), Shards: min(relays, pick(w, 1, 2, 2, 3)), FanIn: pick(w, 4, 8), Lockstep: w.chance(0.1),
		Relays: members[:relays], Builders: members[relays : relays+builders],
	}
	w.id, w.commits, w.slowly = w.g.Network(), chaintest.Commits{Builders: 1}, pick(w, 0, 0.002, 0.02, 0.1)
	standIn := fixture.Must(proof.NewStandIn(w.g))
	w.prover = standIn.Simulated(standIn.Profile())
	share, load, often, ticks := pick(w, 0.15, 0.3, 0.6), pick(w, 1, 4, 12), pick(w, 0, 0.02, 0.1), pick(w, 50, 50, 80, 80, 320)
	for id := range w.g.Nodes() {
		n := &node{id: id, hostile: w.chance(share), decoder: wire.NewDecoder(w.g)}
		n.decoder.Listed = !w.g.IsRelay(id)
		w.nodes = append(w.nodes, n)
	}
	shape = fmt.Sprintf("%d relays, %d builders, %d shards, rating %d, blocks %d ms", relays, builders, w.g.Shards, w.g.RatedItemsPerS, w.g.BlockIntervalMs)
	defer func() {
		if cause := recover(); cause != nil {
			var frames []string
			for line := range strings.Lines(string(debug.Stack())) {
				if _, place, ok := strings.Cut(line, "/internal/"); ok && strings.HasPrefix(line, "\t") && len(frames) < 9 {
					frames = append(frames, strings.Fields(place)[0])
				}
			}
			faults = []string{fmt.Sprintf("PANIC at tick %d: %v %v", w.now/tick, cause, frames[1:])}
		}
	}()
	for _, n := range w.nodes {
		w.start(n)
	}
	for i := range 5 * ticks {
		w.after(time.Duration(i)*tick/5, func() { w.disturb(load, often) })
	}
	for w.now < time.Duration(ticks)*tick && len(w.faults) == 0 {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.run()
	}
	return w.faults, shape
}

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 16, "how many to run")
)
