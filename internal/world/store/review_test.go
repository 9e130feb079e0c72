package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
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

func TestAScrubWithNoTimeToSpareStillComesRoundToEveryFile(t *testing.T) {
	batches := fixture.Must(OpenBatches(vfs.NewMem(), "batches"))
	defer batches.Close()
	for height := range uint64(3) {
		fixture.Must(0, batches.Put(height+1, []byte("a batch")))
	}
	var asked []uint64
	away := errors.New("the disk is away")
	read := func(height uint64) error {
		if asked = append(asked, height); height == 2 {
			return away
		}
		return nil
	}
	review := NewReview(batches)
	fixture.Must(0, review.Pass(read))
	for range 4 {
		review.Scrub(read, time.Time{})
	}
	if !slices.Equal(asked, []uint64{1, 2, 3, 1}) {
		t.Errorf("it read %v", asked)
	}
	if err := review.Pass(read); !errors.Is(err, away) {
		t.Errorf("after a read that failed, the review gives %v", err)
	}
}
