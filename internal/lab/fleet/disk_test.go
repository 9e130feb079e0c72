package fleet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
)

func TestSnapshotIgnoresWhatHappensWhileItIsCopied(t *testing.T) {
	disk, copied := t.TempDir(), t.TempDir()
	before := fstest.MapFS{"log": {Data: []byte("old")}, "batches/1": {Data: []byte("first")}}
	if err := os.CopyFS(disk, before); err != nil {
		t.Fatal(err)
	}
	files, err := takeSnapshot(disk)
	err = errors.Join(err,
		os.WriteFile(filepath.Join(disk, "log"), []byte("old and new"), 0o644),
		os.Rename(filepath.Join(disk, "batches/1"), filepath.Join(disk, "batches/2")))
	for _, file := range files {
		err = errors.Join(err, file.copyInto(copied), file.Close())
	}
	if err != nil || len(files) != len(before) {
		t.Fatalf("copied %d files: %v", len(files), err)
	}
	for name, want := range before {
		if got, err := fs.ReadFile(os.DirFS(copied), name); string(got) != string(want.Data) {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, want.Data)
		}
	}
}

func TestARollbackLeavesTheOldFilesInTheSameFolders(t *testing.T) {
	disk, copied := t.TempDir(), t.TempDir()
	err := errors.Join(
		os.CopyFS(disk, fstest.MapFS{"tip/value": {Data: []byte("new")}, "tip/more": {}, "batches/1": {}}),
		os.CopyFS(copied, fstest.MapFS{"tip/value": {Data: []byte("old")}, "log/1": {}}))
	before, errBefore := os.Stat(filepath.Join(disk, "tip"))
	if err = errors.Join(err, errBefore, moveBack(disk, copied)); err != nil {
		t.Fatal(err)
	}
	if after, err := os.Stat(filepath.Join(disk, "tip")); err != nil || !os.SameFile(before, after) {
		t.Errorf("the folder is another one: %v", err)
	}
	files, _ := fs.Glob(os.DirFS(disk), "*/*")
	value, _ := fs.ReadFile(os.DirFS(disk), "tip/value")
	if !slices.Equal(files, []string{"log/1", "tip/value"}) || string(value) != "old" {
		t.Errorf("the disk has %v, and the value %q", files, value)
	}
}
