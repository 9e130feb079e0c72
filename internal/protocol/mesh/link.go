package mesh

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/clock"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// silentAfter is two missed beats. A substitute is dialled then, but the
	// link is kept until deadAfter, when a new connection would beat TCP's backoff.
	silentAfter = set.TickLength * 12 / 5
	deadAfter   = 6 * set.TickLength
	// A link that lagged before it fell silent has seconds of old messages ahead of any
	// new one. A node with fewLinks has no way round it, and starts afresh at once.
	fewLinks = 4

	// uselessStrikes is how many times a peer may let a pull down before it is
	// replaced. One strike is forgiven every forgiveTicks.
	uselessStrikes = 6
	forgiveTicks   = 20
)

// link is a connection to one peer. Data flows out if this node is a relay, and in if the peer is.
type link struct {
	peer   genesis.Node
	closed bool
	since  time.Duration
	need   wire.Need // the peer's, if it is a builder

	heardAt time.Duration
	beat    *wire.Beat // the latest, or nil
	beatAt  time.Duration
	opinion *clock.Opinion
	lagging bool // by that beat, the peer does not hear us, or a round trip takes over silentAfter

	beats, offers, pulls, repeats allowance
	proofsIn, proofsOut           uint64

	trial     trial
	newsAt    time.Duration // when it last proved a young segment
	condemned bool          // it is poor, and its turn to be replaced has come
	idle      bool
	strikes   int
	struckAt  uint64
	slowUntil uint64

	inbound
	outbound
}

// allowance is a token bucket that starts full. Bursts are generous, because a
// peer's messages bunch up whenever either end or the path between them stalls.
type allowance struct {
	spent float64
	at    time.Duration
}

func (a *allowance) spend(now time.Duration, n int, perTick, burst float64) bool {
	a.spent = max(0, a.spent-perTick*float64(now-a.at)/float64(set.TickLength)) + float64(n)
	a.at = now
	return a.spent <= burst
}

var errTooOften = errors.New("sent more often than the protocol allows")

func (m *Mesh) searchLinks(peer genesis.Node) (int, bool) {
	return slices.BinarySearchFunc(m.links, peer, func(l *link, peer genesis.Node) int { return l.peer - peer })
}

func (m *Mesh) link(peer genesis.Node) *link {
	if i, found := m.searchLinks(peer); found {
		return m.links[i]
	}
	return nil
}

func (m *Mesh) connected(peer genesis.Node, need wire.Need) {
	if loser, full := m.overlay.Admit(m.now.Steady, peer, need, m.overlayLinks()); full {
		m.hangUp(loser, "no room for this link")
		if loser == peer {
			return
		}
	}
	l := &link{peer: peer, since: m.now.Steady, need: need, heardAt: m.now.Steady}
	var salt set.Salt
	_, _ = m.random.Read(salt[:]) // never fails
	l.sender = NewSender(salt)
	i, _ := m.searchLinks(peer)
	m.links = slices.Insert(m.links, i, l)
	m.beat(l)
}

func (m *Mesh) disconnected(e core.Disconnected) {
	if e.Malformed {
		m.overlay.Ban(e.Peer, m.now.Steady)
	}
	m.unlink(e.Peer)
	m.replan()
}

func (m *Mesh) hangUp(peer genesis.Node, reason string) {
	m.Emit(core.Hangup{Peer: peer, Reason: reason})
	m.unlink(peer)
}

// convict drops a peer that has done what no honest one could, however slow.
func (m *Mesh) convict(l *link, offence error) {
	m.Emit(core.Hangup{Peer: l.peer, Reason: offence.Error(), Guilty: true})
	m.overlay.Ban(l.peer, m.now.Steady)
	m.unlink(l.peer)
}

func (m *Mesh) unlink(peer genesis.Node) {
	m.overlay.Lost(peer)
	i, found := m.searchLinks(peer)
	if !found {
		return
	}
	l := m.links[i]
	// A copy, because callers may be ranging over the links.
	m.links = slices.Concat(m.links[:i], m.links[i+1:])
	m.abandon(l)
	m.follower.Forget(peer)
}

func (m *Mesh) send(l *link, message wire.Message) {
	m.Emit(core.Send{Peer: l.peer, Message: message})
}

func (m *Mesh) receive(l *link, message wire.Message) {
	l.heardAt = m.now.Steady
	var offence error
	switch message := message.(type) {
	case *wire.Beat:
		offence = m.onBeat(l, message)
	case *wire.Offer:
		offence = m.onOffer(l, message)
	case *wire.Proof:
		offence = m.onProof(l, message)
	case *wire.Pull:
		offence = m.onPull(l, message)
	case *wire.Segments:
		offence = m.onSegments(l, message)
	default:
		offence = m.follower.Receive(l.peer, message)
	}
	if offence != nil {
		m.convict(l, fmt.Errorf("%T: %w", message, offence))
		m.pullAll()
	}
}

