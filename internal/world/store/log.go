// Package store keeps what a node must not forget: a relay's log, and a
// builder's batches.
//
// It runs on Pebble's vfs.FS, so that tests can cut the power or fail a write
// under this very code. It doesn't use Pebble's key-value store, which would
// write each proof again on its way down the tree: see journal/log.md.
//
// A relay's folder holds
//
//	N-X.items     a journal of accepted items with their proofs
//	checkpoint    the relay's own segments with one proof, which replaces older items
//	X.segments    those segments' items, if they are many
//	N-X.stories   a journal of what became of items
//	N-ended.stories  at a busy relay, a table of the endings that have left that journal
//	manifest      how long each of those should be
//	N.era         after damage, an empty file that says where the items' numbers go on
//	X.checkpoint  for a while, a checkpoint that a start could not read
//
// Each record stands alone, so whatever is done to the files, the log opens with
// the records that are left. It reports any loss but that of the whole folder.
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	checkpointFile = "checkpoint"

	// itemFileBytes trades a directory sync for every 64 items against space
	// that waits for the last item in a file.
	itemFileBytes = 8 << 20
	// itemFileGroups keeps those syncs rare when the groups are large.
	itemFileGroups = 8
	// storyFileBytes is about a minute of stories at 160 items a second. A gateway's files are longer, so that the manifest lists few.
	storyFileBytes, storyFileGroups = 1 << 20, 8

	// maxGroup keeps one write to 4 MB, so that a burst's first items don't wait for its last.
	maxGroup = 32
	// slowSync is a wait that no burst explains. After it a group takes all that waits, since syncs are what the disk lacks.
	slowSync = 50 * time.Millisecond
	// maxWaiting is 256 MB of proofs, and half a second of the busiest gateway. A relay
	// whose disk is slow refuses items long before that.
	maxWaiting = 2048

	// clockSlack delays whatever is deleted by age, in case the clock has stepped.
	clockSlack = time.Minute
	storyLife  = core.StoryRetention + clockSlack
)

// The journals, as the manifest numbers them.
const (
	itemJournal = iota
	storyJournal
	journals
)

// Reasons why a write is not even tried.
var (
	ErrBehind = errors.New("too many writes are waiting for the disk")
	ErrClosed = errors.New("the log is closed")
)

// Log is a relay's disk. It is safe for concurrent use.
//
// Items and checkpoints each have a goroutine, so that an acknowledgement never
// queues behind a checkpoint's megabytes. No failure is permanent: the next
// write starts afresh. A write that failed may still be found after a restart.
type Log struct {
	dir     folder
	lock    io.Closer
	network item.Network
	logger  *slog.Logger

	manifest       *manifest
	items, stories *journal
	endings        *endings
	damage         atomic.Int64 // found since the start
	era            era          // the item goroutine's own

	mu          sync.RWMutex // held to send, so that Close can close the channels
	closed      bool
	appends     chan appendRequest
	checkpoints chan func()
	probes      chan func() // unbuffered, and never closed
	running     sync.WaitGroup
	trouble     trouble

	// These are the checkpoint goroutine's own.
	column         column
	reprieve       reprieve
	stuck          stall
	forfeited      []journalFile
	forfeitedTable uint64 // the last
	// storyRank is the latest expiry of any story so far, and each new record's rank.
	// So files go oldest first, and no ending is deleted before its beginning.
	storyRank uint64
}

type appendRequest struct {
	entry core.Log
	done  func(error)
	came  time.Time
}

