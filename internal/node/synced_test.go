package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

func TestAProbeThatAsksForAFreshReadPassesNoFlippedBit(t *testing.T) {
	w := newChainOfTwo(t)
	w.start(0, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.Default)
	w.awaitFile(builder, 6)
	w.eventually("/syncz", builder.Synced)
	path := filepath.Join(w.folder(theBuilder), fmt.Sprintf("%020d.batch", 2))
	was, date := fixture.Must(os.ReadFile(path)), fixture.Must(os.Stat(path)).ModTime()
	flipped := slices.Clone(was)
	flipped[len(was)/2] ^= 1
	fixture.Must(0, errors.Join(os.WriteFile(path, flipped, 0o600), os.Chtimes(path, time.Time{}, date)))
	began := time.Now()
	w.eventually("/syncz", func(ctx context.Context) error {
		request := fixture.Must(http.NewRequestWithContext(ctx, http.MethodGet, builder.URL()+"/syncz", nil))
		request.Header.Set("Tidewater-Read-Within", fmt.Sprint(int(time.Since(began).Seconds())))
		answer, err := http.DefaultClient.Do(request)
		if err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
			return errUnready
		}
		return nil
	})
	if now, _ := os.ReadFile(path); !slices.Equal(now, was) {
		t.Error("the probe passes, and the batch is damaged")
	}
}
