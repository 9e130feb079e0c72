package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/proof"
)

// ailing is a prover to which something happens in the middle of a fold that has a new segment.
type ailing struct {
	proof.System
	ail    func()
	struck atomic.Bool
}

func (a *ailing) Fold(f proof.Fold) (proof.Proof, error) {
	if f.Own != nil && !a.struck.Swap(true) {
		a.ail()
	}
	return a.System.Fold(f)
}

// serveProver runs relay 0's prover until stop is called, or the test ends.
func (w *network) serveProver(system proof.System) (stop func()) {
	if w.socket == "" {
		dir := fixture.Must(os.MkdirTemp("", "prover")) // the test's own has too long a name
		w.t.Cleanup(func() { _ = os.RemoveAll(dir) })
		w.socket = filepath.Join(dir, "socket")
	}
	l := fixture.Must(prover.Listen(w.socket))
	ctx, cancel := context.WithCancel(w.t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = prover.Serve(ctx, l, w.ID, system) })
	stop = func() {
		cancel()
		serving.Wait()
	}
	w.t.Cleanup(stop)
	return stop
}

func (w *network) startAll() (relay, builder *client.Node) {
	relay, _ = w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, _ = w.start(theBuilder, vfs.NewMem())
	return relay, builder
}

// resumes requires the relay to accept another item.
func (w *network) resumes(relay *client.Node) {
	w.eventually("another item", func(ctx context.Context) error {
		body := w.liveBody(1)
		_, err := relay.Submit(ctx, body, w.Part(body).Proof)
		return err
	})
}

func TestAProverThatDiesCostsRefusalsAndNoItem(t *testing.T) {
	w, folding := newNetwork(t), make(chan struct{})
	kill := w.serveProver(&ailing{System: w.Prover, ail: func() { close(folding); <-t.Context().Done() }})
	relay, builder := w.startAll()
	id := w.submit(relay)
	<-folding
	kill()
	body := w.liveBody(1)
	_, err := relay.Submit(t.Context(), body, w.Part(body).Proof)
	if problem, ok := errors.AsType[*client.Problem](err); !ok || !problem.Refused() {
		t.Errorf("with no prover, a submission got %v", err)
	}
	time.Sleep(2 * time.Second) // long enough for several tries
	w.serveProver(w.Prover)
	w.awaitSealed(builder, id)
	w.resumes(relay)
}

func TestAFoldThatIsSlowOrNeverEndsCostsNoItem(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow": 4 * time.Second, "hung": time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			w.serveProver(&ailing{System: w.Prover, ail: func() { wait.For(t.Context(), delay) }})
			relay, builder := w.startAll()
			w.awaitSealed(builder, w.submit(relay))
			w.resumes(relay)
		})
	}
}
