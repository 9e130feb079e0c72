package fold

import (
	"cmp"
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
	number uint64 // in the order that they came
}

// A coveredRow is the covers that are kept for cells of one row. A backlog has thousands of covers, so no step looks into them all.
type coveredRow struct {
	covers []*cover
	cells  set.Bitmap // all of theirs, at least
}

func byNumber(a, b *cover) int { return cmp.Compare(a.number, b.number) }

// Keeps reports whether a claim is a cover, or could become one.
func (f *Folder) Keeps(c Claim) bool {
	return len(f.kept[c.Peer()]) < maxCovers || f.byClaim[c] != nil
}

// Keep holds on to a claim until the segments that it has made live are folded or dropped.
func (f *Folder) Keep(c Claim, proven []*set.Segment) {
	k := f.byClaim[c]
	if k == nil && len(proven) > 0 {
		f.numbered++
		k = &cover{Claim: c, peer: c.Peer(), keptAt: f.ticks, number: f.numbered}
		f.byClaim[c], f.kept[k.peer] = k, append(f.kept[k.peer], k)
	}
	for len(proven) > 0 { // they come in runs of one row
		id := proven[0].Name().Row()
		origins, row := k.row(id), f.byRow[id]
		if origins.Empty() {
			row.covers = append(row.covers, k)
		}
		for ; len(proven) > 0 && proven[0].Name().Row() == id; proven = proven[1:] {
			origins.Add(proven[0].Name().Origin)
			row.cells.Add(proven[0].Name().Origin)
		}
		f.byRow[id] = row
	}
}

// origins returns the cells of a row for which the cover is kept.
func (k *cover) origins(id set.RowID) set.Bitmap {
	if i, found := k.find(id); found {
		return k.cells[i].Origins
	}
	return nil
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
	superseded := map[*cover]bool{}
	for _, c := range madeFrom {
		superseded[f.byClaim[c]] = true
	}
	f.Keep(w, slices.Collect(w.Aggregate.Set.Segments()))
	for _, r := range w.Aggregate.Set.Rows() {
		f.narrowRow(r.ID(), func(k *cover) bool { return superseded[k] }, func(origins set.Bitmap) set.Bitmap { return origins.Minus(r.Origins()) })
	}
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
	for _, r := range w.Aggregate.Set.Rows() {
		var keptAt uint64
		earlier := func(k *cover) bool {
			keptAt = k.keptAt
			return k.peer == w.From && k.Claim != w
		}
		f.narrowRow(r.ID(), earlier, func(origins set.Bitmap) set.Bitmap {
			for _, s := range r.Pick(origins) {
				if live := f.pool.Live(s.Name()); live != nil && live.Digest() == s.Digest() {
					again, since = append(again, s), min(since, keptAt)
					origins.Remove(s.Name().Origin)
				}
			}
			return origins
		})
	}
	if again != nil {
		f.Keep(w, again)
		f.byClaim[w].keptAt = since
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
	for id, row := range f.byRow {
		live, folded := f.pool.Find(id).Live, f.aggregate.Set.Row(id).Origins()
		if row.cells.Within(live) && row.cells.Common(folded) == 0 {
			continue
		}
		needed := live.Minus(folded)
		f.byRow[id] = coveredRow{row.covers, row.cells.And(needed)}
		f.narrowRow(id, func(*cover) bool { return true }, func(origins set.Bitmap) set.Bitmap {
			if origins.Within(needed) {
				return origins
			}
			return origins.And(needed)
		})
	}
}

// narrowRow leaves some of a row's covers only the cells that are still needed of theirs. A cover that then has none in any row is let go.
func (f *Folder) narrowRow(id set.RowID, picks func(*cover) bool, needed func(set.Bitmap) set.Bitmap) {
	row := f.byRow[id]
	row.covers = slices.DeleteFunc(row.covers, func(k *cover) bool {
		if !picks(k) {
			return false
		}
		i, _ := k.find(id)
		if k.cells[i].Origins = needed(k.cells[i].Origins); !k.cells[i].Origins.Empty() {
			return false
		}
		if k.cells = slices.Delete(k.cells, i, i+1); len(k.cells) == 0 {
			delete(f.byClaim, k.Claim)
			f.kept[k.peer] = slices.DeleteFunc(f.kept[k.peer], func(other *cover) bool { return other == k })
		}
		return true
	})
	if f.byRow[id] = row; len(row.covers) == 0 {
		delete(f.byRow, id)
	}
}

// Coverage returns the evidence that a live segment is under a verified proof.
func (f *Folder) Coverage(s *set.Segment) (*batch.Coverage, bool) {
	name := s.Name()
	if a := f.aggregate; a.Set.Segment(name) == s {
		return &batch.Coverage{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Row: a.Set.Row(name.Row()), Segment: s}, true
	}
	if k := f.coverOf(s); k != nil {
		in := k.Input()
		return &batch.Coverage{Proof: in.Proof, Cutoff: in.Cutoff, Heads: in.Heads, Row: k.Open(name.Row()), Segment: s}, true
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
