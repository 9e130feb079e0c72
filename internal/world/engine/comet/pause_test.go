package comet

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

func councilAt(t *testing.T, builders int, interval time.Duration) *council {
	c := councilOf(t, builders, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = interval.Milliseconds() })
	c.lag = 50 * time.Millisecond
	return c
}

// nextHeads waits for so many more blocks at a builder, and returns them with the one before.
func (s *seat) nextHeads(n uint64) (heads []chain.Head) {
	for height, last := s.height(), s.height()+n; height <= last; height++ {
		s.await("the next block", func() bool { return s.height() >= height })
		s.mu.Lock()
		heads = append(heads, s.heads[height])
		s.mu.Unlock()
	}
	return heads
}

func (s *seat) firstAt(height uint64) int { return chain.Turns(s.roster.Current(), height)[0] }

// Every vote is needed here, so a round is lost if the one builder gives up on a proposer that is still pausing.
func TestOneBuilderThatIsPassedOverEndsThePauseForAllAndLosesNoRound(t *testing.T) {
	const interval = 10 * time.Second
	for name, lacks := range map[string]time.Duration{"what the block before owed": 2 * interval, "only what is newly owed": time.Second, "nothing": -time.Second} {
		t.Run(name, func(t *testing.T) {
			c := councilAt(t, 4, interval)
			s := c.seats[0]
			s.tune = func(e *Engine) {
				e.PassedOver = func(_ context.Context, n *chain.Notice, owedBy item.Time) bool {
					return n.Head.Date().Sub(owedBy) < lacks
				}
			}
			c.start()
			c.seats[3].stop()
			c.advance(2, s)
			want, heads := interval, s.nextHeads(8)
			if lacks > interval {
				want = chain.Hurried(c.Genesis)
			}
			for i, h := range heads[1:] {
				if gap := h.Date().Sub(heads[i].Date()); (gap - want).Abs() > interval/10 {
					t.Errorf("block %d came after %v, want %v", h.Height, gap, want)
				}
				if first := s.firstAt(h.Height); int(h.Builder) != first && first != 3 {
					t.Errorf("the first round of height %d was lost", h.Height)
				}
			}
		})
	}
}

func TestOneHastyBuilderBringsHonestBlocksOnlySoClose(t *testing.T) {
	c := councilAt(t, 4, 10*time.Second)
	hasty := c.seats[3]
	hasty.tune = func(e *Engine) { e.interval = 0 }
	c.start()
	c.advance(2, c.seats...)
	heads := c.seats[0].nextHeads(12)
	for i, h := range heads[2:] {
		two := h.Date().Sub(heads[i].Date())
		if int(h.Builder) != hasty.index && (two < chain.Hurried(c.Genesis) || two > c.Genesis.BlockInterval()) {
			t.Errorf("block %d came %v after the last but one", h.Height, two)
		}
		if int(h.Builder) != hasty.firstAt(h.Height) {
			t.Errorf("the first round of height %d was lost", h.Height)
		}
	}
}

func TestABuilderThatIsAwayIsNotWaitedForAndHasItsTurnsOnItsReturn(t *testing.T) {
	const interval = time.Second
	c := councilAt(t, 4, interval)
	s, dead := c.seats[0], c.seats[3]
	c.start()
	c.advance(2, c.seats...)
	dead.stop()
	c.advance(2, s)
	heads := s.nextHeads(12)
	for i, h := range heads[1:] {
		if gap := h.Date().Sub(heads[i].Date()); gap > interval+chain.ProposeTimeout(c.Genesis, 0)/2 {
			t.Errorf("block %d came after %v; the first turn was builder %d's", h.Height, gap, s.firstAt(h.Height))
		}
	}
	dead.start()
	from := s.height()
	c.await("its vote", func() bool { return c.signedAbove(dead.index, from) })
	c.advance(1, c.seats...)
	for _, h := range s.nextHeads(8)[1:] {
		if int(h.Builder) != s.firstAt(h.Height) {
			t.Errorf("builder %d lost its turn at height %d", s.firstAt(h.Height), h.Height)
		}
	}
}

// Its votes come by way of the others, which shows that it is there.
func TestABuilderThatOneVoterCannotReachKeepsItsTurns(t *testing.T) {
	c := councilAt(t, 4, time.Second)
	c.start()
	c.advance(2, c.seats...)
	c.seats[3].stop()
	c.partition(func(a, b int) bool { return a == 0 && b == 1 })
	s := c.seats[2]
	c.advance(3, s)
	for _, h := range s.nextHeads(12)[1:] {
		turns := slices.DeleteFunc(chain.Turns(s.roster.Current(), h.Height), func(builder int) bool { return builder == 3 })
		if int(h.Builder) != turns[0] {
			t.Errorf("builder %d lost its turn at height %d", turns[0], h.Height)
		}
	}
}