// OpenLog opens or creates the log in a folder, and returns what it holds. It
// passes over a torn tail. Damage is logged, counted and passed over too:
// the other records are still promised to somebody, so they are no reason not to start.
func OpenLog(disk vfs.FS, path string, network item.Network, logger *slog.Logger) (*Log, core.Recovered, error) {
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return nil, core.Recovered{}, err
	}
	m := &manifest{dir: dir}
	l := &Log{
		dir: dir, manifest: m, lock: lock, network: network, logger: logger,
		items:       &journal{dir: dir, manifest: m, index: itemJournal, suffix: ".items", fileBytes: itemFileBytes, fileGroups: itemFileGroups},
		stories:     &journal{dir: dir, manifest: m, index: storyJournal, suffix: ".stories", fileBytes: storyFileBytes, fileGroups: storyFileGroups},
		column:      column{dir, inlineBytes, make(map[item.Hash]string)},
		endings:     newEndings(),
		era:         era{dir: dir},
		appends:     make(chan appendRequest, maxWaiting),
		checkpoints: make(chan func(), 1),
		probes:      make(chan func()),
	}
	recovered, err := l.recover()
	if err != nil {
		return nil, core.Recovered{}, errors.Join(fmt.Errorf("open the log in %s: %w", path, err), lock.Close())
	}
	l.running.Go(l.commitItems)
	l.running.Go(func() {
		for write := range l.checkpoints {
			write()
		}
	})
	return l, recovered, nil
}

// Append logs an item. It doesn't block: done is called once, on another
// goroutine, with nil only if the item is synced. Items are synced in order.
func (l *Log) Append(entry core.Log, done func(error)) {
	enqueue(l, l.appends, appendRequest{entry, done, time.Now()}, done)
}

// Checkpoint replaces the last checkpoint, and then deletes what is no longer
// needed. Steady is a monotonic clock's reading. It doesn't block, and calls done as Append does.
func (l *Log) Checkpoint(c core.Checkpoint, steady time.Duration, done func(error)) {
	enqueue(l, l.checkpoints, func() { done(l.checkpoint(c, steady)) }, done)
}

func enqueue[T any](l *Log, queue chan<- T, request T, done func(error)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.closed {
		go done(ErrClosed)
		return
	}
	select {
	case queue <- request:
	default:
		go done(ErrBehind)
	}
}

func (l *Log) commitItems() {
	for {
		select {
		case probe := <-l.probes:
			probe()
		case first, open := <-l.appends:
			if !open {
				return
			}
			l.commit(first)
		}
	}
}

// commit is the group commit. It has no timer: a group is whatever
// arrived during the sync before it, so a lone item waits for nothing.
func (l *Log) commit(first appendRequest) {
	group, most := []appendRequest{first}, maxGroup
	if time.Since(first.came) > slowSync {
		most = maxWaiting
	}
	for len(group) < most && len(l.appends) > 0 {
		group = append(group, <-l.appends)
	}
	records := make([]record, len(group))
	for i, request := range group {
		records[i] = itemRecord(request.entry)
	}
	err := l.trouble.watch(first.came, func() error {
		if err := l.era.ensure(); err != nil {
			return err
		}
		return l.items.append(records)
	})
	for _, request := range group {
		request.done(err)
	}
}

// checkpoint gives space back even when it fails. Or else a disk that the log
// itself had filled would never have room for the checkpoint that empties it.
func (l *Log) checkpoint(c core.Checkpoint, steady time.Duration) error {
	if c.StoriesOnly {
		return l.writeStories(c.Stories)
	}
	l.reprieve.tick(steady)
	err := l.writeCheckpoint(c)
	if err == nil {
		err = l.prune(c.Through, c.Now)
	}
	if err == nil {
		l.stuck = stall{}
		l.tableIfDue()
	} else if through, due := l.stuck.expiredThrough(c.Through, steady); due {
		l.forfeit(through, c.Now)
	}
	return err
}

// prune strikes the files that are no longer needed off the manifest, and deletes them.
func (l *Log) prune(through uint64, now item.Time) error {
	s := l.spent(through, now)
	err := l.manifest.commit(func() {
		for _, file := range slices.Concat(s.items, s.stories, l.forfeited) {
			delete(l.manifest.lengths, file.id)
		}
		l.manifest.tables.struck = max(l.manifest.tables.struck, s.lastTable(), l.forfeitedTable)
	})
	if err == nil {
		l.forfeited = nil
		l.remove(s)
	}
	return err
}

// forfeit deletes expired items whose stories could not be saved. The manifest lists
// them until a checkpoint has succeeded, so a start before that knows that it has forgotten something.
func (l *Log) forfeit(through uint64, now item.Time) {
	s := l.spent(through, now)
	l.forfeited, l.forfeitedTable = slices.Concat(l.forfeited, s.items, s.stories), max(l.forfeitedTable, s.lastTable())
	l.remove(s)
}

