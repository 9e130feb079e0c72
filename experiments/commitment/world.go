package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	degree   = 8
	foldTime = 65 * time.Millisecond
	// A block takes the segments that are at least sealAge old, and its notice
	// sets out from one relay after consensus.
	sealAge   = 2500 * time.Millisecond
	consensus = time.Second
	// unreachable is the lag from a relay that is dead, or cut off by the dead.
	unreachable = time.Hour
)

// world is every segment of a scenario, and a timing model of who holds which
// when. Time 0 of the plan is tick 0. Links to the dead are not replaced, so a
// trial with faults stays in its worst moment.
type world struct {
	plan    *scenario.Plan
	sweep   set.Tick // see trial
	genesis *genesis.Genesis
	links   [][]genesis.Node // between live relays
	cells   [][]cell         // by tick, and then by origin

	relay genesis.Node // the one that is measured
	peers []genesis.Node
}

// cell is what an origin accepted in a tick: no segment, one, or two if it equivocates.
type cell struct {
	versions []*set.Segment
	ids      []item.ID // of all versions: a design without segments just holds both
}

func newWorld(plan *scenario.Plan, t trial) (*world, error) {
	relays := plan.Network.Relays
	w := &world{plan: plan, sweep: t.sweep, links: make([][]genesis.Node, relays), genesis: &genesis.Genesis{
		Seed: plan.Seed, RatedItemsPerS: plan.Network.RatedItemsPerS,
		Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, 1),
	}}
	layout := overlay.NewLayout(w.genesis)
	for n := range relays {
		if !w.absent(n) {
			w.links[n] = slices.DeleteFunc(layout.Peers(n), w.absent)
		}
	}
	for w.relay = max(0, t.relay); w.relay < relays; w.relay++ {
		if w.peers = w.links[w.relay]; len(w.peers) == degree {
			w.fill()
			return w, nil
		}
	}
	return nil, fmt.Errorf("no relay from %d on has %d live peers", t.relay, degree)
}

func (w *world) absent(n genesis.Node) bool {
	return w.plan.IsBuilder(n) || w.plan.Condition(n, 0).Killed
}

// fill closes the plan's sends into segments. The clients of a dead relay go to the next live one.
func (w *world) fill() {
	relays := w.plan.Network.Relays
	bodies := make([][][]byte, w.plan.End()/set.DefaultTick+2)
	for tick := range bodies {
		bodies[tick] = make([][]byte, relays)
	}
	for send := range w.plan.Sends() {
		origin := int(send.Relay)
		for w.absent(origin) {
			origin = (origin + 1) % relays
		}
		tick := w.lastTick(origin, send.At) + 1
		// Payloads are left out: no design looks at more than an item's ID and expiry.
		body := fixture.Must(item.Item{Kind: item.Transaction, Expiry: item.Time(0).Add(send.Expiry), Nonce: uint64(send.Item)}.Encode())
		bodies[tick][origin] = append(bodies[tick][origin], body...)
	}
	w.cells = make([][]cell, len(bodies))
	inParallel(len(bodies), func(tick int) {
		w.cells[tick] = make([]cell, relays)
		for origin, accepted := range bodies[tick] {
			w.cells[tick][origin] = w.newCell(set.Name{Tick: set.Tick(tick), Origin: origin}, accepted)
		}
	})
}

func (w *world) newCell(name set.Name, bodies []byte) (c cell) {
	if len(bodies) == 0 {
		return c
	}
	c.versions = []*set.Segment{fixture.Must(set.NewSegment(name, 0, bodies))}
	if w.plan.HostileAt(name.Origin, 0) {
		var others []byte
		for _, body := range c.versions[0].Items() {
			other := body.Decode()
			other.Fee++
			others = append(others, fixture.Must(other.Encode())...)
		}
		c.versions = append(c.versions, fixture.Must(set.NewSegment(name, 0, others)))
	}
	for _, s := range c.versions {
		c.ids = append(c.ids, s.IDs()...)
	}
	return c
}

func (w *world) count(s set.Set) (items int) {
	for segment := range s.Segments() {
		items += segment.Len()
	}
	return items
}

func (w *world) tickTime(n genesis.Node, tick set.Tick) time.Duration {
	return time.Duration(tick)*set.DefaultTick + overlay.Phase(w.genesis, n)
}

// lastTick is a node's last tick at or before a time, which may be up to an hour before 0.
func (w *world) lastTick(n genesis.Node, at time.Duration) set.Tick {
	return set.Tick((at-overlay.Phase(w.genesis, n)+time.Hour)/set.DefaultTick - time.Hour/set.DefaultTick)
}

