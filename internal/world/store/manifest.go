package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

const (
	manifestFile = "manifest"
	// sectorBytes is what a disk writes whole or not at all. It holds the
	// manifest of about 70 files, and the busiest relay has about 25.
	sectorBytes = 512
)

// A manifest lists a log's files, and how much of each has been synced. A
// checksum can't show that a file is short or gone; only another file can.
//
// The manifest on disk never lists more than is durable. So a length is
// written after that file's sync, and needs no sync of its own, and a file is
// struck off durably before it is deleted. It is overwritten in place, because a
// file that grew could be cut back, along with the others, to a past that agrees.
//
// It is safe for concurrent use.
type manifest struct {
	dir folder

	mu      sync.Mutex
	file    vfs.File // nil until the first write, and after an error
	bytes   int      // of the payload in file, which never shrinks
	lengths map[fileID]int64
	// checkpointed says that there is a checkpoint. damaged says that some start has found
	// damage since it was written, so the stories don't show that yet.
	checkpointed, damaged bool
	// last is the highest Seq that a replica has been given, unless the power was cut. It is 0 in a relay's, and if the padding stands for it.
	last uint64
	// tables are numbered in a row, so that a gateway's hundreds fit the sector. Those above struck, and up to last, should be there.
	tables struct{ struck, last uint64 }
}

// fileID is a journal's index, and a file's number in it.
type fileID struct {
	journal uint8
	number  uint64
}

// load reads the manifest. Its damage is returned as fs.ErrNotExist or a *CorruptError.
func (m *manifest) load() error {
	m.lengths = make(map[fileID]int64)
	payload, err := m.dir.load(manifestFile)
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	m.checkpointed, m.damaged = r.Bool(), r.Bool()
	for range r.Count("files", len(payload), 3) {
		id := fileID{uint8(r.Index("journal", journals)), r.Uint()}
		m.lengths[id] = int64(r.Uint())
	}
	if r.More() {
		m.last = r.Uint()
	}
	if r.More() {
		m.tables.struck = r.Uint()
	}
	if r.More() {
		m.tables.last = r.Uint()
	}
	r.Rest() // padding
	if err := r.Finish(); err != nil {
		return fmt.Errorf("its manifest is in a format that this version can't read: %w", err)
	}
	return nil
}

func (m *manifest) encode() []byte {
	w := codec.AppendTo(nil)
	w.Bool(m.checkpointed)
	w.Bool(m.damaged)
	w.Count(len(m.lengths))
	for id, length := range m.lengths {
		w.Count(int(id.journal))
		w.Uint(id.number)
		w.Uint(uint64(length))
	}
	w.Uint(m.last)
	w.Uint(m.tables.struck)
	w.Uint(m.tables.last)
	m.bytes = max(m.bytes, sectorBytes-headerBytes, len(w.Buffer()))
	return append(w.Buffer(), make([]byte, m.bytes-len(w.Buffer()))...)
}

// listed returns the numbers of a journal's files, rising.
func (m *manifest) listed(journal uint8) (numbers []uint64) {
	for id := range m.lengths {
		if id.journal == journal {
			numbers = append(numbers, id.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// length is how much of a file has been synced.
func (m *manifest) length(id fileID) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lengths[id]
}

// setLast takes effect with the next write.
func (m *manifest) setLast(seq uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last = seq
}

// ensure makes the manifest exist durably. It comes before any other file is
// made, so that a folder with files and no manifest is known to be damaged.
func (m *manifest) ensure() (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file != nil {
		return nil
	}
	m.bytes = 0
	if err := m.dir.replaceVia(manifestFile+"."+partial, manifestFile, m.encode()); err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}
	m.file, err = m.dir.fs.OpenReadWrite(m.dir.join(manifestFile), vfs.WriteCategoryUnspecified)
	return err
}

// update changes the manifest, and writes it without a sync.
func (m *manifest) update(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	if m.file == nil {
		return fs.ErrClosed
	}
	_, err := m.file.WriteAt(newFramer(manifestFile).appendFrame(nil, m.encode()), 0)
	if err != nil {
		m.closeFile()
	}
	return err
}

// commit is update with a sync. It holds no lock meanwhile, so items don't wait for it.
func (m *manifest) commit(change func()) error {
	if m.update(change) == nil && m.dir.syncFile(manifestFile) == nil {
		return nil
	}
	m.close()
	return m.ensure()
}

func (m *manifest) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closeFile()
}

func (m *manifest) closeFile() {
	if m.file != nil {
		_ = m.file.Close() // ensure writes it all again
		m.file = nil
	}
}

// isDamage tells a file that is gone or unreadable from a disk that can't be read at all.
func isDamage(err error) bool {
	return isCorrupt(err) || errors.Is(err, fs.ErrNotExist)
}
