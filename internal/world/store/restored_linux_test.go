package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// restoredAfter saves two values, lets a tool that has a backup of the first at the file, and opens the cell again.
func restoredAfter(t *testing.T, tool func(path string, backup []byte) error) bool {
	dir := t.TempDir()
	path := filepath.Join(dir, cellName)
	cell, err := OpenCell(vfs.Default, dir)
	if err != nil {
		t.Fatal(err)
	}
	errSave := cell.Save([]byte("old"))
	backup, err := os.ReadFile(path)
	if err := errors.Join(errSave, err, cell.Save([]byte("new")), cell.Close(), tool(path, backup)); err != nil {
		t.Fatal(err)
	}
	if cell, err = OpenCell(vfs.Default, dir); err != nil {
		t.Fatal(err)
	}
	defer cell.Close()
	return cell.Restored()
}

// A write that stalls leaves the same dates as touch.
func TestAFileThatWasWrittenLongAfterItsBirthIsNoCopy(t *testing.T) {
	if restoredAfter(t, func(path string, _ []byte) error { return os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)) }) {
		t.Error("it passes for restored")
	}
}

func TestARestoreThatDropsTheDatesShows(t *testing.T) {
	shows := restoredAfter(t, func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) })
	knownbug.Expect(t, 724, !shows, "an old value that cp wrote over the file passes for the newest")
}
