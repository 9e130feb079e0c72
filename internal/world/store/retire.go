package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/item"
)

// A relay that is cut off can't hear that its key has left, and would accept items that nobody will
// include. So its key signs its own end only through its folder, and this mark keeps two things true:
// all that the key accepted there is included or has expired, and the key will accept nothing more there.
// A folder can't tell what the key has done elsewhere since. So its word soon lapses, a copy's counts for nothing, and no relay starts on a copy meanwhile.
const (
	stoppedFile = "STOPPED"
	handedOn    = "all that it accepted is included or has expired, at %d in the folder %d"
	// handoverLife is time enough to draft a request and sign it.
	handoverLife = 10 * time.Minute
)

func retired(key item.Hash) string { return fmt.Sprintf("the key %v has signed its own end", key) }

// ErrRetired means that a key has signed a request which ends its term.
var ErrRetired = errors.New("this key has signed a request to leave or be replaced")

// ErrMayRetire means that a folder is a copy of one that can still sign its key's end.
var ErrMayRetire = errors.New("this folder is a copy of one that has handed on, by which the key could still sign its own end")

// A handover is when a relay handed on, and in which folder.
type handover struct {
	at    item.Time
	birth uint64
}

// recentHandover reads a mark, and reports whether it is a handover that has not lapsed.
func recentHandover(text string, now item.Time) (h handover, recent bool) {
	_, err := fmt.Sscanf(text, handedOn, &h.at, &h.birth)
	return h, err == nil && now.Sub(h.at).Abs() < handoverLife
}

// Resume must come before a key accepts any item. It fails if the key has retired, or another folder could retire it.
func (l *Log) Resume(key item.Hash, now item.Time) error {
	text, err := l.dir.mark(stoppedFile)
	switch h, recent := recentHandover(text, now); {
	case text == "":
		return err
	case text == retired(key):
		return fmt.Errorf("%w: submit that, or destroy every copy of it and delete %s", ErrRetired, l.dir.join(stoppedFile))
	case recent && h.birth != l.dir.birth():
		return fmt.Errorf("%w: delete %s in both, or wait %v", ErrMayRetire, stoppedFile, h.at.Add(handoverLife).Sub(now))
	}
	return errors.Join(l.dir.remove(stoppedFile), l.dir.sync())
}

func (d folder) birth() uint64 { return Birth(d.fs, d.path) }

// HandedOn notes that the relay was told to accept no more, and that all that it did is included or has expired.
func (l *Log) HandedOn(now item.Time) error {
	return l.dir.setMark(stoppedFile, fmt.Sprintf(handedOn, now, l.dir.birth()))
}

// Retire keeps a key from running on a relay's folder again. It fails unless the relay has just handed on in this very folder, and stopped.
func (o Owner) Retire(disk vfs.FS, path string, key item.Hash, now item.Time) error {
	if text, err := (folder{disk, path}).mark(seatFile); text != o.String() {
		return errors.Join(fmt.Errorf("%s is not the folder of %s", path, o.Seat), err)
	}
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return fmt.Errorf("stop %s first: %w", o.Seat, err)
	}
	defer lock.Close()
	text, err := dir.mark(stoppedFile)
	if h, recent := recentHandover(text, now); text != retired(key) && (!recent || h.birth != dir.birth()) {
		return errors.Join(fmt.Errorf("%s may have ended before its last items were included, since it has not handed on in this folder within %v: start it on its latest folder, make the file HAND-ON there, send it SIGUSR1, and stop it when its status says that it has handed on", o.Seat, handoverLife), err)
	}
	return dir.setMark(stoppedFile, retired(key))
}
