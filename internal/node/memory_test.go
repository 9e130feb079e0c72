package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAfterEveryDiskIsLostTheChainWaitsForAnOperatorsWordThatWorksOnce(t *testing.T) {
	for name, restored := range map[string]bool{"each is wiped": false, "each is a copy": true} {
		t.Run(name, func(t *testing.T) {
			j, keyFile := newJury(t), filepath.Join(t.TempDir(), "node.key")
			var word chain.Checkpoint
			startBuilder := func() {
				j.apis[juryBuilder], j.stops[juryBuilder] = j.start(juryBuilder, vfs.Default, func(o *Options) { o.KeyFile, o.Checkpoint = keyFile, word })
			}
			j.down(juryBuilder)
			for range 2 {
				startBuilder()
				j.awaitFile(j.apis[juryBuilder], j.awaitTicks(juryBuilder, 8).Height+3)
				j.down(juryBuilder, 0, 1, 2)
				for n := range j.apis {
					j.loseDisk(t, n, restored)
				}
				j.up(0, 1, 2)
				startBuilder()
				s := j.awaitStatus("the survey", j.apis[juryBuilder], func(s client.Status) bool {
					return s.Ready && (s.Chain.NotVoting == "" || strings.Contains(s.Chain.NotVoting, "--renew"))
				})
				if s.Chain.NotVoting == "" {
					t.Fatalf("it votes after height %d, with the checkpoint %+v", s.Height, word)
				}
				fixture.Must(0, word.UnmarshalText([]byte(s.Chain.Unwitnessed)))
				word.AsOf = item.TimeOf(time.Now())
				j.down(juryBuilder)
			}
		})
	}
}

// loseDisk empties a node's folder, or puts a copy in its place. Where no copy shows, it does what the guide asks after a snapshot.
func (j *jury) loseDisk(t *testing.T, n int, restored bool) {
	backup := t.TempDir()
	fixture.Must(0, os.CopyFS(backup, os.DirFS(j.folder(n))))
	if j.wipe(n); restored {
		fixture.Must(0, os.CopyFS(j.folder(n), os.DirFS(backup)))
	}
	if store.Birth(vfs.Default, backup) == 0 {
		fixture.Must(0, os.RemoveAll(filepath.Join(j.folder(n), "tip")))
		fixture.Must(0, os.RemoveAll(filepath.Join(j.folder(n), "chain", "signed")))
	}
}
