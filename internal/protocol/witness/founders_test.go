package witness_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// grown is a court that has gone from three relays to eight, and has witnessed that. Two founders are now down, and batch 7 is witnessed without them.
func grown(t *testing.T, builders int) *court {
	c := newCourt(8, builders)
	g, full := *c.g, c.g
	g.Relays = slices.Concat(g.Relays[:3], make([]genesis.Member, 5))
	c.g, c.roster = &g, roster.New(&g)
	for seat := 3; seat < 8; seat++ {
		c.amend(uint64(seat-2), seat, full.Relays[seat])
	}
	for _, n := range c.all() {
		c.start(n)
	}
	c.giveUpTo(6, c.all()...)
	c.tick(roundTicks)
	c.setDown(true, 0, 1)
	c.give(notice(7), c.all()[2:]...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 7, c.all()[2:]...)
	return c
}

func (c *court) giveUpTo(top uint64, to ...genesis.Node) {
	for height := range top {
		c.give(notice(height+1), to...)
	}
}

func TestABuilderThatHasForgottenWhatIsWitnessedNeedsNoFounders(t *testing.T) {
	for builders, wiped := range map[int]int{1: 1, 4: 3} {
		c := grown(t, builders)
		forgetful := c.builders[:wiped]
		c.wipe(forgetful...)
		c.giveUpTo(7, forgetful...)
		c.give(notice(8), c.all()[2:]...)
		c.tick(4 * roundTicks)
		c.wantSurveyed(t, true, forgetful...)
		knownbug.Expect(t, 214, c.nodes[forgetful[0]].Witnessed() == nil, "six relays of eight have pledged, and nothing is witnessed")

		c.setDown(false, 0)
		c.tick(4 * roundTicks)
		c.wantWitnessed(t, 8, forgetful...) // so a founder was what they waited for
	}
}
