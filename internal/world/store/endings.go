package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// tableStories is the most endings that wait for a table, in 8 MB. A relay with under 80 items a second never has so many, and makes no table.
	tableStories = 1 << 16
	// lockedStories are changed under one hold of the lock, for which the machine may wait.
	lockedStories = 1 << 10
)

// endings finds ended stories: in a copy of what the journal holds, and in the tables that have replaced its older files.
//
// Invariant: an ending that has been synced is found at every moment, until its retention is over. It leaves
// the copy only when its table is in the list, and the journal's file goes only when that table is durable.
type endings struct {
	mu      sync.RWMutex
	journal map[item.ID]packed // the last of each story there, open or ended
	ended   int                // of those
	tables  []*table           // oldest first. It is replaced, and never changed
	ahead   lookups

	least    int // tableStories, but in tests
	tabling  atomic.Bool
	numbered uint64    // the last table's
	agedAt   item.Time // the copy has no story that was over by then
}

// A packed story has no pointers, for the collector's sake.
type packed struct {
	height          uint64
	expiry, renewed item.Time
	segment         set.Name
	state           uint8
	final           bool
}

type filing struct {
	id item.ID
	packed
}

func (e packed) story(id item.ID) core.Story {
	return core.Story{ID: id, State: states[e.state], Final: e.final, Height: e.height, Expiry: e.expiry, Renewed: e.renewed, Segment: e.segment}
}

func newEndings() *endings {
	return &endings{journal: make(map[item.ID]packed), ahead: lookups{byID: make(map[item.ID]*lookup)}, least: tableStories}
}

// noteUnreadable counts a table's damage once, unless the table has just been deleted.
func (l *Log) noteUnreadable(t *table, err error) error {
	if slices.Contains(l.endings.list(), t) && (isDamage(err) || IsDiskFault(err)) && !t.damaged.Swap(true) {
		l.damage.Add(1)
		l.logger.Error("the disk lost stories that it had synced", "error", err)
	}
	return err
}

// Damage counts the tables in which Ending has met some.
func (l *Log) Damage() int { return int(l.damage.Load()) }

func (e *endings) list() []*table {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.tables
}

// note takes stories that the journal has synced. It calls begun, unless that is nil, for each that it did not have.
func (e *endings) note(stories []core.Story, begun func(item.ID)) {
	for some := range slices.Chunk(stories, lockedStories) {
		e.mu.Lock()
		for _, s := range some {
			if last, had := e.journal[s.ID]; last.final {
				e.ended--
			} else if !had && begun != nil {
				begun(s.ID)
			}
			if e.journal[s.ID] = (packed{s.Height, s.Expiry, s.Renewed, s.Segment, uint8(slices.Index(states, s.State)), s.Final}); s.Final {
				e.ended++
			}
		}
		e.mu.Unlock()
	}
}

// age forgets, about twice a minute, the stories of the copy that were over by some time.
func (e *endings) age(by item.Time) {
	if by.Sub(e.agedAt).Abs() < 30*time.Second {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.agedAt = by
	maps.DeleteFunc(e.journal, func(_ item.ID, s packed) bool {
		over := max(s.expiry, s.renewed) <= by
		if over && s.final {
			e.ended--
		}
		return over
	})
}

// due reports whether a table is worth writing the open stories again.
func (e *endings) due() bool {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.ended >= max(e.least, len(e.journal)/3)
}

func (e *endings) split() (ended []filing, open []core.Story) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	ended, open = make([]filing, 0, e.ended), make([]core.Story, 0, len(e.journal)-e.ended)
	for id, s := range e.journal {
		if s.final {
			ended = append(ended, filing{id, s})
		} else {
			open = append(open, s.story(id))
		}
	}
	return ended, open
}

// add lists a table, and takes its stories out of the copy.
func (e *endings) add(t *table, tabled []filing) {
	e.mu.Lock()
	e.tables = append(slices.Clip(e.tables), t)
	e.mu.Unlock()
	for some := range slices.Chunk(tabled, lockedStories) {
		e.mu.Lock()
		for _, s := range some {
			if e.journal[s.id] == s.packed {
				delete(e.journal, s.id)
				e.ended--
			}
		}
		e.mu.Unlock()
	}
	if len(tabled) > 16*e.least { // an older format's stories, all at once. A map keeps its largest size
		e.mu.Lock()
		e.journal = maps.Collect(maps.All(e.journal))
		e.mu.Unlock()
	}
}

