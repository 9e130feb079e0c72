package mirror

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func batchOf(s *set.Segment) *batch.Batch {
	return &batch.Batch{Parts: []batch.Part{batch.NewPart(s, func(item.ID, item.Body) bool { return true })}}
}

func TestAnItemThatCameTooLateToBeNamedMakesAGap(t *testing.T) {
	s := fixture.NewNetwork(1, "free").Segment(fixture.Tick, 0, 1)
	for at, want := range map[item.Time]int{s.Expiry() - 1: 0, s.Expiry(): 1} {
		p := newPool()
		p.add([]*set.Segment{s}, at, 10)
		if got := p.settle(chain.Head{}, batchOf(s)).unannounced; got != want {
			t.Errorf("covered %v before its expiry: %d segments unannounced, want %d", s.Expiry().Sub(at), got, want)
		}
	}
}

func TestABatchIsNotToldBeforeTheItemsThatItFoundInThePool(t *testing.T) {
	s := fixture.NewNetwork(1, "free").Segment(fixture.Tick, 0, 1)
	p, h, told := newPool(), &herald{feed: api.NewFeed()}, make(chan struct{})
	h.covered(fixture.Now, func() []*set.Segment {
		fresh := p.add([]*set.Segment{s}, fixture.Now, 10)
		go func() {
			h.final(client.Batch{Height: 1}, p.settle(chain.Head{}, batchOf(s)))
			close(told)
		}()
		select {
		case <-told:
			t.Error("the batch came first, with no gap")
		case <-time.After(100 * time.Millisecond):
		}
		return fresh
	})
	<-told
}
