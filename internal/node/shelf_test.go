package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAShelfKeepsAndRecallsWhatMayStillBeAlive(t *testing.T) {
	for keep, want := range map[int][]uint64{0: {1, 2, 3, 4, 5}, 1: {3, 4, 5}, 4: {2, 3, 4, 5}} {
		batches := fixture.Must(store.OpenBatches(vfs.NewMem(), "shelf"))
		var recalled int
		for minute := range time.Duration(5) {
			s := shelf{Batches: batches, keep: keep} // as after a restart
			recalled = 0
			fixture.Must(0, s.recall(slog.Default(), fixture.Now, func(*batch.Batch) { recalled++ }))
			if err := s.add(&batch.Batch{Time: fixture.Now.Add(minute * time.Minute), Proof: make(proof.Proof, proof.Size)}); err != nil {
				t.Fatal(err)
			}
		}
		if got := batches.Heights(); !slices.Equal(got, want) || recalled != 3 {
			t.Errorf("keeping %d, with a batch a minute: it has %v and recalled %d, want %v and 3", keep, got, recalled, want)
		}
	}
}
