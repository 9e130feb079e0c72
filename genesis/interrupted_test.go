package genesis

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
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
	knownbug.Expect(t, 1051, named, "a crash would leave an unfinished file under the key's name")
}
