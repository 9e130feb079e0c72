// Package mesh is the part of the protocol that relays and builders share:
// keeping links, pulling segments, checking peers' proofs, and folding them.
//
// A peer's segment passes through these stages, each in its own file:
//
//	offered  an offer adds its name and print to the peer's claim   claim.go
//	held     its bodies have come, pushed or pulled, from one peer   pull.go
//	live     a verified claim was opened down to it                  cover.go
//	folded   it is under this node's own aggregate                   fold.go
//	offered  on, if this node is a relay                             send.go
//	dropped  by this node's own clock, or on a finalized inclusion   pool.go, settle.go
//
// Two invariants hold throughout. A live segment is always under a verified
// proof that the node keeps: its own aggregate, or else a cover. And nothing
// that a peer says is believed, passed on or dropped before that point.
package mesh

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/clock"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A row is of interest from futureTicks before its time until nothing in it can be alive.
	futureTicks  = 2
	horizonTicks = set.Tick(item.MaxLifetime/set.TickLength) + 4

	// wakesPerTick is how often timeouts are looked at, when no event does it sooner.
	wakesPerTick = 4
	// phaseSlack is how far ticks may stray from their phase.
	phaseSlack = 25 * time.Millisecond
	// stallAfter is the gap between steps that means this process was not running.
	stallAfter = set.TickLength
)

// Role is the relay or builder that a mesh works for. Its methods may call the mesh.
type Role interface {
	// Tick is the moment to call Fold.
	Tick()
	// Proven reports segments that have become live.
	Proven([]*set.Segment)
	// Dropped reports segments that have ceased to be live.
	Dropped([]*set.Segment)
	// Folded reports that the last Fold is done, and is now the Aggregate.
	Folded()
	// Sheds reports whether to do without a segment that is on offer.
	Sheds(set.Name) bool
}

// Mesh is one node's view of the network.
type Mesh struct {
	cfg      core.Config
	role     Role
	random   *rand.ChaCha8
	shape    overlay.Shape
	overlay  *overlay.Overlay
	clock    clock.Clock
	follower *follower.Follower
	retrier  core.Retrier
	effects  []core.Effect

	now       core.Now
	started   bool
	tickAt    time.Duration // when the current tick was due
	ticks     uint64
	catching  catchUp
	condemnAt uint64 // the tick from which another poor link may be replaced
	feeding   feeding

	links  []*link // by rising peer
	pool   pool
	covers []*claim // oldest first
	gained int      // young segments that have become live, ever
	late   uint64

	folder
	publisher
}

// New returns a mesh with no links. Its first event starts it.
func New(cfg core.Config, role Role) *Mesh {
	shape := cfg.Shape
	if shape == nil {
		shape = overlay.NewLayout(cfg.Genesis)
	}
	m := &Mesh{
		cfg:     cfg,
		role:    role,
		random:  rand.NewChaCha8(cfg.Random),
		shape:   shape,
		overlay: overlay.Start(cfg.Genesis, shape, cfg.Self),
		pool:    pool{origins: len(cfg.Genesis.Relays)},
		folder:  folder{slowdown: 1},
	}
	m.follower = follower.New(cfg, m.Emit)
	return m
}

// Advance moves the mesh to the present. Every step begins with it.
func (m *Mesh) Advance(now core.Now) {
	gap := now.Steady - m.now.Steady
	m.now = now
	switch {
	case !m.started:
		m.start()
	case gap > stallAfter:
		m.resume(gap)
	}
}

func (m *Mesh) start() {
	m.started = true
	m.clock = clock.New(m.now)
	m.tickAt = m.now.Steady - m.pastPhase(m.now.Steady)
	m.sentAt = m.tickAt
	m.fallBehind()
}

// pastPhase is how long after the node's phase, by its own time, a moment is.
func (m *Mesh) pastPhase(steady time.Duration) time.Duration {
	phased := m.clock.At(steady).Add(-m.shape.Phase(m.cfg.Self))
	return phased.Sub(set.TickAt(phased).Start())
}

// keepPhase brings the ticks back in step after the clock has been corrected.
// It only ever lengthens a tick: a short one could put two proofs in one.
func (m *Mesh) keepPhase() {
	if past := m.pastPhase(m.tickAt); phaseSlack < past && past < set.TickLength-phaseSlack {
		m.tickAt += min(set.TickLength-past, 2*phaseSlack)
	}
}

// Handle takes any event that is not the role's own.
func (m *Mesh) Handle(event core.Event) {
	switch e := event.(type) {
	case core.Wake:
		m.wake()
	case core.Connected:
		m.connected(e.Peer, e.Need)
	case core.DialFailed:
		m.overlay.Lost(e.Peer)
		m.replan()
	case core.Disconnected:
		m.disconnected(e)
	case core.Received:
		if l := m.link(e.Peer); l != nil {
			m.receive(l, e.Message)
		}
	case checked:
		m.checked(e)
	case folded:
		m.folded(e)
	case core.ProverFailed:
		m.retrier.Failed(e)
	}
}

// Emit adds an effect to the current step.
func (m *Mesh) Emit(effect core.Effect) { m.effects = append(m.effects, effect) }

