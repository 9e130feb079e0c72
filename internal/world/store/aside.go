package store

import (
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
)

// Invariant: no failed read deletes a file, since that may be the last copy. It is set aside, and stays until its height is stored again or pruned.

// Unnamed is the tag of a file that is set aside with no head to name it.
var Unnamed item.Hash

// Load is Get for an owner that can fetch a file again. It gives lost the error of a listed file that is damaged, unreadable or gone, and then fails with ErrNoBatch.
// The owner is to set that file aside.
func (b *Batches) Load(height uint64, lost func(error)) ([]byte, error) {
	listed := b.Has(height) // before the read, during which the file may come
	file, err := b.Get(height)
	if listed && (isCorrupt(err) || errors.Is(err, ErrNoBatch) && b.Gone(height)) {
		lost(err)
		return nil, ErrNoBatch
	}
	return file, err
}

// Aside returns the heights of the files that are set aside as Unnamed, ascending.
func (b *Batches) Aside() (heights []uint64) {
	b.writing.Lock()
	defer b.writing.Unlock()
	for _, s := range b.staged {
		if s.tag == Unnamed {
			heights = append(heights, s.height)
		}
	}
	slices.Sort(heights)
	return heights
}

func (b *Batches) tags(height uint64) (tags []item.Hash) {
	b.writing.Lock()
	defer b.writing.Unlock()
	for _, s := range b.staged {
		if s.height == height {
			tags = append(tags, s.tag)
		}
	}
	return tags
}

// Restore lists those again that now read whole. It is for an owner whose files are all final.
func (b *Batches) Restore() {
	for _, height := range b.Aside() {
		if file, err := b.OpenStaged(height, Unnamed); err == nil && file.Close() == nil {
			_ = b.Publish(height, Unnamed) // or else the next call does
		}
	}
}

// Lacking counts the heights from one to another that some of the folders do not list. It takes no longer as they grow.
// It counts too few if the folders lack different heights, but never none.
func Lacking(from, to uint64, folders ...*Batches) (most int) {
	for _, files := range folders {
		stored := files.SharedHeights()
		first, _ := slices.BinarySearch(stored, from)
		end, _ := slices.BinarySearch(stored, to+1)
		if from <= to {
			most = max(most, int(to-from+1)-(end-first))
		}
	}
	return most
}
