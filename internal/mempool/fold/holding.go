package fold

import (
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Holding groups segments by the proofs that the node keeps for them, so each extract has one input.
// The segments must be live, or have been dropped in this step.
func (f *Folder) Holding(segments []*set.Segment) (extracts []Extract) {
	var folded []*set.Segment
	rest := map[set.Name]*set.Segment{}
	for _, s := range segments {
		if own := f.aggregate.Set.Segment(s.Name()); own != nil && own.Digest() == s.Digest() {
			folded = append(folded, s)
		} else {
			rest[s.Name()] = s
		}
	}
	if folded != nil {
		extracts = append(extracts, Extract{[]proof.Input{f.input}, folded})
	}
	for _, k := range f.covers {
		if len(rest) == 0 {
			break
		}
		var covered []*set.Segment
		for _, cells := range k.cells {
			for origin := range cells.Origins.All() {
				if s := rest[cells.Cell(origin)]; s != nil {
					if theirs := k.Open(cells.RowID).Segment(origin); theirs != nil && theirs.Digest() == s.Digest() {
						covered = append(covered, s)
						delete(rest, s.Name())
					}
				}
			}
		}
		if covered != nil {
			extracts = append(extracts, From(k.Claim, covered))
		}
	}
	return extracts
}
