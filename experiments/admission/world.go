package main

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// steps is how many the model takes in a tick.
const steps = 8

// A world is gates and the news between them, and nothing else: no proofs, links or CPU.
type world struct {
	*trial
	design  design
	genesis *genesis.Genesis
	random  *rand.Rand
	step    int

	relays []*relay
	views  [][]*view // by shard
	mail   map[int][]letter
	sent   []*set.Segment
	record
}

type relay struct {
	genesis.Seat
	gate
	view    *view
	bodies  []byte
	items   int
	stopped bool
	held    []submission   // oldest first
	loans   [roundTrip]int // on their way, by step
}

// A view is what one node has heard. In a large shard several relays share one, to save time.
type view struct {
	ledger
	home     int // the relay that it belongs to, or -1 at a builder
	shard    int
	phase    int
	hops     []int // from each origin
	deferred [][]*set.Segment
	catchUp  bool
	pending  []int // items, by the tick in which they came
	bytes    []int // of their bodies
}

type letter struct {
	to      *view
	from    int
	segment *set.Segment
}

func run(t *trial, d design, seed uint64) *world {
	g := fixture.NewNetwork(t.relays, "free").Genesis
	g.RatedItemsPerS, g.Shards, g.Seed = t.rating, t.shards, seed
	w := &world{trial: t, design: d, genesis: g, random: rand.New(rand.NewPCG(seed, 1)), mail: map[int][]letter{}}
	w.record = newRecord(t.ticks * steps)
	w.build()
	for w.step = range t.ticks * steps {
		w.deliver()
		w.turn()
		w.offer()
	}
	return w
}

func (w *world) now() float64  { return float64(w.step) / steps }
func (w *world) row() set.Tick { return fixture.Tick + set.Tick(w.step/steps) }

func (w *world) build() {
	w.relays = make([]*relay, w.trial.relays)
	for shard := range w.genesis.ShardCount() {
		size := w.genesis.ShardSize(shard)
		mesh, count := w.rings(size), size
		if w.design.shared && w.trial.relays > 300 {
			count = max(3, 12/w.genesis.ShardCount())
		}
		var views []*view
		for origin := range size {
			seat := genesis.Seat{Shard: shard, Origin: origin}
			index := w.genesis.RelayAt(seat)
			if origin < count {
				views = append(views, w.newView(shard, index, distances(mesh, origin)))
			}
			r := &relay{Seat: seat, view: views[origin%count]}
			r.gate, w.relays[index] = r.view.gate(origin), r
		}
		for origin, v := range views { // a ledger takes its last gate's origin for its own
			w.relays[v.home].gate = v.gate(origin)
		}
		w.views = append(w.views, append(views, w.newView(shard, -1, distances(mesh, w.random.Perm(size)[:min(7, size)]...))))
	}
}

func (w *world) newView(shard, home int, hops []int) *view {
	v := &view{home: home, shard: shard, hops: hops, deferred: make([][]*set.Segment, len(hops))}
	v.pending, v.bytes = make([]int, w.ticks), make([]int, w.ticks)
	v.ledger = w.design.open(w, v)
	for row := fixture.Tick - 8; row < fixture.Tick && w.design.idles; row++ { // nodes run for a while before the load starts
		v.tick(row)
	}
	if home >= 0 {
		v.phase = w.random.IntN(steps)
	}
	return v
}

// rings returns whom each relay takes proofs from: both ways in one mesh, one way in shards.
func (w *world) rings(size int) [][]int {
	inputs := make([][]int, size)
	for range genesis.Rings {
		order := w.random.Perm(size)
		for i, r := range order {
			next := order[(i+1)%size]
			if inputs[r] = append(inputs[r], next); w.shards <= 1 {
				inputs[next] = append(inputs[next], r)
			}
		}
	}
	return inputs
}

