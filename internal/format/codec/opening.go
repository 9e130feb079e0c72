package codec

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// An Opening is an aggregate's statement, opened down to some whole segments.
type Opening struct {
	Cutoff item.Time
	Heads  []set.Head
	Cells  []*set.Segment // those segments, and the stubs of the rest of their rows
}

// OpeningOf returns the opening of some segments, which an input has open.
func OpeningOf(in proof.Input, segments []*set.Segment) Opening {
	whole, rows := make(map[set.Name]*set.Segment, len(segments)), map[set.RowID]bool{}
	for _, s := range segments {
		whole[s.Name()], rows[s.Name().Row()] = s, true
	}
	o := Opening{Cutoff: in.Cutoff, Heads: in.Heads}
	for _, row := range in.Open.Rows() {
		if !rows[row.ID()] {
			continue
		}
		for _, s := range row.Segments() {
			if w := whole[s.Name()]; w != nil {
				s = w
			} else if !s.IsStub() {
				s = set.Stub(s.Name(), s.Digest())
			}
			o.Cells = append(o.Cells, s)
		}
	}
	return o
}

// Opening writes one.
func (w *Writer) Opening(o Opening) {
	w.Int(int64(o.Cutoff))
	w.Count(len(o.Heads))
	var last set.Tick
	for _, h := range o.Heads {
		w.Row(h.RowID, &last)
		w.Bytes(h.Root[:])
	}
	w.Segments(o.Cells)
}

// Opening reads one, as an input that lacks its proof. It fails unless each open row is among the heads.
func (r *Reader) Opening() (in proof.Input) {
	in.Cutoff = item.Time(r.Int())
	var last set.Tick
	for range r.Count("heads", r.size, len(item.Hash{})) {
		in.Heads = append(in.Heads, set.Head{RowID: r.Row(&last, set.MaxShards), Root: r.Hash()})
	}
	cells := r.Segments(SegmentLimits{Origins: set.MaxOrigins, Items: math.MaxUint16, Bytes: r.size})
	if !r.OK() {
		return proof.Input{}
	}
	listed := make(map[set.Head]bool, len(in.Heads))
	for _, h := range in.Heads {
		listed[h] = true
	}
	var err error
	if in.Open, err = set.Of(cells...); err != nil {
		r.Failf("%w", err)
	} else if slices.ContainsFunc(in.Open.Rows(), func(row *set.Row) bool { return !listed[row.Head()] }) {
		r.Failf("an open row is not among the heads")
	}
	return in
}
