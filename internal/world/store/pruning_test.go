package store

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func replicasOn(disk vfs.FS) (seqs []uint64, last uint64) {
	log := fixture.Must(OpenReplicas(disk, dir, slog.New(slog.DiscardHandler)))
	for page := fixture.Must(log.Read(0)); len(page) > 0; page = fixture.Must(log.Read(seqs[len(seqs)-1])) {
		for _, r := range page {
			seqs = append(seqs, r.Seq)
		}
	}
	return seqs, log.Last()
}

// The power is cut before each write of appending and pruning, and one write in twenty fails. Each life begins on what a cut has left.
func TestNoPowerCutWhileReplicasArePrunedLosesOneThatIsNeeded(t *testing.T) {
	var mu sync.Mutex
	var needed []uint64
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	for range 8 {
		log := fixture.Must(OpenReplicas(beforeEachWrite(disk, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			for _, left := range powerLosses(disk, rng) {
				found, last := replicasOn(left)
				if slices.ContainsFunc(needed, func(seq uint64) bool { return seq > last || !slices.Contains(found, seq) }) {
					t.Errorf("before a write to %s the disk has %v, up to %d, and needs %v", op.Path, found, last, needed)
				}
			}
			if rng.IntN(20) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		}), dir, slog.New(slog.DiscardHandler)))
		log.journal.fileBytes = 300
		for seq := log.Last() + 1; seq < log.Last()+40 && !t.Failed(); seq++ {
			r := core.Replica{Seq: seq}
			r.Proof = make([]byte, 100)
			mu.Lock()
			if spent := len(needed) - 5; spent > 0 && rng.IntN(4) == 0 {
				r.Through, needed = needed[spent-1], needed[spent:]
			}
			mu.Unlock()
			if await(func(done func(error)) { log.Append(r, done) }) == nil {
				mu.Lock()
				needed = append(needed, seq)
				mu.Unlock()
			}
		}
		log.Close()
		left := powerLosses(disk, rng)
		disk = left[rng.IntN(len(left))]
	}
	if files := files(disk, replicaSuffix); len(needed) == 0 || len(files) > 40 {
		t.Errorf("%d replicas are needed, and %d files are left", len(needed), len(files))
	}
}
