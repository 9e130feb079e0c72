package genesis

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestAKeyIsSavedOnlyOnceItAndItsNameAreSynced(t *testing.T) {
	folder := t.TempDir()
	path, key := filepath.Join(folder, "node.key"), Key{1}
	if err := key.save(path, func(*os.File) error { return syscall.EIO }); !errors.Is(err, syscall.EIO) {
		t.Fatalf("with a disk that fails: %v", err)
	}
	var synced []string
	var content os.FileInfo
	err := key.save(path, func(f *os.File) error {
		if got, _ := LoadKey(f.Name()); got == key {
			content, _ = f.Stat()
			synced = append(synced, "the key")
		} else if got, _ := LoadKey(path); got == key {
			synced = append(synced, filepath.Clean(f.Name()))
		}
		return nil
	})
	named, _ := os.Stat(path)
	if want := []string{"the key", folder}; err != nil || !os.SameFile(content, named) || !slices.Equal(synced, want) {
		t.Errorf("it synced %q, want %q: %v", synced, want, err)
	}
}

func TestAGroupMayReadOnlyAKeyThatRootLends(t *testing.T) {
	for mode, ifLent := range map[os.FileMode]bool{0o440: true, 0o640: true, 0o660: false, 0o644: false, 0o404: false} {
		if private(mode, false) || private(mode, true) != ifLent {
			t.Errorf("mode %04o: private is %v, and %v if lent", mode, private(mode, false), private(mode, true))
		}
	}
}
