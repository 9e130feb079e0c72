package text

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A Writer gives a file its name only once it is whole and synced, and returns once that name would survive a power cut.
// A crash may leave a hidden file that ends in ".partial", which nothing reads.
type Writer struct {
	Sync func(*os.File) error
	Link func(from, to string) error
}

// OnDisk is the Writer for all but tests.
func OnDisk() Writer { return Writer{(*os.File).Sync, os.Link} }

// Create writes a new file. It never replaces one, and fails with fs.ErrExist instead.
func (w Writer) Create(path string, data []byte, mode os.FileMode) error {
	if _, err := os.Lstat(path); err == nil { // even if nothing could be written beside it
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	}
	return w.write(path, data, mode, w.nameOnce)
}

// Replace writes a file that may exist.
func (w Writer) Replace(path string, data []byte, mode os.FileMode) error {
	return w.write(path, data, mode, os.Rename)
}

func (w Writer) write(path string, data []byte, mode os.FileMode, name func(from, to string) error) error {
	dir, _ := filepath.Split(path) // not cleaned, since ".." may follow a symbolic link
	partial := dir + "." + rand.Text() + ".partial"
	f, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return about(path, err)
	}
	_, err = f.Write(data)
	if err = errors.Join(err, w.Sync(f), f.Close()); err == nil {
		err = name(partial, path)
	}
	if _ = os.Remove(partial); err != nil { // a rename has left none
		return about(path, err)
	}
	folder, err := os.Open(dir + ".")
	if err != nil {
		return err
	}
	return errors.Join(w.Sync(folder), folder.Close())
}

// nameOnce fails if the name is taken. On a file system with no hard links it reserves the name first, so a crash just then leaves an empty file.
func (w Writer) nameOnce(from, to string) error {
	if w.Link(from, to) == nil {
		return nil
	}
	reserved, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(reserved.Close(), os.Rename(from, to)); err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return nil
}

// about names the file that was asked for, in place of the partial one.
func about(path string, err error) error {
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: cause.Op, Path: path, Err: cause.Err}
	}
	return err
}
