package node

import (
	"context"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
)

// tryFolder starts a node on a folder, and stops it at once.
func (w *network) tryFolder(n genesis.Node, dir string) error {
	ended, end := context.WithCancel(w.t.Context())
	end()
	return Run(ended, Options{
		Genesis: w.Genesis, Key: fixture.Key(n), Dir: dir, API: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Seams: Seams{Dial: w.dial, Listen: w.listen, ListenAPI: virtual.ListenAt},
	})
}

// written gives the time at which each file and folder under one was last changed.
func written(dir string) map[string]int64 {
	times := map[string]int64{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		times[path] = fixture.Must(entry.Info()).ModTime().UnixNano()
		return nil
	})
	return times
}

func TestANodeRefusesAnothersFolderBeforeItWritesAnything(t *testing.T) {
	w := newLoneChain(t)
	for owner, intruders := range map[int][]int{0: {1, theBuilder}, theBuilder: {0}} {
		if err := w.tryFolder(owner, w.folder(owner)); err != nil {
			t.Fatal(err)
		}
		before := written(w.folder(owner))
		for _, intruder := range intruders {
			if err := w.tryFolder(intruder, w.folder(owner)); err == nil || !strings.Contains(err.Error(), "belongs to "+w.Genesis.Describe(owner)) {
				t.Errorf("node %d, on the folder of %d: %v", intruder, owner, err)
			}
		}
		if !maps.Equal(before, written(w.folder(owner))) {
			t.Errorf("the folder of %d was changed", owner)
		}
		if err := w.tryFolder(owner, w.folder(owner)); err != nil {
			t.Error(err)
		}
	}
}

func TestAFolderThatHasLostItsMarkIsKnownByItsSegments(t *testing.T) {
	w := newNetwork(t)
	relay, stop := w.start(0, vfs.Default)
	w.start(1, vfs.NewMem())
	w.submit(relay.WithAck(client.AckLogged))
	w.eventually("a checkpoint that has the item", func(context.Context) error {
		if items, _ := filepath.Glob(filepath.Join(w.folder(0), "*.items")); len(items) > 0 {
			return errUnready
		}
		return nil
	})
	stop()
	_ = os.Remove(filepath.Join(w.folder(0), "SEAT"))
	if err := w.tryFolder(1, w.folder(0)); err == nil || !strings.Contains(err.Error(), "segments of relay 0") {
		t.Errorf("got %v", err)
	}
	if err := w.tryFolder(0, w.folder(0)); err != nil {
		t.Errorf("its owner got %v", err)
	}
}
