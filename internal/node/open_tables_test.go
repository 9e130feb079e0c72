//go:build sweeps && !realtime

package node

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// A tabled network has no chain. Its relay 0 has ended so many stories that they are in a table.
type tabled struct {
	*network
	relay  *client.Node
	stop   func()
	disk   vfs.FS
	oldest item.Body
	onRead atomic.Pointer[func() error] // runs before each read of a table
}

func newTabled(t *testing.T) *tabled {
	const bundles, size, table = 70, 1000, "-ended.stories"
	n := fixture.NewChain(2, 1, 0).With(rated(20_000))
	w := &tabled{network: networkOf(t, n)}
	w.disk = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if onRead := w.onRead.Load(); onRead != nil && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, table) {
			return (*onRead)()
		}
		return nil
	}))
	w.relay, w.stop = w.start(0, w.disk)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	w.oldest = w.sendLiving(w.relay, 0, 5*time.Second)
	for b := range bundles {
		w.eventually("a bundle", func(ctx context.Context) error {
			bodies := make([]item.Body, size)
			for i := range bodies {
				bodies[i] = w.bodyFor(1+b*size+i, 10*time.Second)
			}
			return failure(w.relay.WithAck(client.AckLogged).SubmitBundle(ctx, bodies, w.Prover.VouchAll(item.IDs(bodies))))
		})
		time.Sleep(250 * time.Millisecond)
	}
	if !happensWithin(time.Minute, func() bool {
		return slices.ContainsFunc(fixture.Must(w.disk.List(w.folder(0))), func(name string) bool { return strings.HasSuffix(name, table) })
	}) {
		t.Fatal("the relay has made no table")
	}
	for nonce := range 20 { // until checkpoints have let go of the files that the table replaces
		w.sendLiving(w.relay, 1+bundles*size+nonce, 5*time.Second)
	}
	return w
}

func TestABadSectorUnderAnOldStoryHoldsUpNoNewItem(t *testing.T) {
	w := newTabled(t)
	w.onRead.Store(new(func() error { time.Sleep(7 * time.Second); return errorfs.ErrInjected }))
	go w.relay.Story(t.Context(), w.oldest.ID())
	var err error
	nonce := 100_000
	held := happensWithin(15*time.Second, func() bool {
		nonce++
		body := w.liveBody(nonce)
		_, err = w.relay.WithAck(client.AckLogged).Submit(t.Context(), body, w.Part(body).Proof)
		return err != nil
	})
	w.onRead.Store(nil)
	knownbug.Expect(t, 2194, held, "after one question about an old item, a new one gets %v", err)
}

func TestARelayWhoseReadsStallAnswersInTime(t *testing.T) {
	w := newTabled(t)
	asked := time.Now()
	w.onRead.Store(new(func() error { time.Sleep(time.Until(asked.Add(15 * time.Second))); return nil }))
	_, err := w.relay.Story(t.Context(), w.oldest.ID())
	knownbug.Expect(t, 2194, time.Since(asked) > core.ClientPatience, "a question about an old item took %v, and its error is %v", time.Since(asked), err)
}

// A busy relay has seven times as many stories, and each takes about 35 µs to read. So here a read takes seven times as long.
func TestWithNoChainABusyRelayIsReadyWithinTenSecondsOfARestart(t *testing.T) {
	const perRead = 125 * time.Microsecond // a story takes two
	w := newTabled(t)
	w.stop()
	w.onRead.Store(new(func() error { time.Sleep(perRead); return nil }))
	began := time.Now()
	relay, _ := w.start(0, w.disk)
	w.eventually("readiness", relay.Ready)
	knownbug.Expect(t, 2201, time.Since(began) > 10*time.Second, "it was ready after %v", time.Since(began))
}
