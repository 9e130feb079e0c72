package records

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestANoteThatIsPutBackBeginsNoSecondFolder(t *testing.T) {
	const identity = "sender 1" // the same throughout, since the key's file is left alone
	key := filepath.Join(t.TempDir(), "sender.key")
	folder, note := key+folderSuffix, key+unusedSuffix
	must(t, MarkUnused(key, identity))
	backup, err := os.ReadFile(note)
	must(t, err)
	BeginIfUnused(folder, key, identity)
	must(t, CheckBegun(folder))

	must(t, os.Rename(folder, folder+".lost")) // not removed, so that the copy can't get the first note's inode
	must(t, os.WriteFile(note, backup, 0o644)) // as cp -r and git checkout do
	BeginIfUnused(folder, key, identity)
	knownbug.Expect(t, 2373, CheckBegun(folder) == nil, "a copy of the note began a second folder, in which every name counts as unpaid")
}

func TestANameIsFoundOnceATabInsideItIsTakenOut(t *testing.T) {
	folder := t.TempDir()
	paid := folder + "/invoice-0%09-march"
	must(t, os.Mkdir(paid, 0o777))
	must(t, os.WriteFile(paid+"/1.json", []byte("{}"), 0o644))
	found := func(name string) bool {
		dir, used, err := Locate(folder, name)
		must(t, err)
		return used && dir == paid
	}
	if !found("invoice-0\t-march") || !found("invoice-0 -march") {
		t.Fatal("the record is not found by its own name, or with a space for the tab")
	}
	knownbug.Expect(t, 2376, !found("invoice-0-march"), "the name without its tab has no record, so it would be paid again")
}
