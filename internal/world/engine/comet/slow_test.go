package comet

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A lone builder proposes each block, which is the most that any has to sync: its proposal, the batch, two votes and the notice,
// the log before its lock, and the names of its records and of a new file of the log. A busy machine can only slow a block, so the quickest counts.
// Its computing must not pass for a sync, so the syncs grow until they dwarf that.
func TestABlockWaitsForFewSyncsInARow(t *testing.T) {
	const most = 9
	var sync atomic.Int64
	virtual.Exempt() // a sync waits under a mutex, which would stop virtual time
	c := newCouncil(t, 1)
	s := c.seats[0]
	s.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && s.height() > 0 {
			time.Sleep(time.Duration(sync.Load()))
		}
		return nil
	})
	s.start()
	c.advance(1, s)
	var counts []int
	for each := 200 * time.Millisecond; each < 2*time.Second; each *= 2 {
		sync.Store(int64(each))
		c.advance(1, s) // some of whose syncs were shorter
		for range 2 {
			began := time.Now()
			c.advance(1, s)
			if counts = append(counts, int(time.Since(began)/each)); slices.Min(counts) <= most {
				return
			}
		}
	}
	t.Errorf("blocks took as long as %v syncs, want at most %d", counts, most)
}

// ownVetWaits holds a proposer's check of its own block until a voter has begun to check that block.
type ownVetWaits struct {
	chain.App
	*seat
	vetting *atomic.Uint64
}

func (a ownVetWaits) Vet(ctx context.Context, p chain.Proposal) error {
	if p.Proposer != a.index {
		a.vetting.Store(p.Head.Height)
	}
	for p.Head.Height > 3 && a.vetting.Load() < p.Head.Height {
		if !wait.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return a.App.Vet(ctx, p)
}

func TestVotersGetABlockWhileItsProposerIsStillStoringIt(t *testing.T) {
	c, vetting := newCouncil(t, 2), new(atomic.Uint64)
	for _, s := range c.seats {
		s.wrap = func(app chain.App) chain.App { return ownVetWaits{app, s, vetting} }
	}
	c.start()
	c.advance(8, c.seats...)
}
