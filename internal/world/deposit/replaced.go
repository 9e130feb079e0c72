package deposit

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A relay can't tell a new cut of a batch from a piece of a rival chain, and a rival's builders deal to it before it knows of the fork.
//
// Invariant: the first piece that is replaced at a height stays on the disk until the relay's own chain has another witnessed batch, if it fits.

const replacedFolder = "replaced"

// replaced has those pieces, in a folder for each rack. Each has as much room as its rack, but only what that leaves of the dealer's share of the disk.
type replaced struct {
	disk      vfs.FS
	path      string
	witnessed atomic.Uint64

	mu    sync.Mutex
	since uint64 // what was witnessed when the folder was last emptied, or first in this life
}

// Witnessed takes the height of the last batch of the relay's own chain that is. It does not wait for the disk.
func (v *Vault) Witnessed(height uint64) { v.replaced.witnessed.Store(height) }

// keep comes before each piece that a rack is given.
func (p *replaced) keep(r *rack, height uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if witnessed := p.witnessed.Load(); p.since == 0 || witnessed > p.since && p.disk.RemoveAll(p.path) == nil {
		p.since = witnessed
	}
	if !r.files.Has(height) {
		return nil
	}
	kept, err := store.OpenBatches(p.disk, p.disk.PathJoin(p.path, r.name))
	if err != nil {
		return err
	}
	if !kept.Has(height) && r.mayKeep(kept, height) {
		if piece, unread := r.files.Get(height); unread == nil { // or else the new piece mends it
			err = kept.Put(height, piece)
		}
	}
	return errors.Join(err, kept.Close())
}

// mayKeep reports whether a rack's piece fits beside those that were replaced before.
func (r *rack) mayKeep(kept *store.Batches, height uint64) bool {
	bytes := max(leastBytes, r.files.Size(height))
	for _, earlier := range kept.Heights() {
		bytes += max(leastBytes, kept.Size(earlier))
	}
	return bytes <= min(r.room, r.left()-max(r.bytes, r.spare))
}

// Reinstate puts back the pieces that a rival chain has replaced, in the folder of a vault that is not open.
func Reinstate(disk vfs.FS, path string) error {
	racks, err := disk.List(disk.PathJoin(path, replacedFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range racks {
		err = errors.Join(err, copyPieces(disk, disk.PathJoin(path, replacedFolder, name), disk.PathJoin(path, name)))
	}
	return err
}

// copyPieces leaves out any that is damaged.
func copyPieces(disk vfs.FS, fromPath, toPath string) error {
	from, err := store.OpenBatches(disk, fromPath)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := store.OpenBatches(disk, toPath)
	if err != nil {
		return err
	}
	defer to.Close()
	for _, height := range from.Heights() {
		piece, err := from.Get(height)
		if err == nil {
			err = to.Put(height, piece)
		} else if !store.Failed(err) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}
