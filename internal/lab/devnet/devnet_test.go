package devnet

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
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
	refused := func(what string, c Config) {
		if err := Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "choose another --dir") {
			t.Errorf("%s said %v, want a refusal", what, err)
		}
		if !maps.Equal(filesIn(t, dir), before) {
			t.Errorf("%s changed the first one's files", what)
		}
	}
	other := c
	other.Network.Relays, other.Given = 3, []string{"relays"}
	refused("a devnet of another shape", other)

	running := &devnet{Config: c}
	if err := running.lock(); err != nil {
		t.Fatal(err)
	}
	refused("a devnet beside a running one", c)
	release(running.held)

	key := filepath.Join(dir, "nodes", "relay0.key")
	if delete(before, key); os.Remove(key) != nil {
		t.Fatal("the key is gone")
	}
	refused("a devnet on a part of a network", c)
}

func TestADevnetFailsOnATakenPortBeforeItMakesAnything(t *testing.T) {
	ports := fixture.Must(launch.ReservePorts(7))
	defer ports.Release()
	defer fixture.Must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports.First+6))).Close()
	c := Config{
		Network: scenario.Network{Relays: 2, Builders: 1, Prover: "free", RatedItemsPerS: 200},
		Dir:     t.TempDir(), Port: ports.First + 1, Page: "127.0.0.1:0", Program: "true", Out: io.Discard,
	}
	if err := Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "--port") || len(filesIn(t, c.Dir)) > 0 {
		t.Errorf("it said %v, and made %d files", err, len(filesIn(t, c.Dir)))
	}
}

func TestADevnetWhoseRelaysWouldTakeNoItemIsNotMade(t *testing.T) {
	c := Config{
		Network: scenario.Network{Relays: 4, Builders: 4, Prover: "free", RatedItemsPerS: 200, BlockInterval: scenario.Duration{Duration: 55 * time.Second}},
		Dir:     t.TempDir(), Page: "127.0.0.1:0", Program: "true", Out: io.Discard,
	}
	if err := Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "--block-interval") || len(filesIn(t, c.Dir)) > 0 {
		t.Errorf("it said %v, and made %d files", err, len(filesIn(t, c.Dir)))
	}
}
