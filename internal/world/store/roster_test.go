package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

func TestAfterAPowerLossFormerBuildersAreStillFormer(t *testing.T) {
	const period = 1000 * time.Second
	g, commits := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{}
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now), period.Milliseconds()
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	open := func(disk vfs.FS) *store.Roster {
		return fixture.Must(store.OpenRoster(disk, "/roster", roster.New(g), commits, func(err error) { t.Error(err) }))
	}
	disk, writes := vfs.NewCrashableMem(), 0
	running := open(disk)
	for h.Height < 50 {
		h.Add(map[uint64][]roster.Change{3: {{Node: 1, Member: fixture.Key(100).Builder("new:1")}}}[h.Height+1]...)
		if running.Finalized(h.Notices[h.Height]); !running.Synced() {
			writes++
		}
		if err := running.Sync(); err != nil {
			t.Fatal(err)
		}
		restarted := open(disk.CrashClone(vfs.CrashCloneCfg{})).Trust()
		if restarted.Amendments != h.Amendments || restarted.Former(4) != h.Former(4) || h.AsOf.Sub(restarted.AsOf) > period/100 {
			t.Errorf("at height %d, it starts from height %d", h.Height, restarted.Height)
		}
	}
	if writes > 7 {
		t.Errorf("%d of %d blocks cost a write", writes, h.Height)
	}
}
