package comet

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

func fieldsOf(t reflect.Type, prefix string) (fields []string) {
	for f := range t.Fields() {
		if f.Type.Kind() == reflect.Struct {
			fields = append(fields, fieldsOf(f.Type, prefix+f.Name+".")...)
		} else {
			fields = append(fields, prefix+f.Name)
		}
	}
	return fields
}

// Each block here is spoilt after its true form was derived, so what the builder remembers of that must not help it.
func TestNoBuilderVotesForABlockWithAnyFieldWrong(t *testing.T) {
	for _, field := range fieldsOf(reflect.TypeFor[chain.Block](), "") {
		if !slices.ContainsFunc(chaintest.Wrongs, func(w chaintest.Wrong) bool { return w.Field == field }) {
			t.Errorf("nothing plants a wrong value in %s", field)
		}
	}
	c := newCouncil(t, 1)
	only := c.seats[0]
	var withItems, withGrants atomic.Bool
	only.wrap = func(app chain.App) chain.App {
		return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
			block, err := app.Propose(ctx, lead)
			if err != nil {
				return nil, err
			}
			for _, wrong := range chaintest.Wrongs {
				sent, err := decodeBlock(int64(block.Head.Height), EncodeBlock(wrong.In(*block)))
				if err == nil && app.Vet(ctx, chain.Proposal{Block: *sent, Arrived: block.Head.Time}) == nil {
					t.Errorf("it would vote for block %d with a wrong %s", block.Head.Height, wrong.Field)
				}
			}
			withItems.CompareAndSwap(false, block.Head.Items > 0)
			withGrants.CompareAndSwap(false, block.Head.Amends())
			return block, nil
		}}
	}
	c.start()
	c.offer(c.Segment(fixture.Tick, 0, 1, 2))
	only.change(0, only.key.Builder("moved:1"), only)
	c.advance(2, only)
	if !withItems.Load() || !withGrants.Load() {
		t.Errorf("tried a block with items: %v; with an amendment: %v", withItems.Load(), withGrants.Load())
	}
}

// The block is endorsed, which waives the rule about its sealer, so only the check of its file can refuse it.
func TestNoBuilderVotesForAFileThatAClientCouldNotOpen(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	refusal := make(chan error, 1)
	only.wrap = func(app chain.App) chain.App {
		return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
			d := fixture.Must(new(chain.Ledger).Draft(c.ID, chain.LimitsOf(c.Genesis), 2*set.MaxOrigins, c.prove()))
			select {
			case refusal <- app.Vet(ctx, chain.Proposal{Block: d.Block, Endorsed: true}):
			default:
			}
			return app.Propose(ctx, lead)
		}}
	}
	c.start()
	if err := <-refusal; !errors.Is(err, batch.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

// One builder of four once halted the chain for good by naming builder 2^30.
func TestTheSealerOfEachBatchIsItsProposer(t *testing.T) {
	t.Parallel()
	for _, wrong := range chaintest.Wrongs[:2] {
		t.Run(wrong.Field, func(t *testing.T) {
			c := newCouncil(t, 4)
			var lies atomic.Int32
			var spoilt sync.Map
			c.seats[3].wrap = func(app chain.App) chain.App {
				return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
					block, err := app.Propose(ctx, lead)
					if err == nil {
						block = wrong.In(*block)
						spoilt.Store(block.Head, lies.Add(1))
					}
					return block, err
				}}
			}
			c.start()
			c.await("its turn", func() bool { return lies.Load() > 0 })
			c.advance(2, c.seats...)
			c.seats[0].inclusions()
			c.mu.Lock()
			defer c.mu.Unlock()
			for height, head := range c.heads {
				if _, final := spoilt.Load(head); final {
					t.Errorf("batch %d is final, and names builder %d", height, head.Builder)
				}
			}
		})
	}
}
