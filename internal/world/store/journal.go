package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A journal is a series of append-only files of records. Each record has a
// rank (an item's sequence number, a story's time), and space is given back by
// deleting whole files whose ranks are all low enough. Nothing is rewritten.
//
// A file is never appended to after a restart or a failure. After a failed
// sync the kernel may have marked lost pages clean, so a later sync that
// succeeded would vouch for bytes that are not there.
type journal struct {
	dir       folder
	suffix    string
	fileBytes int64 // a file takes no more groups once it is this long

	mu     sync.Mutex
	number uint64        // of the newest file
	closed []journalFile // in no order
	open   *openFile     // nil until a group needs one
	buf    []byte
}

type journalFile struct {
	name string
	rank uint64 // the highest of the records that were confirmed
}

type openFile struct {
	journalFile
	framer
	file vfs.File
}

// record is a payload, in parts so that a proof is copied only once.
type record struct {
	rank  uint64
	parts [][]byte
}

// replay passes every intact record to take, oldest first, and returns the
// damage that it found. Take returns the record's rank; if it fails, the
// record counts as corrupt.
func (j *journal) replay(take func(payload []byte) (uint64, error)) ([]*CorruptError, error) {
	names, err := j.dir.list(j.suffix)
	if err != nil {
		return nil, err
	}
	var damage []*CorruptError
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d-", &number); err != nil {
			return nil, fmt.Errorf("%s is not a file of this log", j.dir.join(name))
		}
		j.number = max(j.number, number)
		data, err := j.dir.read(name)
		if err != nil {
			return nil, err
		}
		// A process that was killed may have left records that it never synced.
		// They are about to be called durable, so they must be.
		if !newFramer(name).endsInMark(data) {
			if err := j.dir.syncFile(name); err != nil {
				return nil, err
			}
		}
		file := journalFile{name: name}
		records, corrupt := newFramer(name).scan(data)
		for _, r := range records {
			rank, err := take(r.payload)
			if err != nil {
				corrupt = append(corrupt, span{r.offset, r.offset + headerBytes + int64(len(r.payload))})
				continue
			}
			file.rank = max(file.rank, rank)
		}
		for _, s := range corrupt {
			damage = append(damage, &CorruptError{File: j.dir.join(name), Offset: s.start, Bytes: s.end - s.start})
		}
		j.closed = append(j.closed, file)
	}
	return damage, nil
}

// append makes a group of records durable with one write and one sync. After
// an error, any of them may still be found by a later replay.
func (j *journal) append(group []record) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.open == nil {
		if err := j.startFile(); err != nil {
			return err
		}
	}
	f := j.open
	rank := f.rank
	j.buf = j.buf[:0]
	for _, r := range group {
		j.buf = f.appendFrame(j.buf, r.parts...)
		rank = max(rank, r.rank)
	}
	if err := writeSynced(f.file, j.buf); err != nil {
		j.closeFile()
		return err
	}
	f.rank = rank
	f.written += int64(len(j.buf))
	f.synced = f.written

	// An empty frame marks the group as synced. Without it, corruption in a
	// file's last group would pass for a torn tail. It is only evidence, so it
	// needs no sync of its own, and its failure doesn't fail the group.
	_, err := f.file.Write(f.appendFrame(j.buf[:0]))
	f.written += headerBytes
	if err != nil || f.written >= j.fileBytes {
		j.closeFile()
	}
	return nil
}

func (j *journal) startFile() error {
	j.number++
	name := fmt.Sprintf("%012d-%s%s", j.number, rand.Text()[:13], j.suffix)
	file, err := j.dir.create(name)
	if err != nil {
		return err
	}
	j.open = &openFile{journalFile{name: name}, newFramer(name), file}
	if err := j.dir.sync(); err != nil {
		j.closeFile()
		return err
	}
	return nil
}

// closeFile ends the open file, if any. One that confirmed nothing is deleted
// at once, or a full disk would leave a file behind for every refusal.
func (j *journal) closeFile() {
	f := j.open
	if f == nil {
		return
	}
	j.open = nil
	_ = f.file.Close() // all that was confirmed has been synced
	if f.synced > 0 || j.dir.remove(f.name) != nil {
		j.closed = append(j.closed, f.journalFile)
	}
}

// prune deletes the files that hold no rank above through. A file that can't
// be deleted now is tried again next time.
func (j *journal) prune(through uint64) error {
	j.mu.Lock()
	if j.open != nil && j.open.rank <= through {
		j.closeFile()
	}
	files := slices.Clone(j.closed)
	j.mu.Unlock()

	// Deleting megabytes takes milliseconds: appends don't wait for it.
	var failed error
	for _, file := range files {
		if file.rank > through {
			continue
		}
		if err := j.dir.remove(file.name); err != nil {
			failed = errors.Join(failed, err)
			continue
		}
		j.mu.Lock()
		j.closed = slices.DeleteFunc(j.closed, func(f journalFile) bool { return f == file })
		j.mu.Unlock()
	}
	return failed
}

func (j *journal) close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closeFile()
}
