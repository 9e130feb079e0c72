package mesh

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// behindAfter is the stall after which a node's view is too old to act on.
	behindAfter = 4 * set.TickLength
	// A node has caught up when it holds what half its peers hold. After
	// catchUpPatience one peer will do, so that liars can't keep it waiting.
	catchUpPatience = 6 * set.TickLength
)

// catchUp is the state of a node that has started, stalled or been cut off.
type catchUp struct {
	behind bool
	since  time.Duration
}

func (m *Mesh) fallBehind() {
	m.catching = catchUp{behind: true, since: m.now.Steady}
	m.forgetGoals()
}

func (m *Mesh) forgetGoals() {
	for _, l := range m.links {
		l.goal = nil
	}
}

// resume follows a stall. The peers were not to blame for the quiet.
func (m *Mesh) resume(gap time.Duration) {
	for _, l := range m.links {
		l.heardAt += gap
		l.trial = trial{}
		for _, p := range l.pending {
			p.sentAt, p.deadline = p.sentAt+gap, p.deadline+gap
		}
	}
	if gap > behindAfter {
		m.fallBehind()
	}
}

// NotReady says why the node should not accept or seal, or returns "".
func (m *Mesh) NotReady() string {
	switch {
	case m.follower.NotReady() != "":
		return m.follower.NotReady()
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

func (m *Mesh) hasPeer() bool {
	for _, l := range m.links {
		if l.beat != nil && m.health(l) != overlay.Silent {
			return true
		}
	}
	return false
}

func (m *Mesh) checkCaughtUp() {
	if !m.hasPeer() {
		m.fallBehind()
	}
	if !m.catching.behind {
		return
	}
	since := m.clock.At(m.catching.since)
	sources, level := 0, 0
	for _, l := range m.links {
		if m.shape.Share(l.peer, m.cfg.Self) > 0 && m.health(l) != overlay.Silent {
			sources++
			if m.levelWith(l, since) {
				level++
			}
		}
	}
	onlyRelay := m.pool.origins == 1 && m.isRelay(m.cfg.Self) // it has nobody to wait for
	if m.now.Steady-m.catching.since < catchUpPatience && !onlyRelay {
		m.catching.behind = level == 0 || 2*level < sources
	} else {
		m.catching.behind = level == 0 && sources > 0 // a relay may have only builders left
	}
	if !m.catching.behind {
		m.forgetGoals() // each holds a peer's prints for a whole pool
	}
}

// levelWith reports whether we have all that a peer held at some moment after since, and still holds.
func (m *Mesh) levelWith(l *link, since item.Time) bool {
	if l.goal == nil {
		if l.offersIn == 0 || l.beat == nil || l.beat.Time < since.Add(-set.TickLength) {
			return false
		}
		l.goal = l.latest()
	}
	for _, cr := range l.goal.rows {
		if pr := l.row(cr.Tick); pr != nil && m.current(cr.Tick) && !cr.origins.And(pr.origins).Within(m.pool.row(cr.Tick).known) {
			return false
		}
	}
	return true
}
