package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/item"
)

// A relay that is cut off can't hear that its key has left, and would accept items that nobody will
// include. So its key signs its own end only through its folder, and this mark keeps two things true:
// all that the key accepted there is included or has expired, and the key will accept nothing more there.
const (
	stoppedFile = "STOPPED"
	handedOn    = "all that it accepted is included or has expired"
)

func retired(key item.Hash) string { return fmt.Sprintf("the key %v has signed its own end", key) }

// ErrRetired means that a key has signed a request which ends its term.
var ErrRetired = errors.New("this key has signed a request to leave or be replaced")

// Resume must come before a key accepts any item. It fails if the key has retired.
func (l *Log) Resume(key item.Hash) error {
	switch text, err := l.dir.mark(stoppedFile); {
	case text == "":
		return err
	case text == retired(key):
		return fmt.Errorf("%w: submit that, or destroy every copy of it and delete %s", ErrRetired, l.dir.join(stoppedFile))
	}
	return errors.Join(l.dir.remove(stoppedFile), l.dir.sync())
}

// HandedOn notes that the relay accepts no more, and that all that it did is included or has expired.
func (l *Log) HandedOn() error { return l.dir.setMark(stoppedFile, handedOn) }

// Retire keeps a key from running on a relay's folder again. It fails unless the relay has stopped, and handed on.
func (o Owner) Retire(disk vfs.FS, path string, key item.Hash) error {
	if text, err := (folder{disk, path}).mark(seatFile); text != o.String() {
		return errors.Join(fmt.Errorf("%s is not the folder of %s", path, o.Seat), err)
	}
	dir, lock, err := openFolder(disk, path)
	if err != nil {
		return fmt.Errorf("stop %s first: %w", o.Seat, err)
	}
	defer lock.Close()
	if text, err := dir.mark(stoppedFile); text != handedOn && text != retired(key) {
		return errors.Join(fmt.Errorf("%s ended before its last items were included: start it, send it SIGUSR1, and stop it when its status says that it has handed on", o.Seat), err)
	}
	return dir.setMark(stoppedFile, retired(key))
}
