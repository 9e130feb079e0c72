package text

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// holdsOnly fails unless a file is alone in its folder, with these contents.
func holdsOnly(t *testing.T, path, want string) {
	t.Helper()
	got, err := os.ReadFile(path)
	if entries, _ := os.ReadDir(filepath.Dir(path)); err != nil || string(got) != want || len(entries) != 1 {
		t.Errorf("the folder has %v, and the file %q, want %q: %v", entries, got, want, err)
	}
}

func TestAFileThatAppearsMeanwhileIsNotReplaced(t *testing.T) {
	for _, link := range []func(_, _ string) error{os.Link, func(_, _ string) error { return syscall.EPERM }} {
		path := filepath.Join(t.TempDir(), "node.key")
		rival := func(*os.File) error { return Writer{(*os.File).Sync, link}.Create(path, []byte("first"), 0o600) }
		if err := (Writer{rival, link}).Create(path, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
			t.Errorf("the second writer says %v", err)
		}
		holdsOnly(t, path, "first")
	}
}

func TestAFailedWriteLeavesTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	if err := errors.Join(OnDisk().Replace(path, []byte("oldest"), 0o644), OnDisk().Replace(path, []byte("old"), 0o644)); err != nil {
		t.Fatal(err)
	}
	full := Writer{Sync: func(*os.File) error { return syscall.ENOSPC }}
	if err := full.Replace(path, []byte("new"), 0o644); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("with a full disk: %v", err)
	}
	holdsOnly(t, path, "old")
}
