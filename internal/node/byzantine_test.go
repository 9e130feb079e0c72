//go:build sweeps

package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/byzantine"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

// sightings is what honest builders were proposed by builder 3.
type sightings struct {
	mu               sync.Mutex
	heads            map[[2]uint64]chain.Head // by height and round
	spoilt, twoFaced bool
}

type sighting struct {
	chain.App
	*sightings
}

func (s sighting) Vet(ctx context.Context, p chain.Proposal) error {
	err := s.App.Vet(ctx, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if turn := [2]uint64{p.Head.Height, uint64(p.Round)}; p.Proposer == 3 && p.Timely(set.DefaultCadence) {
		other, seen := s.heads[turn]
		s.heads[turn], s.spoilt, s.twoFaced = p.Head, s.spoilt || err != nil, s.twoFaced || seen && other != p.Head && err == nil
	}
	return err
}

// The attacks must be felt, or the runs that use them show nothing.
func TestTheChainGoesOnPastAHostileBuildersBlocks(t *testing.T) {
	t.Parallel()
	for _, kind := range []scenario.HostileKind{scenario.Propose, scenario.Equivocate} {
		t.Run(string(kind), func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, 4, 200*time.Millisecond))
			w.start(1, vfs.NewMem())
			relay, _ := w.start(0, vfs.NewMem())
			seen := &sightings{heads: map[[2]uint64]chain.Head{}}
			var honest *client.Node
			for n := theBuilder; n < theBuilder+3; n++ {
				honest, _ = w.start(n, vfs.NewMem(), func(o *Options) { o.App = func(app chain.App) chain.App { return sighting{app, seen} } })
			}
			hostile := fixture.Must(byzantine.New(t.Context(), byzantine.Config{
				Genesis: w.Genesis, Self: theBuilder + 3, Key: fixture.Key(theBuilder + 3), Kind: kind, Turned: func() bool { return true },
			}))
			w.start(theBuilder+3, vfs.NewMem(), func(o *Options) { o.App, o.Services = hostile.App, hostile.Services })
			w.eventually("the attack", func(context.Context) error {
				seen.mu.Lock()
				defer seen.mu.Unlock()
				if kind == scenario.Propose && seen.spoilt || kind == scenario.Equivocate && seen.twoFaced {
					return nil
				}
				return errors.New("no honest builder has seen it")
			})
			w.awaitFinal(honest, w.submit(relay))
			verifier := fixture.Must(verify.New(w.Genesis)).SignedOnly()
			for height := range w.awaitHeight(honest, 1) - 1 {
				w.awaitFile(honest, height+1)
				if _, err := verifier.Batch(fixture.Must(honest.FinalBatch(t.Context(), height+1))); err != nil {
					t.Errorf("batch %d: %v", height+1, err)
				}
			}
		})
	}
}
