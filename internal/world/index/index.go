// Package index finds items in a builder's finalized batches, by ID, sender or recipient.
//
// It is one Pebble database (database.go has its keys), which is made from the batches' files and asks nothing of the builder's loop.
//
// Invariant: an answer speaks for every stored batch as it is now. A batch enters the database in one atomic write, with a mark that
// ties it to its file. No query passes over a batch without such a mark, and each hit is read from the file and checked.
// So the database may be old, lost or damaged: what it lacks is made again.
package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// pause is between the passes that look for new batches. A query doesn't wait for one.
	pause = time.Second
	// retryEvery is for a batch that could not be indexed. A query that needs it tries at once.
	retryEvery = 5 * time.Second
	// saveEvery bounds the batches that are indexed again after a crash.
	saveEvery = 30 * time.Second
)

var (
	errBehind  = core.Refuse(core.CodeNotReady, "this builder is indexing its batches; try again, or try another")
	errDamaged = errors.New("the index is damaged")
)

// Index is safe for concurrent use.
type Index struct {
	// Recent may return a stored batch that is still in memory, which spares reading and hashing it. Set it before Run.
	Recent func(height uint64) *batch.Batch
	// Withheld, if set, says why nothing of a stored batch may be shown, or returns nil.
	Withheld func(height uint64) error
	// Served, if set, is the height above which no query needs a batch. So none waits while Add indexes the next.
	Served func() uint64
	// Indexed, if set, is shown each batch as that is indexed. It must not keep the batch.
	Indexed func(*batch.Batch)
	// Cores is how many the process has, if queries may keep them all busy. The cache grows with them.
	Cores int

	batches *store.Batches
	disk    vfs.FS
	dir     string
	load    func(height uint64) ([]byte, error)
	log     *slog.Logger

	writing *semaphore.Weighted // one batch at a time is in memory
	mu      sync.RWMutex        // readers keep db open; it changes only under writing too
	db      *database           // nil until it is needed, and while the disk refuses it
	view    atomic.Pointer[view]
	closed  bool

	failed  map[uint64]failure // the batches that Run could not index; under writing
	trouble atomic.Pointer[error]
}

type failure struct {
	err error
	at  time.Time
}

// A view is the stored batches at one moment, as the database has them. It is immutable.
type view struct {
	db      *database
	changes uint64            // the store's
	heights map[serial]uint64 // of those that are indexed
	least   serial            // of those, or else the next
	missing []gap             // the others, newest first
}

// A gap is a stored batch that is not indexed. It matters to a query unless a later batch is dated before what that asks for.
type gap struct {
	height   uint64
	earliest item.Time // of the later ones, or noLater
}

const noLater = item.Time(1<<63 - 1)

// New returns the index of batches, which keeps its files in a folder. It reads a whole
// batch only with load, so that whoever repairs batches gets to hear of a damaged one.
func New(batches *store.Batches, disk vfs.FS, dir string, load func(height uint64) ([]byte, error), log *slog.Logger) *Index {
	return &Index{batches: batches, disk: disk, dir: dir, load: load, log: log, writing: semaphore.NewWeighted(1), failed: map[uint64]failure{}}
}

// Run indexes batches as they come, and forgets them as they go, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	for rest, savedAt := pause, time.Now(); wait.For(ctx, rest); {
		rest = pause
		_ = x.write(ctx, func(v *view) error { // Trouble says why there is no database
			i := slices.IndexFunc(v.missing, func(g gap) bool { return time.Since(x.failed[g.height].at) >= retryEvery })
			if i < 0 || !v.db.hasRoom() {
				return nil
			}
			began, height := time.Now(), v.missing[i].height
			if err := x.add(v.db, height); err != nil && !errors.Is(err, errBehind) {
				x.failed[height] = failure{fmt.Errorf("batch %d: %w", height, err), time.Now()}
			}
			rest = 4 * time.Since(began) // a backlog takes a fifth of a core
			return nil
		})
		if time.Since(savedAt) >= saveEvery {
			x.Save(ctx)
			savedAt = time.Now()
		}
	}
}

// Add indexes a stored batch now, and not when Run or a query comes to it.
func (x *Index) Add(ctx context.Context, height uint64) error {
	return x.write(ctx, func(v *view) error {
		if !slices.ContainsFunc(v.missing, func(g gap) bool { return g.height == height }) {
			return nil
		}
		return x.add(v.db, height)
	})
}

// Save drops the batches that are gone, and begins to write what is only in memory. Run calls it.
func (x *Index) Save(ctx context.Context) {
	_ = x.write(ctx, func(v *view) error { // the next one will do
		v.db.save(v.least)
		return nil
	})
}

// Close saves the database and releases it. Run must have returned.
func (x *Index) Close() error {
	_ = x.writing.Acquire(context.Background(), 1) // which never ends
	defer x.writing.Release(1)
	x.closed = true
	x.replace(nil)
	return nil
}

// replace closes the database, once no query is reading it.
func (x *Index) replace(db *database) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.db != nil {
		x.db.close()
	}
	x.db = db
	x.view.Store(nil)
}

// write calls change as the only writer, with a view that is up to date.
func (x *Index) write(ctx context.Context, change func(*view) error) error {
	if x.writing.Acquire(ctx, 1) != nil {
		return errBehind
	}
	defer x.writing.Release(1)
	if x.closed {
		return errBehind
	}
	if damaged := x.db != nil && x.db.damaged.Load(); damaged || x.db == nil {
		x.replace(nil)
		db, err := openDatabase(x.disk, x.dir, max(cacheBytes, cacheBytesPerCore*int64(x.Cores)), damaged, x.log)
		if err != nil {
			x.noteTrouble(err)
			return fmt.Errorf("%w: %w", errBehind, err)
		}
		x.replace(db)
	}
	if x.current() == nil {
		x.view.Store(x.survey())
	}
	v := x.view.Load()
	if v.stalled() { // some errors never pass for a file that is open, or a folder that is gone
		x.noteTrouble(v.db.disk.refusal())
		x.replace(nil)
		return errBehind
	}
	x.noteTrouble(x.stillFailed(v))
	return change(v)
}

