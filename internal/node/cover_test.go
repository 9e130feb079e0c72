package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// With 64 seats no groups overlap, and builder b has the relays b, b + 4 and b + 8.
func TestABatchThatWaitedForRelaysComesBackFromGroupsThatEachLackOne(t *testing.T) {
	const seats, relays, builders = 64, 12, 4
	n := fixture.NewChain(seats, builders, time.Second)
	clear(n.Genesis.Relays[relays:])
	w, apis, stops := networkOf(t, n), map[int]*client.Node{}, map[int]func(){}
	disks := map[int]vfs.FS{}
	for node := range seats + builders {
		if node < relays || node >= seats {
			disks[node] = vfs.NewMem()
			apis[node], stops[node] = w.start(node, disks[node])
		}
	}
	for _, api := range apis {
		w.awaitLaunch(api)
	}
	gone := []int{1, 5, 2, 6}
	for _, node := range gone {
		stops[node]()
	}
	w.awaitFile(apis[seats], w.awaitHeight(apis[seats], 0)+2)
	stops[seats]()
	final := w.awaitHeight(apis[seats+3], 0) + 3
	w.awaitHeight(apis[seats+3], final+10)
	knownbug.Expect(t, 26, witnessedBy(fixture.Must(apis[3].Status(t.Context()))) < final, "with a builder and a third of the relays down, batch %d is not final", final)
	for _, node := range []int{5, 6} {
		w.start(node, disks[node])
	}
	gone = []int{1, 2}
	w.awaitStatus("finality", apis[3], func(s client.Status) bool { return witnessedBy(s) >= final })

	for node := seats + 1; node < seats+builders; node++ {
		stops[node]()
	}
	// Builder 0 never dealt it, and builder 3 stays away. So the batch is only in the two groups that each lack a relay.
	for node := seats; node < seats+3; node++ {
		apis[node], _ = w.start(node, vfs.NewMem(), func(o *Options) { o.Absent, o.AbsentRelays = []int{3}, gone })
	}
	w.awaitFile(apis[seats+1], final)
}
