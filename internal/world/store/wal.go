package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const walSuffix = ".wal"

// WAL is a builder's consensus log: a file of records for each height. It is not safe for concurrent use.
//
// Invariant: no crash and no failed write loses a record that was saved, unless a later Replace left it out.
// A file that could not be read is not replaced, but set aside, and a later Read tries it again.
type WAL struct {
	dir  folder
	lock io.Closer

	file   vfs.File // the last that Replace wrote, or nil if a write has failed since
	framer framer

	// Of the height that was last read:
	unread bool     // its file could not be
	merged []string // those that had been set aside, and could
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

// asides lists the files of a height that have been set aside, oldest first.
func (w *WAL) asides(height uint64) ([]string, error) {
	names, err := w.dir.list(walSuffix)
	prefix := strings.TrimSuffix(walName(height), walSuffix)
	return slices.DeleteFunc(names, func(name string) bool { return name == walName(height) || !strings.HasPrefix(name, prefix) }), err
}

// Read returns a height's records, less any that are torn or damaged. After an error it is worth calling again.
func (w *WAL) Read(height uint64) (records [][]byte, _ error) {
	names, failure := w.asides(height)
	w.merged = nil
	for _, name := range append(names, walName(height)) {
		data, err := w.dir.read(name)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		frames, _ := newFramer(walName(height)).scan(data)
		for _, f := range frames {
			records = append(records, f.payload)
		}
		if failure = errors.Join(failure, err); name == walName(height) {
			w.unread = err != nil
		} else if err == nil {
			w.merged = append(w.merged, name)
		}
	}
	return records, failure
}

// Readable reports whether Read would succeed. It changes nothing.
func (w *WAL) Readable(height uint64) bool {
	_, err := (&WAL{dir: w.dir}).Read(height)
	return err == nil
}

func (w *WAL) setAside(height uint64) error {
	names, err := w.asides(height)
	if err != nil {
		return err
	}
	var last int
	if len(names) > 0 {
		last, _ = strconv.Atoi(strings.Split(names[len(names)-1], ".")[1])
	}
	name := fmt.Sprintf("%020d.%09d%s", height, last+1, walSuffix)
	if err = w.dir.fs.Rename(w.dir.join(walName(height)), w.dir.join(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return w.dir.sync() // before the old name goes to another file
}

// Replace durably makes these all of a height's records, but for any that the last Read failed on. The old ones stay until the new are whole.
func (w *WAL) Replace(height uint64, records [][]byte) (err error) {
	if w.leaveFile(); w.unread {
		if err := w.setAside(height); err != nil {
			return err
		}
		w.unread = false
	}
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
		return err
	}
	w.merged = slices.DeleteFunc(w.merged, func(name string) bool { return w.dir.remove(name) == nil })
	return nil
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
