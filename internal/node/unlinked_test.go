package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
)

// With one head gone from every disk, the builder's batches below it could be of a branch that was replaced.
func TestABuilderServesNoBatchThatNoHeadsLinkToItsTip(t *testing.T) {
	const lost = 4
	w := newLoneChain(t)
	_, stopRelay := w.start(0, vfs.Default)
	_, stopPeer := w.start(1, vfs.Default)
	builder, stopBuilder := w.start(theBuilder, vfs.Default)
	w.awaitFile(builder, lost+10)
	stopBuilder()
	stopRelay()
	stopPeer()
	gone := []string{filepath.Join(w.folder(theBuilder), "chain", "heads"), filepath.Join(w.folder(theBuilder), "chain", "notices", fmt.Sprintf("%020d.batch", lost))}
	for relay := range theBuilder {
		gone = append(gone, filepath.Join(w.folder(relay), "tip", "heads"), filepath.Join(w.folder(relay), "tip", "recent"))
	}
	for _, path := range gone {
		_, err := os.Stat(path)
		if err = errors.Join(err, os.RemoveAll(path)); err != nil {
			t.Fatal(err)
		}
	}

	w.start(0, vfs.Default)
	w.start(1, vfs.Default)
	builder, _ = w.start(theBuilder, vfs.Default, piecesGone)
	w.awaitFile(builder, lost+20)
	w.awaitFile(builder, lost+1)
	w.eventually("its reason", func(ctx context.Context) error {
		_, err := builder.BatchFile(ctx, lost-1)
		if err == nil {
			t.Fatalf("batch %d is served", lost-1)
		} else if p := client.AsProblem(err); p != nil && p.Detail == errUnlinked.Detail {
			return nil
		}
		return err
	})
}
