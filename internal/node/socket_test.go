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
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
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
	virtual.Exempt() // its prover is behind a socket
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
	virtual.Exempt() // its prover is behind a socket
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

// stalling is a prover whose checks hang, once it is told.
type stalling struct {
	proof.System
	ctx     context.Context
	stalled atomic.Bool
}

func (s *stalling) Verify(statement set.Statement, p proof.Proof) error {
	if s.stalled.Load() {
		<-s.ctx.Done()
	}
	return s.System.Verify(statement, p)
}

// vetWatch calls a function before each Vet.
type vetWatch struct {
	chain.App
	before func()
}

func (v vetWatch) Vet(ctx context.Context, p chain.Proposal) error {
	v.before()
	return v.App.Vet(ctx, p)
}

func TestABuilderStopsThoughItsProverHangsInTheMiddleOfAVote(t *testing.T) {
	virtual.Exempt() // its prover is behind a socket
	w, vetting := newLoneChain(t), make(chan struct{})
	hangs := &stalling{System: w.Prover, ctx: t.Context()}
	w.serveProver(hangs)
	socket := w.socket
	w.socket = ""
	w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	_, stop := w.start(theBuilder, vfs.NewMem(), func(o *Options) {
		o.ProverSocket = socket
		o.App = func(app chain.App) chain.App {
			return vetWatch{app, sync.OnceFunc(func() { hangs.stalled.Store(true); close(vetting) })}
		}
	})
	<-vetting
	began := time.Now()
	if stop(); time.Since(began) > 9*time.Second {
		t.Errorf("it took %v to stop, and a call to its prover is given up after 10 s", time.Since(began))
	}
}
