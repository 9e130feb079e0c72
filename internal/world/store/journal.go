package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A journal is a series of append-only files of records. Each record has a
// rank (an item's sequence number, a story's time), and space is given back by
// deleting whole files whose ranks are all low enough. No record is ever changed.
//
// A file is never appended to after a restart or a failure. After a failed
// sync the kernel may have marked lost pages clean, so a later sync that
// succeeded would vouch for bytes that are not there.
type journal struct {
	dir        folder
	manifest   *manifest
	index      uint8 // in the manifest
	suffix     string
	fileBytes  int64 // a file takes no more groups once it is this long,
	fileGroups int   // and has this many

	mu     sync.Mutex
	number uint64        // of the newest file
	closed []journalFile // in no order
	open   *openFile     // nil until a group needs one
}

type journalFile struct {
	id   fileID
	name string
	rank uint64 // the highest of the records that were confirmed

	unread bool // at the start, in part
}

type openFile struct {
	journalFile
	framer
	file   vfs.File
	groups int
}

// record is a payload, in parts so that a proof is copied only once.
type record struct {
	rank  uint64
	parts [][]byte
}

// stem is how startFile names a file, but for the suffix.
var stem = regexp.MustCompile(`^(\d{12,20})-[A-Z2-7]{13}$`)

// parse reports false for a name that is not this journal's, such as those that some systems leave beside a file that they copy.
func (j *journal) parse(name string) (journalFile, bool) {
	start, ours := strings.CutSuffix(name, j.suffix)
	parts := stem.FindStringSubmatch(start)
	if !ours || parts == nil {
		return journalFile{}, false
	}
	number, err := strconv.ParseUint(parts[1], 10, 64)
	return journalFile{id: fileID{j.index, number}, name: name}, err == nil
}

func (j *journal) owns(name string) bool {
	_, ours := j.parse(name)
	return ours
}

// list returns the files that are in the folder, oldest first.
func (j *journal) list() (files []journalFile, _ error) {
	names, err := j.dir.list(j.suffix)
	for _, name := range names {
		if file, ours := j.parse(name); ours {
			files = append(files, file)
		}
	}
	return files, err
}

// replay passes every intact record to take, oldest first, and returns the
// damage that it found. Take returns the record's rank; if it fails, the
// record counts as corrupt. Afterwards the manifest lists what is really there.
func (j *journal) replay(take func(payload []byte) (uint64, error)) (damage []error, _ error) {
	files, err := j.list()
	if err != nil {
		return nil, err
	}
	missing := j.manifest.listed(j.index)
	for _, file := range files {
		corrupt, err := j.replayFile(&file, take)
		if err != nil {
			return nil, err
		}
		for _, s := range corrupt {
			damage = append(damage, &CorruptError{File: j.dir.join(file.name), Offset: s.start, Bytes: s.end - s.start})
		}
		missing = slices.DeleteFunc(missing, func(number uint64) bool { return number == file.id.number })
		j.number, j.closed = max(j.number, file.id.number), append(j.closed, file)
	}
	for _, number := range missing {
		id := fileID{j.index, number}
		damage = append(damage, fmt.Errorf("%s is gone, with %d bytes", j.dir.join(fileName(number, "*", j.suffix)), j.manifest.lengths[id]))
		j.number = max(j.number, number)
		delete(j.manifest.lengths, id)
	}
	return damage, nil
}

