package mesh

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// Follower is the node's link with the chain.
func (m *Mesh) Follower() *follower.Follower { return m.follower }

// Tally says which batches are witnessed.
func (m *Mesh) Tally() *witness.Tally { return m.tally }

// Finalized takes a batch that this builder has from the chain itself.
func (m *Mesh) Finalized(e core.Finalized) {
	m.follower.Finalized(e)
	m.anchor(e.Notice.Head)
	m.settle(e.Notice)
	m.reseat()
}

// Followered takes the result of a follower's task, and drops what a new notice
// settles. Verdicts and findings are for the role.
func (m *Mesh) Followered(e follower.Checked) follower.Outcome {
	outcome := m.follower.Checked(e)
	if outcome.Offence != nil {
		m.peers.Convict(outcome.Offender, outcome.Offence)
	}
	if outcome.Notice != nil {
		m.anchor(outcome.Notice.Head)
		m.settle(outcome.Notice)
	}
	m.reseat()
	return outcome
}

// settleAgain goes through every notice that is kept.
func (m *Mesh) settleAgain() {
	for _, n := range m.follower.AllKept() {
		m.settle(n)
	}
}

// settledInStep bounds the cells that one step drops. A block has nearly all that were pending.
const settledInStep = 4096

// settling is what is left to drop of a finalized batch.
type settling struct {
	*chain.Settlement
	rows []chain.SettledRow
}

// settle passes over a batch whose date has leapt, and has not come by this node's clock. It may have
// left out items that are alive, so its segments are carried again. The ledger knows which of their items are repeats.
func (m *Mesh) settle(n *chain.Notice) {
	if n.Head.Cleared() < n.Head.Date() && m.TooEarlyFor(n.Head.Date()) {
		return
	}
	m.settling = append(m.settling, settling{n.Settlement, n.Settlement.Rows()})
	m.Settle(settledInStep)
}

// Settle drops about so many more cells of the batches that are final. Each of its events does some, and a role may need all done.
func (m *Mesh) Settle(cells int) {
	var dropped []*set.Segment
	for cells > 0 && len(m.settling) > 0 {
		s := &m.settling[0]
		if len(s.rows) == 0 {
			m.settling = slices.Delete(m.settling, 0, 1)
			continue
		}
		dropped = append(dropped, m.pool.Settle(s.rows[0].RowID, s.rows[0].Origins.Minus(s.rows[0].Deferred), s.Settles)...)
		cells, s.rows = cells-s.rows[0].Origins.Len(), s.rows[1:]
	}
	m.drop(dropped)
}
