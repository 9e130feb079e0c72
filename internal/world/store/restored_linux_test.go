package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARestoreThatDropsTheDatesShows(t *testing.T) {
	if Birth(vfs.Default, t.TempDir()) == 0 {
		t.Skip("this file system doesn't say when a file was made")
	}
	writeOver := func(path string) error { return os.Truncate(path, 0) }
	makeAnew := func(path string) error {
		if err := os.WriteFile(path+"~", nil, 0o600); err != nil {
			return err
		}
		return os.Rename(path+"~", path)
	}
	unplace := func(path string) error {
		return os.Rename(path, filepath.Join(filepath.Dir(path), "1~"+cellName+freshSuffix))
	}
	for name, c := range map[string]struct {
		done     map[string]func(path string) error
		restored bool
	}{
		"nothing":           {},
		"a crash in a save": {done: map[string]func(string) error{cellName: unplace}},
		"a deleted lock":    {done: map[string]func(string) error{LockName: os.Remove}},
		"cp -r":             {map[string]func(string) error{cellName: writeOver, LockName: writeOver}, true},
		"rsync -r":          {map[string]func(string) error{cellName: makeAnew, LockName: makeAnew}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			dir := t.TempDir()
			live := func() (restored bool) {
				cell, err := OpenCell(vfs.Default, dir)
				check(err)
				restored = cell.Restored()
				check(cell.Save([]byte("tip")))
				check(cell.Close())
				return restored
			}
			live()
			time.Sleep(2100 * time.Millisecond) // no call sets a file's birth
			for file, do := range c.done {
				check(do(filepath.Join(dir, file)))
			}
			if got := live(); got != c.restored {
				t.Errorf("restored: %v", got)
			}
			if live() {
				t.Error("a value that it has saved since passes for restored")
			}
		})
	}
}
