//go:build sweeps

package node

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// The checkpoint's syncs are slow, so the vouchers come first. For a while they are so slow that items are logged after all.
func TestAPowerCutJustAfterABusyRelaysAnswerLosesNoItem(t *testing.T) {
	n := fixture.NewNetwork(2, "free")
	n.Genesis.RatedItemsPerS = 20_000
	w, disk := networkOf(t, n), vfs.NewCrashableMem()
	var pause atomic.Int64
	relay, _ := w.start(0, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "/partial") {
			time.Sleep(time.Duration(pause.Load()))
		}
		return nil
	})))
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	w.submit(relay)
	var sending sync.WaitGroup
	var cuts, fromLog atomic.Int32
	for nonce := range 2400 {
		if pause.Store(int64(100 * time.Millisecond)); nonce/200 == 9 {
			pause.Store(int64(1500 * time.Millisecond))
		}
		time.Sleep(5 * time.Millisecond)
		sending.Go(func() {
			body := w.liveBody(1000 + nonce)
			_, err := relay.Submit(t.Context(), body, w.Part(body).Proof)
			if p := client.AsProblem(err); nonce < 1000 || nonce%25 != 0 || err != nil && (p == nil || p.Code != string(core.CodeUnconfirmed)) {
				return
			}
			log, left, err := store.OpenLog(disk.CrashClone(vfs.CrashCloneCfg{}), w.folder(0), w.ID, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Error(err)
				return
			}
			defer log.Close()
			cuts.Add(1)
			for s := range left.Column.Set.Segments() {
				if slices.Contains(s.IDs(), body.ID()) {
					return
				}
			}
			i := slices.IndexFunc(left.Items, func(l core.Log) bool { return slices.Contains(item.IDs(l.Bodies), body.ID()) })
			if fromLog.Add(1); i < 0 || left.Damage > 0 {
				t.Errorf("item %d was answered, and is not on the disk; it is damaged in %d places", nonce, left.Damage)
			}
		})
	}
	if sending.Wait(); virtual.Racing() && cuts.Load() > 0 { // the relay is then too slow for this load, and refuses most of it
		return
	}
	if metrics := string(fixture.Must(relay.Metrics(t.Context()))); cuts.Load() < 50 || fromLog.Load() == 0 || fromLog.Load() > cuts.Load()/2 || strings.Contains(metrics, "tidewater_spared_submissions_total 0\n") {
		t.Errorf("of %d items that were answered, %d were in the log", cuts.Load(), fromLog.Load())
	}
}
