package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A replace syncs a file and then its name, which on a slow disk is two waits. A placer syncs both at once. It writes
// under a fresh name that says which file it is to be, and renames that without a sync. Opening finishes what a crash has left.
//
// Invariant: a fresh file that is whole is newer than the file that it is to be, and than fresh ones with lower numbers.
// One that is not whole was never said to be saved.

const freshSuffix = ".fresh"

// strideBytes of a large file are sent on to the disk while the next are copied.
const strideBytes = 8 << 20

// A placer is not safe for concurrent use.
type placer struct {
	dir    folder
	count  uint64
	failed string // a fresh file that is yet to be deleted
}

// openPlacer is given the name that each file's frame is made for.
func openPlacer(dir folder, framedAs func(name string) string) (*placer, error) {
	left, err := dir.list(freshSuffix)
	if err != nil {
		return nil, err
	}
	for _, fresh := range left {
		_, name, ours := strings.Cut(strings.TrimSuffix(fresh, freshSuffix), "~")
		if !ours {
			continue
		}
		if err := dir.finish(fresh, name, framedAs(name)); err != nil {
			return nil, fmt.Errorf("finish %s: %w", dir.join(fresh), err)
		}
	}
	if len(left) > 0 { // since their numbers are used again
		if err := dir.sync(); err != nil && !isFull(err) {
			return nil, err
		}
	}
	return &placer{dir: dir}, nil
}

// finish gives its name also to a file that can't be read. It may have been saved, and is then reported as damaged.
func (d folder) finish(fresh, name, framedAs string) error {
	data, err := d.read(fresh)
	if err == nil {
		if _, whole := newFramer(framedAs).only(data); !whole {
			return d.remove(fresh)
		}
		err = d.writeAgain(fresh, data, 0)
	}
	if err != nil && !isCorrupt(err) && !isFull(err) {
		return err
	}
	return d.fs.Rename(d.join(fresh), d.join(name))
}

// place makes name hold one record, durably. After a crash at any point it has its old contents or the new.
func (p *placer) place(name, framedAs string, record []byte) error {
	return p.placeFilled(name, func(file vfs.File) error {
		return writeInStrides(file, newFramer(framedAs).appendHeader(nil, [][]byte{record}), record)
	})
}

// placeFrom is place for a record that is made as it is written. The header goes in last, so no crash leaves a whole file unless write has succeeded.
func (p *placer) placeFrom(name, framedAs string, write func(io.Writer) error) error {
	return p.placeFilled(name, func(file vfs.File) error {
		if err := writeAll(file, make([]byte, headerBytes)); err != nil {
			return err
		}
		record := &streamed{file: file}
		if err := write(record); err != nil {
			return err
		}
		_, err := file.WriteAt(newFramer(framedAs).appendHeaderOf(nil, record.length, record.sum), 0)
		return err
	})
}

// streamed is a record that is being written after its header's place. Like its file, it may scribble on what it is given.
type streamed struct {
	file         vfs.File
	length, sent int
	sum          uint32
}

func (s *streamed) Write(p []byte) (int, error) {
	s.sum = crc32.Update(s.sum, castagnoli, p)
	n, err := s.file.Write(p)
	if s.length += n; err == nil && s.length-s.sent >= strideBytes {
		s.sent = s.length
		_, err = s.file.SyncTo(int64(headerBytes + s.length))
	}
	return n, err
}

func (p *placer) placeFilled(name string, fill func(vfs.File) error) error {
	if err := p.tidy(); err != nil {
		return err
	}
	p.count++
	d, fresh := p.dir, fmt.Sprintf("%020d~%s%s", p.count, name, freshSuffix)
	file, err := d.create(fresh)
	if err == nil {
		err = d.fill(file, fill)
	}
	if err == nil {
		err = d.fs.Rename(d.join(fresh), d.join(name))
	}
	if err != nil {
		p.failed = fresh
		return errors.Join(err, p.tidy())
	}
	return nil
}

func writeInStrides(file vfs.File, header, record []byte) error {
	for written := int64(0); len(record) > strideBytes; header, record = nil, record[strideBytes:] {
		if err := writeAll(file, header, record[:strideBytes]); err != nil {
			return err
		}
		written += int64(len(header) + strideBytes)
		if _, err := file.SyncTo(written); err != nil {
			return err
		}
	}
	return writeAll(file, header, record)
}

// fill makes a new file and its name durable, and closes it.
func (d folder) fill(file vfs.File, write func(vfs.File) error) (err error) {
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := write(file); err != nil {
		return err
	}
	named := make(chan error)
	go func() { named <- d.sync() }()
	err = file.SyncData()
	return errors.Join(err, <-named)
}

// tidy must succeed before any later change, which a crash could otherwise undo.
func (p *placer) tidy() error {
	if p.failed != "" {
		if err := p.dir.remove(p.failed); err != nil {
			return err
		}
		p.failed = ""
	}
	return nil
}
