// Package mesh is the part of the protocol that relays and builders share. It keeps
// the tick, and joins the parts, each of which states its own invariant:
//
//	peers     who is linked, and what each may do
//	fetch     what to ask of whom, and when it is proven
//	pool      what the node holds
//	credit    whose segments are carried now, and whose are deferred
//	fold      what goes into the node's own proof
//
// It takes in, and sends nothing on. What a node passes on, and to whom, is for its Role.
package mesh

import (
	"encoding/binary"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/clock"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/internal/mempool/fetch"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// wakesPerTick is how often timeouts are looked at, when no event does it sooner.
	wakesPerTick = 4
	// phaseSlack is how far ticks may stray from their phase.
	phaseSlack = 25 * time.Millisecond
	// stallAfter is the gap between steps that means this process was not running.
	stallAfter set.Ticks = 1
)

// Role is the relay or builder that a mesh works for. Its methods may call the mesh.
type Role interface {
	// Account must call TickLedgers. It comes before each tick's beats, and when the node falls behind.
	Account()
	// Tick is the moment to call Fold.
	Tick()
	// Wake comes a few times in a tick, and after any Tick.
	Wake()
	// ReviewClock weighs what the peers say of the time.
	ReviewClock(Opinions)
	// ClockSet reports that the time has been moved by over a tick, and that the pool is in step with it.
	ClockSet()
	// CaughtUp reports whether a node that was behind no longer is.
	CaughtUp() bool

	// Inputs is how many relays of a shard to take proofs from.
	Inputs() int
	// Wants reports whether some cells of a row are a reason to fetch and open a peer's version of it now.
	Wants(peer genesis.Node, id set.RowID, origins set.Bitmap) bool
	// Proven reports segments that have become live under a claim.
	Proven(fold.Claim, []*set.Segment)
	// Imported reports an export whose proof has verified, whether or not it had anything new.
	Imported(from genesis.Node, exported proof.Aggregate, late []wire.Cells)
	// Dropped reports segments that have ceased to be live.
	Dropped([]*set.Segment)
	// Vacated reports a cell that was live, and may now become so with another segment.
	Vacated(set.Name)
	// Folded reports that the last Fold is done, and is now the Aggregate.
	Folded()

	// Beat adds to a beat that is about to go out, and Heard acts on the one that a peer has just sent.
	Beat(*peers.Peer, *wire.Beat)
	Heard(*peers.Peer)
	// Receive sees every other message first, and reports whether it has dealt with it. An error is an offence.
	Receive(*peers.Peer, wire.Message) (bool, error)
	// Unlinked reports that a link has ended.
	Unlinked(*peers.Peer)
}

// Duty is what a role has its mesh do.
type Duty struct {
	Ledgers  []*credit.Ledger // by shard; nil for those that the node doesn't carry
	Places   int              // for links to relays, in each shard
	Vouching *vouch.Keys      // with the nodes of the other role
	FoldTime time.Duration    // that a fold of its aggregate may take
	// Finality starts the other side of the boundary.
	Finality func(core.Config, boundary.Mempool, boundary.Keys) boundary.Finality
}

// Mesh is one node's view of the network.
type Mesh struct {
	cfg     core.Config
	role    Role
	cadence set.Cadence
	shape   overlay.Shape // with every seat taken
	phase   time.Duration
	stride  time.Duration // see chain.Stride
	effects []core.Effect

	clock     clock.Clock
	peers     *peers.Table
	pool      *pool.Pool
	fetcher   *fetch.Fetcher
	folder    *fold.Folder
	finality  boundary.Finality
	keys      *vouch.Keys
	secrets   *vouch.Exchange
	retrier   core.Retrier
	seats     core.Reseated // as last acted on
	contested []set.Name    // see dropVoid
	settling  []settling
	shards

	now      core.Now
	started  bool
	tickAt   time.Duration // when the current tick was due
	wakeAt   time.Duration // when the timeouts are next looked at
	alarmAt  time.Duration // of the Wake that is asked for, which may be sooner
	provenAt time.Duration // when a fold's proof last went out
	beats    beats
	ticks    uint64
	skipped  uint64

	jumpedAt   uint64        // in ticks: since when the whole network's wall clocks have left the time, or 0
	regainedBy uint64        // in ticks, after the clock was set back
	wokeAt     time.Duration // by the steady clock: since when its own wall clock has been ahead of the time, or 0
	anchors    anchors

	behind      bool // it has started, stalled or been cut off, and has not caught up since
	behindSince time.Duration
	waited      time.Duration // before its start, until it has caught up
	graceEnds   time.Duration // until then it is not alone: links may be held up for as long, and be alive
	resumedAt   time.Duration // when its last stall ended
}

