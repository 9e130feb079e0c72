package deposit

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
)

// Most relays that a builder reaches anew still have their pieces. So it remembers the label of each cut, from which the seals follow.
//
// Invariant: a batch that this life has cut is cut again only for a relay that lacks its piece.

// keptCuts is as many pieces as a relay can have.
const keptCuts = vaultBytes / leastBytes

type pastCut struct {
	notice      item.Hash // which names the batch
	count, file int       // how many pieces, and the bytes of the file
	label       [labelBytes]byte
}

var errReleased = errors.New("the batch is no longer in memory")

// A recut is a batch's pieces, which are made when they are first needed.
type recut struct {
	height  uint64
	size    int  // of each
	known   bool // this life has made them before
	pieces  func() ([][]byte, error)
	sealed  func(index int, seal []byte) bool
	release func() // frees the batch and its pieces, which then fail
}

func (d *Dealer) recut(height uint64, notice, file []byte, count int) recut {
	slot, hash := &d.cuts[height%keptCuts], blake3.Sum256(notice)
	var source atomic.Pointer[func() ([][]byte, error)]
	source.Store(new(sync.OnceValues(func() ([][]byte, error) {
		pieces, err := cut(height, notice, file, count, d.overlap)
		d.mu.Lock()
		defer d.mu.Unlock()
		*slot = pastCut{hash, count, len(file), [labelBytes]byte(pieces[0])}
		return pieces, err
	})))
	pieces := func() ([][]byte, error) {
		if made := source.Load(); made != nil {
			return (*made)()
		}
		return nil, errReleased
	}
	d.mu.Lock()
	past := *slot
	d.mu.Unlock()
	size, known := pieceBytes(ShareBytes(len(notice)+len(file), count, d.overlap), count), past.notice == hash && past.count == count && past.file == len(file)
	sealed := func(index int, seal []byte) bool {
		if known {
			return bytes.Equal(seal, sealFor(past.label, index))
		}
		made, err := pieces()
		return err == nil && bytes.Equal(seal, sealOf(made[index]))
	}
	return recut{height, size, known, pieces, sealed, func() { source.Store(nil) }}
}
