package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func TestAReviewFindsABitThatFlippedUnseen(t *testing.T) {
	path := t.TempDir()
	batches := fixture.Must(OpenBatches(vfs.Default, path))
	defer batches.Close()
	fixture.Must(0, batches.Put(1, make([]byte, 1000)))
	read := func(height uint64) error {
		_, err := batches.Get(height)
		return err
	}
	review, file := NewReview(batches), filepath.Join(path, batchName(1))
	fixture.Must(0, review.Pass(read))
	data, look := fixture.Must(os.ReadFile(file)), fixture.Must(batches.Look(1))
	data[500] ^= 1
	fixture.Must(0, errors.Join(os.WriteFile(file, data, 0o600), os.Chtimes(file, time.Time{}, look.Modified())))
	if !isCorrupt(read(1)) {
		t.Fatal("the batch is not damaged")
	}
	knownbug.Expect(t, 733, review.Pass(read) == nil, "the review passes a damaged batch")
}
