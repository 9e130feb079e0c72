package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/orphan"
	"github.com/tidewater-chain/tidewater/set"
)

// orphanProofs is how many proofs of orphans a fold may have, beside those of the live segments.
func (b *Builder) orphanProofs(live *fold.Gathering) int {
	return min(orphan.MaxProofs, max(1, b.mesh.InputBudget()-len(live.Inputs)))
}

func (b *Builder) isLive(s *set.Segment) bool {
	live := b.mesh.Live(s.Name())
	return live != nil && live.Digest() == s.Digest()
}

// sealable returns the orphans that a builder with no chain may take into a seal. With a chain, proposals take them.
//
// Invariant: a batch has one segment of each name, so an orphan waits until the seal needs nothing of the live one.
// Orphans have paid no credit, so unless they are listed, their origins share the room of one full segment, or of rivalItems.
func (b *Builder) sealable(choice core.Choice, proofs int) []orphan.Orphan {
	if b.mesh.Chain().Exists() || len(b.orphans.Segments()) == 0 {
		return nil
	}
	if len(choice.IDs) > 0 {
		needed := map[*set.Segment]bool{}
		for _, id := range choice.IDs {
			_, s := b.find(id)
			needed[s] = true
		}
		return b.orphans.Proposable(proofs, nil, func(s *set.Segment) bool { return needed[s] })
	}
	orphans := b.orphans.Proposable(proofs, nil, func(s *set.Segment) bool {
		if name := s.Name(); b.isLive(s) {
			return !b.spent[name.Row()].Has(name.Origin)
		}
		return b.spentOrphans[s.Digest()] == 0 && chain.Fits(s, b.mesh.Time())
	})
	segments, taken := make([]*set.Segment, len(orphans)), map[*set.Segment]bool{}
	for i, o := range orphans {
		segments[i] = o.Segment
	}
	for _, s := range share(segments, chain.Limits{Items: max(rivalItems, b.mesh.Rated().SegmentCeiling()), Segments: rivalItems}) {
		taken[s] = true
	}
	return slices.DeleteFunc(orphans, func(o orphan.Orphan) bool { return !taken[o.Segment] })
}

// withOrphans puts some orphans after the live segments, and returns a test of whether a seal's proofs reach a segment.
func withOrphans(live snapshot, reaches func(set.Name) bool, orphans []orphan.Orphan) (snapshot, func(*set.Segment) bool) {
	row, orphaned := snapshotRow{}, make(map[set.Name]*set.Segment, len(orphans))
	for _, o := range orphans {
		row.segments, orphaned[o.Name()] = append(row.segments, o.Segment), o.Segment
	}
	return append(live, row), func(s *set.Segment) bool {
		o := orphaned[s.Name()]
		return o == s || o == nil && reaches(s.Name())
	}
}
