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
	m.reseat()
}

// Followered takes the result of a follower's task, and drops what a new notice
// settles. A verdict is for the role, and is returned.
func (m *Mesh) Followered(e follower.Checked) *chain.Verdict {
	outcome := m.follower.Checked(e)
	if outcome.Offence != nil {
		m.peers.Convict(outcome.Offender, outcome.Offence)
	}
	if outcome.Notice != nil {
		m.settle(outcome.Notice.Settlement)
	}
	m.reseat()
	return outcome.Verdict
}

// settle drops the segments of a finalized batch.
func (m *Mesh) settle(s *chain.Settlement) {
	var dropped []*set.Segment
	for _, row := range s.Rows() {
		dropped = append(dropped, m.pool.Settle(row.RowID, row.Origins, s.Settles)...)
	}
	m.drop(dropped)
}