// New returns a mesh with no links. Its first event starts it.
func New(cfg core.Config, duty Duty, role Role) *Mesh {
	g, shape := cfg.Genesis, cfg.Shape
	if shape == nil {
		shape = overlay.NewLayout(g)
	}
	m := &Mesh{cfg: cfg, role: role, cadence: g.Tick(), stride: chain.Stride(g), shape: shape, phase: shape.Phase(cfg.Self), keys: duty.Vouching, pool: pool.New(g), shards: newShards(g, duty.Ledgers)}
	m.peers = peers.NewTable(g, shape, cfg.Self, m.Emit, m.unlinked)
	m.peers.Secret = int(binary.BigEndian.Uint16(cfg.Random[:]))
	m.fetcher = fetch.New(g, m.pool, len(m.carried), len(m.carried)*duty.Places, owner{m})
	m.folder = fold.New(m.pool, cfg.Profile, duty.FoldTime)
	m.finality = duty.Finality(cfg, side{m}, m.keys)
	m.secrets = vouch.NewExchange(cfg, m.keys, m.peers, m.Emit)
	m.peers.Reseat(m.seatedShape(), nil)
	m.countVacancies()
	return m
}

// Peers is the node's links.
func (m *Mesh) Peers() *peers.Table { return m.peers }

// Pool is what the node holds.
func (m *Mesh) Pool() *pool.Pool { return m.pool }

// Fetcher is the node's inbound side.
func (m *Mesh) Fetcher() *fetch.Fetcher { return m.fetcher }

// Folder has the node's aggregate, and its covers.
func (m *Mesh) Folder() *fold.Folder { return m.folder }

// Phase is how long after a tick's start some node does its tick's work.
func (m *Mesh) Phase(n genesis.Node) time.Duration { return m.shape.Phase(n) }

// Takes reports whether one relay takes another's proofs while all is well.
func (m *Mesh) Takes(relay, from genesis.Node) bool {
	rank, ok := m.shape.Rank(relay, from)
	return ok && rank.Detour == 0 && rank.Order < m.cfg.Genesis.Inputs()
}

// Advance moves the mesh to the present. Every step begins with it.
func (m *Mesh) Advance(now core.Now) {
	stalled, starting := now.Steady-m.now.Steady, !m.started
	if m.now = now; starting {
		m.started, m.waited, m.clock = true, m.cfg.Waited, clock.New(now)
		m.tickAt = now.Steady - m.pastPhase(now.Steady)
		m.provenAt = m.tickAt
	}
	m.noteWaking()
	if starting || stalled <= m.cadence.Of(stallAfter) {
		stalled = 0
	} else {
		m.resumedAt = now.Steady
	}
	m.peers.Advance(now.Steady, stalled)
	m.secrets.Advance(now.Steady)
	m.fetcher.Advance(now.Steady, m.Time(), stalled)
	m.pool.Advance(m.cadence.At(m.Time()))
	if starting || stalled > m.cadence.Of(behindAfter) {
		m.reseat()
		m.fallBehind()
	}
}

// pastPhase is how long after the node's phase, by its own time, a moment is.
func (m *Mesh) pastPhase(steady time.Duration) time.Duration {
	phased := m.clock.At(steady).Add(-m.phase)
	return phased.Sub(m.cadence.Start(m.cadence.At(phased)))
}

// keepPhase brings the ticks back in step after the clock has been corrected.
// It only ever lengthens a tick: a short one could put two proofs in one.
func (m *Mesh) keepPhase() {
	if past := m.pastPhase(m.tickAt); phaseSlack < past && past < m.cadence.Length()-phaseSlack {
		m.tickAt += min(m.cadence.Length()-past, 2*phaseSlack)
	}
}

// StartAt gives a mesh that has not started another phase than the layout's.
func (m *Mesh) StartAt(phase time.Duration) { m.phase = phase }

// Aim is for a role's Tick. It moves the node's phase a step towards another, by lengthening this tick. The step is too short for peers to miss a beat.
// It returns how much longer the step could have been.
func (m *Mesh) Aim(phase time.Duration) (spare time.Duration) {
	tick := m.cadence.Length()
	step := min((phase-m.phase+tick)%tick, tick/4)
	m.phase, m.tickAt = (m.phase+step)%tick, m.tickAt+step
	return tick/4 - step
}

