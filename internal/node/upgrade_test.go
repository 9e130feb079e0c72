//go:build sweeps

package node

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/version"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
)

// transcript is every node's log.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *transcript) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *transcript) lines(containing string) (found []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := range strings.Lines(l.text.String()) {
		if strings.Contains(line, containing) {
			found = append(found, line)
		}
	}
	return found
}

// load offers items to the relays in turn until it is stopped, and then returns those that each accepted.
func (w *network) load(relays []atomic.Pointer[client.Node]) (stop func() [][]item.ID) {
	ctx, cancel := context.WithCancel(w.t.Context())
	accepted := make([][]item.ID, len(relays))
	var sending sync.WaitGroup
	sending.Go(func() {
		for nonce := 0; ctx.Err() == nil; nonce++ {
			body, to := w.liveBody(nonce), nonce%len(relays)
			if _, err := relays[to].Load().Submit(ctx, body, w.Part(body).Proof); err == nil {
				accepted[to] = append(accepted[to], body.ID())
			}
			time.Sleep(30 * time.Millisecond)
		}
	})
	w.t.Cleanup(sending.Wait)
	return func() [][]item.ID {
		cancel()
		sending.Wait()
		return accepted
	}
}

// The next version differs from this one only in its number, so this tests the
// agreement on a version and the restarts, and no translation between two.
func TestARollingUpgradeUnderLoadLosesNothingAndConvictsNobody(t *testing.T) {
	const relays, this, next = 3, version.Protocol, version.Protocol + 1
	w := networkOf(t, fixture.NewChain(relays, 4, 500*time.Millisecond))
	var log transcript
	apis, stops := make([]atomic.Pointer[client.Node], w.Genesis.Nodes()), make([]func(), w.Genesis.Nodes())
	start := func(n int, speaks p2p.Versions) {
		api, stop := w.start(n, vfs.Default, func(o *Options) { o.Versions, o.Log = speaks, slog.New(slog.NewTextHandler(&log, nil)) })
		apis[n].Store(api)
		stops[n] = stop
	}
	await := func(n int) {
		w.awaitStatus("a node's return", apis[n].Load(), func(s client.Status) bool { return s.Ready && s.Chain.NotVoting == "" })
	}
	for n := range apis {
		start(n, p2p.Versions{Oldest: this, Newest: this})
	}
	for n := range apis {
		await(n)
	}
	stopLoad := w.load(apis[:relays])
	for n := range apis {
		stops[n]()
		start(n, p2p.Versions{Oldest: this, Newest: next})
		await(n)
	}
	stops[0]() // the release after that may drop the old version, and so shows that all speak the new
	start(0, p2p.Versions{Oldest: next, Newest: next})
	await(0)

	for relay, ids := range stopLoad() {
		if len(ids) == 0 {
			t.Errorf("relay %d accepted nothing", relay)
		}
		for _, id := range ids {
			w.eventually("an accepted item's inclusion", func(ctx context.Context) error {
				story, err := apis[relay].Load().Story(ctx, id)
				if err == nil && story.State != client.StateIncluded {
					err = errUnready
				}
				return err
			})
		}
	}
	for _, complaint := range []string{"level=ERROR", `WARN msg="hung up"`, "cannot link"} {
		if lines := log.lines(complaint); lines != nil {
			t.Error(lines)
		}
	}
}
