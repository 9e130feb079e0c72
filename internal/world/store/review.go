package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"
)

// A Review finds the batches whose files somebody else has deleted, cut or changed, without reading them all. It is not safe for concurrent use.
type Review struct {
	files    *Batches
	seen     map[uint64]Look
	changes  uint64 // of the files, when the last pass began
	scrubbed uint64 // the last height that Scrub has read in this round

	roundBegan, readSince time.Time
}

// A Look is what a folder says of a file. It changes when the file does.
type Look struct {
	bytes, modified int64
}

// Modified is when the file was last written, by the wall clock.
func (l Look) Modified() time.Time { return time.Unix(0, l.modified) }

// Look reads none of a height's file.
func (b *Batches) Look(height uint64) (Look, error) {
	info, err := b.dir.fs.Stat(b.dir.join(batchName(height)))
	if err != nil {
		return Look{}, err
	}
	return Look{info.Size(), info.ModTime().UnixNano()}, nil
}

// Gone reports whether a height is listed and has no file. It waits for any change that is under way, which might seem so.
func (b *Batches) Gone(height uint64) bool {
	b.writing.Lock()
	defer b.writing.Unlock()
	_, err := b.Look(height)
	return b.Has(height) && errors.Is(err, fs.ErrNotExist)
}

// NewReview returns one that has seen no file yet.
func NewReview(files *Batches) *Review { return &Review{files: files, seen: map[uint64]Look{}} }

// Pass has each suspect read. If that fails, the next pass suspects it again.
func (r *Review) Pass(read func(height uint64) error) (failure error) {
	changes, seen := r.files.Changes(), make(map[uint64]Look, len(r.seen))
	for _, height := range r.files.SharedHeights() {
		look, err := r.files.Look(height)
		was, known := r.seen[height]
		known = known && r.files.PlacedAt(height) <= r.changes
		if err != nil || known && look != was || !known && !r.files.asLongAsItSays(height, look.bytes) {
			err = read(height)
		}
		if err == nil {
			seen[height] = look
		} else {
			failure = err
		}
	}
	r.seen, r.changes = seen, changes
	return failure
}

// Scrub has the next files read in turn, since a disk can damage one without changing its Look. It stops at a deadline, or at the end of a round.
// If a read fails, the next pass suspects that file.
func (r *Review) Scrub(read func(height uint64) error, deadline time.Time) {
	if r.scrubbed == 0 {
		r.roundBegan = time.Now()
	}
	heights := r.files.SharedHeights()
	next, _ := slices.BinarySearch(heights, r.scrubbed+1)
	for _, height := range heights[next:] {
		if read(height) != nil {
			r.seen[height] = Look{}
		}
		if r.scrubbed = height; !time.Now().Before(deadline) && height != heights[len(heights)-1] {
			return
		}
	}
	r.scrubbed, r.readSince = 0, r.roundBegan
}

// ReadSince is when the last whole round of Scrub began, or zero.
func (r *Review) ReadSince() time.Time { return r.readSince }

func (b *Batches) asLongAsItSays(height uint64, bytes int64) bool {
	p, err := b.Peek(height)
	if err != nil {
		return false
	}
	defer p.Close()
	start := make([]byte, headerBytes)
	n, _ := io.ReadFull(p.file, start)
	h, ok := newFramer(batchName(height)).headerAt(start[:n], 0)
	return ok && headerBytes+h.length == bytes
}