func distances(inputs [][]int, from ...int) []int {
	hops, seen := make([]int, len(inputs)), make([]bool, len(inputs))
	for _, r := range from {
		seen[r] = true
	}
	for ; len(from) > 0; from = from[1:] {
		for _, r := range inputs[from[0]] {
			if !seen[r] {
				seen[r], hops[r], from = true, hops[from[0]]+1, append(from, r)
			}
		}
	}
	return hops
}

// publish sends a segment on its way. A hop takes 0.7 ticks, and the first a little less.
func (w *world) publish(from int, s *set.Segment) {
	w.sent = append(w.sent, s)
	for _, v := range w.views[w.relays[from].Shard] {
		hops := v.hops[s.Name().Origin]
		if v.home < 0 {
			hops++
		}
		at := w.now() + max(0.2, 0.7*float64(hops)-0.4+0.3*w.random.Float64())
		if v.home != from {
			at = w.heldUntil(from, v.home, at)
		}
		due := int(math.Ceil(at * steps))
		w.mail[due] = append(w.mail[due], letter{v, from, s})
	}
}

func (w *world) deliver() {
	for _, l := range w.mail[w.step] {
		origin := l.segment.Name().Origin
		if l.to.waits(origin) || !w.fetch(l.to, l.segment) {
			l.to.deferred[origin] = append(l.to.deferred[origin], l.segment)
			if w.hostile(l.from) == nil && !w.under(l.to.home, killed) {
				w.wronged++
			}
		}
	}
	delete(w.mail, w.step)
}

func (w *world) fetch(v *view, s *set.Segment) bool {
	carried := v.carry(s)
	if carried {
		v.pending[w.step/steps] += s.Len()
		v.bytes[w.step/steps] += len(s.Bodies())
	}
	return carried
}

// turn has the nodes tick whose phase it is.
func (w *world) turn() {
	for i, r := range w.relays {
		if dead := w.under(i, killed); r.stopped && !dead {
			w.restart(i)
		} else {
			r.stopped = dead
		}
	}
	for _, views := range w.views {
		for _, v := range views {
			if w.step%steps == v.phase && (w.design.shared && w.trial.relays > 300 || !w.under(v.home, killed, paused)) {
				w.tick(v)
			}
		}
	}
	if w.step%steps == 0 {
		w.design.share(w)
	}
	for i, r := range w.relays {
		if w.step%steps == r.view.phase && !w.under(i, killed, paused) {
			r.Tick()
			w.close(i, r)
		}
	}
}

func (w *world) tick(v *view) {
	for _, origin := range v.tick(w.row()) {
		if queue := v.deferred[origin]; len(queue) > 0 && w.fetch(v, queue[0]) {
			v.deferred[origin] = queue[1:]
		}
	}
	v.catchUp = false
}

// restart gives a relay a new gate, and shows its ledger the pool.
func (w *world) restart(index int) {
	r := w.relays[index]
	if v := r.view; v.home == index && !(w.design.shared && w.trial.relays > 300) {
		v.ledger, v.catchUp = w.design.open(w, v), true
		clear(v.deferred)
		v.tick(w.row() - 1)
		for _, s := range w.sent {
			if s.Name().Shard == r.Shard && s.Name().Tick < w.row()-1 {
				v.carry(s)
			}
		}
		v.tick(w.row() - 1)
	}
	r.gate, r.stopped, r.held = r.view.gate(r.Origin), false, nil
	r.Away(w.steady(0))
	r.Tick()
}

func (w *world) close(index int, r *relay) {
	name, demand := set.Name{Tick: w.row(), Shard: r.Shard, Origin: r.Origin}, uint16(0)
	if attack := w.hostile(index); attack != nil {
		for _, s := range attack(w, name) {
			w.injected[w.step] += s.Len()
			w.publish(index, s)
		}
	} else if r.items > 0 {
		demand = r.Declare()
		w.publish(index, fixture.Must(set.NewSegment(name, demand, r.bodies)))
	}
	r.bodies, r.items = nil, 0
}

func (w *world) steady(within float64) time.Duration {
	return time.Duration((w.now() + within/steps) * float64(w.genesis.Tick().Length()))
}