func (m *Mesh) beat(l *link) {
	b := &wire.Beat{Time: m.Time(), Offers: l.offersIn, Wanted: m.overlay.Wants(l.peer), Height: m.follower.Tip().Height()}
	b.Need, b.Spare, b.Busy = m.feeding.need, m.feeding.spare && l != m.feeding.mainstay, m.busy()
	if l.beat != nil {
		b.Echo, b.Held = l.beat.Time, m.now.Steady-l.beatAt
	}
	m.send(l, b)
}

func (m *Mesh) onBeat(l *link, b *wire.Beat) error {
	if !l.beats.spend(m.now.Steady, 1, 2, 256) {
		return errTooOften
	}
	first := l.beat == nil
	l.beat, l.beatAt, l.need = b, m.now.Steady, b.Need
	m.follower.Heard(l.peer, b.Height)
	l.lagging = b.Held > silentAfter || b.Echo != 0 && b.Echo < m.Time().Add(-b.Held).Add(-silentAfter)
	if opinion, ok := m.clock.Hear(b, m.now.Steady); ok {
		l.opinion = &opinion
	}
	if first {
		m.beat(l) // at once, so that the peer can confirm its clock
		m.welcome(l)
	}
	return nil
}

func (m *Mesh) reviewClock() {
	var opinions []clock.Opinion
	for _, l := range m.links {
		if l.opinion != nil && m.health(l) != overlay.Silent {
			opinions = append(opinions, *l.opinion)
		}
	}
	m.clock.Review(m.now, opinions)
}

func (m *Mesh) health(l *link) overlay.Health {
	switch {
	case m.now.Steady-l.heardAt > silentAfter:
		return overlay.Silent
	case l.idle || l.strikes >= uselessStrikes:
		return overlay.Useless
	case l.beat == nil:
		return overlay.New
	}
	return overlay.Healthy
}

// review is a link's housekeeping, once a tick.
func (m *Mesh) review(l *link) {
	if quiet := m.now.Steady - l.heardAt; quiet > deadAfter || quiet > silentAfter && l.lagging && len(m.links) <= fewLinks {
		m.hangUp(l.peer, "silent")
		return
	}
	l.idle = l.trial.idle(int(float64(m.gained) * m.shape.Share(l.peer, m.cfg.Self)))
	if l.strikes > 0 && m.ticks-l.struckAt >= forgiveTicks {
		l.strikes, l.struckAt = l.strikes-1, m.ticks
	}
	m.reviewPulls(l)
	m.reviewUnproven(l)
	if e := l.recheck; e != nil {
		l.recheck = nil
		m.check(e.claim, e.young)
	}
}

// strike notes that a peer didn't deliver. That may not be its fault, so it is
// only asked last for a while: one tick, and twice as long each further time.
func (m *Mesh) strike(l *link) {
	if l.strikes == 0 || l.struckAt < m.ticks {
		l.strikes, l.struckAt = min(l.strikes+1, uselessStrikes), m.ticks
		l.slowUntil = m.ticks + 1<<(l.strikes-1)
	}
}

// slow reports whether others should be asked first. When most peers seem slow, it is we who are.
func (m *Mesh) slow(l *link) bool {
	if m.ticks >= l.slowUntil {
		return false
	}
	slow := 0
	for _, other := range m.links {
		if m.ticks < other.slowUntil {
			slow++
		}
	}
	return 2*slow <= len(m.links)
}

func (m *Mesh) overlayLinks() []overlay.Link {
	links := make([]overlay.Link, len(m.links))
	for i, l := range m.links {
		links[i] = overlay.Link{Peer: l.peer, Health: m.health(l), Wanted: true, Since: l.since, Need: l.need}
		if l.lagging { // its messages come steadily, but too late to count on
			links[i].Health = overlay.Silent
		}
		if l.beat != nil {
			links[i].Wanted, links[i].Spare = l.beat.Wanted, l.beat.Spare
		}
	}
	return links
}

func (m *Mesh) replan() {
	m.reviewFeeds()
	dial, hangUp := m.overlay.Plan(m.now.Steady, m.forbear(m.overlayLinks()))
	for _, peer := range hangUp {
		m.hangUp(peer, "replaced")
	}
	for _, peer := range dial {
		m.Emit(core.Dial{Peer: peer, Need: m.feeding.need})
	}
}
