package comet

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/item"
)

// runsShort has a builder know that it is short of time.
var runsShort = hears(func(h *Hearsay) { h.Short = true })

// Its block would just miss the round.
func TestABuilderThatIsShortOfTimeCostsTheChainOnlyTwoVotes(t *testing.T) {
	const interval = time.Second
	c := councilAt(t, 7, interval)
	s, starved := c.seats[0], c.seats[3]
	starved.tune = runsShort
	starved.wrap = func(app chain.App) chain.App {
		return hooked{App: app, vetted: func(chain.Proposal, error) {}, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
			time.Sleep(chain.ProposeTimeout(c.Genesis, 0))
			return app.Propose(ctx, lead)
		}}
	}
	c.start()
	c.advance(2, c.seats...)
	heads, most := s.nextHeads(14), interval+5*c.lag
	if virtual.Racing() { // seven builders' signatures then take longer than two votes' way, but not as long as a timeout
		most = interval + chain.ProposeTimeout(c.Genesis, 0)
	}
	for i, h := range heads[1:] {
		if gap := h.Date().Sub(heads[i].Date()); gap > most {
			t.Errorf("block %d came after %v; the first turn was builder %d's", h.Height, gap, s.firstAt(h.Height))
		}
	}
}

func TestBuildersThatAreAllShortOfTimeLoseAtMostOneRoundInTwoHeights(t *testing.T) {
	c := councilAt(t, 4, time.Second)
	for _, s := range c.seats {
		s.tune = runsShort
	}
	c.start()
	s, lost := c.seats[0], false
	c.advance(2, c.seats...)
	for _, h := range s.nextHeads(8) {
		turns := chain.Turns(s.roster.Current(), h.Height)
		if by := int(h.Builder); by != turns[0] && (lost || by != turns[1]) {
			t.Errorf("builder %d sealed block %d, whose turns are %v", by, h.Height, turns)
		}
		lost = int(h.Builder) != turns[0]
	}
}

func TestABuilderThatIsPassedOverTakesItsTurnHoweverShortOfTime(t *testing.T) {
	c := councilAt(t, 4, time.Second)
	s := c.seats[0]
	s.tune = func(e *Engine) {
		runsShort(e)
		e.PassedOver = func(context.Context, *chain.Notice, item.Time) bool { return true }
	}
	c.start()
	c.advance(3, c.seats...)
	s.wantNoRoundLost(8)
}
