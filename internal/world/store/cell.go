package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const cellName = "value"

// Cell is one small value that survives a crash. It is not safe for concurrent use.
type Cell struct {
	*placer
	lock io.Closer
	// newLock names an empty file that the next save makes, to show that the value no longer came with the lock.
	newLock string
}

// OpenCell opens or creates the cell's folder.
func OpenCell(disk vfs.FS, path string) (*Cell, error) {
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return nil, err
	}
	p, err := openPlacer(dir, func(string) string { return cellName })
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	c := &Cell{placer: p, lock: lock}
	c.newLock = c.findNewLock()
	return c, nil
}

// Save replaces the value durably. A crash leaves the old one or the new.
func (c *Cell) Save(value []byte) error {
	if err := c.place(cellName, cellName, value); err != nil {
		return err
	}
	// Under its fresh name a damaged value would pass for a torn one, and a vote or a pledge would be forgotten unseen.
	err := c.dir.sync()
	if err == nil && c.newLock != "" && c.dir.write(c.newLock) == nil {
		c.newLock = ""
	}
	return err
}

// Load returns the value, or nil if none was ever saved, or a *CorruptError.
func (c *Cell) Load() ([]byte, error) {
	value, err := c.dir.load(cellName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

// Restored reports whether a tool has put the value back into the very folder that it came from. A node writes the value's file once, as it makes it.
// A tool that keeps dates, such as tar, leaves a file that was written before it was made, and cp one that was written long after.
// A tool that makes new files with new dates, such as rsync -r, makes the lock again too.
func (c *Cell) Restored() bool {
	info, err := c.dir.fs.Stat(c.dir.join(cellName))
	made := c.born(cellName)
	return err == nil && !made.IsZero() && (apart(made, info.ModTime()) || c.newLock != "" && !apart(made, c.born(LockName)))
}

// findNewLock returns the name of the mark that a lock still needs, if it was made after its folder.
func (c *Cell) findNewLock() string {
	made := c.born(LockName)
	if !apart(made, c.born(".")) {
		return ""
	}
	mark := fmt.Sprint(LockName, ".", made.UnixNano())
	if _, err := c.dir.fs.Stat(c.dir.join(mark)); err == nil {
		return ""
	}
	return mark
}

// born is zero unless the file system tells a date.
func (c *Cell) born(name string) time.Time {
	if birth := Birth(c.dir.fs, c.dir.join(name)); birth != 0 && runtime.GOOS == "linux" {
		return time.Unix(0, int64(birth))
	}
	return time.Time{}
}

// apart allows for the coarsest dates.
func apart(a, b time.Time) bool { return a.Sub(b).Abs() > 2*time.Second }

// Clear makes it as if nothing was ever saved.
func (c *Cell) Clear() error {
	if err := errors.Join(c.tidy(), c.dir.remove(cellName)); err != nil {
		return err
	}
	return c.dir.sync()
}

// Close releases the folder.
func (c *Cell) Close() error { return c.lock.Close() }
