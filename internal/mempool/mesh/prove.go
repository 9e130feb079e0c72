package mesh

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// FoldTime is how long a fold of so many inputs is likely to take on this machine, as busy as it is.
func (m *Mesh) FoldTime(inputs int) time.Duration { return m.folder.Time(inputs) }

// InputBudget is how many inputs one tick's fold may have.
func (m *Mesh) InputBudget() int { return m.folder.Budget() }

// ShortOfCPU reports whether the last fold has missed its turn for want of a core.
func (m *Mesh) ShortOfCPU() bool { return m.folder.Overran(m.now.Steady) }

// FoldOverdue reports whether that fold is still running, so that nobody can tell when the next will be done.
func (m *Mesh) FoldOverdue() bool { return m.folder.Folding() && m.ShortOfCPU() }

// Aggregate is the node's own latest. Its proof is nil before the first fold.
func (m *Mesh) Aggregate() proof.Aggregate { return m.folder.Aggregate() }

// MayFold reports whether this tick has a fold. It has none if the last one ran
// into it. So folds never queue, and no two proofs go out in one tick.
func (m *Mesh) MayFold() bool {
	if m.folder.Folding() || m.provenAt > m.tickAt {
		m.skipped++
		return false
	}
	return true
}

// Fold starts this tick's fold. It returns the next aggregate, and whether that leaves out anything that the plan was for.
func (m *Mesh) Fold(plan fold.Plan) (next func() proof.Aggregate, leftOut bool) {
	plan.Cutoff, plan.Claims = m.Time(), m.Claims()
	next, task, leftOut := m.folder.Start(m.now.Steady, plan)
	if task != nil {
		m.Emit(*task)
	}
	return next, leftOut
}

// Prefold starts to join peers' proofs for the next Fold. The role must pass the outcome to the Folder.
func (m *Mesh) Prefold(plan fold.Plan) {
	plan.Cutoff, plan.Claims = m.Time(), m.Claims()
	if task := m.folder.Prefold(plan); task != nil {
		m.Emit(*task)
	}
}

func (m *Mesh) folded(e fold.Folded) {
	m.folder.Folded(m.now.Steady, e)
	m.provenAt = m.now.Steady
	m.role.Folded()
}

// Claims lists the inputs' verified aggregates that are kept.
func (m *Mesh) Claims() (claims []fold.Claim) {
	for _, c := range m.fetcher.Claims() {
		claims = append(claims, c)
	}
	return claims
}

// Proven takes segments that have just become live under a verified claim.
func (m *Mesh) Proven(c fold.Claim, segments []*set.Segment) {
	if len(segments) == 0 {
		return
	}
	m.folder.Keep(c, segments)
	for _, s := range segments {
		name := s.Name()
		newest := &m.reached[name.Shard][name.Origin]
		*newest = max(*newest, name.Tick)
	}
	m.role.Proven(c, segments)
}
