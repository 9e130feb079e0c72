package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"sync"
	"time"
)

// A start can't tell a bad sector from a read error that will pass. It goes on without the file, since the items
// of the other files can't wait. But the file may come back, and the node then starts again. Two things must hold until then:
// none of its numbers has been given to another record (era), and it has not been deleted (reprieve).

const (
	eraSuffix = ".era"
	// eraBits leave each era eight years of the busiest gateway's numbers.
	eraBits = 40
	// asideSuffix is that of a checkpoint which a start could not read whole, and which another has since replaced.
	asideSuffix = ".checkpoint"
)

// isAside takes only the names that makeWay gives, and so no file of the operator's.
var isAside = regexp.MustCompile(`^[A-Z2-7]{26,}` + regexp.QuoteMeta(asideSuffix) + `$`).MatchString

// An era is the high bits of the log's numbers. Each start that finds damage begins one.
//
// Invariant: before a record is logged, its era is in the name of a file, where no failed read can hide it.
type era struct {
	dir    folder
	number uint64
	mu     sync.Mutex // for named
	named  uint64     // the highest that is durably in a name
}

func eraOf(seq uint64) uint64 { return seq >> eraBits }

func eraName(number uint64) string { return fmt.Sprintf("%d%s", number, eraSuffix) }

func (e *era) load() error {
	names, err := e.dir.list(eraSuffix)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d", &number); err == nil && name == eraName(number) {
			e.named = max(e.named, number)
		}
	}
	e.number = e.named
	return err
}

// ensure comes before each append, and before a checkpoint clears the manifest's note of damage.
func (e *era) ensure() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.named == e.number {
		return nil
	}
	if err := errors.Join(e.dir.write(eraName(e.number)), e.dir.sync()); err != nil {
		return err
	}
	_ = e.dir.remove(eraName(e.named)) // only the highest counts
	e.named = e.number
	return nil
}

// unreadFiles are the names of those that gave a read error in this life. It is safe for concurrent use.
type unreadFiles struct{ names sync.Map }

func (u *unreadFiles) add(names ...string) {
	for _, name := range names {
		u.names.Store(name, nil)
	}
}

func (u *unreadFiles) rename(from, to string) {
	if _, had := u.names.LoadAndDelete(from); had {
		u.add(to)
	}
}

func (u *unreadFiles) any() bool {
	for range u.names.Range {
		return true
	}
	return false
}

// anyReads reports whether one of them now reads to its end.
func (u *unreadFiles) anyReads(dir folder) bool {
	for name := range u.names.Range {
		if file, err := dir.fs.Open(dir.join(name.(string))); err == nil {
			if _, err = io.Copy(io.Discard, file); errors.Join(err, file.Close()) == nil {
				return true
			}
		}
	}
	return false
}

// Unread reports whether this start went on without a file that gave a read error.
func (l *Log) Unread() bool { return l.reprieve.unread.any() }

// Unread reports whether Read has passed over such a file.
func (r *Replicas) Unread() bool { return r.passedOver.any() }

// Mended reports whether opening the log again would find more than this start did.
func (l *Log) Mended() bool { return l.reprieve.unread.anyReads(l.dir) }

// Mended reports whether a file that Read passed over can now be read.
func (r *Replicas) Mended() bool { return r.passedOver.anyReads(r.journal.dir) }

// A reprieve keeps the files that a start could not read, for as long as anything in them could matter.
type reprieve struct {
	names      []string
	unread     unreadFiles // those that gave the errors; the others are of no use without them
	checkpoint bool        // it is one of them, and has yet to make way for the next
	since      *time.Duration
}

// tick takes the steady clock's reading.
func (r *reprieve) tick(now time.Duration) {
	if r.since == nil {
		r.since = &now
	}
	if now-*r.since > storyLife {
		r.names, r.checkpoint = nil, false
	}
}

func (r *reprieve) keeps(name string) bool { return slices.Contains(r.names, name) }

// makeWay comes before a checkpoint is written.
func (r *reprieve) makeWay(dir folder) error {
	if !r.checkpoint {
		return nil
	}
	aside := rand.Text() + asideSuffix
	if err := dir.fs.Rename(dir.join(checkpointFile), dir.join(aside)); err == nil {
		r.names = append(r.names, aside)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.unread.rename(checkpointFile, aside)
	err := dir.sync()
	r.checkpoint = err != nil
	return err
}
