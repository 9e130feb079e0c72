package witness_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

func TestAWipedBuilderDoesNotWaitForOneWhosePlaceHasNotBegun(t *testing.T) {
	c := newCourt(4, 4)
	g, newcomer, entry := *c.g, c.builders[3], c.g.Builders[3]
	g.Builders = append(slices.Clone(g.Builders[:3]), genesis.Member{})
	c.g, c.roster = &g, roster.New(&g)
	c.amend(1, newcomer, entry)
	for _, n := range c.all() {
		c.start(n)
	}
	c.setDown(true, newcomer)
	c.wipe(c.builders[2])
	c.give(notice(1), c.all()...)
	c.tick(3 * roundTicks)
	c.wantSurveyed(t, true, c.builders[2])
}
