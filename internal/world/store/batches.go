package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoBatch means that no batch is stored at a height: there was none, or it
// has been pruned.
var ErrNoBatch = errors.New("no batch is stored at this height")

const batchSuffix, noteName = ".batch", "note"

// Batches is a builder's batch files, one for each height. It is safe for
// concurrent use, and readers never wait for a write's sync.
type Batches struct {
	dir  folder
	lock io.Closer

	writing sync.Mutex
	placer  *placer  // under writing
	staged  []staged // oldest first; under writing
	mu      sync.RWMutex
	heights []uint64 // ascending

	placed map[uint64]uint64 // see PlacedAt

	discards, changes atomic.Uint64
}

// OpenBatches opens or creates the folder.
func OpenBatches(disk vfs.FS, path string) (*Batches, error) {
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return nil, err
	}
	p, err := openPlacer(dir, func(name string) string {
		if s, ok := parseStaged(name); ok {
			return batchName(s.height)
		}
		return name
	})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	names, err := dir.list("")
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	b := &Batches{dir: dir, lock: lock, placer: p, placed: map[uint64]uint64{}}
	for _, name := range names {
		var height uint64
		if _, err := fmt.Sscanf(name, "%d", &height); err == nil && name == batchName(height) {
			b.heights = append(b.heights, height)
		} else if s, ok := parseStaged(name); ok {
			b.staged = append(b.staged, s)
		}
	}
	return b, nil
}

// batchName is wide enough for any height, so names sort as heights do.
func batchName(height uint64) string { return fmt.Sprintf("%020d%s", height, batchSuffix) }

// Put stores an encoded batch durably, in place of any other at that height.
// After a crash the height has the old batch or the new one, never a part.
func (b *Batches) Put(height uint64, encoded []byte) error { return b.put(height, encoded, b.stored) }

// putBeside is Put for a file that may lack some of what is set aside at its height, which stays.
func (b *Batches) putBeside(height uint64, encoded []byte) error {
	return b.put(height, encoded, b.list)
}

func (b *Batches) put(height uint64, encoded []byte, list func(height uint64)) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if err := b.placer.place(batchName(height), batchName(height), encoded); err != nil {
		return fmt.Errorf("store batch %d: %w", height, err)
	}
	list(height)
	return nil
}

// stored lists a height whose file is in place, and deletes its rivals. The caller holds b.writing.
func (b *Batches) stored(height uint64) {
	b.unstage(func(s staged) bool { return s.height == height })
	b.list(height)
}

func (b *Batches) list(height uint64) {
	heights := b.Heights()
	if i, found := slices.BinarySearch(heights, height); !found {
		heights = slices.Insert(heights, i, height)
	}
	b.mu.Lock()
	b.placed[height] = b.changes.Add(1)
	b.mu.Unlock()
	b.retain(heights, 0)
}

// Prune deletes everything below a height.
func (b *Batches) Prune(oldest uint64) {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.unstage(func(s staged) bool { return s.height < oldest })
	b.retain(b.Heights(), oldest)
}

// retain lists these heights, less those below oldest that it can delete. A
// deletion that fails is tried again the next time.
func (b *Batches) retain(heights []uint64, oldest uint64) {
	for len(heights) > 0 && heights[0] < oldest && b.dir.remove(batchName(heights[0])) == nil {
		heights = heights[1:]
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heights = heights
	b.changes.Add(1)
	maps.DeleteFunc(b.placed, func(height, _ uint64) bool { return len(heights) == 0 || height < heights[0] })
}

// KeepsMore compares two settings of how many batches to keep, where 0 is all.
func KeepsMore(keep, other int) bool { return other > 0 && (keep == 0 || keep > other) }

// Changes rises whenever a height is stored or goes.
func (b *Batches) Changes() uint64 { return b.changes.Load() }

// PlacedAt is what Changes was when a height was last stored, or 0 if that was before the folder was opened.
func (b *Batches) PlacedAt(height uint64) uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.placed[height]
}

// Get returns what Put stored, or ErrNoBatch, or a *CorruptError.
func (b *Batches) Get(height uint64) ([]byte, error) {
	encoded, err := b.dir.load(batchName(height))
	return encoded, missing(height, err)
}

// Has reports whether a height is stored.
func (b *Batches) Has(height uint64) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	_, found := slices.BinarySearch(b.heights, height)
	return found
}

// Size is a little more than Get would return, or 0 if there is no file. It reads none of it.
func (b *Batches) Size(height uint64) int {
	info, err := b.dir.fs.Stat(b.dir.join(batchName(height)))
	if err != nil {
		return 0
	}
	return int(info.Size())
}

// Discard deletes a height's file. One that is damaged is for SetAside.
func (b *Batches) Discard(height uint64) {
	b.writing.Lock()
	defer b.writing.Unlock()
	_ = b.dir.remove(batchName(height)) // or else it is found damaged again after a restart
	b.retain(slices.DeleteFunc(b.Heights(), func(h uint64) bool { return h == height }), 0)
	b.discards.Add(1)
}

// Discards counts the calls of Discard. While it stays the same, no height has gone and come back.
func (b *Batches) Discards() uint64 { return b.discards.Load() }

// Heights returns the heights that are stored, ascending.
func (b *Batches) Heights() []uint64 { return slices.Clone(b.SharedHeights()) }

// SharedHeights is Heights for a caller that won't change them. It takes no longer as they grow.
func (b *Batches) SharedHeights() []uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.heights
}

// PutNote stores a few bytes of the owner's beside the batches, in place of the last.
func (b *Batches) PutNote(note []byte) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	return b.dir.replace(noteName, note)
}

// Note returns what PutNote stored. It fails if there is none, or with a *CorruptError.
func (b *Batches) Note() ([]byte, error) { return b.dir.load(noteName) }

// Close releases the folder.
func (b *Batches) Close() error { return b.lock.Close() }
