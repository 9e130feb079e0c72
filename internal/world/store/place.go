package store

import (
	"errors"
	"fmt"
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
	return p.placeIf(passed, name, framedAs, record)
}

func passed() error { return nil }

// placeIf keeps back the last bytes until it has a verdict, so that no crash leaves a whole file that has not passed.
func (p *placer) placeIf(verdict func() error, name, framedAs string, record []byte) error {
	if err := p.tidy(); err != nil {
		return err
	}
	p.count++
	d, fresh := p.dir, fmt.Sprintf("%020d~%s%s", p.count, name, freshSuffix)
	file, err := d.create(fresh)
	if err == nil {
		err = errors.Join(d.fill(file, newFramer(framedAs).appendHeader(nil, [][]byte{record}), record, verdict), file.Close())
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

func (d folder) fill(file vfs.File, header, record []byte, verdict func() error) error {
	for written := int64(0); len(record) > strideBytes; header, record = nil, record[strideBytes:] {
		if err := writeAll(file, header, record[:strideBytes]); err != nil {
			return err
		}
		written += int64(len(header) + strideBytes)
		if _, err := file.SyncTo(written); err != nil {
			return err
		}
	}
	if err := verdict(); err != nil {
		return err
	}
	if err := writeAll(file, header, record); err != nil {
		return err
	}
	named := make(chan error)
	go func() { named <- d.sync() }()
	err := file.SyncData()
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
