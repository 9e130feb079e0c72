package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAStagedBatchSurvivesPowerLossAndIsServedOnlyOncePublished(t *testing.T) {
	disk := vfs.NewCrashableMem()
	b := fixture.Must(OpenBatches(disk, dir))
	winner, loser := item.Hash{1}, item.Hash{2}
	if err := errors.Join(b.Stage(5, winner, encodedBatch(1)), b.Stage(5, loser, encodedBatch(2))); err != nil {
		t.Fatal(err)
	}
	b = fixture.Must(OpenBatches(disk.CrashClone(vfs.CrashCloneCfg{}), dir))
	if _, err := b.Get(5); !errors.Is(err, ErrNoBatch) || len(b.Heights()) > 0 {
		t.Errorf("before it is published: heights %v, and Get gives %v", b.Heights(), err)
	}
	if !bytes.Equal(fixture.Must(b.Staged(5, loser)), encodedBatch(2)) {
		t.Error("a staged batch changed")
	}
	if err := b.Publish(5, item.Hash{3}); !errors.Is(err, ErrNoBatch) {
		t.Errorf("publishing what was never staged gave %v", err)
	}
	if err := b.Publish(5, winner); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(fixture.Must(b.Get(5)), encodedBatch(1)) || !slices.Equal(b.Heights(), []uint64{5}) {
		t.Errorf("the published batch is not the winner; heights are %v", b.Heights())
	}
	if _, err := b.Staged(5, loser); !errors.Is(err, ErrNoBatch) {
		t.Errorf("the loser gives %v", err)
	}
}

func TestStagedBatchesAreBoundedAndPruned(t *testing.T) {
	disk := vfs.NewMem()
	b := fixture.Must(OpenBatches(disk, dir))
	files := func() int { return len(fixture.Must(disk.List(dir))) - 1 } // less the lock
	for i := range 2 * maxStaged {
		if err := b.Stage(1, item.Hash{byte(i)}, encodedBatch(1)); err != nil {
			t.Fatal(err)
		}
	}
	if files() != maxStaged {
		t.Errorf("%d files are staged, want %d", files(), maxStaged)
	}
	if err := errors.Join(b.Put(2, encodedBatch(2)), b.Put(3, encodedBatch(3))); err != nil {
		t.Fatal(err)
	}
	if b.Prune(3); files() != 1 || !slices.Equal(b.Heights(), []uint64{3}) {
		t.Errorf("after pruning there are %d files, and heights %v", files(), b.Heights())
	}
}

func TestNoVotePushesOutABatchThatWasSetAside(t *testing.T) {
	const aside = 2 * maxStaged
	b := fixture.Must(OpenBatches(vfs.NewMem(), dir))
	for height := uint64(1); height <= aside; height++ {
		if err := errors.Join(b.Put(height, encodedBatch(1)), b.SetAside(height, item.Hash{})); err != nil {
			t.Fatal(err)
		}
	}
	for round := range 2 * maxStaged {
		if err := b.Stage(aside+1, item.Hash{byte(round)}, encodedBatch(2)); err != nil {
			t.Fatal(err)
		}
	}
	for height := uint64(1); height <= aside; height++ {
		if _, err := b.Staged(height, item.Hash{}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyAnAbandonedBatchMakesRoomEvenAfterARestart(t *testing.T) {
	disk := vfs.NewCrashableMem()
	b := fixture.Must(OpenBatches(disk, dir))
	none := func(item.Hash) bool { return false }
	for i := range maxStaged {
		if err := b.StageOver(none, 1, item.Hash{byte(i)}, encodedBatch(1)); err != nil {
			t.Fatal(err)
		}
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	b = fixture.Must(OpenBatches(disk, dir))
	if err := b.StageOver(none, 1, item.Hash{maxStaged}, encodedBatch(1)); !errors.Is(err, ErrCrowded) {
		t.Errorf("one too many gave %v", err)
	}
	signed := item.Hash{0}
	if err := b.StageOver(none, 1, signed, encodedBatch(1)); err != nil {
		t.Errorf("one that is staged already gave %v", err)
	}
	for i := range 2 * maxStaged {
		if err := b.StageOver(func(tag item.Hash) bool { return tag != signed }, 1, item.Hash{1, 1, byte(i)}, encodedBatch(2)); err != nil {
			t.Fatal(err)
		}
	}
	if files := len(fixture.Must(disk.List(dir))) - 1; files != maxStaged { // less the lock
		t.Errorf("%d files are staged, want %d", files, maxStaged)
	}
	if err := b.Publish(1, signed); err != nil {
		t.Error(err)
	}
}