func (j *journal) replayFile(file *journalFile, take func(payload []byte) (uint64, error)) (corrupt []span, _ error) {
	data, err := j.dir.read(file.name)
	unreadable, partly := errors.AsType[*CorruptError](err)
	if err != nil && !partly {
		return nil, err
	}
	file.unread = partly
	f, size := newFramer(file.name), int64(len(data))
	f.synced = j.manifest.lengths[file.id]
	// A process that was killed may have left records that it never synced.
	// They are about to be called durable, so they must be.
	if !f.endsInMark(data) {
		from := min(f.synced, size)
		if partly { // zeros in place of a bad sector would hide it
			from = min(size, max(from, unreadable.Offset+unreadable.Bytes))
		}
		if err := j.dir.writeAgain(file.name, data[from:], from); err != nil {
			return nil, err
		}
	}
	records, corrupt := f.scan(data)
	if size < f.synced {
		corrupt = append(corrupt, span{size, f.synced})
	}
	if partly && len(corrupt) == 0 { // at the end of a file, zeros pass for a write that was never synced
		corrupt = append(corrupt, span{unreadable.Offset, unreadable.Offset + unreadable.Bytes})
	}
	for _, r := range records {
		if rank, err := take(r.payload); err == nil {
			file.rank = max(file.rank, rank)
		} else {
			corrupt = append(corrupt, span{r.offset, r.offset + headerBytes + int64(len(r.payload))})
		}
	}
	// A file with no record may not have a durable name.
	if length := max(min(f.synced, size), f.intact(data, records)); length > 0 {
		j.manifest.lengths[file.id] = length
	} else {
		delete(j.manifest.lengths, file.id)
	}
	return corrupt, nil
}

func fileName(number uint64, random, suffix string) string {
	return fmt.Sprintf("%012d-%s%s", number, random, suffix)
}

// append makes a group of records durable with one sync. After
// an error, any of them may still be found by a later replay.
func (j *journal) append(group []record) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.manifest.ensure(); err != nil {
		return err
	}
	if j.open == nil {
		if err := j.startFile(); err != nil {
			return err
		}
	}
	f := j.open
	rank, next := f.rank, f.framer
	var parts [][]byte
	for _, r := range group {
		frame := next.frame(r.parts)
		parts, rank = append(parts, frame...), max(rank, r.rank)
		next.written += int64(lengthOf(frame))
	}
	if err := writeSynced(f.file, parts...); err != nil {
		j.closeFile()
		return err
	}
	f.rank, f.written, f.synced = rank, next.written, next.written

	// The manifest and an empty frame both say that the group was synced. Without them,
	// damage to a file's last group would pass for a torn tail. They are only evidence,
	// so they need no sync of their own, and their failure doesn't fail the group.
	_ = j.manifest.update(func() { j.manifest.lengths[f.id] = f.synced })
	_, err := f.file.Write(f.appendFrame(nil))
	f.written += headerBytes
	if f.groups++; err != nil || f.written >= j.fileBytes && f.groups >= j.fileGroups {
		j.closeFile()
	}
	return nil
}

func (j *journal) startFile() error {
	j.number++
	name := fileName(j.number, rand.Text()[:13], j.suffix)
	file, err := j.dir.create(name)
	if err != nil {
		return err
	}
	j.open = &openFile{journalFile{id: fileID{j.index, j.number}, name: name}, newFramer(name), file, 0}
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

// setApart ends the open file, and returns a journal for one more file, which comes before all that is appended from now on.
func (j *journal) setApart() *journal {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closeFile()
	j.number++
	return &journal{dir: j.dir, manifest: j.manifest, index: j.index, suffix: j.suffix, number: j.number - 1}
}

// adopt takes over that file.
func (j *journal) adopt(apart *journal) {
	apart.close()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closed = append(j.closed, apart.closed...)
}

// supersede makes the files up to a number spent, whatever their ranks.
func (j *journal) supersede(through uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i, f := range j.closed {
		if f.id.number <= through {
			j.closed[i].rank = 0
		}
	}
}

// spent returns the files that hold no rank above through. Nothing more is written to them.
func (j *journal) spent(through uint64) []journalFile {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.open != nil && j.open.rank <= through {
		j.closeFile()
	}
	return slices.DeleteFunc(slices.Clone(j.closed), func(f journalFile) bool { return f.rank > through })
}

// remove deletes spent files. That takes milliseconds, and appends don't wait
// for it. A file that can't be deleted now is still spent next time.
func (j *journal) remove(files []journalFile) (failed error) {
	for _, file := range files {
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