// Effects ends a step.
func (m *Mesh) Effects() []core.Effect {
	effects := m.effects
	clear(effects[len(effects):cap(effects)]) // or old effects would pin their proofs
	m.effects = effects[:0]
	return effects
}

// wake does a tick's work if one is due. Ticks that were missed are not made up for.
func (m *Mesh) wake() {
	m.chasePulls()
	if elapsed := m.now.Steady - m.tickAt; elapsed >= set.TickLength {
		m.tickAt += elapsed.Truncate(set.TickLength)
		m.tick()
		m.keepPhase()
	} else {
		m.replan()
	}
	m.checkCaughtUp()
	const period = set.TickLength / wakesPerTick
	m.Emit(core.WakeAt{Steady: m.tickAt + (m.now.Steady - m.tickAt).Truncate(period) + period})
}

func (m *Mesh) tick() {
	m.ticks++
	m.servedBytes -= m.servedBytes / servedMemory
	m.reviewClock()
	m.expire()
	m.pool.sweep(m.ticks)
	m.pool.padding.expire(m.Row())
	for _, l := range m.links {
		m.review(l)
	}
	m.replan()
	for _, l := range m.links {
		m.beat(l)
	}
	m.pullAll()
	m.follower.Tick()
	m.retrier.Tick(m.Emit)
	m.role.Tick()
}

// expire drops nothing by a clock that is in doubt. But whatever the clock says,
// it drops the oldest rows before there are more than a peer would allow.
func (m *Mesh) expire() {
	now, oldest := item.Time(math.MinInt64), set.Tick(math.MinInt64)
	if m.clock.Trusted() {
		now, oldest = m.Time(), m.Row()-horizonTicks
	}
	if excess := len(m.pool.rows) - (wire.MaxRows - 2*futureTicks); excess > 0 {
		oldest = max(oldest, m.pool.rows[excess].tick)
	}
	m.drop(m.pool.expire(now, oldest))
}

func (m *Mesh) drop(segments []*set.Segment) {
	if len(segments) > 0 {
		m.pool.linger(segments, m.ticks)
		m.role.Dropped(segments)
	}
}

// Steady is the steady clock, at this step.
func (m *Mesh) Steady() time.Duration { return m.now.Steady }

// Time is the node's time, at this step.
func (m *Mesh) Time() item.Time { return m.clock.At(m.now.Steady) }

// Clock says how far Time can be trusted.
func (m *Mesh) Clock() *clock.Clock { return &m.clock }

// Row is the tick in which the node's current tick began.
func (m *Mesh) Row() set.Tick { return set.TickAt(m.clock.At(m.tickAt)) }

// Ticks counts the node's ticks since it started.
func (m *Mesh) Ticks() uint64 { return m.ticks }

// UntilTick is the time left before the next tick.
func (m *Mesh) UntilTick() time.Duration { return m.tickAt + set.TickLength - m.now.Steady }

// current reports whether a row is neither too old to matter nor from the future.
func (m *Mesh) current(t set.Tick) bool {
	now := set.TickAt(m.Time())
	return now-horizonTicks <= t && t <= now+futureTicks
}

// Pending counts the items in live segments.
func (m *Mesh) Pending() int { return m.pool.items }

// Live returns the live segment with a name, or nil.
func (m *Mesh) Live(name set.Name) *set.Segment {
	if r := m.pool.find(name.Tick); r != nil && r.live.Has(name.Origin) {
		return r.cells[name.Origin]
	}
	return nil
}

// Page lists live segments in order from after a name, until they hold at least limit items.
func (m *Mesh) Page(after set.Name, limit int) (page []*set.Segment) {
	first, _ := m.pool.search(after.Tick)
	for _, r := range m.pool.rows[first:] {
		for origin := range r.live.All() {
			if s := r.cells[origin]; s.Name().Compare(after) > 0 {
				page = append(page, s)
				if limit -= s.Len(); limit <= 0 {
					return page
				}
			}
		}
	}
	return page
}

// Aggregate is the node's own latest. Its proof is nil before the first fold.
func (m *Mesh) Aggregate() proof.Aggregate { return m.aggregate }

// Status fills in all that the mesh knows. notReady is the role's verdict.
func (m *Mesh) Status(notReady string) core.Status {
	s := core.Status{
		Role: "relay", Index: m.cfg.Self, Network: m.cfg.Network, Ready: notReady == "", NotReady: notReady,
		Clock: m.clock.String(), Time: m.Time(), Height: m.follower.Tip().Height(),
		Items: m.pool.items, Segments: m.pool.segments, Bytes: m.pool.bytes,
		Ticks: m.ticks, Skipped: m.skipped, LatePulls: m.late, Links: make([]core.LinkStatus, len(m.links)),
	}
	if !m.isRelay(m.cfg.Self) {
		s.Role, s.Index = "builder", m.cfg.Self-m.pool.origins
	}
	for i, l := range m.links {
		s.Links[i] = core.LinkStatus{Peer: l.peer, State: m.health(l).String(), ProofsIn: l.proofsIn, ProofsOut: l.proofsOut}
	}
	return s
}

func (m *Mesh) isRelay(n genesis.Node) bool { return m.cfg.Genesis.IsRelay(n) }
