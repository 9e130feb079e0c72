// It waits for notices to grow old, which takes minutes by the real clock.
//go:build !realtime

package node

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Only heads link a relay's pieces to the tip. It syncs them as it deletes their notices, and a start reads the rest from the notices.
func TestARelayHasEveryHeadAfterAPowerCut(t *testing.T) {
	const interval = time.Second
	w, disk := networkOf(t, fixture.NewChain(2, 1, interval)), vfs.NewCrashableMem()
	relay, _ := w.start(0, disk)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	early := w.awaitHeight(relay, 5)
	time.Sleep(chain.Horizon)
	top := w.awaitHeight(relay, early+uint64(chain.Horizon/interval)+10)
	w.awaitHeight(relay, top+2)

	left := disk.CrashClone(vfs.CrashCloneCfg{})
	if _, err := left.Stat(filepath.Join(w.folder(0), "tip", "recent", fmt.Sprintf("%020d.batch", early))); err == nil {
		t.Fatalf("notice %d has not been deleted", early)
	}
	next := &node{opts: Options{Dir: w.folder(0), Seams: Seams{FS: left}}, log: slog.New(slog.DiscardHandler)}
	notices := fixture.Must(openNotices(next, follower.New(core.Config{Genesis: w.Genesis}, nil)))
	defer notices.close()
	for height := early; height <= top; height++ {
		if _, found := notices.heads.Get(height); !found {
			t.Fatalf("it had reached height %d, and lacks head %d", top, height)
		}
	}
}
