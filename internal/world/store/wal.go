package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const walSuffix = ".wal"

// WAL is a builder's consensus log: a file of records for each height. It is not safe for concurrent use.
//
// Invariant: no crash and no failed write loses a record that was saved, unless a later Replace left it out.
type WAL struct {
	dir  folder
	lock io.Closer

	file   vfs.File // the last that Replace wrote, or nil if a write has failed since
	framer framer
}

// OpenWAL opens or creates the folder.
func OpenWAL(disk vfs.FS, path string) (*WAL, error) {
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return nil, err
	}
	// An earlier life may have made the folder, and ended before it had synced the name.
	if err := (folder{disk, disk.PathDir(path)}).sync(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &WAL{dir: dir, lock: lock}, nil
}

func walName(height uint64) string { return fmt.Sprintf("%020d%s", height, walSuffix) }

// Read returns a height's records, less any that are torn or damaged.
func (w *WAL) Read(height uint64) (records [][]byte, err error) {
	data, err := w.dir.read(walName(height))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	frames, _ := newFramer(walName(height)).scan(data)
	for _, f := range frames {
		records = append(records, f.payload)
	}
	return records, err
}

// Replace durably makes these all of a height's records. The old ones stay until the new are whole.
func (w *WAL) Replace(height uint64, records [][]byte) (err error) {
	w.leaveFile()
	if w.file, err = w.dir.create(partial); err != nil {
		w.file = nil
		return err
	}
	w.framer = newFramer(walName(height))
	if err = w.Append(records); err != nil {
		return errors.Join(err, w.dir.remove(partial))
	}
	if err = w.dir.fs.Rename(w.dir.join(partial), w.dir.join(walName(height))); err == nil {
		err = w.dir.sync()
	}
	if err != nil {
		w.leaveFile()
	}
	return err
}

// Append durably adds to what Replace wrote last. Nobody knows what a failed
// write or sync has left in a file, so after any error only Replace will do.
func (w *WAL) Append(records [][]byte) error {
	if w.file == nil {
		return errors.New("the consensus log has no file to add to")
	}
	var parts [][]byte
	for _, record := range records {
		parts = append(parts, w.framer.frame([][]byte{record})...)
		w.framer.written += int64(headerBytes + len(record))
	}
	if err := writeSynced(w.file, parts...); err != nil {
		w.leaveFile()
		return err
	}
	w.framer.synced = w.framer.written
	return nil
}

func (w *WAL) leaveFile() {
	if w.file != nil {
		_ = w.file.Close() // all that was promised is synced
		w.file = nil
	}
}

// Prune deletes the heights below one.
func (w *WAL) Prune(oldest uint64) error {
	names, err := w.dir.list(walSuffix)
	for _, name := range names {
		if name < walName(oldest) {
			err = errors.Join(err, w.dir.remove(name))
		}
	}
	return err
}

// Close releases the folder.
func (w *WAL) Close() error {
	w.leaveFile()
	return w.lock.Close()
}
