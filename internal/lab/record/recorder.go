package record

import (
	"cmp"
	"slices"
	"sync"
)

// Recorder builds a record from many goroutines.
type Recorder struct {
	mu     sync.Mutex
	record Record
	lives  map[int]int    // node -> its latest entry in record.Lives
	links  map[[2]int]int // node, peer -> their latest entry in record.Links
	lapses map[int]int    // builder -> its entry in record.Lapses, while that lasts
	covers map[int]*Coverage
}

// NewRecorder starts an empty record.
func NewRecorder(run Run, machine Machine) *Recorder {
	return &Recorder{
		record: Record{Run: run, Machine: machine},
		lives:  map[int]int{},
		links:  map[[2]int]int{},
		lapses: map[int]int{},
		covers: map[int]*Coverage{},
	}
}

// With calls f with the record, which f may read or add to but must not keep.
func (r *Recorder) With(f func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.record)
}

// Finish returns the record, observed until end. The recorder must not be used afterwards.
func (r *Recorder) Finish(end Time) *Record {
	r.With(func(rec *Record) { rec.Machine.End = end })
	return &r.record
}

// Started notes that a node's process was started.
func (r *Recorder) Started(node int, at Time) {
	r.With(func(rec *Record) {
		r.lives[node] = len(rec.Lives)
		rec.Lives = append(rec.Lives, Life{Node: node, Started: at, Ready: Never, Ended: Never})
		delete(r.covers, node)
		delete(r.lapses, node)
	})
}

// Ready notes that a started node reported ready.
func (r *Recorder) Ready(node int, at Time) {
	r.With(func(rec *Record) {
		life := &rec.Lives[r.lives[node]]
		life.Ready = min(life.Ready, at)
		if i, lapsed := r.lapses[node]; lapsed {
			rec.Lapses[i].Until = at
			delete(r.lapses, node)
		}
	})
}

// NotReady notes that a started builder reported that it is not ready.
func (r *Recorder) NotReady(builder int, at Time, why string) {
	r.With(func(rec *Record) {
		if _, lapsed := r.lapses[builder]; !lapsed && rec.Lives[r.lives[builder]].Ready < at {
			r.lapses[builder] = len(rec.Lapses)
			rec.Lapses = append(rec.Lapses, Lapse{Builder: builder, From: at, Until: Never, Why: why})
		}
	})
}

// Ended notes that a started node's process ended. Crash is empty if a fault ended it.
func (r *Recorder) Ended(node int, at Time, crash string) {
	r.With(func(rec *Record) {
		life := &rec.Lives[r.lives[node]]
		life.Ended, life.Crash = at, crash
	})
}

// Covered notes that the latest life of a builder announced items as covered.
func (r *Recorder) Covered(builder int, at Time, items []int32) {
	r.With(func(rec *Record) {
		c := r.covers[builder]
		if c == nil {
			c = &Coverage{Builder: builder, Started: rec.Lives[r.lives[builder]].Started}
			r.covers[builder] = c
			rec.Coverage = append(rec.Coverage, c)
		}
		for _, item := range items {
			c.Mark(item, at)
		}
	})
}

// LinkUp notes that node gained a connection to peer, in place of any that it had.
func (r *Recorder) LinkUp(node, peer int, at Time) {
	r.LinkDown(node, peer, at)
	r.With(func(rec *Record) {
		r.links[[2]int{node, peer}] = len(rec.Links)
		rec.Links = append(rec.Links, Link{Node: node, Peer: peer, Up: at, Down: Never})
	})
}

// LinkDown notes that node lost or closed its connection to peer.
func (r *Recorder) LinkDown(node, peer int, at Time) {
	r.withLink(node, peer, func(l *Link) { l.Down = min(l.Down, at) })
}

// ProofSent notes that a proof left node for peer, on a link or in a call. Two nodes that have had only calls get a link that was never up.
func (r *Recorder) ProofSent(node, peer int, at Time, isItemProof bool) {
	r.With(func(rec *Record) {
		if _, linked := r.links[[2]int{node, peer}]; !linked {
			r.links[[2]int{node, peer}] = len(rec.Links)
			rec.Links = append(rec.Links, Link{Node: node, Peer: peer, Up: Never, Down: Never})
		}
	})
	r.withLink(node, peer, func(l *Link) {
		l.Proofs = append(l.Proofs, at)
		if isItemProof {
			l.ItemProofs++
		}
	})
}

// SetSent notes how much set encoding node sent to peer in the tick that ended at some time.
func (r *Recorder) SetSent(node, peer int, at Time, bytes int) {
	r.withLink(node, peer, func(l *Link) {
		if bytes > l.Sets[0].Bytes {
			l.Sets = [2]SetSent{{at, bytes}, l.Sets[0]}
		} else if bytes > l.Sets[1].Bytes {
			l.Sets[1] = SetSent{at, bytes}
		}
	})
}

// withLink calls f with node's latest link to peer, if it ever had one.
func (r *Recorder) withLink(node, peer int, f func(*Link)) {
	r.With(func(rec *Record) {
		if i, ok := r.links[[2]int{node, peer}]; ok {
			f(&rec.Links[i])
		}
	})
}

// Answer adds an answer.
func (r *Recorder) Answer(a Answer) { add(r, &r.record.Answers, a) }

// Story adds a story.
func (r *Recorder) Story(s Story) { add(r, &r.record.Stories, s) }

// SpotCheck adds a spot check.
func (r *Recorder) SpotCheck(c SpotCheck) { add(r, &r.record.SpotChecks, c) }

// Batch adds a batch.
func (r *Recorder) Batch(b Batch) { add(r, &r.record.Batches, b) }

// Sample adds a sample.
func (r *Recorder) Sample(s Sample) { add(r, &r.record.Samples, s) }

// Amended notes that an honest node took an amendment.
func (r *Recorder) Amended(node int, at Time, a Amendment) {
	a.Node, a.At = node, at
	r.With(func(rec *Record) {
		if i := slices.IndexFunc(rec.Amendments, a.Same); i < 0 {
			rec.Amendments = append(rec.Amendments, a)
		} else if first := &rec.Amendments[i]; cmp.Or(cmp.Compare(at, first.At), node-first.Node) < 0 {
			*first = a
		}
	})
}

// Holding adds a holding.
func (r *Recorder) Holding(h Holding) { add(r, &r.record.Holdings, h) }

// Problem adds a failure of the lab itself.
func (r *Recorder) Problem(text string) { add(r, &r.record.Machine.Problems, text) }

// Note adds something that qualifies the result.
func (r *Recorder) Note(text string) { add(r, &r.record.Machine.Notes, text) }

func add[T any](r *Recorder, list *[]T, value T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, value)
}
