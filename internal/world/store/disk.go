package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
)

// partial is the file that replace is still writing. It has one name, so that
// crashes and failures leave at most one behind.
const partial = "partial"

// pieceBytes is the most in one write: enough for a few items with their proofs, and within a core's cache.
const pieceBytes = 512 << 10

// LockName is an empty file that is made with its folder, and never replaced.
const LockName = "LOCK"

// folder is a directory, with the steps that make a change to it durable.
type folder struct {
	fs   vfs.FS
	path string
}

// openFolder creates the directory if need be, and takes its lock: two
// processes on one log would each delete what the other had promised to keep.
// It makes the names that are there durable, since the last life may have ended before it synced them.
func openFolder(disk vfs.FS, path string) (folder, io.Closer, error) {
	d := folder{disk, path}
	if err := d.make(); err != nil {
		return folder{}, nil, err
	}
	lock, err := disk.Lock(d.join(LockName))
	if IsDiskFault(err) {
		return folder{}, nil, err
	} else if err != nil {
		return folder{}, nil, fmt.Errorf("lock %s (is another node using it?): %w", path, err)
	}
	if err := d.sync(); err != nil && !isFull(err) {
		return folder{}, nil, errors.Join(fmt.Errorf("sync %s: %w", path, err), lock.Close())
	}
	return d, lock, nil
}

