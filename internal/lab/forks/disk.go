package forks

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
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

// inspect reads a copy of the disk, so as to mend nothing. It calls final, if that
// is not nil, with each finalized batch's file as a client would be served it.
func (n *node) inspect(final func(chain.Head, []byte)) (h holdings, err error) {
	if _, err := os.Stat(n.dir); errors.Is(err, fs.ErrNotExist) {
		return h, nil
	}
	dir := n.dir + ".copy"
	if err := n.copyTo(dir); err != nil {
		return h, err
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
		r.Bytes(r.Count("bytes in the commit", len(encoded), 1))
		if !r.OK() {
			return h, r.Finish()
		}
		file, err := batches.Staged(height, head.Hash())
		if err != nil {
			file, err = batches.Get(height)
		}
		if h.whole[height] = err == nil; err == nil && final != nil {
			final(head, append(batch.Certify(encoded[:len(encoded)-len(r.Rest())]), file...))
		}
		h.heads = append(h.heads, head)
	}
	return h, nil
}

// copies returns the heights for which some disk has the notice, and some disk the batch.
func copies(disks []holdings) map[uint64]bool {
	heights := map[uint64]bool{}
	for _, disk := range disks {
		for _, head := range disk.heads {
			if slices.ContainsFunc(disks, func(d holdings) bool { return d.whole[head.Height] }) {
				heights[head.Height] = true
			}
		}
	}
	return heights
}
