package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// newChain starts the relays of a network with a chain, and returns the first.
func newChain(t *testing.T, builders int) (*network, *client.Node) {
	w := networkOf(t, fixture.NewChain(2, builders, 200*time.Millisecond))
	w.start(1, vfs.NewMem())
	relay, _ := w.start(0, vfs.NewMem())
	return w, relay
}

// awaitIn fetches batches until one has the item, and returns all that they had.
func (w *network) awaitIn(want item.ID, fetch func(context.Context) ([]byte, error)) (ids []item.ID) {
	w.t.Helper()
	w.eventually("a batch with the item", func(ctx context.Context) error {
		file, err := fetch(ctx)
		if err != nil {
			return err
		}
		for id := range fixture.Must(batch.Read(bytes.NewReader(file))).Items() {
			ids = append(ids, id)
		}
		if !slices.Contains(ids, want) {
			return errors.New("it is in none yet")
		}
		return nil
	})
	return ids
}

func (w *network) awaitCovered(builder *client.Node, id item.ID) {
	w.t.Helper()
	w.eventually("coverage", func(ctx context.Context) error {
		_, err := builder.Coverage(ctx, id)
		return err
	})
}

func TestARestartedBuilderSealsNothingAgain(t *testing.T) {
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	disk := vfs.NewMem()
	builder, stop := w.start(theBuilder, disk)
	first := w.submit(relay)
	w.awaitSealed(builder, first)
	stop()

	builder, _ = w.start(theBuilder, disk)
	w.awaitCovered(builder, first)
	second, height := w.submit(relay), uint64(2)
	got := w.awaitIn(second, func(ctx context.Context) ([]byte, error) {
		file, err := builder.BatchFile(ctx, height)
		if err == nil {
			height++
		}
		return file, err
	})
	if slices.Contains(got, first) {
		t.Error("the item of its first batch was sealed again")
	}
}

func TestARestartedBuilderRemembersWhatItsOwnerSealedWhileTheChainIsHalted(t *testing.T) {
	w, relay := newChain(t, 2) // the other never starts
	relay = relay.WithAck(client.AckLogged)
	disk := vfs.NewMem()
	builder, stop := w.start(theBuilder, disk)
	seal := func(ctx context.Context) ([]byte, error) { return builder.Seal(ctx, client.SealRequest{}) }
	first := w.submit(relay)
	w.awaitIn(first, seal)
	stop()

	builder, _ = w.start(theBuilder, disk)
	w.awaitCovered(builder, first)
	if slices.Contains(w.awaitIn(w.submit(relay), seal), first) {
		t.Error("the owner got the same item again")
	}
}

func wantNotReady(t *testing.T, what string, err error) {
	t.Helper()
	if problem := client.AsProblem(err); problem == nil || problem.Code != string(core.CodeNotReady) {
		t.Errorf("%s: got %v, want not_ready", what, err)
	}
}

func TestABuilderThatHasHeardFromNobodyDeniesNothing(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 2, time.Second))
	builder, _ := w.start(theBuilder, vfs.NewMem())
	_, err := builder.Pool(t.Context(), "", 0)
	wantNotReady(t, "the pool", err)
	_, err = builder.Story(t.Context(), item.ID{1})
	wantNotReady(t, "a story", err)
	_, err = builder.Coverage(t.Context(), item.ID{1})
	wantNotReady(t, "coverage", err)

	// Relays are all that it needs to be ready, but they can't vouch for the chain.
	w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	w.eventually("readiness", builder.Ready)
	_, err = builder.Batches(t.Context(), 0, 0)
	wantNotReady(t, "the batches", err)
	_, err = builder.BatchFile(t.Context(), 1)
	wantNotReady(t, "a batch", err)
	w.awaitStatus("its reason", builder, func(s client.Status) bool { return s.Chain != nil && s.Chain.NotVoting != "" })
	w.wantMetric(builder, "tidewater_chain_not_voting 1")
}

func TestAWipedBuilderListsEveryBatchOrNone(t *testing.T) {
	const final = 6
	w, _ := newChain(t, 2)
	w.start(theBuilder+1, vfs.NewMem())
	builder, stop := w.start(theBuilder, vfs.NewMem())
	w.eventually("some blocks", func(ctx context.Context) error {
		_, err := builder.BatchFile(ctx, final+1) // so the other builder has the rest
		return err
	})
	stop()

	builder, _ = w.start(theBuilder, vfs.NewMem())
	var page client.BatchPage
	w.eventually("the list", func(ctx context.Context) (err error) {
		if page, err = builder.Batches(ctx, 0, 0); err != nil {
			wantNotReady(t, "the batches", err)
		}
		return err
	})
	if n := len(page.Batches); n < final || page.Batches[n-1].Height != uint64(n) {
		t.Errorf("want every height up to %d at least, got %v", final, page.Batches)
	}
}

// A power cut would have its number given to another.
func TestWithNoChainABatchIsNotServedUntilItsFolderIsSynced(t *testing.T) {
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	var syncing atomic.Bool
	disk, release := vfs.NewMem(), make(chan struct{})
	defer close(release)
	builder, _ := w.start(theBuilder, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == w.folder(theBuilder) {
			isFirst := func(name string) bool { return strings.Contains(name, fmt.Sprintf("%020d.batch", 1)) }
			if slices.ContainsFunc(fixture.Must(disk.List(op.Path)), isFirst) {
				syncing.Store(true)
				<-release
			}
		}
		return nil
	})))
	w.submit(relay)
	w.awaitStatus("the sync", relay, func(client.Status) bool { return syncing.Load() })
	if _, err := builder.BatchFile(t.Context(), 1); err == nil {
		t.Error("it is served")
	}
}
