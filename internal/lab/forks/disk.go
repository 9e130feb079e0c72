package forks

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// copyFolder replaces one folder with a copy of another.
func copyFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// damage flips, truncates or deletes a few files in each folder of a disk. It
// favours the newest, which are the ones that consensus depends on.
func damage(random *rand.Rand, dir string) error {
	entries, err := os.ReadDir(dir)
	var files []string
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.IsDir() {
			err = errors.Join(err, damage(random, path))
		} else if entry.Name() != "LOCK" {
			files = append(files, path)
		}
	}
	for i, path := range files {
		if random.IntN(len(files)-i+1) == 0 {
			err = errors.Join(err, damageFile(random, path))
		}
	}
	return err
}

func damageFile(random *rand.Rand, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	switch kind := random.IntN(3); {
	case kind == 0 || len(data) == 0:
		return os.Remove(path)
	case kind == 1:
		data = data[:random.IntN(len(data))]
	default:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, data, 0o600)
}

// holdings is what can be read on the disk of a builder that is down.
type holdings struct {
	heads []chain.Head    // of its notices: it has taken each as final
	whole map[uint64]bool // heights for which it has a batch
}

func inspect(dir string) (h holdings, err error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return h, nil
	}
	batches, err := store.OpenBatches(vfs.Default, dir)
	if err != nil {
		return h, err
	}
	defer batches.Close()
	notices, err := store.OpenBatches(vfs.Default, filepath.Join(dir, "chain", "notices"))
	if err != nil {
		return h, err
	}
	defer notices.Close()

	h.whole = map[uint64]bool{}
	for _, height := range batches.Heights() {
		_, err := batches.Get(height)
		h.whole[height] = err == nil
	}
	for _, height := range notices.Heights() {
		encoded, err := notices.Get(height)
		if err != nil {
			continue // damaged
		}
		r := codec.NewReader(encoded)
		head := chain.ReadHead(&r)
		if !r.OK() {
			return h, r.Finish()
		}
		if _, err := batches.Staged(height, head.Hash()); err == nil {
			h.whole[height] = true
		}
		h.heads = append(h.heads, head)
	}
	return h, nil
}

// unbroken is the height up to which some disk has each notice, and some disk each batch.
func unbroken(disks []holdings) (height uint64) {
	notices, batches := map[uint64]bool{}, map[uint64]bool{}
	for _, disk := range disks {
		for _, head := range disk.heads {
			notices[head.Height] = true
		}
		for height, whole := range disk.whole {
			batches[height] = batches[height] || whole
		}
	}
	for notices[height+1] && batches[height+1] {
		height++
	}
	return height
}
