package validator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The other voters are still checking the block, and have its segments only in their pools.
func TestAVoterThatLacksALargeBlockGetsItFromManyBuilders(t *testing.T) {
	const rows, proposer = 60, 1
	for name, silent := range map[string]bool{"they answer": false, "they never do": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				var segments []*set.Segment
				for row := range set.Tick(rows) {
					segments = append(segments, r.Segment(fixture.Tick-20-row, 0, int(row)))
				}
				proposed := r.Aggregate(segments...)
				d := fixture.Must(new(chain.Ledger).Draft(r.ID, r.v.Limits, proposer, proposed))
				d.Head.Items = 2 * leastStripes * stripeBytes / item.TypicalSize // by which the voter guesses the size
				var sent [4]atomic.Int64
				for builder := 1; builder < 4; builder++ {
					other := &Validator{Config: Config{Limits: r.v.Limits}}
					other.proposals.gathering.Store(newGathering(d.Block, r.v.Limits, segments))
					r.other(builder).HandleFiles(segmentsService, func(from int, request []byte) (backbone.File, error) {
						if time.Sleep(time.Millisecond); silent && builder != proposer {
							time.Sleep(time.Minute)
						}
						file, err := other.answerSegments(from, request)
						sent[builder].Add(file.Size())
						return file, err
					})
				}
				r.v.Pool = heldPool{}
				began := time.Now()
				found, err := r.v.gather(t.Context(), chain.Proposal{Block: d.Block})
				if took := time.Since(began); err != nil || found.Statement(d.Head.Date()) != d.Head.Statement() || took > stripePatience+time.Second {
					t.Errorf("it took %v: %v", took, err)
				}
				if bytes := []int64{sent[1].Load(), sent[2].Load(), sent[3].Load()}; !silent && slices.Max(bytes) > 2*slices.Min(bytes) {
					t.Errorf("the builders sent %v bytes, want about a third each", bytes)
				}
				time.Sleep(2 * time.Minute) // for the others to notice
			})
		})
	}
}

// slowPool is a builder whose loop takes some time to come to a question.
type slowPool struct {
	heldPool
	takes time.Duration
}

func (p slowPool) Segments(ctx context.Context, s *chain.Settlement) ([]*set.Segment, error) {
	select {
	case <-time.After(p.takes):
		return p.heldPool.Segments(ctx, s)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestACheckThatIsOutOfTimeWaitsOnlyBrieflyForItsOwnPool(t *testing.T) {
	for takes, votes := range map[time.Duration]bool{answerTime / 2: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			held := r.Segment(fixture.Tick, 0, 1)
			d := fixture.Must(new(chain.Ledger).Draft(r.ID, r.v.Limits, 1, r.Aggregate(held)))
			r.v.Pool = slowPool{heldPool{held: []*set.Segment{held}}, takes}
			ctx, cancel := context.WithTimeout(t.Context(), 0)
			defer cancel()
			began := time.Now()
			if _, err := r.v.gather(ctx, chain.Proposal{Block: d.Block}); err == nil != votes || time.Since(began) > answerTime {
				t.Errorf("with a pool that takes %v, the check took %v: %v", takes, time.Since(began), err)
			}
		})
	}
}
