package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

const (
	checkpointName = "checkpoint"
	// checkpointsPerPeriod is how often the checkpoint is saved while the builders stay the same. A start that
	// goes by one that is a little old believes no other signers, and soon has the newest notice from the disk as well.
	checkpointsPerPeriod = 100
)

// Roster is the most that any part of a node believes of the chain: a file for each amendment,
// and a checkpoint that says who the present builders are. It only ever rises. It is safe for concurrent use.
type Roster struct {
	files   *Batches
	current atomic.Pointer[chain.Trust]
	damaged func(error)
	spoilt  atomic.Bool // some amendment's file could not be read
	held    uint32      // the last amendment whose certificate stays in memory

	writing sync.Mutex
	saved   atomic.Pointer[chain.Checkpoint]
}

// OpenRoster verifies its way from a roster through the amendments in a folder. It stops
// at one that is damaged, and says so to damaged: the rest come back from peers.
func OpenRoster(disk vfs.FS, path string, from *roster.Roster, v chain.Verifier, damaged func(error)) (*Roster, error) {
	files, err := OpenBatches(disk, path)
	if err != nil {
		return nil, err
	}
	s := &Roster{files: files, damaged: damaged}
	t, err := s.load(from, v)
	if errors.Is(err, errRosterUnread) {
		return nil, errors.Join(err, files.Close())
	} else if err != nil {
		damaged(err)
	}
	s.current.Store(&t)
	s.saved.Store(&t.Checkpoint)
	return s, nil
}

var errRosterUnread = errors.New("cannot read the roster")

func ofReading(err error) error {
	if Failed(err) {
		return fmt.Errorf("%w: %w", errRosterUnread, err)
	}
	return err
}

// load returns as much as is intact, even with an error.
func (s *Roster) load(r *roster.Roster, v chain.Verifier) (chain.Trust, error) {
	for s.files.Has(uint64(r.Number() + 1)) {
		certificate, err := s.files.Get(uint64(r.Number() + 1))
		if err != nil {
			return chain.TrustIn(r), ofReading(err)
		}
		next, err := chain.OpenAmendment(r, certificate, v)
		if err != nil {
			return chain.TrustIn(r), err
		}
		r = next
		s.release(r.Amendments()[r.Number()-1])
	}
	var c chain.Checkpoint
	text, err := s.files.dir.load(checkpointName)
	if err = ofReading(err); err == nil {
		err = c.UnmarshalText(text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return chain.TrustIn(r), err
	}
	return chain.TrustIn(r).Resume(c, r)
}

// release takes a certificate that is on the disk out of memory.
func (s *Roster) release(a *roster.Amendment) {
	a.Certificate.Release(func() ([]byte, error) {
		certificate, err := s.files.Get(uint64(a.Number))
		if err != nil {
			s.spoilt.Store(true)
			s.damaged(err)
		}
		return certificate, err
	})
}

// Spoilt reports whether there is something to Mend.
func (s *Roster) Spoilt() bool { return s.spoilt.Load() }

// Mend replaces the files that can't be read with a source's amendments, which it verifies from genesis on.
func (s *Roster) Mend(v chain.Verifier, source chain.Source) error {
	saved := s.saved.Load().Amendments
	own := s.Current()
	theirs, err := chain.Replay(roster.New(own.Genesis()), saved, v, source)
	if err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	for i, a := range theirs.Amendments() {
		if a.Head != own.Amendments()[i].Head {
			return chain.ErrOtherChain
		}
		if _, err := s.files.Get(uint64(a.Number)); err == nil {
			continue
		}
		if err := s.files.Put(uint64(a.Number), a.Certificate.Held()); err != nil {
			return err
		}
	}
	s.spoilt.Store(false)
	return nil
}

// releaseSaved does so for all of a roster's that are. Each part of a node may have made its own copy of an amendment.
func (s *Roster) releaseSaved(r *roster.Roster) {
	saved, own := int(s.saved.Load().Amendments), s.Current().Amendments()
	for i, a := range slices.Backward(r.Amendments()[:min(saved, len(own), int(r.Number()))]) {
		if a.Number <= s.held || a.Head != own[i].Head || a.Certificate.Held() == nil {
			return
		}
		s.release(a)
	}
}

// Hold keeps the certificates of the amendments up to a number in memory, where no damage to their files can reach them.
// It must be called before the roster is shared.
func (s *Roster) Hold(last uint32) error {
	s.held = last
	r := s.Current()
	for _, a := range r.Amendments()[:min(last, r.Number())] {
		if err := a.Certificate.Recall(); err != nil {
			return fmt.Errorf("%w: %w", errRosterUnread, err)
		}
	}
	return nil
}

// Trust returns what is believed.
func (s *Roster) Trust() chain.Trust { return *s.current.Load() }

// Current returns its roster.
func (s *Roster) Current() *roster.Roster { return s.current.Load().Roster }

// Believe takes a trust, unless there is a higher one or it is of another chain. It does not wait for the disk.
func (s *Roster) Believe(t chain.Trust) {
	s.releaseSaved(t.Roster)
	for {
		old := s.current.Load()
		if merged, _ := old.Merge(t); merged == *old || s.current.CompareAndSwap(old, &merged) {
			return
		}
	}
}

// Raise is Believe for a roster, as of its last amendment.
func (s *Roster) Raise(r *roster.Roster) { s.Believe(chain.TrustIn(r)) }

// Finalized is Believe for the block of a notice, which may be nil.
func (s *Roster) Finalized(n *chain.Notice) { s.Believe(s.Trust().After(n)) }

// Synced reports whether a start from the disk would have every amendment, and take the same ones to be in force for builders.
func (s *Roster) Synced() bool {
	t, saved := s.Trust(), s.saved.Load()
	period := t.Roster.Genesis().TrustingPeriod()
	return saved.Amendments == t.Amendments && t.Roster.InForceAfter(saved.Height) == t.Roster.InForceAfter(t.Height) &&
		(period == 0 || t.AsOf.Sub(saved.AsOf) < period/checkpointsPerPeriod)
}

// Sync makes it so.
func (s *Roster) Sync() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.Synced() {
		return nil
	}
	t := s.Trust()
	for _, a := range t.Roster.Amendments()[s.saved.Load().Amendments:] {
		certificate, err := a.Certificate.Read()
		if err == nil {
			err = s.files.Put(uint64(a.Number), certificate)
		}
		if err != nil {
			return err
		}
	}
	err := s.files.dir.replace(checkpointName, []byte(t.Checkpoint.String()))
	if err == nil {
		s.saved.Store(new(t.Checkpoint))
		s.releaseSaved(t.Roster)
	}
	return err
}

// TakeBack leaves on the disk only what a checkpoint says, which may be nothing. Only Close may follow.
func (s *Roster) TakeBack(to chain.Checkpoint) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.files.dir.replace(checkpointName, []byte(to.String())); err != nil {
		return err
	}
	for _, number := range slices.Backward(s.files.Heights()) {
		if number > uint64(to.Amendments) {
			s.files.Discard(number)
		}
	}
	return s.files.dir.sync()
}

// Close releases the folder.
func (s *Roster) Close() error { return s.files.Close() }
