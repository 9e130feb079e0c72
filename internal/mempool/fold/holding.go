package fold

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Holding groups segments by the proofs that the node keeps for them, so each extract has one input.
// The segments must be live, or have been dropped in this step.
func (f *Folder) Holding(segments []*set.Segment) (extracts []Extract) {
	var folded []*set.Segment
	covered := map[*cover][]*set.Segment{}
	for _, s := range segments {
		if own := f.aggregate.Set.Segment(s.Name()); own != nil && own.Digest() == s.Digest() {
			folded = append(folded, s)
		} else if k := f.coverOf(s); k != nil {
			covered[k] = append(covered[k], s)
		}
	}
	if folded != nil {
		extracts = append(extracts, Extract{[]proof.Input{f.input}, folded})
	}
	for _, k := range slices.SortedFunc(maps.Keys(covered), byNumber) {
		extracts = append(extracts, From(k.Claim, covered[k]))
	}
	return extracts
}

// coverOf returns a cover that is kept for this very segment, or nil.
func (f *Folder) coverOf(s *set.Segment) *cover {
	name := s.Name()
	for _, k := range f.byRow[name.Row()].covers {
		if k.origins(name.Row()).Has(name.Origin) {
			if theirs := k.Open(name.Row()).Segment(name.Origin); theirs != nil && theirs.Digest() == s.Digest() {
				return k
			}
		}
	}
	return nil
}
