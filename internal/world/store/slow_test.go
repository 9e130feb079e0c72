package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSlowSyncsTakeLargerGroups(t *testing.T) {
	const syncTakes, perSecond = 300 * time.Millisecond, 160
	synctest.Test(t, func(t *testing.T) {
		l, _, err := OpenLog(beforeEachWrite(vfs.NewMem(), func(op errorfs.Op) error {
			if isSync(op) {
				time.Sleep(syncTakes)
			}
			return nil
		}), dir, network.ID, quiet)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		if err := logItem(l, 1); err != nil { // which makes the manifest
			t.Fatal(err)
		}
		var writes sync.WaitGroup
		var longest, all time.Duration
		const items = 4 * perSecond
		for seq := range uint64(items) {
			asked := time.Now()
			writes.Add(1)
			l.Append(entry(2+seq), func(err error) {
				defer writes.Done()
				if longest, all = max(longest, time.Since(asked)), all+time.Since(asked); err != nil {
					t.Errorf("item %d: %v", seq, err)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		writes.Wait()
		// An item waits for the sync under way and for its own, and now and then for a new file's name.
		if longest > 4*syncTakes || all/items > 2*syncTakes {
			t.Errorf("with syncs of %v, items waited %v on average and %v at worst", syncTakes, all/items, longest)
		}
	})
}
