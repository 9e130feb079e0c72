package validator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAVoterTakesASegmentWhicheverWayItComesFirst(t *testing.T) {
	const call, never = 400 * time.Millisecond, time.Hour
	grace := set.DefaultCadence.Of(graceTicks)
	for name, c := range map[string]struct {
		age           set.Tick
		covered, took time.Duration
		calls         int32
	}{
		"a young one comes soon":       {1, grace / 2, grace / 2, 0},
		"it comes during the call":     {1, 2 * grace, 2 * grace, 1},
		"it does not come":             {1, never, grace + call, 1},
		"an old one is not waited for": {inFlightTicks + 1, never, call, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				tick := r.v.Tick.At(r.v.Now()) - c.age
				held, lacked := r.Segment(tick, 0, 1), r.Segment(tick, 1, 2)
				proposed := r.Aggregate(held, lacked)
				d := fixture.Must(new(chain.Ledger).Draft(r.ID, r.v.Limits, 1, proposed))
				proposer := &Validator{Config: Config{Limits: r.v.Limits}, proposals: proposals{candidates: []candidate{{d, proposed.Set}}}}
				var calls atomic.Int32
				r.other(1).HandleFiles(segmentsService, func(from int, request []byte) (backbone.File, error) {
					calls.Add(1)
					time.Sleep(call)
					return proposer.answerSegments(from, request)
				})
				r.v.Pool = heldPool{held: []*set.Segment{held}}
				time.AfterFunc(time.Millisecond, func() { r.v.Covered([]*set.Segment{r.Segment(tick, 1, 3), held}) }) // a rival, and a repeat
				defer time.AfterFunc(c.covered, func() { r.v.Covered([]*set.Segment{lacked}) }).Stop()
				began := time.Now()
				found, err := r.v.gather(t.Context(), chain.Proposal{Block: d.Block})
				if took := time.Since(began); err != nil || found.Statement(d.Head.Date()) != d.Head.Statement() || took != c.took || calls.Load() != c.calls {
					t.Errorf("it took %v and %d calls, want %v and %d: %v", took, calls.Load(), c.took, c.calls, err)
				}
				time.Sleep(time.Minute) // for the proposer to notice
			})
		})
	}
}

func TestAKeeperThatIsSomeBlocksBehindMakesThemAllFromItsPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Pool = heldPool{held: []*set.Segment{r.Segment(fixture.Tick, 0, included)}}
		for _, d := range r.chain[1 : spread+1] {
			if err := r.v.Finalize(r.notice(d).With(&d.Block)); err != nil {
				t.Fatal(err)
			}
		}
		if err := r.v.catchUp(t.Context(), r.v.Tip()); err != nil || len(r.v.Batches.Heights()) != spread { // no other builder has any
			t.Errorf("it has the batches %v: %v", r.v.Batches.Heights(), err)
		}
	})
}
