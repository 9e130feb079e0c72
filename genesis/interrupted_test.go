package genesis

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAKeyHasItsNameOnlyOnceItIsSynced(t *testing.T) {
	path, cut, named := filepath.Join(t.TempDir(), "node.key"), errors.New("the power is cut"), false
	err := Key{}.save(path, func(*os.File) error {
		_, err := os.Stat(path)
		named = err == nil
		return cut
	})
	if !errors.Is(err, cut) {
		t.Fatalf("it never synced: %v", err)
	}
	if named {
		t.Error("a crash would leave an unfinished file under the key's name")
	}
}

func TestAGenesisFileIsNeverWrittenInPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	if err := errors.Join(os.WriteFile(path, []byte("old"), 0o644), os.Link(path, path+".old"), new(Genesis).Save(path)); err != nil {
		t.Fatal(err)
	}
	if old, err := os.ReadFile(path + ".old"); string(old) != "old" {
		t.Errorf("a crash would leave an unfinished file under its name: %v", err)
	}
}
