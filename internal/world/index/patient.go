package index

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryPause is between two tries of a write that the disk has refused.
const retryPause = 200 * time.Millisecond

// writeBytes go to the disk at once. Pebble would make a system call for each 4 KB.
const writeBytes = 128 << 10

// A patientFS makes a failing disk seem slow. Pebble ends the process if it can't write its manifest, and a builder must outlive a full disk.
//
// Invariant: no write that Pebble depends on fails. Each is tried again until it succeeds, or the database is abandoned.
// From then on none reaches the disk, as after a crash.
type patientFS struct {
	vfs.FS
	waiting   atomic.Int32
	abandoned atomic.Bool
	failure   atomic.Pointer[error] // of the last write that had to wait
}

func (fs *patientFS) stuck() bool { return fs.waiting.Load() > 0 }

// refusal is for a disk that is stuck, or has been.
func (fs *patientFS) refusal() error {
	return fmt.Errorf("the disk refuses the index: %w", *fs.failure.Load())
}

// unlessStuck calls work, and reports false if it had to abandon the database to let that return.
func (fs *patientFS) unlessStuck(work func()) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return !fs.abandoned.Load()
		case <-time.After(retryPause):
			if fs.stuck() {
				fs.abandoned.Store(true)
			}
		}
	}
}

func (fs *patientFS) insist(write func() error) {
	if fs.abandoned.Load() {
		return
	}
	err := write()
	if err == nil {
		return
	}
	fs.failure.Store(&err)
	fs.waiting.Add(1)
	defer fs.waiting.Add(-1)
	for time.Sleep(retryPause); !fs.abandoned.Load() && write() != nil; {
		time.Sleep(retryPause)
	}
}

func (fs *patientFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	file := &patientFile{File: vfs.NewMemFile(nil), fs: fs}
	fs.insist(func() error {
		opened, err := open()
		if err == nil {
			file.File = opened
		}
		return err
	})
	return file, nil
}

func (fs *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *patientFS) OpenDir(name string) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Remove leaves an abandoned database's files, which its manifest on the disk may still list.
func (fs *patientFS) Remove(name string) error {
	if fs.abandoned.Load() {
		return nil
	}
	return fs.FS.Remove(name)
}

type patientFile struct {
	vfs.File
	fs        *patientFS
	unwritten []byte
}

func (f *patientFile) Write(data []byte) (int, error) {
	if f.unwritten = append(f.unwritten, data...); len(f.unwritten) >= writeBytes {
		f.flush()
	}
	return len(data), nil
}

func (f *patientFile) flush() {
	if rest := f.unwritten; len(rest) > 0 {
		f.fs.insist(func() error {
			n, err := f.File.Write(rest)
			rest = rest[max(0, n):]
			return err
		})
	}
	f.unwritten = f.unwritten[:0]
}

func (f *patientFile) Close() error {
	f.flush()
	return f.File.Close()
}

// Sync may succeed at the second try though the first lost some bytes. Pebble's checksums find that.
func (f *patientFile) Sync() error {
	f.flush()
	f.fs.insist(f.File.Sync)
	return nil
}

func (f *patientFile) SyncData() error { return f.Sync() }

// SyncTo only spreads the writing out, so that the builder's own syncs don't wait for a whole file.
func (f *patientFile) SyncTo(length int64) (bool, error) {
	_, _ = f.File.SyncTo(length)
	return false, nil
}
