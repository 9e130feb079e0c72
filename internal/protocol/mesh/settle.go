package mesh

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/set"
)

// Follower is the node's link with the chain.
func (m *Mesh) Follower() *follower.Follower { return m.follower }

// Finalized takes a batch that this builder has from the chain itself.
func (m *Mesh) Finalized(e core.Finalized) {
	m.follower.Finalized(e)
	m.settle(e.Notice.Settlement)
}

// Followered takes the result of a follower's task, and drops what a new notice
// settles. A verdict is for the role, and is returned.
func (m *Mesh) Followered(e follower.Checked) *chain.Verdict {
	outcome := m.follower.Checked(e)
	if outcome.Offence != nil {
		m.convict(m.link(outcome.Offender), outcome.Offence)
		m.pullAll()
	}
	if outcome.Notice != nil {
		m.settle(outcome.Notice.Settlement)
	}
	return outcome.Verdict
}

// settle drops the segments of a finalized batch. Those that have not come yet
// are marked as dropped too, so that a slower peer cannot bring them. A live
// rival of a settled segment stays: its items were not in the batch.
func (m *Mesh) settle(s *chain.Settlement) {
	var dropped []*set.Segment
	for _, settled := range s.Rows() {
		if !m.current(settled.Tick) {
			continue
		}
		r := m.pool.row(settled.Tick)
		for origin := range settled.Origins.And(r.live).All() {
			if s.Settles(r.cells[origin]) {
				dropped = append(dropped, m.pool.drop(r, origin))
			}
		}
		r.known = r.known.Or(settled.Origins)
	}
	m.drop(dropped)
}
