// Under the race detector these floods take minutes, and come near the 2 s in which a relay must answer.
//go:build realtime && !race

package node

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/crowd"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// These tests load the machine or weigh the heap, so they run one at a time.
func floodedNetwork(t *testing.T, profile string, ratedItemsPerS int) *network {
	n := fixture.NewNetwork(2, profile)
	n.Genesis.RatedItemsPerS = ratedItemsPerS
	n.ID, n.Prover = n.Genesis.Network(), fixture.Must(proof.NewStandIn(n.Genesis)).Unmetered()
	return serialNetwork(t, n)
}

// hasty answers as soon as the relay has taken an item. The clients here send one at a time, and would press it less if they waited for receipts.
type hasty struct {
	core.Machine
	answered map[uint64]bool
}

func (h hasty) Step(now core.Now, event core.Event) (effects []core.Effect) {
	for _, effect := range h.Machine.Step(now, event) {
		switch e := effect.(type) {
		case core.Taken:
			effect, h.answered[e.Request] = core.Answer{Request: e.Request, Stories: e.Stories, Repeat: e.Repeat}, true
		case core.Answer:
			if h.answered[e.Request] {
				delete(h.answered, e.Request)
				continue
			}
		}
		effects = append(effects, effect)
	}
	return effects
}

// readyRelay starts both relays, and returns one that has accepted item 0.
func (w *network) readyRelay() (*client.Node, item.Body) {
	relay, _ := w.start(0, vfs.NewMem(), func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return hasty{m, map[uint64]bool{}} }
	})
	w.start(1, vfs.NewMem())
	body := w.liveBody(0)
	w.eventually("submit", func(ctx context.Context) error { return w.send(ctx, relay, body) })
	return relay, body
}

func (w *network) send(ctx context.Context, relay *client.Node, body item.Body) error {
	_, err := relay.Submit(ctx, body, w.Part(body).Proof)
	return err
}

// member returns the ith client of a crowd, which has a connection of its own.
func member(t *testing.T, c crowd.Crowd, i int, url string) *client.Node {
	transport := &http.Transport{DialContext: c.Dialer(i).DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	return client.NewNode(url, &http.Client{Transport: transport})
}

// flood has n clients repeat a request until the test ends, and returns once each has had an answer.
func flood(t *testing.T, c crowd.Crowd, n int, url string, request func(context.Context, *client.Node)) {
	var started, running sync.WaitGroup
	started.Add(n)
	for i := range n {
		attacker := member(t, c, i, url)
		running.Go(func() {
			request(t.Context(), attacker)
			started.Done()
			for t.Context().Err() == nil {
				request(t.Context(), attacker)
			}
		})
	}
	t.Cleanup(running.Wait)
	started.Wait()
}

// A replay takes no room, so admission does not slow it, and it costs a check like any other submission.
func TestReplaysOfAnAcceptedItemKeepNobodyOut(t *testing.T) {
	crowd.Each(t, func(t *testing.T, c crowd.Crowd) {
		w := floodedNetwork(t, "rated", 20_000)
		relay, body := w.readyRelay()
		w.submitThroughFlood(c, relay, body, w.Part(body).Proof)
	})
}

func TestHonestClientsGetThroughAFloodOfBadProofs(t *testing.T) {
	crowd.Each(t, func(t *testing.T, c crowd.Crowd) {
		w := floodedNetwork(t, "rated", 20_000)
		relay, _ := w.readyRelay()
		w.submitThroughFlood(c, relay, w.liveBody(1000), make(proof.Proof, proof.Size))
	})
}

// submitThroughFlood requires a newcomer's items to be accepted at the first try, while 600 connections repeat one submission.
func (w *network) submitThroughFlood(c crowd.Crowd, relay *client.Node, body item.Body, p proof.Proof) {
	const items = 20
	flood(w.t, c, 600, relay.URL(), func(ctx context.Context, attacker *client.Node) { _, _ = attacker.Submit(ctx, body, p) })
	honest, refused := member(w.t, crowd.Neighbours, 0, relay.URL()), 0
	for nonce := range items {
		if err := w.send(w.t.Context(), honest, w.liveBody(1+nonce)); err != nil {
			w.t.Log(err)
			refused++
		}
	}
	if refused > 0 {
		w.t.Errorf("%d of an honest client's %d items were refused", refused, items)
	}
}

func TestAGreedyClientGetsOnlyWhatOthersLeave(t *testing.T) {
	const items, apart = 20, 300 * time.Millisecond // a sixth of the rating
	w := floodedNetwork(t, "free", 20)
	relay, _ := w.readyRelay()
	var nonce, greedy atomic.Int64
	flood(t, crowd.Stranger, 2, relay.URL(), func(ctx context.Context, attacker *client.Node) {
		if w.send(ctx, attacker, w.liveBody(int(nonce.Add(1)))) == nil {
			greedy.Add(1)
		}
	})
	// The first item of a client that the relay has never heard from may find no room kept.
	w.eventually("the first item", func(ctx context.Context) error { return w.send(ctx, relay, w.liveBody(int(nonce.Add(1)))) })

	before, refused := greedy.Load(), 0
	for range items {
		time.Sleep(apart)
		if err := w.send(t.Context(), relay, w.liveBody(int(nonce.Add(1)))); err != nil {
			t.Log(err)
			refused++
		}
	}
	if refused > 0 || greedy.Load()-before <= items {
		t.Errorf("%d of an honest client's %d items were refused, and the greedy one got %d in; want none, and the rest of the room", refused, items, greedy.Load()-before)
	}
}

func TestDownloadsOfABatchHoldNoCopyOfIt(t *testing.T) {
	const size, downloads = 32 << 20, 16
	w := floodedNetwork(t, "free", 20_000)
	batches := fixture.Must(store.OpenBatches(vfs.Default, filepath.Join(w.dir, strconv.Itoa(theBuilder))))
	if err := batches.Put(1, make([]byte, size)); err != nil || batches.Close() != nil {
		t.Fatal(err)
	}
	builder, _ := w.start(theBuilder, vfs.Default)
	w.eventually("start", func(ctx context.Context) error { _, err := builder.Status(ctx); return err })

	before := liveHeap()
	var stalled []*http.Response
	for range downloads {
		resp := fixture.Must(http.Get(builder.URL() + "/v1/batches/1"))
		defer resp.Body.Close()
		stalled = append(stalled, resp)
	}
	if held := liveHeap() - before; held > size/2 {
		t.Errorf("%d downloads of a batch of %d MB hold %d MB", downloads, size>>20, held>>20)
	}
	if n, err := io.Copy(io.Discard, stalled[0].Body); n != size {
		t.Errorf("the first download ended after %d bytes of %d: %v", n, size, err)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
