package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnOpenedBatchIsWholeOrAnError(t *testing.T) {
	dir := t.TempDir()
	b, err := OpenBatches(vfs.Default, dir)
	if err != nil || b.Put(1, []byte("a batch")) != nil {
		t.Fatal(err)
	}
	defer b.Close()
	path := filepath.Join(dir, batchName(1))
	good, _ := os.ReadFile(path)
	r, err := b.Open(1)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	b.Prune(2)
	if got, err := io.ReadAll(r); string(got) != "a batch" || r.Size() != int64(len(got)) {
		t.Errorf("read %q of %d bytes: %v", got, r.Size(), err)
	}
	if _, err := b.Open(1); !errors.Is(err, ErrNoBatch) {
		t.Errorf("a pruned batch: %v", err)
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i]++
		for _, damaged := range [][]byte{flipped, good[:i], append(slices.Clone(good), 0)} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := b.Open(1); !errors.As(err, new(*CorruptError)) {
				t.Fatalf("%x opened with %v", damaged, err)
			}
		}
	}
}
