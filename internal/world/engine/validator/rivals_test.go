package validator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

type heldPool struct {
	deafPool
	held []*set.Segment
}

func (p heldPool) Segments(context.Context, *chain.Settlement) ([]*set.Segment, error) {
	return slices.Clone(p.held), nil
}

func TestAProposalThatCannotBeFetchedShowsUpTheRelaysThatMadeRivalsAndNoOthers(t *testing.T) {
	for name, framed := range map[string]bool{"the proposer is honest": false, "it claims a rival that nobody proved": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				shared, own, other := r.Segment(fixture.Tick, 0, 1), r.Segment(fixture.Tick, 1, 2), r.Segment(fixture.Tick, 1, 3)
				proposed := r.Aggregate(shared, other, r.Segment(fixture.Tick+1, 0, 4))
				d := fixture.Must(new(chain.Ledger).Draft(r.ID, r.v.Limits, 1, proposed))
				want := []*set.Segment{own}
				if framed {
					d.Head.Root, want = r.Aggregate(shared).Statement().Root, nil
				}
				proposer := &Validator{Config: Config{Limits: r.v.Limits}, proposals: proposals{candidates: []candidate{{d, proposed.Set}}}}
				r.other(1).HandleFiles(stubsService, proposer.answerStubs)
				for builder := 1; builder < 4; builder++ {
					r.other(builder).HandleFiles(segmentsService, func(int, []byte) (backbone.File, error) { return zeros{backbone.InMemory(nil)}, nil })
				}
				var shown []*set.Segment
				r.v.Pool, r.v.ShowUp = heldPool{held: []*set.Segment{shared, own}}, func(_ context.Context, s []*set.Segment) { shown = s }
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				if _, err := r.v.gather(ctx, chain.Proposal{Block: d.Block}); err == nil || !slices.Equal(shown, want) {
					t.Errorf("it blames the origins of %d segments, want %d: %v", len(shown), len(want), err)
				}
				time.Sleep(time.Minute) // for the others to notice
			})
		})
	}
}
