package node

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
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
	cfg := n.apiSettings(waiting{}, prometheus.NewRegistry())
	cfg.Roster = rosterAPI{n.roster, n}
	if n.opts.Role != "builder" {
		cfg.Relay = waiting{}
	}
	if n.opts.Role != "relay" {
		cfg.NoBuilderYet = errWaiting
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
type waiting struct{}

var errWaiting = core.Refuse(core.CodeNotReady, "it is waiting to be admitted to the roster")

func (waiting) Status(context.Context) (core.Status, error)                       { return core.Status{}, errWaiting }
func (waiting) Story(context.Context, item.ID) (core.Story, error)                { return core.Story{}, errWaiting }
func (waiting) Segment(context.Context, set.Name) (*set.Segment, error)           { return nil, errWaiting }
func (waiting) Screen(context.Context, fair.Source, item.Time, []item.Body) error { return errWaiting }
func (waiting) ScreenUnseen(context.Context, fair.Source, int) error              { return errWaiting }
func (waiting) Submit(context.Context, core.Submitted, func()) (core.Answer, error) {
	return core.Answer{}, errWaiting
}

func (waiting) Fates(context.Context, fair.Source, []chain.Question) ([]chain.Fate, error) {
	return nil, errWaiting
}
func (waiting) Evidence(context.Context, item.ID) ([]byte, error) { return nil, errWaiting }
