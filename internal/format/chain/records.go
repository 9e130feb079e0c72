package chain

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// Findings have at most maxFound items of one batch. Those that were not asked for may take maxOtherLeaves, which is 64 KiB.
const maxFound, maxOtherLeaves = 512, 8

// maxTraced notices are read for one search. It is a horizon of 128 ms blocks.
const maxTraced = 1024

// Records is a builder's finalized batches, from which it answers what its memory can't.
// Its methods may read the disk, and are called off the builder's loop.
type Records interface {
	// Span is the unbroken run of heights that ends with its newest; none if first is above last.
	// It is current if the builder has caught up, and so knows that the chain has no more.
	Span() (first, last uint64, current bool)
	// Served is a height up to which clients have had the stories' retention to hear of the batches. It may be too low.
	Served() uint64
	// Filling reports whether it is still fetching batches below that run.
	Filling() bool
	// Discards changes whenever a batch is found damaged. A search may pass over that, though the run is whole before and after.
	Discards() uint64
	// Head is there for pruned batches too.
	Head(height uint64) (Head, bool)
	// Notice and Batch return nil for what can't be read.
	Notice(height uint64) *Notice
	Batch(height uint64) *batch.Batch
	// Census returns a Census.Encode that was kept for a height, or nil. It may be damaged, or of a batch that was replaced.
	Census(height uint64) []byte
	// KeepCensus need not succeed.
	KeepCensus(height uint64, c *Census)
	// Places says where some items are included. It may leave out the batches from before a time.
	Places(ids []item.ID, since item.Time) (map[item.ID]Place, error)
}

// Findings is what builders found when they searched their batches for some items.
type Findings struct {
	Included []Found // with evidence
	Unplaced []Found // with a commit too, but in batches that the asker can't yet tell to be the chain's
	Absence          // by their word
	Current  bool    // enough of them had caught up, so Through was the chain's height, or is above that
	// Likely, unless it is nil, is what over a third of them deny, if only tentatively, while no quorum has answered.
	// That settles nothing, since some may have left, but no client need wait for more.
	Likely *Absence
	// Level, unless it is 0, takes its place if they deny nothing. They know of no batch above it.
	Level   uint64
	Pending []Question // in no batch, and in their pools
	// Never, unless it is nil, reports whether enough of them rule an item out for good, by the tags of lost batches.
	Never func(id item.ID, expiry item.Time) bool
}

// Denies reports whether any item is absent, or likely to be.
func (f *Findings) Denies() bool {
	return len(f.Absent) > 0 || f.Likely != nil && len(f.Likely.Absent) > 0
}

// An Absence is some items that are in no batch up to a height. It says nothing of later batches, or of those that the chain has given up.
type Absence struct {
	Absent  []item.ID
	Through uint64
	// Untold, unless it is 0, is the expiry up to which they may be in one of those all the same, for want of its tags. Only the asker's has it.
	Untold item.Time
}

// Found is some items of one batch.
type Found struct {
	Head   Head
	Bodies []item.Body

	commit   []byte
	openings []opened
}

// A Lookup is where a builder's batches have some items.
type Lookup struct {
	// Absence is nil unless the builder has caught up. It leaves out the items that it can't tell of.
	Absence *Absence
	// Tentative takes its place if the chain may have higher batches.
	Tentative *Absence
	Traced

	ids      []item.ID
	since    item.Time // for Records.Places
	heights  map[item.ID]uint64
	byHeight map[uint64][]item.ID
}

// Found reports whether some batch has, or may have, one of the items.
func (l Lookup) Found() bool { return len(l.heights)+len(l.Tagged) > 0 }

// Traced is what the notices of lost batches tell of some items that no other batch has. It is empty if no loss bears on them.
type Traced struct {
	Tagged map[item.ID]uint64 // the heights
	// Untagged are in no batch at all, if they expire after a time.
	Untagged []item.ID
	After    item.Time
}

// LookUp is for at most MaxInquiry items, of which none expires before a time.
func LookUp(r Records, ids []item.ID, earliest item.Time) Lookup {
	return lookUpFrom(r, ids, earliest, earliest, earliest)
}

