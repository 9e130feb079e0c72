//go:build !realtime && sweeps

package comet

import (
	"context"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/set"
)

// A tactic is what censors do besides leaving an item out.
type tactic int

const (
	promptly tactic = iota
	// slowly proposes at the last moment, and gives voters the segments just before their checks run out.
	slowly
	// slowlyAndInVain also splits the prevotes, whenever the next round is a censor's too.
	slowlyAndInVain
)

// A cabal is a council whose first turns at some heights in a row are all a minority's. Its censors run real engines.
type cabal struct {
	*council
	tactic
	from    uint64 // the first of those heights
	censors []int
}

func newCabal(t *testing.T, builders int, interval time.Duration, how tactic) *cabal {
	c := &cabal{tactic: how, from: 3, council: councilOf(t, builders, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = interval.Milliseconds() })}
	c.lag = 100 * time.Millisecond
	for i := range builders - chain.Quorum(builders) {
		c.censors = append(c.censors, c.turns(c.from + uint64(i))[0])
	}
	for _, s := range c.seats {
		s.blind = c.has(s.index)
		if s.blind { // a censor knows what the honest builders allow it
			s.tune = func(e *Engine) { e.PassedOver = (&seat{council: c.council}).passedOver }
		}
		s.wrap = func(app chain.App) chain.App { return censored{app, c, s.index} }
	}
	return c
}

func (c *cabal) turns(height uint64) []int { return chain.Turns(roster.New(c.Genesis), height) }

func (c *cabal) has(builder int) bool { return slices.Contains(c.censors, builder) }

// censored plays a censor's delays, at the proposer and at each voter.
type censored struct {
	chain.App
	*cabal
	index int
}

func (c censored) dawdles(height uint64, proposer int) bool {
	return c.tactic != promptly && height >= c.from && c.has(proposer)
}

// almostUntil waits until a context has only so long left.
func almostUntil(ctx context.Context, left time.Duration) {
	deadline, _ := ctx.Deadline()
	wait.For(ctx, time.Until(deadline)-left)
}

func (c censored) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	if c.dawdles(c.Tip().Height()+1, c.index) {
		almostUntil(ctx, 5*c.lag)
	}
	return c.App.Propose(ctx, lead)
}

func (c censored) Vet(ctx context.Context, p chain.Proposal) error {
	if c.dawdles(p.Head.Height, p.Proposer) {
		if c.tactic == slowlyAndInVain && c.has(c.turns(p.Head.Height)[p.Round+1]) && c.index%2 == 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		almostUntil(ctx, c.lag)
	}
	return c.App.Vet(ctx, p)
}

// play returns how long an item that has just missed the block before the row waits for an honest block.
func (c *cabal) play() time.Duration {
	c.start()
	head := func(height uint64) chain.Head {
		c.await("the next block", func() bool { return c.seats[0].height() >= height })
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.heads[height]
	}
	missed, failed := head(c.from-1), 0
	outlives := missed.Date().Add(chain.OutlivesHalts - c.Genesis.Tick().Of(genesis.Delivery)).Sub(c.Body(0).Expiry())
	c.offer(c.Segment(c.Genesis.Tick().At(missed.Date())-set.Tick(genesis.Delivery)+1, 0, int(outlives.Milliseconds()))) // a nonce adds milliseconds to a life
	for height := c.from; ; height++ {
		h := head(height)
		failed += slices.Index(c.turns(height), int(h.Builder))
		if !c.has(int(h.Builder)) {
			waited := h.Date().Sub(missed.Date()) + c.Genesis.Tick().Of(genesis.Delivery)
			c.t.Logf("an item waits for %v: for %d censors' blocks and %d failed rounds", waited, height-c.from, failed)
			if h.Items == 0 {
				c.t.Error("the honest block lacks the item")
			}
			return waited
		}
		if h.Items > 0 {
			c.t.Fatalf("the censor's block at height %d has the item", height)
		}
	}
}

func TestAnHonestBlockFollowsAMinoritysFirstTurnsWithinADefaultLife(t *testing.T) {
	debug.SetGCPercent(50)
	for name, c := range map[string]struct {
		builders int
		interval time.Duration
		tactic
	}{
		"promptly":                          {22, 10 * time.Second, promptly},
		"slowly":                            {22, 10 * time.Second, slowly},
		"slowly and in vain":                {22, 10 * time.Second, slowlyAndInVain},
		"13 of 40, slowly":                  {40, 10 * time.Second, slowly},
		"13 of 40":                          {40, 10 * time.Second, slowlyAndInVain},
		"13 of 40, in the default interval": {40, time.Second, slowlyAndInVain},
	} {
		t.Run(name, func(t *testing.T) {
			if waited := newCabal(t, c.builders, c.interval, c.tactic).play(); waited > chain.OutlivesHalts {
				t.Errorf("an item waits for %v, and lives for %v", waited, chain.OutlivesHalts)
			}
		})
	}
}