// make creates the directory and its parents so that they survive power loss.
func (d folder) make() error {
	parent := folder{d.fs, d.fs.PathDir(d.path)}
	switch _, err := d.fs.Stat(d.path); {
	case err == nil: // an earlier life may have made it, and ended before it synced the name
		if err = parent.sync(); isFull(err) || isClosedToUs(err) {
			return nil
		}
		return err
	case !errors.Is(err, fs.ErrNotExist) || parent.path == d.path:
		return err
	}
	if err := parent.make(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (d folder) join(name string) string { return d.fs.PathJoin(d.path, name) }

// sync makes the directory's entries durable.
func (d folder) sync() error {
	dir, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// writeAgain makes durable some bytes that a file is seen to have. A sync alone would not, if an earlier one has failed: the kernel
// then calls the pages clean. A full disk that copies on write refuses even this, and the sync is all that can be done there.
func (d folder) writeAgain(name string, data []byte, at int64) error {
	file, err := d.fs.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slices.Clone(data), at); isFull(err) {
		err = nil
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// IsDiskFault reports whether the disk is full or failing, which may pass with no change to the node's settings or files.
// The kernel makes a failing file system read-only.
func IsDiskFault(err error) bool {
	return isFull(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) || IsUnread(err)
}

// isClosedToUs reports whether a directory can't be read or is read-only, so that no node has made a folder in it.
func isClosedToUs(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

func (d folder) syncFile(name string) error {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// list returns the names that end in suffix, sorted.
func (d folder) list(suffix string) ([]string, error) {
	names, err := d.fs.List(d.path)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
	slices.Sort(names)
	return names, err
}

func (d folder) create(name string) (vfs.File, error) {
	return d.fs.Create(d.join(name), vfs.WriteCategoryUnspecified)
}

// write makes a file of the parts joined, and syncs its contents.
func (d folder) write(name string, parts ...[]byte) error {
	file, err := d.create(name)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(file, parts...), file.Close())
}

// read returns a file. If parts of it are unreadable, it returns the rest with a *CorruptError.
func (d folder) read(name string) ([]byte, error) {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	if _, err = io.ReadFull(file, data); errors.Is(err, syscall.EIO) {
		wasThere := d.syncs()
		if salvaged := salvage(file, d.join(name), data); !isCorrupt(salvaged) || wasThere && !d.isOutage(name, data) && d.syncs() {
			err = salvaged
		}
	}
	if err != nil && !isCorrupt(err) {
		return nil, fmt.Errorf("read %s: %w", d.join(name), err)
	}
	return data, err
}

// salvage reads a file again by pages, and leaves zeros for those that fail again. That is how a bad
// sector shows, and a flipped bit where the file system has checksums. The error spans all of them.
func salvage(file vfs.File, path string, data []byte) error {
	const pageBytes = 4 << 10
	var bad *CorruptError
	for at := 0; at < len(data); at += pageBytes {
		page := data[at:min(at+pageBytes, len(data))]
		switch n, err := file.ReadAt(page, int64(at)); {
		case errors.Is(err, syscall.EIO):
			clear(page)
			bad = cmp.Or(bad, &CorruptError{File: path, Offset: int64(at), Unread: true})
			bad.Bytes = int64(at+len(page)) - bad.Offset
		case n < len(page):
			return err
		}
	}
	if bad != nil {
		return bad
	}
	return nil
}

// syncs reports whether the disk is there. A read can't show that, since the cache may answer it.
func (d folder) syncs() bool {
	err := d.write(probeFile, []byte{1})
	if isFull(err) { // it still has the new file's entry to write
		err = errors.Join(d.syncFile(probeFile), d.sync())
	}
	return errors.Join(err, d.remove(probeFile)) == nil
}

// isOutage tells a disk that reads nothing just now from a damaged file, which is in time deleted.
// It is one if none of the file could be read, nor the start of the next few.
func (d folder) isOutage(name string, data []byte) bool {
	const probes = 4
	if slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
		return false
	}
	names, err := d.list("")
	failed := 0
	for _, other := range names {
		if other == name || failed == probes {
			continue
		}
		switch err := d.probe(other); {
		case err == nil:
			return false
		case errors.Is(err, syscall.EIO):
			failed++
		}
	}
	return err != nil || failed > 0
}

// probe reads the first byte of a file. It returns io.EOF for an empty one, which it doesn't open: closing a lock file would release it.
func (d folder) probe(name string) error {
	if info, err := d.fs.Stat(d.join(name)); err != nil || info.Size() == 0 {
		return cmp.Or(err, io.EOF)
	}
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, 1), 0)
	return err
}

func isCorrupt(err error) bool {
	_, corrupt := errors.AsType[*CorruptError](err)
	return corrupt
}

// IsUnread reports whether a file gave a read error on a disk that otherwise works.
func IsUnread(err error) bool {
	corrupt, ok := errors.AsType[*CorruptError](err)
	return ok && corrupt.Unread
}

// Failed reports whether an error says nothing of the file that was to be read, as when the disk is away. No start goes on after that.
func Failed(err error) bool { return err != nil && !isDamage(err) && !errors.Is(err, ErrNoBatch) }

// remove deletes a file. The deletion is not synced: whatever this package
// deletes is harmless if it comes back.
func (d folder) remove(name string) error {
	if err := d.fs.Remove(d.join(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replace makes name hold one record. After a crash at any point, the name has
// its old contents or the new. Only one replace may run in a folder at a time.
func (d folder) replace(name string, parts ...[]byte) error {
	return d.replaceVia(partial, name, parts...)
}

// replaceVia is replace with a temporary name of its own, so that it may run beside a replace.
func (d folder) replaceVia(temporary, name string, parts ...[]byte) error {
	return d.install(temporary, name, newFramer(name).frame(parts)...)
}

// install gives a name to a file of the parts joined, once that is synced.
func (d folder) install(temporary, name string, parts ...[]byte) error {
	if err := d.write(temporary, parts...); err != nil {
		return errors.Join(err, d.remove(temporary))
	}
	if err := d.fs.Rename(d.join(temporary), d.join(name)); err != nil {
		return err
	}
	return d.sync()
}

// load returns the record that replace wrote. Such a file is never torn, so
// anything short of one whole record is a *CorruptError.
func (d folder) load(name string) ([]byte, error) { return d.loadPrepared(name, name) }

// loadPrepared is load for a file that has not been given its final name.
func (d folder) loadPrepared(name, final string) ([]byte, error) {
	data, err := d.read(name)
	if err != nil {
		return nil, err
	}
	record, whole := newFramer(final).only(data)
	if !whole {
		return nil, &CorruptError{File: d.join(name), Bytes: int64(len(data))}
	}
	return record, nil
}

// writeSynced appends the parts to file and syncs it.
func writeSynced(file vfs.File, parts ...[]byte) error {
	if err := writeAll(file, parts...); err != nil {
		return err
	}
	return file.SyncData()
}

// writeAll appends the parts to file. A vfs.File may scribble on what
// it is given, so they are copied, a piece at a time: a whole batch would be 60 MB of garbage.
func writeAll(file vfs.File, parts ...[]byte) error {
	left := lengthOf(parts)
	piece, filled := pool.Get(min(left, pieceBytes)), 0
	defer pool.Put(piece)
	for _, part := range parts {
		for len(part) > 0 {
			n := copy(piece[filled:], part)
			if part, filled, left = part[n:], filled+n, left-n; filled < len(piece) && left > 0 {
				continue
			}
			if _, err := file.Write(piece[:filled]); err != nil {
				return err
			}
			filled = 0
		}
	}
	return nil
}

// CorruptError reports bytes that were synced and no longer read back.
type CorruptError struct {
	File          string
	Offset, Bytes int64
	// Unread says that the disk gave an error, and not other bytes. That may pass, so it is no reason to delete the file.
	Unread bool
}

func (e *CorruptError) Error() string {
	return fmt.Sprintf("%s is corrupt: %d bytes at offset %d are unreadable", e.File, e.Bytes, e.Offset)
}
