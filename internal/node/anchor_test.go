package node

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// Every node restarts, and its wall clock says that a minute has passed.
func TestABuilderTellsAnOutageFromAStepOfTheClockByItsMachinesUptime(t *testing.T) {
	began := time.Now()
	machine := func(boot string, passed, stepped time.Duration) func(*Options) {
		return func(o *Options) {
			o.Wall = func() time.Time { return time.Now().Add(passed + stepped) }
			o.Uptime = func() (string, time.Duration, error) { return boot, time.Since(began) + passed, nil }
		}
	}
	for name, c := range map[string]struct {
		then   func(*Options)
		closes bool
	}{
		"an outage": {machine("first", time.Minute, 0), true},
		"a step":    {machine("first", 0, time.Minute), false},
		"a reboot":  {machine("second", time.Minute, 0), false},
	} {
		t.Run(name, func(t *testing.T) {
			w, disks := newChainOfTwo(t), [2]vfs.FS{vfs.NewMem(), vfs.NewMem()}
			var tip chain.Head
			for _, life := range []func(*Options){machine("first", 0, 0), c.then} {
				_, stopRelay := w.start(0, disks[0], life)
				builder, stop := w.start(theBuilder, disks[1], life)
				w.awaitFile(builder, tip.Height+3)
				stop()
				stopRelay()
				notices := fixture.Must(store.OpenBatches(disks[1], filepath.Join(w.folder(theBuilder), "chain", "notices")))
				tip = chain.ReadHead(new(codec.NewReader(fixture.Must(notices.Get(slices.Max(notices.Heights()))))))
				_ = notices.Close()
			}
			if behind := tip.Date().Sub(tip.Cleared()); c.closes && behind != 0 || !c.closes && behind < time.Minute-time.Second {
				t.Errorf("expiries are closed up to %v before the date", behind)
			}
		})
	}
}
