package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// behindAfter is the stall after which a node's view is too old to act on.
	behindAfter set.Ticks = 4
	// A node has caught up when it holds what half of its inputs hold. After catchUpPatience
	// one will do, and those that have had as long to prove something and haven't no longer
	// count. So liars can't keep it waiting, unless it knows that it has forgotten something.
	catchUpPatience set.Ticks = 6
	// soloAfter tells a relay whose shard has gone from one that loses all its peers at once, which it notices within a tick.
	soloAfter set.Ticks = 2
)

// catchUp is the state of a node that has started, stalled or been cut off.
type catchUp struct {
	behind bool
	since  time.Duration
	// A relay that was going on with builders alone knows no less when it has lost those too, and waits for no other relay.
	solo    bool
	relayAt time.Duration // when it last heard one, or was behind
}

func (m *Mesh) fallBehind() {
	was := m.catching.behind
	m.catching = catchUp{behind: true, since: m.now.Steady}
	m.fetcher.ForgetGoals()
	if !was {
		m.tickLedgers()
	}
}

// NotReady says why the node should not accept or seal, or returns "".
func (m *Mesh) NotReady() string {
	switch {
	case m.follower.NotReady() != "":
		return m.follower.NotReady()
	case m.unseated() != "":
		return m.unseated()
	case m.retrier.Err() != nil:
		return "its prover is failing: " + m.retrier.Err().Error()
	case !m.hasPeer():
		return "it has no live peer"
	case !m.clock.Confirmed():
		return "its peers have not confirmed its clock"
	case !m.clock.Trusted():
		return "its clock disagrees with most of its peers"
	case m.catching.behind:
		return "it is catching up"
	}
	return ""
}

func (m *Mesh) hasPeer() bool { return slices.ContainsFunc(m.peers.Linked(), (*peers.Peer).Heard) }

func (m *Mesh) checkCaughtUp() {
	switch c := &m.catching; {
	case !m.hasPeer():
		solo := c.solo
		m.fallBehind()
		c.solo = solo
	case c.behind:
		c.behind, c.relayAt = slices.ContainsFunc(m.carried, m.behindIn), m.now.Steady
	case slices.ContainsFunc(m.peers.Linked(), func(p *peers.Peer) bool { return p.IsRelay() && p.Heard() }):
		c.solo, c.relayAt = false, m.now.Steady
	default:
		c.solo = c.solo || m.now.Steady-c.relayAt >= m.cadence.Of(soloAfter)
	}
}

func (m *Mesh) behindIn(shard int) bool {
	inputs, level := m.levelInputs(shard)
	if inputs == 0 { // a builder then goes by the others
		for _, p := range m.builders() {
			if inputs++; m.backfill.Level(p, m.Time()) {
				level++
			}
		}
	}
	alone := m.isRelay() && (m.cfg.Genesis.ShardSize(shard) == 1 || m.catching.solo && inputs == 0)
	if m.now.Steady-m.catching.since < m.cadence.Of(catchUpPatience) && !alone {
		return level == 0 || 2*level < inputs
	}
	return level == 0 && inputs > 0
}

// levelInputs counts the inputs in a shard, and those of them of which we have
// all that they held at some moment since we fell behind.
func (m *Mesh) levelInputs(shard int) (inputs, level int) {
	since := m.clock.At(m.catching.since).Add(-m.cadence.Length())
	for _, p := range m.peers.Linked() {
		if !p.IsRelay() || m.shardOf(p.Node) != shard || !p.Subscribed || p.Beat != nil && !p.Heard() {
			continue
		}
		began := m.catching.since
		if !p.Flaps() { // a new link is no new chance
			began = max(began, p.SubscribedAt)
		}
		if m.now.Steady-began >= m.cadence.Of(catchUpPatience) && !m.fetcher.Trusted(p.Node) && !m.forgotten() {
			continue
		}
		if inputs++; p.Beat != nil && p.Beat.Time >= since && m.fetcher.Level(p.Node) {
			level++
		}
	}
	return inputs, level
}

// forgotten reports whether a relay's builder has had a segment of its own that it knows nothing of.
func (m *Mesh) forgotten() bool {
	return slices.ContainsFunc(m.Reports(), func(r Report) bool {
		seat := m.cfg.Genesis.Seat(m.cfg.Self)
		id := set.RowID{Tick: r.Reached, Shard: seat.Shard}
		return m.pool.Current(id) && !m.pool.Find(id).Known.Has(seat.Origin)
	})
}
