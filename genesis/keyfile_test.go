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
	err := key.save(path, func(f *os.File) error {
		if got, _ := LoadKey(path); got == key {
			synced = append(synced, f.Name())
		}
		return nil
	})
	if want := []string{path, folder}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("it synced %q, want %q: %v", synced, want, err)
	}
}
