package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/item"
)

func TestAHandoverSignsOnlyInItsOwnFolderAndOnlyWhileNoCopyCanRun(t *testing.T) {
	const at item.Time = 1_800_000_000_000
	owner, key, lapsed := Owner{Seat: "relay 0"}, item.Hash{1}, at.Add(handoverLife)
	withLog := func(path string, do func(*Log) error) error {
		log, _, err := OpenLog(vfs.Default, path, owner.Network, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return errors.Join(do(log), log.Close())
	}
	own, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	if err := errors.Join(withLog(own, func(l *Log) error { return l.HandedOn(at) }), owner.Claim(vfs.Default, own)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
	if err := os.CopyFS(copied, os.DirFS(own)); err != nil {
		t.Fatal(err)
	}
	shows := Birth(vfs.Default, own) != 0
	if err := withLog(copied, func(l *Log) error { return l.Resume(key, lapsed-1) }); errors.Is(err, ErrMayRetire) != shows {
		t.Errorf("a start on the copy, while the first folder can sign: %v", err)
	}
	if owner.Retire(vfs.Default, copied, key, at) == nil {
		t.Error("the copy has signed")
	}
	if err := withLog(copied, func(l *Log) error { return l.Resume(key, lapsed) }); err != nil || owner.Retire(vfs.Default, own, key, lapsed) == nil {
		t.Errorf("once the handover has lapsed, it still signs, or the copy can't start: %v", err)
	}
	if err := owner.Retire(vfs.Default, own, key, lapsed-1); err != nil {
		t.Errorf("in its own folder, and in time: %v", err)
	}
}