// offer draws a step's Poisson arrivals.
func (w *world) offer() {
	rates := w.rates(w.now())
	for i, r := range w.relays {
		if w.hostile(i) != nil {
			continue
		}
		w.borrow(i, r)
		w.release(i, r)
		mean := rates[i] / steps
		for at := w.random.ExpFloat64() / mean; at < 1; at += w.random.ExpFloat64() / mean {
			w.submit(i, r, w.steady(at))
		}
	}
}

// A submission is an item that has come to a relay that is running.
type submission struct {
	step   int
	repeat bool
}

// An item may wait so long for credit, which is so many steps.
const patienceSeconds, patience = 1.25, 5 * steps / 2

func (w *world) submit(index int, r *relay, now time.Duration) {
	w.offered[w.step]++
	if w.under(index, killed, paused, diskFull) {
		if w.under(index, diskFull) {
			r.Away(now)
		}
		return
	}
	if r.items >= w.genesis.SegmentCeiling() {
		return
	}
	s := submission{w.step, w.random.Float64() < w.repeats}
	lobby, waits := r.gate.(lobby)
	switch {
	case r.Open(now):
		w.accept(r, s)
	case waits && !lobby.Overloaded() && len(r.held) < 256:
		r.held = append(r.held, s)
	default:
		w.refuse(index, r, s)
	}
}

// roundTrip to a builder is 125 ms.
const roundTrip = steps / 4

func (w *world) builders() int { return max(2, w.trial.relays/100) }

// borrow takes the loan that has come, and asks for what still waits.
func (w *world) borrow(index int, r *relay) {
	gate, waits := r.gate.(lobby)
	if !waits || w.lenders == nil {
		return
	}
	due := &r.loans[w.step%roundTrip]
	gate.Borrow(*due)
	*due = 0
	wanted := min(len(r.held)-gate.Room(w.steady(0)), gate.Borrowable()) - int(sum(r.loans[:]))
	if wanted > 0 && !w.under(index, killed, paused, delayed, cutOff) {
		*due = w.lenders[index%len(w.lenders)].Lend(index, wanted)
	}
}

// release serves the items that wait, and refuses those whose time is up. The order is the relay's.
func (w *world) release(index int, r *relay) {
	for ; len(r.held) > 0 && !w.under(index, killed, paused); r.held = r.held[1:] {
		gate := r.gate.(lobby)
		room, last := gate.Room(w.steady(0)), len(r.held)-1
		if room > 0 && gate.Wary() && float64(len(r.held)) > gate.Allowance()*patienceSeconds {
			r.held = append([]submission{r.held[last]}, r.held[:last]...)
		}
		switch s := r.held[0]; {
		case room > 0 && r.items < w.genesis.SegmentCeiling():
			w.accept(r, s)
		case r.Overloaded() || w.step-s.step >= patience:
			w.refuse(index, r, s)
		default:
			return
		}
	}
}

func (w *world) accept(r *relay, s submission) {
	body := bodies[w.random.IntN(len(bodies))]
	r.Take()
	if r.bodies, r.items = append(r.bodies, body...), r.items+1; !s.repeat {
		w.accepted[w.step]++
	}
	if w.step-s.step > steps {
		w.slow++
	}
}

func (w *world) refuse(index int, r *relay, s submission) {
	if !w.disturbed(index, span{float64(s.step) / steps, w.now()}) {
		if w.refused[s.step]++; r.Overloaded() {
			w.overRating[s.step]++
		}
	}
}

// bodies are of every size that the lab sends: uniform, with a mean of 300 bytes.
var bodies = func() (all []item.Body) {
	for payload := range 2*(300-item.HeaderSize) + 1 {
		all = append(all, body(payload))
	}
	return all
}()

func body(payload int) item.Body {
	return fixture.Must(item.Item{Kind: item.Transaction, Expiry: fixture.Now, Payload: make([]byte, payload)}.Encode())
}