// LookUpUndated is for items whose expiries the asker doesn't know. A story counts from when its batch was
// witnessed, which may be long after its date. So this also searches each batch that has not been served for long.
func LookUpUndated(r Records, ids []item.ID, earliest item.Time) Lookup {
	var servedUntil item.Time
	if n := r.Notice(r.Served()); n != nil {
		servedUntil = n.Head.Cleared()
	}
	from, needed := min(earliest, servedUntil), earliest
	if r.Filling() { // until it knows that the others have pruned the rest
		needed = from
	}
	l := lookUpFrom(r, ids, earliest, from, needed)
	if l.Absence != nil && lostUnserved(r, earliest) {
		l.Absence.Absent = nil
	}
	return l
}

// lostUnserved reports whether the run begins just above a batch that the chain has given up, and that
// was witnessed so late that its stories are still owed, though its items expired too long ago to be traced.
func lostUnserved(r Records, earliest item.Time) bool {
	first, last, _ := r.Span()
	newest := r.Notice(last)
	if newest == nil {
		return false
	}
	lost := newest.Head.Lost
	return 1 < first && first <= lost.Height+1 && r.Served() < lost.Height && lost.Until < earliest
}

// lookUpFrom searches for the expiries from one time on, and denies only if the run has all batches that those from needed on could be in.
func lookUpFrom(r Records, ids []item.ID, earliest, from, needed item.Time) Lookup {
	downTo := from.Add(-2 * Horizon) // dates may have fallen back
	l := lookUp(r, ids, earliest, needed, downTo)
	if len(l.Untagged) == 0 {
		return l
	}
	if deeper := datedAfter(r, earliest); deeper < downTo { // that is for good, so it must hold however far they fell
		return lookUp(r, ids, earliest, needed, deeper)
	}
	return l
}

// datedAfter is a time before the date of every batch of the run that could have an item with some expiry, or a later one.
func datedAfter(r Records, expiry item.Time) item.Time {
	first, last, _ := r.Span()
	needless := sort.Search(int(last+1-first), func(i int) bool {
		n := r.Notice(first + uint64(i))
		return n == nil || n.Head.ExpiriesBelow() >= expiry
	})
	if n := r.Notice(first + uint64(max(0, needless-1))); n != nil {
		return n.Head.clearedBefore()
	}
	return 0
}

// lookUp searches the batches down to the first that is dated before a time.
func lookUp(r Records, ids []item.ID, earliest, needed, downTo item.Time) (l Lookup) {
	since, heights := needed.Add(-Horizon), make(map[item.ID]uint64)
	places, first, last, thorough, current := search(r, ids, downTo)
	for id, place := range places {
		heights[id] = place.Height
	}
	var absent, below []item.ID // the second are in batches below the run, which only the notices can show to be the chain's
	byHeight := make(map[uint64][]item.ID)
	show := func(id item.ID) {
		if height := heights[id]; !slices.Contains(byHeight[height], id) {
			byHeight[height] = append(byHeight[height], id)
		}
	}
	for _, id := range ids {
		if height, included := heights[id]; !included {
			absent = append(absent, id)
		} else if height < first {
			below = append(below, id)
		} else {
			show(id)
		}
	}
	if thorough && len(absent)+len(below) > 0 {
		l.Traced = trace(r, first, last, slices.Concat(absent, below), earliest)
	}
	for _, id := range below { // tags alone would tell no expiry
		if l.Tagged[id] == heights[id] {
			show(id)
		}
		delete(l.Tagged, id)
		l.Untagged = slices.DeleteFunc(l.Untagged, func(other item.ID) bool { return other == id })
	}
	absent = slices.DeleteFunc(absent, func(id item.ID) bool { return l.Tagged[id] != 0 })
	if absent != nil && !reachesBack(r, first, last, since) {
		if absent = nil; l.After < needed {
			absent = l.Untagged
		}
	}
	if current {
		l.Absence = &Absence{Absent: absent, Through: last}
	} else if thorough {
		l.Tentative = &Absence{Absent: absent, Through: last}
	}
	l.ids, l.since, l.heights, l.byHeight = ids, downTo, heights, byHeight
	return l
}

