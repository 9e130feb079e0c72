package comet

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
)

// A lone builder proposes each block, which is the most that any has to sync: its proposal, the batch, two votes and the notice,
// and twice for a new file of the log. A busy machine can only slow a block, so the quickest counts.
func TestABlockWaitsForFewSyncsInARow(t *testing.T) {
	const sync, most = 200 * time.Millisecond, 7
	virtual.Exempt() // a sync waits under a mutex, which would stop virtual time
	c := newCouncil(t, 1)
	s := c.seats[0]
	s.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && s.height() > 0 {
			time.Sleep(sync)
		}
		return nil
	})
	s.start()
	c.advance(2, s)
	least := time.Hour
	for range 8 {
		began := time.Now()
		c.advance(1, s)
		if least = min(least, time.Since(began)); least/sync <= most {
			return
		}
	}
	t.Errorf("the quickest block took as long as %d syncs, want at most %d", least/sync, most)
}
