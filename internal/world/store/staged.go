package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
)

// maxStaged bounds the batches that wait for one height's decision. There is one for each round that failed after a vote.
const maxStaged = 16

// ErrCrowded means that no more batches can be staged at a height until one is abandoned.
var ErrCrowded = errors.New("too many batches wait for this height's decision, and none is abandoned")

// staged is a batch that a builder has voted for, and that may yet be finalized.
type staged struct {
	height uint64
	tag    item.Hash
}

func (s staged) name() string { return fmt.Sprintf("%020d-%s.staged", s.height, s.tag) }

func parseStaged(name string) (s staged, ok bool) {
	var tag []byte
	_, err := fmt.Sscanf(name, "%d-%x.staged", &s.height, &tag)
	copy(s.tag[:], tag)
	return s, err == nil && name == s.name()
}

// Stage stores a batch durably, under a tag that tells it from the other
// candidates for its height. Get and Heights do not see it until Publish.
// If the height is full, it takes the place of the oldest.
func (b *Batches) Stage(height uint64, tag item.Hash, encoded []byte) error {
	return b.StageOver(nil, height, tag, encoded)
}

// StageOver is Stage, but takes only the place of a batch that is abandoned, or else returns ErrCrowded. Nil means that all are.
func (b *Batches) StageOver(abandoned func(tag item.Hash) bool, height uint64, tag item.Hash, encoded []byte) error {
	return b.stage(abandoned, height, tag, func(name string) error { return b.placer.place(name, batchName(height), encoded) })
}

// StageFrom is StageOver for a batch that is encoded as it is written, and changes nothing if that fails. The writer may scribble on what it is given.
func (b *Batches) StageFrom(write func(io.Writer) error, abandoned func(tag item.Hash) bool, height uint64, tag item.Hash) error {
	return b.stage(abandoned, height, tag, func(name string) error { return b.placer.placeFrom(name, batchName(height), write) })
}

func (b *Batches) stage(abandoned func(tag item.Hash) bool, height uint64, tag item.Hash, place func(name string) error) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	s := staged{height, tag}
	if slices.Contains(b.staged, s) {
		if _, err := b.Staged(height, tag); err == nil {
			return nil
		}
		b.staged = slices.DeleteFunc(b.staged, func(other staged) bool { return other == s })
	}
	rivals := slices.DeleteFunc(slices.Clone(b.staged), func(s staged) bool { return s.height != height })
	full, gone := len(rivals) >= maxStaged, 0
	if full && abandoned != nil {
		if gone = slices.IndexFunc(rivals, func(s staged) bool { return abandoned(s.tag) }); gone < 0 {
			return fmt.Errorf("stage batch %d: %w: there are %d", height, ErrCrowded, len(rivals))
		}
	}
	if err := place(s.name()); err != nil {
		return fmt.Errorf("stage batch %d: %w", height, err)
	}
	b.staged = append(b.staged, s)
	if full {
		b.unstage(func(s staged) bool { return s == rivals[gone] })
	}
	return nil
}

// Staged returns what Stage stored, or ErrNoBatch, or a *CorruptError.
func (b *Batches) Staged(height uint64, tag item.Hash) ([]byte, error) {
	encoded, err := b.dir.loadPrepared(staged{height, tag}.name(), batchName(height))
	return encoded, missing(height, err)
}

// HasStaged reports whether storing a height would delete any batch that is staged or set aside.
func (b *Batches) HasStaged(height uint64) bool {
	b.writing.Lock()
	defer b.writing.Unlock()
	return slices.ContainsFunc(b.staged, func(s staged) bool { return s.height == height })
}

// Publish makes a staged batch the one at its height, without writing it
// again, and deletes its rivals. It returns ErrNoBatch if it was not staged.
func (b *Batches) Publish(height uint64, tag item.Hash) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if err := b.dir.fs.Rename(b.dir.join(staged{height, tag}.name()), b.dir.join(batchName(height))); err != nil {
		return missing(height, err)
	}
	// Whichever name survives a crash will do, so the rename needs no sync.
	b.stored(height)
	return nil
}

// SetAside undoes Publish, for a batch that may not be the chain's after all. It does nothing if there is none.
// The batch stays until its height is stored or pruned.
func (b *Batches) SetAside(height uint64, tag item.Hash) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	s := staged{height, tag}
	if err := b.dir.fs.Rename(b.dir.join(batchName(height)), b.dir.join(s.name())); err == nil {
		b.staged = append(b.staged, s)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("set batch %d aside: %w", height, err)
	}
	b.retain(slices.DeleteFunc(b.Heights(), func(h uint64) bool { return h == height }), 0)
	b.discards.Add(1)
	return b.dir.sync()
}

func (b *Batches) unstage(gone func(staged) bool) {
	b.staged = slices.DeleteFunc(b.staged, func(s staged) bool { return gone(s) && b.dir.remove(s.name()) == nil })
}

func missing(height uint64, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("height %d: %w", height, ErrNoBatch)
	}
	return err
}
