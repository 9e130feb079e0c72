package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func isNotFound(err error) bool {
	problem := client.AsProblem(err)
	return problem != nil && problem.Status == http.StatusNotFound
}

func TestABuilderDeniesNoItemThatExpiresWhileItsBlockIsDecided(t *testing.T) {
	w, relay := newChain(t, 1)
	holding, held := new(atomic.Bool), make(chan struct{})
	builder, _ := w.start(theBuilder, vfs.NewMem(), func(o *Options) {
		o.App = func(app chain.App) chain.App { return slowApp{app, holding, held} }
	})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	w.awaitFile(builder, 1)
	it := w.Body(0).Decode()
	it.Expiry = item.TimeOf(time.Now().Add(w.Genesis.MinLifetime() + 2*time.Second))
	body := fixture.Must(it.Encode())
	w.place(relay, body)
	w.eventually("its block", func(context.Context) error {
		if !holding.Load() {
			return errors.New("none yet")
		}
		return nil
	})
	w.awaitStatus("its expiry", builder, func(s client.Status) bool { return s.Time > it.Expiry.Add(time.Second) })
	_, before := builder.Story(t.Context(), body.ID())
	release()
	if height := w.heightOf(builder, body); isNotFound(before) {
		t.Errorf("the builder said 404 of an item that batch %d includes", height)
	}
}

func TestA404RulesOutAnItemOnlyIfNoOtherBatchCouldHaveIt(t *testing.T) {
	w, relay := newChain(t, 1)
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitFile(builder, 1)
	paid := w.liveBody(1)
	w.place(relay, paid)
	height := w.heightOf(builder, paid)
	w.awaitFile(builder, height+1)
	var searched *client.Searched
	w.eventually("a 404", func(ctx context.Context) error {
		_, err := builder.Story(ctx, item.ID{1})
		if !isNotFound(err) {
			return fmt.Errorf("it says %v", err)
		}
		searched = client.AsProblem(err).Searched
		return nil
	})
	sealed := fixture.Must(builder.BatchContents(t.Context(), height, 0, 1)).Batch.Time
	if !searched.All || !searched.RulesOut(sealed) || searched.RulesOut(paid.Expiry()) {
		t.Errorf("batch %d was sealed at %d, an item that is alive expires at %d, and it searched %+v", height, sealed, paid.Expiry(), searched)
	}
}

func TestAFailingDiskTellsNoClientItsPath(t *testing.T) {
	w := newNetwork(t)
	var failing atomic.Bool
	relay, _ := w.start(0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})))
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	w.submit(relay)
	failing.Store(true)
	defer failing.Store(false)
	body := w.liveBody(1)
	_, refusal := relay.Submit(t.Context(), body, w.Part(body).Proof)
	for _, err := range []error{refusal, relay.Ready(t.Context())} {
		if said := fmt.Sprint(err); !strings.Contains(said, syscall.ENOSPC.Error()) || strings.Contains(said, w.dir) {
			t.Errorf("it says %s", said)
		}
	}
}
