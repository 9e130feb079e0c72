package fold

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// maxCovers bounds the proofs that one peer can make us keep. At one a tick that is over two
// blocks' worth, so a builder whose folds can't keep up still takes every export.
const maxCovers = 48

// narrowEvery is in ticks.
const narrowEvery = 6

// Claim is a verified aggregate, whose rows are opened as they are needed.
type Claim interface {
	Peer() genesis.Node
	// Shard says which shard all its rows are of, if it may have only one.
	Shard() (int, bool)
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
	return len(f.kept[c.Peer()]) < maxCovers || f.byClaim[c] != nil
}

// Keep holds on to a claim until the segments that it has made live are folded or dropped.
func (f *Folder) Keep(c Claim, proven []*set.Segment) {
	k := f.byClaim[c]
	if k == nil {
		k = &cover{Claim: c, peer: c.Peer(), keptAt: f.ticks}
		f.covers, f.byClaim[c] = append(f.covers, k), k
		f.kept[k.peer] = append(f.kept[k.peer], k)
	}
	var origins *set.Bitmap
	for i, s := range proven { // they come in runs of one row
		if id := s.Name().Row(); i == 0 || id != proven[i-1].Name().Row() {
			origins = k.row(id)
		}
		origins.Add(s.Name().Origin)
	}
}

func (k *cover) find(id set.RowID) (int, bool) {
	return slices.BinarySearchFunc(k.cells, id, func(c wire.Cells, id set.RowID) int { return c.Compare(id) })
}

// row returns the cells of a row, to be added to.
func (k *cover) row(id set.RowID) *set.Bitmap {
	i, found := k.find(id)
	if !found {
		k.cells = slices.Insert(k.cells, i, wire.Cells{RowID: id})
	}
	return &k.cells[i].Origins
}

// weight adds up a cover's live cells, until they pass most.
func (f *Folder) weight(k *cover, most int) (weight int) {
	for _, cells := range k.cells {
		r := f.pool.Find(cells.RowID)
		for origin := range cells.Origins.And(r.Live).All() {
			if weight += wire.Weight(r.Cell(origin)); weight > most {
				return weight
			}
		}
	}
	return weight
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

// Leftovers returns the cells for which a peer's covers of some age are still kept, in order, and how many covers
// those are. It leaves out any that is kept for more than so much Weight.
func (f *Folder) Leftovers(peer genesis.Node, age uint64, most int) (_ []wire.Cells, covers int) {
	var all cover
	for _, k := range f.kept[peer] {
		if f.ticks-k.keptAt >= age && f.weight(k, most) <= most {
			for _, cells := range k.cells {
				origins := all.row(cells.RowID)
				*origins = origins.Or(cells.Origins)
			}
			covers++
		}
	}
	return all.cells, covers
}

// Recap keeps an export in place of its builder's earlier ones, for the cells that it has too. It takes over their wait for a fold.
func (f *Folder) Recap(w *Whole) {
	again, since := []*set.Segment(nil), f.ticks
	for _, k := range f.kept[w.From] {
		if k.Claim == w {
			continue
		}
		k.narrow(func(cells wire.Cells) set.Bitmap {
			for _, s := range w.Open(cells.RowID).Pick(cells.Origins) {
				if live := f.pool.Live(s.Name()); live != nil && live.Digest() == s.Digest() {
					again, since = append(again, s), min(since, k.keptAt)
					cells.Origins.Remove(s.Name().Origin)
				}
			}
			return cells.Origins
		})
	}
	if again != nil {
		f.Keep(w, again)
		f.byClaim[w].keptAt = since
		f.release()
	}
}

// Trim lets go of all of an export but what opens the cells that it is kept for. The rest may be a megabyte of copies.
// With everyRow it opens all that it did, and only the bodies go.
func (f *Folder) Trim(w *Whole, everyRow bool) {
	k := f.byClaim[w]
	if k == nil {
		return
	}
	var rows []*set.Row
	for _, r := range w.Aggregate.Set.Rows() {
		if _, needed := k.find(r.ID()); needed || everyRow {
			rows = append(rows, r.Stubs())
		}
	}
	w.heads, w.Aggregate.Set = w.Input().Heads, must(set.FromRows(rows))
}

// Crowded reports whether some peer has a third of the covers that it may.
func (f *Folder) Crowded() bool {
	for _, kept := range f.kept {
		if len(kept) > maxCovers/3 {
			return true
		}
	}
	return false
}

// Tick ages the covers. Now and then it looks for those whose cells have all been dropped, in case there is no fold to do it.
func (f *Folder) Tick() {
	if f.ticks++; f.ticks-f.narrowedAt > narrowEvery {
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
			f.kept[k.peer] = slices.DeleteFunc(f.kept[k.peer], func(other *cover) bool { return other == k })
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
	heads     []set.Head // of all its rows, once it has been trimmed
}

// Opened returns the claim of an aggregate of which the node has only some rows.
func Opened(in proof.Input, from genesis.Node) *Whole {
	return &Whole{Aggregate: proof.Aggregate{Set: in.Open, Cutoff: in.Cutoff, Proof: in.Proof}, From: from, heads: in.Heads}
}

// Peer implements Claim.
func (w *Whole) Peer() genesis.Node { return w.From }

// Shard implements Claim.
func (w *Whole) Shard() (int, bool) { return 0, false }

// Input implements Claim.
func (w *Whole) Input() proof.Input {
	in := proof.Input{Proof: w.Aggregate.Proof, Cutoff: w.Aggregate.Cutoff, Heads: w.heads}
	if in.Heads == nil {
		in.Heads = w.Aggregate.Set.Heads()
	}
	return in
}

// Origins implements Claim.
func (w *Whole) Origins(id set.RowID) set.Bitmap { return w.Open(id).Origins() }

// Open implements Claim.
func (w *Whole) Open(id set.RowID) *set.Row { return w.Aggregate.Set.Row(id) }