// Handle takes any event that is not the role's own.
func (m *Mesh) Handle(event core.Event) {
	switch e := event.(type) {
	case core.Wake:
		if m.sendBeats(); m.now.Steady >= m.wakeAt {
			m.wake()
		}
		if m.alarmAt = m.wakeAt; len(m.beats.unsent) > 0 {
			m.alarmAt = min(m.wakeAt, m.beats.nextAt)
		}
		m.Emit(core.WakeAt{Steady: m.alarmAt})
	case core.Connected:
		m.Connected(e.Peer, false)
	case core.DialFailed:
		m.peers.DialFailed(e.Peer)
		m.peers.Plan()
	case core.Disconnected:
		m.peers.Disconnected(e)
		m.replan()
	case core.Received:
		m.receive(e)
	case fetch.Checked:
		m.fetcher.Checked(e)
	case fold.Folded:
		m.folded(e)
	case imported:
		m.imported(e)
	case vouch.Derived:
		m.keys.Derived(e)
	case vouch.Sealed, vouch.Opened:
		m.secrets.Handle(e)
	case core.ProverFailed:
		m.retrier.Failed(e)
	}
	m.Settle(settledInStep)
	m.pool.Sweep(settledInStep)
	for _, offence := range m.fetcher.Offences() {
		if !offence.Doubtful {
			m.peers.Convict(offence.Peer, offence.Err)
		} else if p := m.peers.Find(offence.Peer); p != nil {
			m.peers.HangUp(p, offence.Err.Error())
		}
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
	if elapsed := m.now.Steady - m.tickAt; elapsed >= m.cadence.Length() {
		m.tickAt += elapsed.Truncate(m.cadence.Length())
		m.finality.Missed(uint64(elapsed/m.cadence.Length()) - 1)
		m.tick()
		m.keepPhase()
	} else {
		m.replan()
	}
	m.fetcher.Chase()
	m.secrets.Wake()
	m.role.Wake()
	m.checkCaughtUp()
	period := m.cadence.Length() / wakesPerTick
	m.wakeAt = m.tickAt + (m.now.Steady - m.tickAt).Truncate(period) + period
}

// WakeBy asks for a Wake at a time, unless one will come sooner. After any Wake it must be asked again.
func (m *Mesh) WakeBy(at time.Duration) {
	if at < m.alarmAt {
		m.alarmAt = at
		m.Emit(core.WakeAt{Steady: at})
	}
}

// Snooze puts off a Wake that has come, in place of handling it.
func (m *Mesh) Snooze(until time.Duration) {
	m.alarmAt = until
	m.Emit(core.WakeAt{Steady: until})
}

// AlarmAt is when the next Wake is due.
func (m *Mesh) AlarmAt() time.Duration { return m.alarmAt }

func (m *Mesh) tick() {
	m.ticks++
	m.reviewClock()
	m.reseat()
	m.vacate()
	if task, stale := m.keys.Refresh(m.Roster(), m.seats.Epoch); stale {
		m.Emit(task)
	}
	m.secrets.Tick()
	m.pool.Tick()
	m.drop(m.pool.Expire(m.Time(), m.clock.Trusted()))
	m.fetcher.Tick()
	m.folder.Tick()
	m.role.Account()
	m.finality.BeforeBeats()
	m.tickLinks()
	m.finality.AfterBeats(max(m.Time(), m.now.Wall)) // peers can't prolong its trust by setting its clock back
	if m.retrier.Tick(m.Emit); m.retrier.Err() != nil {
		m.folder.Retried(m.now.Steady)
	}
	m.role.Tick()
}

func (m *Mesh) drop(segments []*set.Segment) {
	if len(segments) > 0 {
		m.role.Dropped(segments)
	}
}

// Now is the reading of the clocks that began this step.
func (m *Mesh) Now() core.Now { return m.now }

// Steady is the steady clock, at this step.
func (m *Mesh) Steady() time.Duration { return m.now.Steady }

// Time is the node's time, at this step.
func (m *Mesh) Time() item.Time { return m.clock.At(m.now.Steady) }

// Clock says how far Time can be trusted.
func (m *Mesh) Clock() *clock.Clock { return &m.clock }

// Row is the tick in which the node's current tick began.
func (m *Mesh) Row() set.Tick { return m.cadence.At(m.clock.At(m.tickAt)) }

// Ticks counts the node's ticks since it started.
func (m *Mesh) Ticks() uint64 { return m.ticks }

// UntilTick is the time left before the next tick.
func (m *Mesh) UntilTick() time.Duration { return m.tickAt + m.cadence.Length() - m.now.Steady }

// Pending counts the items in live segments.
func (m *Mesh) Pending() int { return m.pool.Total().Items }

// Live returns the live segment with a name, or nil.
func (m *Mesh) Live(name set.Name) *set.Segment { return m.pool.Live(name) }

// Page lists live segments in order from after a name, until they hold at least limit items.
func (m *Mesh) Page(after set.Name, limit int) []*set.Segment { return m.pool.Page(after, limit) }

// Status fills in all that the mesh knows. notReady is the role's verdict.
func (m *Mesh) Status(notReady string) core.Status {
	total, links := m.pool.Total(), m.peers.Linked()
	s := core.Status{
		Network: m.cfg.Network, Ready: notReady == "", NotReady: notReady,
		Clock: m.clock.String(), Time: m.Time(), Height: m.finality.Tip().Height(), Roster: m.Roster().Number(), Rating: m.Rated().RatedItemsPerS,
		Items: total.Items, Segments: total.Segments, Bytes: total.Bytes,
		Ticks: m.ticks, Skipped: m.skipped, LatePulls: m.fetcher.LatePulls(), Links: make([]core.LinkStatus, len(links)),
	}
	s.Bans = m.peers.Bans(s.Time)
	for i, p := range links {
		s.Links[i] = core.LinkStatus{Peer: p.Node, State: p.Health().String(), Use: use(p), ProofsIn: p.ProofsIn, ProofsOut: p.ProofsOut}
	}
	return s
}

func use(p *peers.Peer) string {
	switch {
	case !p.IsRelay():
		return "builder"
	case p.Subscribed:
		return "input"
	}
	return "standby"
}
