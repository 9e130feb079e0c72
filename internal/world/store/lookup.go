package store

import (
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// lookups are what the tables have of the items of the requests that are under way.
//
// Invariant: each lasts as long as its request, however many wait. So a machine that has fallen behind has no more to do for an item than one that has not.
type lookups struct {
	mu   sync.Mutex
	byID map[item.ID]*lookup
}

// A lookup is what the tables up to some number have of an item. Only its count of requests changes.
type lookup struct {
	ending   *core.Story // or nil
	through  uint64
	requests int
}

func (ls *lookups) get(id item.ID) lookup {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if known := ls.byID[id]; known != nil {
		return lookup{ending: known.ending, through: known.through}
	}
	return lookup{}
}

// ReadAhead looks for some items' endings, so that Ending needs no disk for them, and little time, until done is called.
// Each expiry is as for Ending. They are all 0 if the list is nil.
func (l *Log) ReadAhead(ids []item.ID, expiries []item.Time) (done func()) {
	ls, tables := &l.endings.ahead, l.endings.list()
	if len(tables) == 0 {
		return func() {}
	}
	if expiries == nil {
		expiries = make([]item.Time, len(ids))
	}
	found := make([]lookup, len(ids))
	for i, id := range ids {
		found[i], _ = l.search(tables, id, expiries[i]) // the machine meets any error again
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for i, id := range ids {
		if earlier := ls.byID[id]; earlier != nil {
			found[i].requests = earlier.requests
		}
		ls.byID[id] = &found[i]
		found[i].requests++
	}
	return func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		for _, id := range ids {
			if ls.byID[id].requests--; ls.byID[id].requests == 0 {
				delete(ls.byID, id)
			}
		}
	}
}

// Ending implements core.Endings. Whoever has a request for the machine calls ReadAhead first.
func (l *Log) Ending(id item.ID, expiry item.Time) (_ core.Story, found bool, _ error) {
	e := l.endings
	e.mu.RLock()
	last, tables := e.journal[id], e.tables
	e.mu.RUnlock()
	if last.final {
		return last.story(id), true, nil
	}
	known, err := l.search(tables, id, expiry)
	if known.ending == nil {
		return core.Story{}, false, err
	}
	return *known.ending, true, nil
}

// search looks in those of some tables that have not been read ahead for an item. A table that can't be read is an error only if no other has the item.
func (l *Log) search(tables []*table, id item.ID, expiry item.Time) (_ lookup, unread error) {
	if len(tables) == 0 {
		return lookup{}, nil
	}
	known := l.endings.ahead.get(id)
	now := lookup{ending: known.ending, through: max(known.through, tables[len(tables)-1].number)}
	for _, t := range slices.Backward(tables) {
		if t.number <= known.through {
			break
		} else if !t.spans(expiry) || !t.mayHave(id) {
			continue
		}
		if story, found, err := t.find(l.dir, id); err != nil {
			unread = l.noteUnreadable(t, err)
		} else if found {
			now.ending = new(story)
			return now, nil
		}
	}
	if unread != nil {
		return known, unread
	}
	return now, nil
}