// Evidence encodes that of the items which were found, but for those that come after the answer is full.
// It also returns the lowest height that it names, if there is any.
func (l Lookup) Evidence(r Records, cache *BatchCache) (encoded []byte, lowest uint64) {
	w, written := codec.AppendTo(nil), make(map[uint64]bool)
	lowest = math.MaxUint64
	for _, id := range l.ids { // in the order asked, so that the first is never left out
		if height := l.heights[id]; l.byHeight[height] != nil && !written[height] && len(w.Buffer()) < fullBytes {
			if n, c := cache.get(r, height); c != nil {
				c.writeFound(&w, r, n, l.byHeight[height], l.since)
			}
			written[height], lowest = true, min(lowest, height)
		}
	}
	return w.Buffer(), lowest
}

// reachesBack reports whether a run of heights has every batch since a time that anybody can have.
func reachesBack(r Records, first, last uint64, since item.Time) bool {
	if first == 1 {
		return true
	}
	oldest, newest := r.Notice(first), r.Notice(last)
	return oldest != nil && oldest.Head.clearedBefore() < since && oldest.Head.LossBelow().Until < since.Add(Horizon) || newest != nil && newest.Head.Lost.Height+1 >= first
}

// trace stands in for the censuses that a loss has spoilt. It goes down the notices below a run of batches, as far as they
// matter and can be had.
func trace(r Records, first, last uint64, ids []item.ID, earliest item.Time) Traced {
	if first > last {
		return Traced{}
	}
	newest := r.Notice(last)
	givenUp := newest != nil && newest.Head.Lost.Height != 0 && earliest <= newest.Head.Lost.Until
	if first == 1 && !givenUp {
		return Traced{}
	}
	n := r.Notice(first)
	if n == nil || !givenUp && n.Head.ExpiriesBelow() < earliest {
		return Traced{}
	}
	ids, tagged := slices.Clone(ids), make(map[item.ID]uint64)
	for range maxTraced {
		if n.Head.ExpiriesBelow() < earliest {
			break
		}
		below := r.Notice(n.Height() - 1)
		if below == nil || !below.Settlement.Whole() || below.Head.Hash() != n.Head.Parent {
			break
		}
		for _, id := range below.Settlement.MayIncludeAmong(ids) {
			tagged[id] = below.Height()
		}
		n, ids = below, slices.DeleteFunc(ids, func(id item.ID) bool { return tagged[id] != 0 })
	}
	return Traced{tagged, ids, max(n.Head.ExpiriesBelow(), earliest-1)}
}

// ExpiriesBelow is a time after which no item of an earlier batch expires, whether or not its expiry is closed.
func (h Head) ExpiriesBelow() item.Time {
	switch {
	case h.Height == 1:
		return 0
	case h.Leap.Date != 0:
		latest := max(h.LossBelow().Until, h.Leap.Closing.Until, h.clearedBefore().Add(Horizon))
		for _, closed := range h.Leap.Closed {
			latest = max(latest, closed.Until)
		}
		return latest
	}
	return max(h.LossBelow().Until, h.Previous)
}

// OpenFindings decodes what Lookup.Evidence returned, and checks it.
func OpenFindings(encoded []byte, v Verifier) (*Findings, error) {
	r := codec.NewReader(encoded)
	f := new(Findings)
	for r.OK() && r.More() {
		head, commit := readCertified(&r)
		found, count := Found{Head: head, commit: commit}, r.Count("items", maxFound, item.HeaderSize)
		if count == 0 || len(f.Included) == MaxInquiry {
			r.Failf("batch %d is named for no item, or is one too many", head.Height)
		}
		var last opened
		for range count {
			if body := r.Body(); r.OK() {
				last = readOpening(&r, head, body.ID(), last)
				found.Bodies, found.openings = append(found.Bodies, body), append(found.openings, last)
			}
		}
		if !r.OK() {
			break
		}
		if err := v.Verify(head, commit); err != nil {
			return nil, err
		}
		f.Included = append(f.Included, found)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: findings: %w", ErrMalformed, err)
	}
	return f, nil
}
