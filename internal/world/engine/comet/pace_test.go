package comet

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A block of copies includes next to nothing, and keeps as much out as any other.
func TestFullBlocksFollowEachOtherAtOnce(t *testing.T) {
	const interval, blocks, segments = 55 * time.Second, 3, 3
	for name, distinct := range map[string]int{"of new items": 1, "of copies": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 4)
			c.Genesis.RatedItemsPerS, c.Genesis.BlockIntervalMs = 1, interval.Milliseconds()
			c.ID, c.verifier = c.Genesis.Network(), fixture.Must(NewVerifier(c.Genesis))
			c.Prover = fixture.Must(proof.NewStandIn(c.Genesis)).Unmetered()
			nonces := make([]int, chain.LimitsOf(c.Genesis).Items/segments)
			for block := range blocks {
				var full []*set.Segment
				for row := block * segments; row < (block+1)*segments; row++ {
					for i := range nonces {
						nonces[i] = row*len(nonces) + i*distinct
					}
					full = append(full, c.Segment(fixture.Tick+set.Tick(row), 0, nonces...))
				}
				c.offer(full...)
				c.backlog = append(c.backlog, c.Aggregate(full...))
			}
			c.began = time.Now() // proving has used up none of the items' lives
			for _, s := range c.seats {
				s.start()
			}
			first := c.seats[0]
			c.await("the last full block, which is two intervals away if each waits for one", func() bool { return first.height() >= blocks })
			if got, want := len(first.inclusions()), blocks*segments*max(1, distinct*len(nonces)); got != want {
				t.Errorf("%d items were included, want %d", got, want)
			}
		})
	}
}

func TestABlockComesEarlyOnlyForAnItemThatCannotWait(t *testing.T) {
	for name, pressed := range map[string]bool{"pressed": true, "not pressed": false} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 1)
			c.Genesis.BlockIntervalMs = 3000
			c.ID, c.verifier = c.Genesis.Network(), fixture.Must(NewVerifier(c.Genesis))
			c.Prover = fixture.Must(proof.NewStandIn(c.Genesis)).Unmetered()
			s := c.seats[0]
			s.tune = func(e *Engine) { e.Pressed = func(context.Context, time.Duration) bool { return pressed } }
			s.start()
			gap := func(height uint64) time.Duration {
				c.await("a block", func() bool { return s.height() > height })
				c.mu.Lock()
				defer c.mu.Unlock()
				return c.heads[height+1].Date().Sub(c.heads[height].Date())
			}
			const rounding = 50 * time.Millisecond
			interval, least := c.Genesis.BlockInterval()-rounding, gap(1)
			for height := uint64(2); pressed && least >= interval && height < 10; height++ { // a slow machine may delay some
				least = min(least, gap(height))
			}
			if least < interval != pressed || least < interval-chain.Leeway(c.Genesis) {
				t.Errorf("blocks were %v apart", least)
			}
		})
	}
}
