package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