// tableIfDue replaces the journal's files with a table of their endings, and one file of their open stories. No other write waits for that.
// A crash may leave both the old and the new, which say the same.
func (l *Log) tableIfDue() {
	e := l.endings
	if !e.due() || e.tabling.Swap(true) {
		return
	}
	successor, rank := l.stories.setApart(), l.storyRank
	replaced := successor.number
	l.running.Go(func() {
		defer e.tabling.Store(false)
		ended, open := e.split()
		if err := l.writeTable(successor, rank, ended, open); err != nil {
			l.logger.Warn("ended stories stay in memory until a later checkpoint", "error", err)
		} else {
			l.stories.supersede(replaced)
		}
	})
}

func (l *Log) writeTable(successor *journal, rank uint64, ended []filing, open []core.Story) error {
	e := l.endings
	t, err := l.dir.writeTable(e.numbered+1, rank, ended)
	if err != nil {
		return err
	}
	e.numbered++
	e.add(t, ended)
	_ = l.manifest.update(func() { l.manifest.tables.last = t.number }) // it is committed before any file goes
	if len(open) == 0 {
		return nil
	}
	var records []record
	for some := range slices.Chunk(open, lockedStories) { // so that a flipped bit costs few
		records = append(records, record{rank, storiesRecord(some).parts}) // any story beyond that rank is in a later file too
	}
	defer l.stories.adopt(successor)
	return successor.append(records)
}

// spent returns the first tables, as far as they hold no rank above through.
func (e *endings) spent(through uint64) []*table {
	tables := e.list()
	if i := slices.IndexFunc(tables, func(t *table) bool { return t.rank > through }); i >= 0 {
		return tables[:i]
	}
	return tables
}

// remove deletes spent tables. One that can't be deleted is spent again after the next start.
func (e *endings) remove(dir folder, spent []*table) (failed error) {
	e.mu.Lock()
	e.tables = slices.Clone(e.tables[len(spent):])
	e.mu.Unlock()
	for _, t := range spent {
		failed = errors.Join(failed, dir.remove(t.name()))
	}
	return failed
}

// readTables reads their heads, and finds those that are gone. It comes after the journal, whose rank a damaged table gets.
func (r *recovery) readTables() error {
	names, err := r.dir.list(tableSuffix)
	if err != nil {
		return err
	}
	e, listed := r.endings, &r.manifest.tables
	for _, name := range names {
		t := new(table)
		if _, err := fmt.Sscanf(name, "%d", &t.number); err != nil || name != t.name() {
			continue
		}
		switch err := t.loadHead(r.dir); {
		case IsUnread(err):
			r.await(name)
			fallthrough
		case isDamage(err):
			if err := r.salvageTable(t); err != nil {
				return err
			}
			t.rank, r.damage = r.storyRank, append(r.damage, err)
		case err != nil:
			return err
		}
		e.tables, e.numbered, r.storyRank = append(e.tables, t), t.number, max(r.storyRank, t.rank)
	}
	for number := listed.struck + 1; number <= listed.last; number++ {
		if _, there := slices.BinarySearch(names, tableName(number)); !there {
			r.damage, listed.struck = append(r.damage, fmt.Errorf("%s is gone", r.dir.join(tableName(number)))), number
		}
	}
	if e.numbered = max(e.numbered, listed.last); listed.last == 0 && len(e.tables) > 0 { // the manifest is new
		listed.struck = e.numbered - 1
	}
	listed.last = e.numbered
	return nil
}

// salvageTable is for a table whose head is damaged, without which no lookup finds a bucket. It puts the intact buckets' stories in the copy of the journal.
func (r *recovery) salvageTable(t *table) error {
	data, err := r.dir.read(t.name())
	if Failed(err) {
		return err
	}
	frames, _ := newFramer(t.name()).scan(data)
	for _, f := range frames {
		if stories, err := decodeStories(f.payload); err == nil && f.offset > 0 {
			r.endings.note(stories, nil)
			r.storyRank = max(r.storyRank, lastExpiry(stories))
		}
	}
	return nil
}
