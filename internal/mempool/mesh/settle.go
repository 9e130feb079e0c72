package mesh

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// settleAgain goes through every notice that is kept.
func (m *Mesh) settleAgain() {
	for _, n := range m.finality.AllKept() {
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
// It reports whether any may be left.
func (m *Mesh) Settle(cells int) (more bool) {
	var dropped []*set.Segment
	for cells > 0 && len(m.settling) > 0 {
		s := &m.settling[0]
		if len(s.rows) == 0 {
			m.settling = slices.Delete(m.settling, 0, 1)
			continue
		}
		dropped = append(dropped, m.pool.Settle(s.rows[0].RowID, s.rows[0].Taken(), s.Settles)...)
		cells, s.rows = cells-s.rows[0].Origins.Len(), s.rows[1:]
	}
	m.drop(dropped)
	return len(m.settling) > 0
}
