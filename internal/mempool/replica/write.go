package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A proof is as large as 400 items, so the proofs decide what the disk must write. An export has many feeds' segments
// under one, and is written as it comes. Whatever else is live is gathered a few times in a tick, under the fewest proofs that reach it.
//
// Invariant: what waits for the disk is only marks on the pool's cells, and under a quarter of a tick's writes.
// So a slow disk takes no memory, and is given fewer proofs: by then the builder's aggregate has more of the segments.
const (
	// backedUp is how long a write may be under way before no other is begun.
	backedUp set.Ticks = 0.25
	// One gathering has up to gatherProofs and gatherBytes of segments. It takes no further proof once it has opened gatherCells.
	gatherProofs, gatherBytes, gatherCells = 8, 4 << 20, 16 << 10
)

type writer struct {
	unsynced cells
	underWay []write // oldest first
	turn     int     // see inTurn
	failed   bool    // a write has, in this tick
	missed   bool    // an export has found the disk busy, so nothing is left for exports until the next gathering
}

type write struct {
	seq uint64
	at  time.Duration
}

// cells is some live cells. It may also have dropped ones.
type cells map[set.RowID]set.Bitmap

func (c cells) put(segments []*set.Segment) {
	for _, s := range segments {
		name := s.Name()
		origins := c[name.Row()]
		origins.Add(name.Origin)
		c[name.Row()] = origins
	}
}

// list returns in order what a function picks of each row.
func (c cells) list(pick func(set.RowID, set.Bitmap) set.Bitmap) (list []wire.Cells) {
	for _, id := range slices.SortedFunc(maps.Keys(c), set.RowID.Compare) {
		if origins := pick(id, c[id]); !origins.Empty() {
			list = append(list, wire.Cells{RowID: id, Origins: origins})
		}
	}
	return list
}

// take removes a cell, and reports whether it was there.
func (c cells) take(name set.Name) bool {
	origins := c[name.Row()]
	if !origins.Has(name.Origin) {
		return false
	}
	origins.Remove(name.Origin)
	c[name.Row()] = origins
	return true
}

// Covered takes segments that have become live.
func (l *Log) Covered(segments []*set.Segment) { l.unsynced.put(segments) }

// Overdue is Covered for segments whose exports have gone by.
func (l *Log) Overdue(segments []*set.Segment) {
	if len(segments) > 0 {
		l.Covered(segments)
		overdue := cells{}
		overdue.put(segments)
		l.gather(overdue, everything)
	}
}

// Exported writes what is waiting of a verified export.
func (l *Log) Exported(a proof.Aggregate) {
	if l.mayWrite() {
		l.write(a.Input(), slices.Collect(a.Set.Segments()))
	} else {
		l.missed = true
	}
}

// Gather is for a few times in a tick. Of a row's waiting cells it writes those that due returns. The others are left for an export.
func (l *Log) Gather(due func(set.RowID, set.Bitmap) set.Bitmap) { l.gather(l.unsynced, due) }

func (l *Log) gather(waiting cells, due func(set.RowID, set.Bitmap) set.Bitmap) {
	if !l.mayWrite() {
		return
	}
	if l.missed {
		waiting, due, l.missed = l.unsynced, everything, false
	}
	wanted := waiting.list(func(id set.RowID, origins set.Bitmap) set.Bitmap {
		return due(id, origins.And(l.mesh.Pool().Find(id).Live))
	})
	if wanted == nil {
		return
	}
	e, _ := l.mesh.Folder().Extract(l.inTurn(wanted), l.mesh.Claims(), gatherProofs, gatherBytes)
	for opened := 0; len(e.Inputs) > 0 && opened < gatherCells; e.Inputs = e.Inputs[1:] {
		opened += l.write(e.Inputs[0], e.Segments)
	}
}

// inTurn narrows a backlog to a few shards at a time. A feed's proof has one shard, so the oldest rows of them all would take more proofs than a gathering has.
func (l *Log) inTurn(wanted []wire.Cells) []wire.Cells {
	const shardsInTurn = gatherProofs / 2
	var shards set.Bitmap
	old := 0
	for _, row := range wanted {
		if !l.mesh.Pool().Fresh(row.RowID) {
			old += row.Origins.Len()
			shards.Add(row.Shard)
		}
	}
	if old < gatherCells {
		return wanted
	}
	l.turn += shardsInTurn
	return slices.DeleteFunc(wanted, func(row wire.Cells) bool {
		return !l.mesh.Pool().Fresh(row.RowID) && (shards.Rank(row.Shard)+l.turn)%shards.Len() >= shardsInTurn
	})
}

func everything(_ set.RowID, origins set.Bitmap) set.Bitmap { return origins }

func (l *Log) mayWrite() bool {
	return !l.failed && (len(l.underWay) == 0 || l.mesh.Steady()-l.underWay[0].at < l.cfg.Genesis.Tick().Of(backedUp))
}

// write makes a replica of those of some segments that are waiting, and that an input opens. It returns the cells in their rows.
func (l *Log) write(in proof.Input, segments []*set.Segment) (opened int) {
	var taken []*set.Segment
	rows := map[*set.Row]bool{}
	for _, s := range segments {
		name := s.Name()
		row := in.Open.Row(name.Row())
		if cell := row.Segment(name.Origin); cell == nil || cell.Digest() != s.Digest() || !l.live(s) || !l.unsynced.take(name) {
			continue
		}
		if taken = append(taken, l.mesh.Live(name)); !rows[row] {
			rows[row], opened = true, opened+len(row.Segments())
		}
	}
	if taken != nil {
		in.Open, _ = set.FromRows(slices.DeleteFunc(slices.Clone(in.Open.Rows()), func(r *set.Row) bool { return !rows[r] })) // they stay in order
		seq := l.append(in, taken)
		l.records = append(l.records, &record{seq: seq, segments: slices.Clone(taken), writing: true})
	}
	return opened
}

func (l *Log) append(in proof.Input, segments []*set.Segment) (seq uint64) {
	seq = l.next(l.mesh.Steady())
	if segments != nil {
		l.lastFilled = seq
	} else if l.through >= l.lastFilled {
		l.through = seq // nothing is left whose age matters
	}
	l.underWay, l.told = append(l.underWay, write{seq, l.mesh.Steady()}), l.through
	l.mesh.Emit(core.Replica{Seq: seq, Through: l.through, Input: in, Segments: segments})
	return seq
}

// written reports a replica's segments as synced. After a failure they wait again, and nothing is written until the next tick.
func (l *Log) written(e core.ReplicaSynced) {
	l.underWay = slices.DeleteFunc(l.underWay, func(w write) bool { return w.seq == e.Seq })
	l.failed = l.failed || e.Err != nil
	i, found := l.search(e.Seq)
	if !found {
		return
	}
	r := l.records[i]
	if r.writing = false; e.Err == nil {
		if l.synced(r.segments); l.missed && len(l.underWay) == 0 {
			l.Gather(everything)
		}
		return
	}
	l.records = slices.Delete(l.records, i, i+1)
	l.unsynced.put(r.segments)
}

func (l *Log) tickWriter() {
	l.failed = false
	maps.DeleteFunc(l.unsynced, func(id set.RowID, origins set.Bitmap) bool { return origins.Common(l.mesh.Pool().Find(id).Live) == 0 })
}
