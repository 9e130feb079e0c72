package devnet

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func filesIn(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(fixture.Must(os.ReadFile(path)))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestADevnetLeavesTheNetworkInItsFolderAlone(t *testing.T) {
	dir := t.TempDir()
	c := Config{ // its nodes end at once, which leaves their keys and genesis
		Network: scenario.Network{Relays: 2, Builders: 1, Prover: "free", RatedItemsPerS: 200},
		Dir:     dir, Page: "127.0.0.1:0", Program: "true", Out: io.Discard,
	}
	err := Run(t.Context(), c)
	before := filesIn(t, dir)
	if before[filepath.Join(dir, "genesis.json")] == "" || before[filepath.Join(dir, "nodes", "relay0.key")] == "" {
		t.Fatalf("the first devnet made no network: %v", err)
	}
	if err := Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "choose another --dir") {
		t.Errorf("the second devnet said %v, want a refusal", err)
	}
	if !maps.Equal(filesIn(t, dir), before) {
		t.Error("the second devnet changed the first one's files")
	}
}
