package chain

import (
	"cmp"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// MaxQuestions is how many fates can be asked for at once: a whole bundle's.
const MaxQuestions = item.MaxBundle

// A Question names an item. Its expiry is only the asker's word, and is 0 if the asker doesn't know it.
type Question struct {
	ID     item.ID
	Expiry item.Time
}

// An Outcome is how far an item has come.
type Outcome uint8

// The outcomes. Where builders differ, a later one in this list goes before an earlier one.
const (
	Untold  Outcome = iota // the builder can't say for now
	Unseen                 // it is in no pool or batch, and a later batch may include it
	Pruned                 // a batch that is not kept may include it
	Never                  // no item with that ID and expiry is in the chain, or ever will be
	Pending                // it is in the pool, or in a batch that is not witnessed yet
	Final                  // it is in a witnessed batch
	Outcomes
)

// A Fate answers a Question.
type Fate struct {
	Outcome Outcome
	// Expiry is the item's own if the item was found, and otherwise the question's.
	Expiry item.Time
	Height uint64 // of the item's batch, if it is in one. A client hears only a Final one's
}

// Told is false of a fate that says nothing.
func (f Fate) Told() bool { return f.Outcome != Untold }

// Ends reports whether the fate will never change.
func (f Fate) Ends() bool { return f.Outcome == Final || f.Outcome == Never }

// A Reply is a fate as a node tells it to a client. No link carries one, so what it adds is always that node's own conclusion.
type Reply struct {
	Fate
	// Missed says of an Unseen item that it is in no batch up to a witnessed one which is dated well after its expiry. Only clocks that are set back
	// could still include it. It is Never instead, unless the builders' machines have been off.
	Missed bool
}

// Below is the reply for a fate from a search of every batch up to a witnessed one. While the cleared time is behind, a later
// batch may have an earlier date, but by less than leastFall.
func (f Fate) Below(witnessed Head) Reply {
	return Reply{f, f.Outcome == Unseen && f.Expiry != 0 && f.Expiry < witnessed.Date().Add(-leastFall)}
}

// A Place is the batch that includes an item, and the item.
type Place struct {
	Height uint64
	Body   item.Body
}

// A Survey is some questions, with what a builder's memory said just before its records are read. Items move from the pool to the records, so none is missed.
//
// Invariant: a stated expiry never narrows the search. It only decides what it means that an item was not found.
type Survey struct {
	Questions []Question
	Pooled    []item.Time // for each, the expiry of the item in the pool, or 0
	Witnessed Head        // the zero value if no batch is
	// Owed is how long after an item's expiry its fate must still be told.
	Owed time.Duration
	Now  item.Time
}

// A Scope says which batches a builder's fates speak for.
type Scope struct {
	Through uint64 // its newest
	// Current says that it has caught up, so the chain has no higher one. Otherwise it tells only of the items that it finds in witnessed batches.
	Current bool
	// Whole says that it has every batch whose stories are still owed, or that batch's tags. Only then is an item that is Unseen in none, whatever its expiry.
	Whole bool
}

// Fates answers each question.
func (s Survey) Fates(r Records) ([]Fate, Scope) {
	fates, ids := make([]Fate, len(s.Questions)), make([]item.ID, len(s.Questions))
	for i, q := range s.Questions {
		ids[i] = q.ID
	}
	places, first, last, current := search(r, ids)
	if head, _ := r.Head(s.Witnessed.Height); head != s.Witnessed || last < head.Height {
		return fates, Scope{Through: last}
	}
	var missing []int
	for i, id := range ids {
		switch place, found := places[id]; {
		case found && first <= place.Height && place.Height <= s.Witnessed.Height:
			fates[i] = Fate{Outcome: Final, Expiry: place.Body.Expiry(), Height: place.Height}
		case !current:
		case !found:
			missing = append(missing, i)
		case place.Height > s.Witnessed.Height:
			fates[i] = Fate{Outcome: Pending, Expiry: place.Body.Expiry(), Height: place.Height}
		default: // below a hole, where only the notices can show a batch to be the chain's
			fates[i].Expiry, missing = place.Body.Expiry(), append(missing, i)
		}
	}
	scope := Scope{Through: last, Current: current}
	if len(missing) > 0 {
		blind := s.judgeMissing(r, first, last, places, fates, missing)
		scope.Whole = first == 1 || s.hasAllOwed(r, first, last, blind)
	}
	return fates, scope
}

// hasAllOwed is for a run of batches, with the tags below it, that leaves out only items which expire by some time.
// A story counts from when its batch was witnessed, which may be long after its date. So it is owed until the batch has been served for long.
func (s Survey) hasAllOwed(r Records, first, last uint64, blind item.Time) bool {
	owedFrom := s.Now.Add(-s.Owed)
	newest, _ := r.Head(last)
	switch lost := newest.Lost; {
	case first <= lost.Height+1:
		return blind < owedFrom && (r.Served() >= lost.Height || lost.Until >= owedFrom)
	case r.Filling(): // until it knows that the others have pruned the rest
		served, _ := r.Head(r.Served())
		return blind < min(owedFrom, served.Cleared())
	}
	return blind < owedFrom
}

// judgeMissing fills in the fates of the items that a run of batches lacks. It returns the latest expiry that an item may have, and be in a batch that it could not look into.
func (s Survey) judgeMissing(r Records, first, last uint64, places map[item.ID]Place, fates []Fate, missing []int) (blind item.Time) {
	var reach item.Time // no item of a batch below the run expires later
	if first > 1 {
		head, ok := r.Head(first)
		if !ok {
			return math.MaxInt64
		}
		reach = head.ExpiriesBelow()
	}
	// The stated expiry may be wrong, so until the builder has fetched what it can, the item may have any that is still owed.
	filling, owedFrom := r.Filling(), s.Witnessed.Cleared().Add(-s.Owed)
	least := func(i int) item.Time {
		if filling && s.Pooled[i] == 0 {
			return min(cmp.Or(fates[i].Expiry, owedFrom), owedFrom)
		}
		return fates[i].Expiry
	}
	beyond := func(i int) bool { return reach == 0 || least(i) == 0 || least(i) > reach } // of every batch below the run, if its expiry is true
	hasTags := first > 1 && r.Notice(first-1) != nil
	var sought []int // these need the tags of batches that the builder lacks
	var ids []item.ID
	for _, i := range missing {
		f := &fates[i]
		switch f.Expiry = cmp.Or(f.Expiry, s.Pooled[i], s.Questions[i].Expiry); {
		case beyond(i) && (!hasTags || s.Pooled[i] != 0):
			f.Outcome = s.inNoBatch(i, f.Expiry)
		case !hasTags && least(i) < owedFrom:
			f.Outcome = Pruned
		default:
			sought, ids = append(sought, i), append(ids, s.Questions[i].ID)
		}
	}
	if len(sought) == 0 {
		return reach
	}
	traced := trace(r, first, last, ids, min(owedFrom, reach.Add(-2*Horizon))) // however old a loss is, relays had kept a horizon of its notices
	for _, i := range sought {
		switch f, height := &fates[i], traced.tagged[s.Questions[i].ID]; {
		case height != 0 && height != places[s.Questions[i].ID].Height: // a tag can be matched on purpose, so only the batch can tell
			if head, known := r.Head(height); known && head.LastExpiry < owedFrom {
				f.Outcome = Pruned
			} else {
				*f = Fate{}
			}
		case height > s.Witnessed.Height:
			f.Outcome, f.Height = Pending, height
		case height != 0:
			f.Outcome, f.Height = Final, height
		case beyond(i), len(traced.untagged) > 0 && least(i) > traced.after:
			f.Outcome = s.inNoBatch(i, f.Expiry)
		case filling && least(i) >= owedFrom:
			*f = Fate{}
		default:
			f.Outcome = Pruned
		}
	}
	if len(traced.untagged) == 0 {
		return reach
	}
	return traced.after
}

func (s Survey) inNoBatch(i int, expiry item.Time) Outcome {
	switch {
	case expiry != 0 && s.Witnessed.Closed(expiry):
		return Never
	case s.Pooled[i] != 0:
		return Pending
	}
	return Unseen
}

// search finds some items, and the run of batches that was there throughout. It is current if it passed over none of those, and the chain has no batch above them.
func search(r Records, ids []item.ID) (places map[item.ID]Place, first, last uint64, current bool) {
	discards := r.Discards()
	first, last, current = r.Span()
	places, err := r.Places(ids)
	again, _, _ := r.Span() // a batch may have been pruned, or found damaged, before it was searched
	return places, max(first, again), last, current && err == nil && r.Discards() == discards
}
