package comet

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
)

// hears has a builder's mesh tell its engine something more.
func hears(change func(*Hearsay)) func(*Engine) {
	return func(e *Engine) {
		hearsay := e.Relays
		e.Relays = func() Hearsay {
			h := hearsay()
			change(&h)
			return h
		}
	}
}

func (s *seat) wantNoRoundLost(heights uint64) {
	s.t.Helper()
	for _, h := range s.nextHeads(heights) {
		if int(h.Builder) != s.firstAt(h.Height) {
			s.t.Errorf("builder %d lost its turn at height %d", s.firstAt(h.Height), h.Height)
		}
	}
}

// Each block takes twice the first timeout to make, and as long to check.
func TestAFullBlockOfABacklogLosesNoRound(t *testing.T) {
	c := councilAt(t, 4, time.Second)
	takes := 2 * chain.ProposeTimeout(c.Genesis, 0)
	c.checking.Store(int64(takes))
	for _, s := range c.seats {
		s.tune = hears(func(h *Hearsay) { h.Waiting = 1_000_000 })
		s.wrap = func(app chain.App) chain.App {
			return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
				time.Sleep(takes)
				return app.Propose(ctx, lead)
			}}
		}
	}
	c.start()
	c.advance(2, c.seats...)
	c.seats[0].wantNoRoundLost(6)
}

func TestAProposerWhoseDraftIsTooOldKeepsItsTurn(t *testing.T) {
	c := councilAt(t, 4, time.Second)
	c.sluggish.Store(int64(c.Genesis.Tick().Of(chain.MaxAge + 0.5)))
	for _, s := range c.seats {
		s.tune = hears(func(h *Hearsay) { h.Waiting = 1_000_000 })
	}
	c.start()
	c.advance(2, c.seats...)
	for range 6 { // the first proposer also has the fifth turn
		if c.advance(1, c.seats...); c.seats[0].round().LastCommit.GetRound() > 0 {
			t.Errorf("a round was lost at height %d", c.seats[0].height())
		}
	}
}

// causes is a Meter.
type causes struct {
	noMeter
	mu   sync.Mutex
	list []string
}

func (c *causes) RoundFailed(cause string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = append(c.list, cause)
}

// They vote, but their Apps would spend a whole round on catching up.
func TestEachBuilderThatIsCatchingUpCostsTheChainOnlyTwoVotes(t *testing.T) {
	const interval = time.Second
	c := councilAt(t, 7, interval)
	s, failed := c.seats[0], new(causes)
	s.tune = func(e *Engine) { e.Meter = failed }
	for _, late := range c.seats[3:] {
		late.tune = hears(func(h *Hearsay) { h.Unready = "it is catching up" })
		late.wrap = func(app chain.App) chain.App {
			return hooked{App: app, propose: func(ctx context.Context, _ time.Duration) (*chain.Block, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}}
		}
	}
	c.start()
	c.advance(2, c.seats...)
	heads, each := s.nextHeads(14), 5*c.lag
	if virtual.Racing() { // seven builders' signatures then take longer than two votes' way, but not as long as a timeout
		each = chain.ProposeTimeout(c.Genesis, 0)
	}
	for i, h := range heads[1:] {
		passes := slices.Index(chain.Turns(s.roster.Current(), h.Height), int(h.Builder))
		if gap := h.Date().Sub(heads[i].Date()); gap > interval+time.Duration(max(1, passes))*each {
			t.Errorf("block %d came after %v, and %d turns", h.Height, gap, passes)
		}
	}
	failed.mu.Lock()
	defer failed.mu.Unlock()
	if !slices.Contains(failed.list, "no_batch") {
		t.Errorf("the rounds failed for %q", failed.list)
	}
}