// spentFiles are no longer needed.
type spentFiles struct {
	items, stories []journalFile
	tables         []*table
}

func (s spentFiles) lastTable() uint64 {
	if len(s.tables) == 0 {
		return 0
	}
	return s.tables[len(s.tables)-1].number
}

// spent also forgets the stories that are over.
func (l *Log) spent(through uint64, now item.Time) (s spentFiles) {
	over := max(now.Add(-storyLife), 0)
	if len(l.reprieve.names) > 0 { // whatever comes back must find its ending
		over = 0
	}
	kept := func(f journalFile) bool { return l.reprieve.keeps(f.name) }
	s.items, s.stories = slices.DeleteFunc(l.items.spent(through), kept), slices.DeleteFunc(l.stories.spent(uint64(over)), kept)
	if over > 0 {
		l.endings.age(over)
		s.tables = l.endings.spent(uint64(over))
	}
	return s
}

func (l *Log) remove(s spentFiles) {
	if err := errors.Join(l.items.remove(s.items), l.stories.remove(s.stories), l.endings.remove(l.dir, s.tables)); err != nil {
		l.logger.Warn("old log files will be deleted at a later checkpoint", "error", err)
	}
}

// stall remembers the first of a run of failed checkpoints.
type stall struct {
	through uint64
	since   time.Duration // by the steady clock
	begun   bool
}

// expiredThrough notes a failed checkpoint. Now and then it returns a sequence
// number up to which every item has expired.
func (s *stall) expiredThrough(through uint64, now time.Duration) (expired uint64, due bool) {
	if !s.begun {
		*s = stall{through, now, true}
	}
	if now-s.since <= item.MaxLifetime+clockSlack {
		return 0, false
	}
	expired, *s = s.through, stall{through, now, true}
	return expired, true
}

// writeCheckpoint writes the stories first: once the checkpoint is in place,
// they may be all that is left of an item that has been included.
func (l *Log) writeCheckpoint(c core.Checkpoint) error {
	if err := l.writeStories(c.Stories); err != nil {
		return err
	}
	var err error
	if c.Column.Set, err = l.column.file(c.Column.Set); err != nil {
		return fmt.Errorf("write the checkpoint's segments: %w", err)
	}
	if err := l.era.ensure(); err != nil {
		return fmt.Errorf("note the log's era: %w", err)
	}
	if err := l.reprieve.makeWay(l.dir); err != nil {
		return fmt.Errorf("set the last checkpoint aside: %w", err)
	}
	if err := l.dir.replace(checkpointFile, encodeCheckpoint(l.network, c)); err != nil {
		return fmt.Errorf("write the checkpoint: %w", err)
	}
	_ = l.manifest.update(func() { l.manifest.checkpointed, l.manifest.damaged = true, false }) // prune commits it
	if err := l.column.prune(c.Column.Set, l.reprieve.keeps); err != nil {
		l.logger.Warn("old segments will be deleted at a later checkpoint", "error", err)
	}
	return nil
}

func (l *Log) writeStories(stories []core.Story) error {
	if err := l.manifest.ensure(); err != nil {
		return err
	}
	if len(stories) > 0 {
		r := storiesRecord(stories)
		l.storyRank = max(l.storyRank, r.rank)
		r.rank = l.storyRank
		if err := l.stories.append([]record{r}); err != nil {
			return fmt.Errorf("log stories: %w", err)
		}
		l.endings.note(stories, nil)
	}
	return nil
}

// Close finishes the writes that are waiting, and releases the folder. Their
// done functions must not be blocked on the caller.
func (l *Log) Close() error {
	l.mu.Lock()
	if l.closed {
		l.mu.Unlock()
		return ErrClosed
	}
	l.closed = true
	close(l.appends)
	close(l.checkpoints)
	l.mu.Unlock()
	l.running.Wait()
	l.items.close()
	l.stories.close()
	l.manifest.close()
	return l.lock.Close()
}
