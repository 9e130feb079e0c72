package validator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/proof"
)

// pacedPool takes some time for each item that it has room for. Its proposals are empty, and dated ahead by some time.
type pacedPool struct {
	heldPool
	*ruin
	perItem, ahead time.Duration
	rooms          []int
}

func (p *pacedPool) Aggregate(ctx context.Context, e core.Propose) (proof.Aggregate, error) {
	if p.rooms = append(p.rooms, e.Room); !wait.For(ctx, time.Duration(e.Room)*p.perItem) {
		return proof.Aggregate{}, ctx.Err()
	}
	a := p.Network.Aggregate()
	a.Cutoff = fixture.Now.Add(p.ahead)
	return a, nil
}

func (p *pacedPool) propose(t *testing.T) (*chain.Block, error) {
	p.v.Pool = p
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return p.v.Propose(ctx, 0)
}

func TestAProposerThatRanOutOfTimeTakesLessAtTheNextHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacedPool{ruin: newRuin(), perItem: 4 * time.Microsecond}
		if _, err := p.propose(t); err == nil {
			t.Fatalf("a block of %v items was ready in time", p.rooms)
		}
		p.v.proposals.endHeight(p.v.Limits)
		if _, err := p.propose(t); err != nil {
			t.Errorf("it had room for %v items: %v", p.rooms, err)
		}
	})
}

func TestAProposerTakesLessAfterALargeGoodBlockHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacedPool{ruin: newRuin()}
		p.v.proposals.noteGood(0, p.v.Limits.Items)
		if _, err := p.propose(t); err != nil || p.rooms[0] != p.v.Limits.Items/2 {
			t.Errorf("it had room for %v items: %v", p.rooms, err)
		}
	})
}

func TestADraftThatIsStillHeldWhenItsTurnEndsIsProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := (&pacedPool{ruin: newRuin(), ahead: 1600 * time.Millisecond}).propose(t); err != nil {
			t.Error(err)
		}
	})
}

func TestATurnThatIsSkippedShrinksNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacedPool{ruin: newRuin(), perItem: time.Nanosecond}
		p.v.Pool = p
		skipped, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if _, err := p.v.Propose(skipped, 0); err == nil {
			t.Fatal("it proposed in no time")
		}
		if _, err := p.propose(t); err != nil || p.rooms[len(p.rooms)-1] != p.v.Limits.Items {
			t.Errorf("it had room for %v items: %v", p.rooms, err)
		}
	})
}

// An upsetPool has something happen to the builder during its first request.
type upsetPool struct {
	*pacedPool
	pause, leap time.Duration
	asked       []core.Propose
}

func (p *upsetPool) Aggregate(ctx context.Context, e core.Propose) (proof.Aggregate, error) {
	if p.asked = append(p.asked, e); len(p.asked) > 1 {
		return p.pacedPool.Aggregate(ctx, e)
	}
	time.Sleep(p.pause)
	a := p.Network.Aggregate()
	a.Cutoff = fixture.Now.Add(-p.leap)
	return a, ctx.Err()
}

// Bug 2320.
func TestAPauseOrASuspendInOneTryLeavesTheNextAsItWas(t *testing.T) {
	for _, p := range []*upsetPool{{pause: time.Minute}, {leap: time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			p.pacedPool = &pacedPool{ruin: newRuin()}
			p.v.Pool = p
			for range 2 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, _ = p.v.Propose(ctx, 0)
				cancel()
			}
			if first, next := p.asked[0], p.asked[1]; next.Room != first.Room || next.Lead > time.Second || next.Left != time.Second {
				t.Errorf("after a pause of %v and a leap of %v it asks for %+v", p.pause, p.leap, next)
			}
		})
	}
}
