package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// encodedBatch spans several disk blocks, so that it can be torn.
func encodedBatch(version byte) []byte { return bytes.Repeat([]byte{version}, 20_000) }

func TestBatchesAreListedInOrderUntilPruned(t *testing.T) {
	disk := vfs.NewMem()
	b := fixture.Must(OpenBatches(disk, dir))
	for _, height := range []uint64{8, 11, 9, 10, 10} {
		if err := b.Put(height, encodedBatch(byte(height))); err != nil {
			t.Fatal(err)
		}
	}
	b.Prune(9)
	if _, err := OpenBatches(disk, dir); err == nil {
		t.Error("a folder that is in use was opened again")
	}
	before := b.Heights()
	b.Close()
	b = fixture.Must(OpenBatches(disk, dir))
	if want := []uint64{9, 10, 11}; !slices.Equal(before, want) || !slices.Equal(b.Heights(), want) {
		t.Errorf("heights are %v, and %v after reopening, want %v", before, b.Heights(), want)
	}
	if _, err := b.Get(8); !errors.Is(err, ErrNoBatch) {
		t.Errorf("a pruned batch gave %v", err)
	}
	if !bytes.Equal(fixture.Must(b.Get(9)), encodedBatch(9)) {
		t.Error("batch 9 changed")
	}
}

func TestABatchOfSeveralPiecesReadsBack(t *testing.T) {
	b := fixture.Must(OpenBatches(vfs.NewMem(), dir))
	for _, size := range []int{pieceBytes - headerBytes, pieceBytes, 2*pieceBytes + 7} {
		want := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(want)
		if err := b.Put(1, want); err != nil {
			t.Fatal(err)
		}
		if got, err := b.Get(1); !bytes.Equal(got, want) {
			t.Errorf("%d bytes came back as %d others: %v", size, len(got), err)
		}
	}
}

func TestABatchIsOldOrNewAfterPowerLoss(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var confirmed byte
	check := func(errorfs.Op) error {
		for _, left := range powerLosses(disk, rng) {
			got, err := fixture.Must(OpenBatches(left, dir)).Get(1)
			if confirmed == 0 && errors.Is(err, ErrNoBatch) {
				continue
			}
			if err != nil || !bytes.Equal(got, encodedBatch(confirmed)) && !bytes.Equal(got, encodedBatch(confirmed+1)) {
				t.Fatalf("with version %d confirmed: %d other bytes, error %v", confirmed, len(got), err)
			}
		}
		return nil
	}
	b := fixture.Must(OpenBatches(beforeEachWrite(disk, check), dir))
	for range 4 {
		if err := b.Put(1, encodedBatch(confirmed+1)); err != nil {
			t.Fatal(err)
		}
		confirmed++
	}
}

func TestWhatALifeFindsOnItsDiskOutlivesAPowerLoss(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	written := false
	killed := fixture.Must(OpenBatches(beforeEachWrite(disk, func(op errorfs.Op) error {
		if written = written || op.Kind == errorfs.OpFileWrite; written && op.Kind != errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	}), dir))
	if killed.Put(1, encodedBatch(1)) == nil || killed.Close() != nil || !fixture.Must(OpenBatches(disk, dir)).Has(1) {
		t.Fatal("the next life was to find a batch of which nothing is synced")
	}
	for _, left := range powerLosses(disk, rng) {
		if _, err := fixture.Must(OpenBatches(left, dir)).Get(1); err != nil {
			t.Error(err)
		}
	}
}

func TestAFolderWhoseMakerEndedBeforeItSyncedTheNameOutlivesAPowerLoss(t *testing.T) {
	for _, made := range []string{"node", dir} {
		disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
		if made == dir {
			fixture.Must(OpenBatches(disk, "node"))
		}
		if err := errors.Join(disk.MkdirAll(made, 0o700), fixture.Must(OpenBatches(disk, dir)).Put(1, encodedBatch(1))); err != nil {
			t.Fatal(err)
		}
		for _, left := range powerLosses(disk, rng) {
			if _, err := fixture.Must(OpenBatches(left, dir)).Get(1); err != nil {
				t.Errorf("it found %s: %v", made, err)
			}
		}
	}
}

func TestAFailedPutIsAnError(t *testing.T) {
	for failAt := 1; ; failAt++ {
		var countdown int
		disk := beforeEachWrite(vfs.NewMem(), func(errorfs.Op) error {
			if countdown--; countdown == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})
		b := fixture.Must(OpenBatches(disk, dir))
		countdown = failAt
		err := b.Put(1, encodedBatch(1))
		if countdown > 0 {
			return // every write has had its turn
		}
		if !errors.Is(err, errorfs.ErrInjected) || len(b.Heights()) > 0 {
			t.Fatalf("write %d failed: error %v, heights %v", failAt, err, b.Heights())
		}
		if err := b.Put(1, encodedBatch(2)); err != nil || !bytes.Equal(fixture.Must(b.Get(1)), encodedBatch(2)) {
			t.Fatalf("write %d failed, and so did the next Put: %v", failAt, err)
		}
	}
}

func TestACorruptBatchIsNotServed(t *testing.T) {
	disk := vfs.NewMem()
	b := fixture.Must(OpenBatches(disk, dir))
	if err := b.Put(1, []byte("a short batch")); err != nil {
		t.Fatal(err)
	}
	file := contents(disk, batchName(1))
	for i := range file {
		file[i] ^= 0x10
		if got, err := b.Get(1); got != nil || !errors.As(err, new(*CorruptError)) {
			t.Fatalf("flip in byte %d: got %q, %v", i, got, err)
		}
		file[i] ^= 0x10
	}
}
