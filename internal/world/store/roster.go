package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// Roster is the newest roster that any part of a node has verified, and a
// file for each of its amendments. It only ever rises. It is safe for concurrent use.
type Roster struct {
	files   *Batches
	current atomic.Pointer[roster.Roster]

	writing sync.Mutex
	saved   atomic.Uint32
}

// OpenRoster verifies its way from a roster through the amendments in a folder. It stops
// at one that is damaged, and says so to damaged: the rest come back from peers.
func OpenRoster(disk vfs.FS, path string, from *roster.Roster, v chain.Verifier, damaged func(error)) (*Roster, error) {
	files, err := OpenBatches(disk, path)
	if err != nil {
		return nil, err
	}
	s := &Roster{files: files}
	s.current.Store(from)
	for r := from; files.Has(uint64(r.Number() + 1)); s.current.Store(r) {
		certificate, err := files.Get(uint64(r.Number() + 1))
		if err == nil {
			r, err = chain.OpenAmendment(r, certificate, v)
		}
		if err != nil {
			damaged(err)
			break
		}
	}
	s.saved.Store(s.Current().Number())
	return s, nil
}

// Current returns the roster.
func (s *Roster) Current() *roster.Roster { return s.current.Load() }

// Raise takes a verified roster, unless there is a newer one. It does not wait for the disk.
func (s *Roster) Raise(r *roster.Roster) {
	for old := s.Current(); r.Number() > old.Number() && !s.current.CompareAndSwap(old, r); {
		old = s.Current()
	}
}

// Synced reports whether every amendment is durable.
func (s *Roster) Synced() bool { return s.saved.Load() == s.Current().Number() }

// Sync makes them so.
func (s *Roster) Sync() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, a := range s.Current().Amendments()[s.saved.Load():] {
		if err := s.files.Put(uint64(a.Number), a.Certificate); err != nil {
			return err
		}
		s.saved.Store(a.Number)
	}
	return nil
}

// Close releases the folder.
func (s *Roster) Close() error { return s.files.Close() }
