package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"time"
)

// A start can't tell a bad sector from a read error that will pass. It goes on without the file, since the items
// of the other files can't wait. But the file may come back at the next start, so two things must hold until then:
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
	named  uint64 // the highest that is durably in a name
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

// ensure comes before each append.
func (e *era) ensure() error {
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

// A reprieve keeps the files that a start could not read, for as long as anything in them could matter.
type reprieve struct {
	names      []string
	checkpoint bool // it is one of them, and has yet to make way for the next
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
	err := dir.sync()
	r.checkpoint = err != nil
	return err
}
