package node

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// serveWaiting answers for a node that has no seat yet, until stop is called, or returns nil.
// The wait may take days, and a supervisor must not take the node for dead.
func (n *node) serveWaiting(ctx context.Context) (stop func()) {
	if n.opts.APIListener != nil { // it can be served only once
		return nil
	}
	clients, err := n.opts.ListenAPI(n.opts.API)
	if err != nil {
		n.log.Warn("cannot listen for clients", "err", err)
		return nil
	}
	return n.serveRefusals(ctx, clients, errWaiting)
}

// slowOpening is longer than a sound disk needs. Until then clients wait at the socket.
const slowOpening = 500 * time.Millisecond

// serveOpening answers for a node that is slow to read its folder, until stop is called. The listener stays open.
func (n *node) serveOpening(ctx context.Context, clients net.Listener) (stop func()) {
	opening, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		if !wait.For(opening, slowOpening) {
			return
		}
		defer n.serveMeanwhile(ctx, clients, errOpening)()
		<-opening.Done()
	})
	return func() {
		cancel()
		serving.Wait()
	}
}

// lastRequests is time for a request to follow a connection that has just been accepted, on a machine that may be crowded.
// A server that stops would leave it unanswered.
const lastRequests = 2 * time.Second

// serveMeanwhile refuses clients on a listener that stays open. When stop returns, new connections are left to its next server.
func (n *node) serveMeanwhile(ctx context.Context, clients net.Listener, why *core.Refusal) (stop func()) {
	again := duplicate(clients)
	if again == nil {
		return func() {}
	}
	serving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	ended := n.serveRefusals(serving, lent{again, serving.Done()}, why)
	return func() {
		_ = again.Close()
		go func() {
			wait.For(ctx, lastRequests)
			cancel()
			ended()
		}()
	}
}

// lent is a listener that may be closed before its server has stopped.
type lent struct {
	net.Listener
	stopped <-chan struct{}
}

func (l lent) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if errors.Is(err, net.ErrClosed) {
		<-l.stopped
	}
	return conn, err
}

// duplicate returns another listener on the same socket, or nil.
func duplicate(clients net.Listener) (again net.Listener) {
	if socket, ok := clients.(interface{ File() (*os.File, error) }); ok {
		if file, err := socket.File(); err == nil {
			again, _ = net.FileListener(file)
			_ = file.Close()
		}
	}
	return again
}

// serveRefusals answers /livez, and refuses what needs the machine.
func (n *node) serveRefusals(ctx context.Context, clients net.Listener, why *core.Refusal) (stop func()) {
	cfg := n.apiSettings(waiting{why}, prometheus.NewRegistry())
	cfg.Interim = true
	if n.roster != nil {
		cfg.Roster = rosterAPI{n.roster, n}
	}
	if n.opts.Role != "builder" {
		cfg.Relay = waiting{why}
	}
	if n.opts.Role != "relay" {
		cfg.NoBuilderYet = why
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() { _ = api.New(cfg).Serve(ctx, clients) }) // whoever asks /livez will see that it has failed
	return func() {
		cancel()
		serving.Wait()
	}
}

// waiting is an api.Node and an api.Relay that refuses everything.
type waiting struct{ why error }

var (
	errWaiting = core.Refuse(core.CodeNotReady, "it is waiting to be admitted to the roster")
	errOpening = core.Refuse(core.CodeNotReady, "it is reading its disk")
)

func (w waiting) Status(context.Context) (core.Status, error)                       { return core.Status{}, w.why }
func (w waiting) Story(context.Context, item.ID) (core.Story, error)                { return core.Story{}, w.why }
func (w waiting) Segment(context.Context, set.Name) (*set.Segment, error)           { return nil, w.why }
func (w waiting) Expect([]item.Body) (done func())                                  { return func() {} }
func (w waiting) Screen(context.Context, fair.Source, item.Time, []item.Body) error { return w.why }
func (w waiting) ScreenUnseen(context.Context, fair.Source, int) error              { return w.why }
func (w waiting) Submit(context.Context, core.Submitted, func()) (core.Answer, error) {
	return core.Answer{}, w.why
}

func (w waiting) Fates(context.Context, fair.Source, []chain.Question) ([]chain.Reply, error) {
	return nil, w.why
}
func (w waiting) Evidence(context.Context, item.ID) ([]byte, error) { return nil, w.why }
