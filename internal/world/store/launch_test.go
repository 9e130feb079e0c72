package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNoHardLinkKeepsAWordThatHasServed(t *testing.T) {
	folder, backup := t.TempDir(), t.TempDir()
	if err := GiveLaunch(vfs.Default, folder); err != nil || !HasLaunch(vfs.Default, folder) {
		t.Fatalf("the folder has no word: %v", err)
	}
	if err := os.Link(filepath.Join(folder, launchFile), filepath.Join(backup, launchFile)); err != nil {
		t.Fatal(err)
	}
	if err := EndLaunch(vfs.Default, folder); err != nil || HasLaunch(vfs.Default, folder) || HasLaunch(vfs.Default, backup) {
		t.Errorf("a word is left: %v", err)
	}
}
