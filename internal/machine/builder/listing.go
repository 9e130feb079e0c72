package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// Invariant: clients can find all that the builder has announced as covered, and so its orphans too.

// Pool lists covered segments in order from after a name, until they hold at least limit items. It lists all of a name's or none.
func (b *Builder) Pool(after set.Name, limit int) []*set.Segment {
	page := b.mesh.Page(after, limit)
	for _, s := range b.orphans.Segments() {
		if s.Name().Compare(after) > 0 {
			page = append(page, s)
		}
	}
	slices.SortFunc(page, core.CompareSegments)
	page = slices.CompactFunc(page, func(a, b *set.Segment) bool { return core.CompareSegments(a, b) == 0 })
	for i, s := range page {
		if limit <= 0 && i > 0 && s.Name() != page[i-1].Name() {
			return page[:i]
		}
		limit -= s.Len()
	}
	return page
}