// transit is the time from a relay's tick until a peer has its proof and has pulled its bodies.
func (w *world) transit(from, to genesis.Node) time.Duration {
	oneWay := w.plan.RoundTrip(from, to) / 2
	return oneWay + max(foldTime, 2*oneWay)
}

// lags gives the time from each origin's tick to the node's first tick that has
// that segment. Phases are fixed, so it is the same for every tick.
func (w *world) lags(node genesis.Node) []time.Duration {
	lags := slices.Repeat([]time.Duration{unreachable}, len(w.links))
	lags[node] = 0
	for queue := []genesis.Node{node}; len(queue) > 0; queue = queue[1:] {
		to := queue[0]
		for _, from := range w.links[to] {
			arrives := w.tickTime(to, 0)
			departs := w.tickTime(from, w.lastTick(from, arrives-w.transit(from, to)))
			if lag := lags[to] + arrives - departs; lag < lags[from] {
				lags[from], queue = lag, append(queue, from)
			}
		}
	}
	return lags
}

// A frame is one tick of the relay: the newest set that each peer has proven to it, and its own next.
type frame struct {
	peers []set.Set
	next  set.Set
}

func (w *world) frames(first set.Tick, count int) []frame {
	frames := make([]frame, count)
	for i := range frames {
		frames[i].peers = make([]set.Set, degree)
	}
	inParallel(degree, func(p int) {
		peer := w.peers[p]
		lags := w.lags(peer)
		for i := range frames {
			due := w.tickTime(w.relay, first+set.Tick(i)) - w.transit(peer, w.relay)
			frames[i].peers[p] = w.view(peer, lags, w.tickTime(peer, w.lastTick(peer, due)))
		}
	})
	var last set.Set
	lags := w.lags(w.relay)
	for i := range frames {
		// The first version of a cell keeps it, so the relay's own come first.
		segments, dropped := slices.Collect(last.Segments()), w.dropped(lags, w.tickTime(w.relay, first+set.Tick(i)))
		for _, view := range frames[i].peers {
			for s := range view.Segments() {
				if !last.Row(s.Name().Row()).Origins().Has(s.Name().Origin) {
					segments = append(segments, s)
				}
			}
		}
		last = fixture.Must(set.Of(slices.DeleteFunc(segments, dropped)...))
		frames[i].next = last
	}
	return frames
}

// view is a peer's set at one of its ticks. Which of two versions it has is a
// coin's toss: worse than in a real network, where neighbours tend to agree.
func (w *world) view(peer genesis.Node, lags []time.Duration, now time.Duration) set.Set {
	var segments []*set.Segment
	dropped := w.dropped(lags, now)
	for tick, row := range w.cells {
		coin := rand.NewPCG(uint64(peer), uint64(tick))
		for origin, c := range row {
			if toss := coin.Uint64(); len(c.versions) > 0 && w.tickTime(origin, set.Tick(tick))+lags[origin] <= now {
				segments = append(segments, c.versions[toss%uint64(len(c.versions))])
			}
		}
	}
	return fixture.Must(set.Of(slices.DeleteFunc(segments, dropped)...))
}

// dropped tells the segments that a node with these lags knows to be expired or included.
func (w *world) dropped(lags []time.Duration, now time.Duration) func(*set.Segment) bool {
	included := time.Duration(-1)
	if interval := w.plan.Network.BlockInterval.Duration; interval > 0 {
		included = (now - consensus - lags[len(lags)/2]).Truncate(interval) - sealAge
	}
	return func(s *set.Segment) bool {
		swept := item.Time(0).Add(now)
		if w.sweep > 0 { // rows take turns, by their age
			tick := set.DefaultCadence.At(swept)
			swept = set.DefaultCadence.Start(tick - (tick-s.Name().Tick)%w.sweep)
		}
		return s.Expiry() <= swept || w.tickTime(s.Name().Origin, s.Name().Tick) <= included
	}
}

// changes lists the IDs that are in next and not in last, and those that are in last and not in next.
func (w *world) changes(last, next set.Set) (added, removed []item.ID) {
	only := func(a, b set.Set) (ids []item.ID) {
		for _, row := range a.Rows() {
			for origin := range row.Origins().Minus(b.Row(row.ID()).Origins()).All() {
				ids = append(ids, w.cells[row.Tick()][origin].ids...)
			}
		}
		return ids
	}
	return only(next, last), only(last, next)
}

func inParallel(n int, work func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { work(i) })
	}
	all.Wait()
}
