package deposit

import (
	"sync"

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

// A recut is a batch's pieces, which are made when they are first needed.
type recut struct {
	height uint64
	size   int  // of each
	known  bool // this life has made them before
	pieces func() ([][]byte, error)
	seal   func(index int) []byte
}

func (d *Dealer) recut(height uint64, notice, file []byte, count int) recut {
	slot, hash := &d.cuts[height%keptCuts], blake3.Sum256(notice)
	pieces := sync.OnceValues(func() ([][]byte, error) {
		pieces, err := cut(height, notice, file, count, d.overlap)
		d.mu.Lock()
		defer d.mu.Unlock()
		*slot = pastCut{hash, count, len(file), [labelBytes]byte(pieces[0])}
		return pieces, err
	})
	d.mu.Lock()
	past := *slot
	d.mu.Unlock()
	size, known := pieceBytes(ShareBytes(len(notice)+len(file), count, d.overlap), count), past.notice == hash && past.count == count && past.file == len(file)
	return recut{height, size, known, pieces, func(index int) []byte {
		if known {
			return sealFor(past.label, index)
		}
		made, _ := pieces() // whoever sends one hears of a failure
		return sealOf(made[index])
	}}
}
