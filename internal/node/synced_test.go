package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
)

// The only copies are at a builder that is down. An operator who went on to wipe that one would lose them.
func TestAWipedBuilderIsNotSyncedUntilItHasEveryBatch(t *testing.T) {
	const final = 6
	w, _ := newChain(t, 2)
	holder := vfs.NewMem()
	other, stopOther := w.start(theBuilder+1, holder)
	builder, stop := w.start(theBuilder, vfs.NewMem())
	w.awaitFile(other, final)
	w.eventually("a builder that has lost nothing", builder.Synced)
	stop()
	stopOther()

	builder, _ = w.start(theBuilder, w.wipe(theBuilder), piecesGone)
	w.awaitStatus("its count", builder, func(s client.Status) bool { return s.Ready && s.Chain.Missing >= final })
	wantNotReady(t, "/syncz", builder.Synced(t.Context()))

	w.start(theBuilder+1, holder)
	w.eventually("/syncz", builder.Synced)
	for height := range uint64(final) {
		if _, err := builder.BatchFile(t.Context(), height+1); err != nil {
			t.Errorf("it is synced, and of batch %d it says %v", height+1, err)
		}
	}
}
