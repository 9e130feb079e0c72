package fold

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// maxCovers bounds the proofs that one peer can make us keep.
const maxCovers = 24

// Claim is a verified aggregate, whose rows are opened as they are needed.
type Claim interface {
	Peer() genesis.Node
	// Input has no row open.
	Input() proof.Input
	// Origins returns the cells of a row that Open is likely to give.
	Origins(set.RowID) set.Bitmap
	// Open returns a row, or nil. Once it has returned one, it always does.
	Open(set.RowID) *set.Row
}

// cover is a claim that is kept, because some live cells are under no other proof that is.
type cover struct {
	Claim
	peer   genesis.Node
	cells  []wire.Cells // in order
	keptAt uint64
}

// Keeps reports whether a claim is a cover, or could become one.
func (f *Folder) Keeps(c Claim) bool {
	return f.kept[c.Peer()] < maxCovers || f.byClaim[c] != nil
}

// Keep holds on to a claim until the segments that it has made live are folded or dropped.
func (f *Folder) Keep(c Claim, proven []*set.Segment) {
	k := f.byClaim[c]
	if k == nil {
		k = &cover{Claim: c, peer: c.Peer(), keptAt: f.ticks}
		f.covers, f.byClaim[c] = append(f.covers, k), k
		f.kept[k.peer]++
	}
	at := 0
	for _, s := range proven { // they come in runs of one row
		if id := s.Name().Row(); at == len(k.cells) || k.cells[at].RowID != id {
			var found bool
			if at, found = slices.BinarySearchFunc(k.cells, id, func(c wire.Cells, id set.RowID) int { return c.Compare(id) }); !found {
				k.cells = slices.Insert(k.cells, at, wire.Cells{RowID: id})
			}
		}
		k.cells[at].Origins.Add(s.Name().Origin)
	}
}

// Supersede keeps a proof that the node has made of live segments, in place of the covers that it was made from.
func (f *Folder) Supersede(w *Whole, madeFrom []Claim) {
	for _, c := range madeFrom {
		if k := f.byClaim[c]; k != nil {
			k.narrow(func(cells wire.Cells) set.Bitmap { return cells.Origins.Minus(w.Origins(cells.RowID)) })
		}
	}
	f.Keep(w, slices.Collect(w.Aggregate.Set.Segments()))
	f.release()
}

// Tick ages the covers. Now and then it looks for those whose cells have all been dropped, in case there is no fold to do it.
func (f *Folder) Tick() {
	if f.ticks++; f.ticks-f.narrowedAt > maxCovers/4 {
		f.narrow()
	}
}

// narrow lets go of the covers that have nothing live beyond the aggregate.
func (f *Folder) narrow() {
	f.narrowedAt = f.ticks
	for _, k := range f.covers {
		k.narrow(func(cells wire.Cells) set.Bitmap {
			needed := cells.Origins.Minus(f.aggregate.Set.Row(cells.RowID).Origins())
			if live := f.pool.Find(cells.RowID).Live; !needed.Within(live) {
				return needed.And(live)
			}
			return needed
		})
	}
	f.release()
}

func (k *cover) narrow(needed func(wire.Cells) set.Bitmap) {
	for i, cells := range k.cells {
		k.cells[i].Origins = needed(cells)
	}
	k.cells = slices.DeleteFunc(k.cells, func(cells wire.Cells) bool { return cells.Origins.Empty() })
}

func (f *Folder) release() {
	f.covers = slices.DeleteFunc(f.covers, func(k *cover) bool {
		if len(k.cells) == 0 {
			delete(f.byClaim, k.Claim)
			f.kept[k.peer]--
		}
		return len(k.cells) == 0
	})
}

// Coverage returns the evidence that a live segment is under a verified proof.
func (f *Folder) Coverage(s *set.Segment) (*batch.Coverage, bool) {
	name := s.Name()
	if a := f.aggregate; a.Set.Segment(name) == s {
		return &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(name.Row()), Segment: s}, true
	}
	for _, k := range f.covers {
		if slices.ContainsFunc(k.cells, func(cells wire.Cells) bool { return cells.RowID == name.Row() && cells.Origins.Has(name.Origin) }) {
			in := k.Input()
			return &batch.Coverage{Proof: in.Proof, Cutoff: in.Cutoff, Heads: in.Heads, Row: k.Open(name.Row()), Segment: s}, true
		}
	}
	return nil, false
}

// Whole is the claim of an aggregate that the node has entire, such as an export, or its own from disk.
type Whole struct {
	Aggregate proof.Aggregate
	From      genesis.Node
}

// Peer implements Claim.
func (w *Whole) Peer() genesis.Node { return w.From }

// Input implements Claim.
func (w *Whole) Input() proof.Input {
	return proof.Input{Proof: w.Aggregate.Proof, Cutoff: w.Aggregate.Cutoff, Heads: w.Aggregate.Set.Heads()}
}

// Origins implements Claim.
func (w *Whole) Origins(id set.RowID) set.Bitmap { return w.Open(id).Origins() }

// Open implements Claim.
func (w *Whole) Open(id set.RowID) *set.Row { return w.Aggregate.Set.Row(id) }
