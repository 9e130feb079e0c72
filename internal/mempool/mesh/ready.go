package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// behindAfter is the stall after which a node's view is too old to act on.
	behindAfter set.Ticks = 4
	// A node has caught up when it holds what half of its inputs hold. After catchUpPatience
	// one will do, and those that have had as long to prove something and haven't no longer
	// count. That is unless it knows that it has forgotten something.
	catchUpPatience set.Ticks = 6
	// describedWithin is how long the largest set takes to describe on a new link.
	describedWithin set.Ticks = 10
	// A start is promised 10 s, however long the tick. So no input is waited for longer than mostPatience,
	// which is two of the longest, and after outwaitedAfter a node goes by its builders.
	mostPatience, outwaitedAfter = 2 * genesis.LongestTick, 8 * time.Second
)

// Leisure is how long a node may put off its start, while its machine's host takes some share of its time.
// What is left of its 10 s is about twice what a return usually takes, and more by what is stolen.
func Leisure(g *genesis.Genesis, stolen float64) time.Duration {
	const promised, needed = 10 * time.Second, set.Ticks(13)
	work := max(g.Tick().Of(needed), set.DefaultCadence.Of(needed))
	return time.Duration(max(0, float64(promised)-float64(work)/(1-stolen)))
}

func (m *Mesh) fallBehind() {
	was := m.behind
	m.behind, m.behindSince = true, m.now.Steady
	m.fetcher.ForgetGoals()
	if !was {
		m.role.Account()
	}
}

// FallBehind is for a role that knows that it has been missing what its peers hold.
func (m *Mesh) FallBehind() { m.fallBehind() }

// Behind reports whether the node is catching up, and when it last had to begin.
func (m *Mesh) Behind() (since time.Duration, behind bool) { return m.behindSince, m.behind }

// StalledSince reports whether the node has stalled since some time, and so may not have heard what it was told.
func (m *Mesh) StalledSince(at time.Duration) bool { return m.resumedAt > at }

// Two of the reasons that NotReady gives. CatchingUp is the last.
const (
	Alone      = "it has no live peer"
	CatchingUp = "it is catching up"
)

// NotReady says why the node should not accept or seal, or returns "".
func (m *Mesh) NotReady() string {
	switch {
	case m.finality.NotReady() != "":
		return m.finality.NotReady()
	case m.unseated() != "":
		return m.unseated()
	case m.retrier.Err() != nil:
		return "its prover is failing: " + m.retrier.Err().Error()
	case m.alone():
		return Alone
	case !m.clock.Confirmed():
		return "its peers have not confirmed its clock"
	case !m.clock.Trusted():
		return "its clock disagrees with most of its peers"
	case m.behind:
		return CatchingUp
	}
	return ""
}

// HasPeer reports whether the node hears anybody.
func (m *Mesh) HasPeer() bool { return slices.ContainsFunc(m.peers.Linked(), (*peers.Peer).Heard) }

// EndGrace has a node that hears nobody be alone at once, and not only when its links are dead.
func (m *Mesh) EndGrace() { m.graceEnds = 0 }

func (m *Mesh) alone() bool { return !m.HasPeer() && m.now.Steady >= m.graceEnds }

func (m *Mesh) checkCaughtUp() {
	if m.alone() {
		m.fallBehind()
	} else if m.behind && m.HasPeer() {
		if m.behind = !m.role.CaughtUp(); !m.behind {
			m.waited = 0
		}
	}
}

// Tally counts the peers that a node is catching up with, and those of them of which
// it has all that they held at some moment since it fell behind.
type Tally struct{ Peers, Level int }

// Add counts one more.
func (t *Tally) Add(level bool) {
	if t.Peers++; level {
		t.Level++
	}
}

// Enough reports whether a tally shows the node to have caught up.
func (m *Mesh) Enough(t Tally) bool {
	if m.now.Steady-m.behindSince < min(m.cadence.Of(catchUpPatience), mostPatience) {
		return t.Level > 0 && 2*t.Level >= t.Peers
	}
	return t.Level > 0 || t.Peers == 0
}

// Outwaited reports whether a node has waited for its inputs as long as it may. Hostile ones have many ways to
// look as if they were about to bring something, so by then its role must have another way to tell.
func (m *Mesh) Outwaited() bool { return m.waited+m.now.Steady-m.behindSince >= outwaitedAfter }

// HeardSinceBehind reports whether what a peer last said is from after the node fell behind.
func (m *Mesh) HeardSinceBehind(p *peers.Peer) bool {
	return p.Beat != nil && p.Beat.Time >= m.clock.At(m.behindSince).Add(-m.cadence.Length())
}

// TallyInputs is of the inputs in a shard. One that has had its time to prove something and hasn't is left out, unless the node insists.
func (m *Mesh) TallyInputs(shard int, insist bool) (t Tally) {
	for _, p := range m.peers.Linked() {
		if !p.Subscribed || m.cfg.Genesis.Seat(p.Node).Shard != shard || p.Beat != nil && !p.Heard() {
			continue
		}
		began, patience := m.behindSince, catchUpPatience
		if !p.Flaps() { // a new link is no new chance
			began = max(began, p.SubscribedAt)
		}
		if m.fetcher.Describing(p.Node) {
			patience = describedWithin
		}
		if m.now.Steady-began < min(m.cadence.Of(patience), mostPatience) || m.fetcher.Trusted(p.Node) || insist {
			t.Add(m.HeardSinceBehind(p) && m.fetcher.Level(p.Node))
		}
	}
	return t
}