// stalled reports whether no query can be answered until some write succeeds.
func (v *view) stalled() bool {
	return len(v.missing) > 0 && v.missing[0].earliest == noLater && !v.db.hasRoom()
}

// stillFailed forgets the failures of batches that have since been indexed or have gone, and returns one of the others.
func (x *Index) stillFailed(v *view) (err error) {
	for height, f := range x.failed {
		if slices.ContainsFunc(v.missing, func(g gap) bool { return g.height == height }) {
			err = f.err
		} else {
			delete(x.failed, height)
		}
	}
	return err
}

// Trouble returns why queries fail, unless they only have to wait. The index keeps trying to mend that.
func (x *Index) Trouble() error {
	if err := x.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func (x *Index) noteTrouble(err error) {
	switch was := x.Trouble(); {
	case err != nil && was == nil:
		x.log.Error("cannot index the batches, so lookups and fates fail", "err", err)
	case err == nil && was != nil:
		x.log.Info("the index works again")
	}
	x.trouble.Store(&err)
}

// current returns nil if the view is out of date.
func (x *Index) current() *view {
	if v := x.view.Load(); v != nil && v.changes == x.batches.Changes() && !v.db.damaged.Load() {
		return v
	}
	return nil
}

// survey compares the marks with the store. It reads a file's start once in each life, and again whenever the file is replaced.
func (x *Index) survey() *view {
	v := &view{db: x.db, least: x.db.next, changes: x.batches.Changes(), heights: make(map[serial]uint64, len(x.db.marks))}
	earliest := noLater
	for _, height := range slices.Backward(x.batches.Heights()) {
		m, placedAt := x.db.marks[height], x.batches.PlacedAt(height)
		if m != nil && (!m.checked || m.placedAt != placedAt) {
			id, err := x.identify(height)
			m.checked, m.placedAt = err == nil && id == m.identity, placedAt
		}
		if m != nil && m.checked {
			v.heights[m.serial], v.least, earliest = height, min(v.least, m.serial), min(earliest, m.Time)
		} else {
			v.missing = append(v.missing, gap{height, earliest})
		}
	}
	return v
}

// add indexes a stored batch.
func (x *Index) add(db *database, height uint64) error {
	placedAt := x.batches.PlacedAt(height)
	id, unread := x.identify(height)
	var b *batch.Batch
	if x.Recent != nil && db.marks[height] == nil { // the second time, it may be the batch's file that is damaged
		b = x.Recent(height)
	}
	if b == nil || unread != nil || b.Time != id.Time {
		file, err := x.load(height)
		if err != nil {
			return err
		}
		if b, err = batch.Decode(file); err != nil {
			return err
		}
	}
	if again, err := x.identify(height); unread != nil || err != nil || again != id { // it was replaced meanwhile
		return errBehind
	}
	if x.Indexed != nil {
		x.Indexed(b)
	}
	defer x.view.Store(nil)
	return db.add(&mark{height: height, identity: id, checked: true, placedAt: placedAt}, b)
}

// catchUp returns a view that has every stored batch, but for those below one that is dated before a time.
func (x *Index) catchUp(ctx context.Context, since item.Time) (whole *view, err error) {
	served := uint64(math.MaxUint64)
	if x.Served != nil {
		served = x.Served()
	}
	needed := func(v *view) (height uint64, some bool) {
		if i := slices.IndexFunc(v.missing, func(g gap) bool { return g.height <= served }); i >= 0 {
			return v.missing[i].height, v.missing[i].earliest >= since
		}
		return 0, false
	}
	if v := x.current(); v != nil {
		if _, some := needed(v); !some {
			return v, nil
		}
	}
	for whole == nil && err == nil {
		err = x.write(ctx, func(v *view) error {
			if height, some := needed(v); !some {
				whole = v
			} else if err := x.add(v.db, height); err != nil && x.batches.Has(height) {
				return fmt.Errorf("batch %d: %w", height, err)
			}
			return nil
		})
	}
	return whole, err
}

// read makes a search, and makes it again after mending what that found damaged.
func (x *Index) read(ctx context.Context, since item.Time, search func(*reader) error) error {
	for mended := make(map[error]bool); ; {
		v, err := x.catchUp(ctx, since)
		if err != nil {
			return err
		}
		err = x.readView(v, search)
		astray, misled := errors.AsType[misleads](err)
		if !misled && !errors.Is(err, errDamaged) || mended[err] {
			return err
		}
		if mended[err] = true; misled {
			err = x.write(ctx, func(v *view) error { return x.add(v.db, uint64(astray)) })
			if err != nil && x.batches.Has(uint64(astray)) {
				return fmt.Errorf("batch %d: %w", uint64(astray), err)
			}
		}
	}
}

func (x *Index) readView(v *view, search func(*reader) error) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.db != v.db {
		return errDamaged
	}
	r := &reader{view: v, index: x}
	defer r.close()
	if err := search(r); err != nil || serial(v.db.floor.Load()) <= v.least {
		return err
	}
	return errBehind // it was held up until some of its view's entries had been dropped
}

// Discards changes whenever a batch goes, other than by pruning. Find passes over such a one, which may be back by the time that it returns.
func (x *Index) Discards() uint64 { return x.batches.Discards() }
