package validator

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// The builder's loop asks for the history, and must never wait for a disk.
func TestADiskThatHangsOverADamagedFileHoldsUpNoQuestion(t *testing.T) {
	hung, resume := make(chan struct{}), make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove {
			close(hung)
			<-resume
		}
		return nil
	}))
	v := &Validator{applied: 1, Config: Config{Batches: fixture.Must(store.OpenBatches(disk, "batches")), Damaged: func(string, error) {}}}
	if err := v.Batches.Put(1, []byte("batch")); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer close(resume)
	running.Go(func() { v.discard(v.Batches, 1, errors.New("damaged")) })
	<-hung
	answer := make(chan History, 1)
	running.Go(func() { answer <- v.History() })
	select {
	case h := <-answer:
		if !h.Awaits(1) {
			t.Errorf("the batch is about to go, and the history does not await it: %+v", h)
		}
	case <-time.After(20 * time.Second):
		t.Error("the question waits for the disk")
	}
}
