package mesh

import (
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// FoldTime is how long a fold of so many inputs is likely to take on this machine, as busy as it is.
func (m *Mesh) FoldTime(inputs int) time.Duration { return m.folder.Time(inputs) }

// InputBudget is how many inputs one tick's fold may have.
func (m *Mesh) InputBudget() int { return m.folder.Budget() }

// MostParts is how many parts a relay's own segment may have.
func (m *Mesh) MostParts() int {
	_, parts := m.folder.Shares()
	return parts
}

// ShortOfCPU reports, at a tick, whether the last fold missed its turn for want of a core.
func (m *Mesh) ShortOfCPU() bool { return m.folder.Overran(m.now.Steady) }

// Aggregate is the node's own latest. Its proof is nil before the first fold.
func (m *Mesh) Aggregate() proof.Aggregate { return m.folder.Aggregate() }

// Coverage returns the evidence that a live segment is under a verified proof.
func (m *Mesh) Coverage(s *set.Segment) (*batch.Coverage, bool) { return m.folder.Coverage(s) }

// MayFold reports whether this tick has a fold. It has none if the last one ran
// into it. So folds never queue, and no two proofs go out in one tick.
func (m *Mesh) MayFold() bool {
	if m.folder.Folding() || m.provenAt > m.tickAt {
		m.skipped++
		return false
	}
	return true
}

// Fold starts this tick's fold, with own if that is not nil. A relay offers the
// result at once, so that peers pull its bodies while it is being proven.
func (m *Mesh) Fold(own *proof.Own) {
	var segment *set.Segment
	if own != nil {
		segment = own.Segment
		owner{m}.Carry(segment)
		m.peers.HasSegment()
		m.pool.Row(segment.Name().Row()).Prove(segment)
		m.role.Proven([]*set.Segment{segment})
	}
	next, task := m.folder.Start(m.now.Steady, m.Time(), own, m.Claims())
	if task != nil {
		m.Emit(*task)
	}
	if m.isRelay() {
		m.publisher.Publish(next, segment, m.peers.Linked())
	}
}

func (m *Mesh) folded(e fold.Folded) {
	m.folder.Folded(m.now.Steady, e)
	m.provenAt = m.now.Steady
	m.publisher.Prove(m.now.Steady, m.Aggregate().Proof, m.peers.Linked())
	if _, more := m.publisher.Pace(m.now.Steady); more {
		m.sleep()
	}
	m.announceAll()
	m.role.Folded()
}

// Claims lists the peers' verified aggregates that are kept.
func (m *Mesh) Claims() (claims []fold.Claim) {
	for _, c := range m.fetcher.Claims() {
		claims = append(claims, c)
	}
	return claims
}

// Gather chooses inputs that reach as much as they can of what is live: the node's own aggregate, and up to so many others.
func (m *Mesh) Gather(most int) *fold.Gathering {
	return m.folder.Gather(func(r *pool.Row) set.Bitmap { return r.Live }, m.Claims(), min(most, m.InputBudget()-1))
}

// Adopt makes live the segments of an aggregate that the node has verified, such as its own from disk.
func (m *Mesh) Adopt(a proof.Aggregate) {
	var proven []*set.Segment
	for _, opened := range a.Set.Rows() {
		r := m.pool.Row(opened.ID())
		for _, s := range opened.Pick(opened.Origins().Minus(r.Known)) {
			r.Prove(s)
			proven = append(proven, s)
		}
	}
	if m.isRelay() && m.column() != (wire.Column{}) {
		m.peers.HasSegment()
	}
	if len(proven) > 0 {
		m.proven(&fold.Whole{Aggregate: a, From: m.cfg.Self}, proven)
	}
}

func (m *Mesh) proven(c fold.Claim, segments []*set.Segment) {
	m.folder.Keep(c, segments)
	m.noteReached(segments)
	m.role.Proven(segments)
}
