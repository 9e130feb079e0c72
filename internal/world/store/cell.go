package store

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const cellName = "value"

// Cell is one small value that survives a crash. It is not safe for concurrent use.
type Cell struct {
	*placer
	lock io.Closer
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
	return &Cell{p, lock}, nil
}

// Save replaces the value durably. A crash leaves the old one or the new.
func (c *Cell) Save(value []byte) error {
	if err := c.place(cellName, cellName, value); err != nil {
		return err
	}
	// Under its fresh name a damaged value would pass for a torn one, and a vote or a pledge would be forgotten unseen.
	return c.dir.sync()
}

// Load returns the value, or nil if none was ever saved, or a *CorruptError.
func (c *Cell) Load() ([]byte, error) {
	value, err := c.dir.load(cellName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

// Restored reports whether the value's file was made after it was last written. That shows a tool such as tar or rsync,
// which gives a file its old date, and may have put it in the very folder that it came from.
func (c *Cell) Restored() bool {
	const coarsestDate = 2 * time.Second
	path := c.dir.join(cellName)
	info, err := c.dir.fs.Stat(path)
	if err != nil {
		return false
	}
	birth := Birth(c.dir.fs, path) // on macOS a small number, so this never shows there
	return birth != 0 && time.Unix(0, int64(birth)).Sub(info.ModTime()) > coarsestDate
}

// Clear makes it as if nothing was ever saved.
func (c *Cell) Clear() error {
	if err := errors.Join(c.tidy(), c.dir.remove(cellName)); err != nil {
		return err
	}
	return c.dir.sync()
}

// Close releases the folder.
func (c *Cell) Close() error { return c.lock.Close() }
