//go:build !realtime

package node

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// bytesAt is empty for a folder, or a file that is gone.
func bytesAt(disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}

// hasUnderSomeName is for a batch or a notice, which a start may publish or set aside, and a power cut may name back.
func hasUnderSomeName(disk vfs.FS, dir string, data []byte) bool {
	return slices.ContainsFunc(fixture.Must(disk.List(dir)), func(name string) bool { return slices.Equal(bytesAt(disk, filepath.Join(dir, name)), data) })
}

// lastOfEachKind lists the files under a folder that have contents, but of those with one extension only the last. An index is made again, so it has none.
func lastOfEachKind(disk vfs.FS, dir string) (paths []string) {
	seen := map[string]bool{}
	for _, name := range slices.Backward(slices.Sorted(slices.Values(fixture.Must(disk.List(dir))))) {
		path, kind := filepath.Join(dir, name), filepath.Ext(name)
		if info := fixture.Must(disk.Stat(path)); info.IsDir() && name != "lookups" {
			paths = append(paths, lastOfEachKind(disk, path)...)
		} else if !info.IsDir() && info.Size() > 0 && (kind == "" || !seen[kind]) {
			paths, seen[kind] = append(paths, path), true
		}
	}
	return paths
}

func TestNoStartLosesAFileThatItCannotRead(t *testing.T) {
	w := newChainOfTwo(t)
	disks := map[genesis.Node]*vfs.MemFS{0: vfs.NewCrashableMem(), theBuilder: vfs.NewCrashableMem()}
	relay, stopRelay := w.start(0, disks[0])
	builder, stopBuilder := w.start(theBuilder, disks[theBuilder])
	final := w.submit(relay)
	w.awaitFinal(builder, final)
	pending := w.submit(relay)
	for n := range disks {
		disks[n] = disks[n].CrashClone(vfs.CrashCloneCfg{})
	}
	stopRelay()
	stopBuilder()
	for n := range disks {
		if err := w.tryDisk(n, disks[n]); err != nil { // which gives fresh files their names
			t.Fatal(err)
		}
		paths, had := lastOfEachKind(disks[n], w.folder(n)), map[string][]byte{}
		for _, path := range paths {
			had[path] = bytesAt(disks[n], path)
		}
		for _, path := range paths {
			for _, opens := range []bool{false, true} {
				bad := unopenable(disks[n], path)
				if opens {
					bad = fixture.Unreadable(disks[n], path)
				}
				if err := w.tryDisk(n, bad); err != nil && !errors.Is(err, syscall.EIO) && !store.IsUnread(err) {
					t.Errorf("with no way to read %s, the start gives %v", path, err)
				}
				if _, err := disks[n].Stat(path); errors.Is(err, fs.ErrNotExist) && !hasUnderSomeName(disks[n], filepath.Dir(path), had[path]) {
					t.Errorf("%s is gone", path)
				}
				disks[n] = disks[n].CrashClone(vfs.CrashCloneCfg{})
			}
		}
	}
	w.start(0, disks[0])
	builder, _ = w.start(theBuilder, disks[theBuilder])
	w.awaitFinal(builder, final)
	w.awaitFinal(builder, pending)
	w.eventually("/syncz", builder.Synced)
}
