package witness_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// growing is a court whose first blocks take it from three relays to more, by one each.
func growing(relays, builders int) *court {
	c := newCourt(relays, builders)
	g, full := *c.g, c.g
	g.Relays = slices.Concat(g.Relays[:3], make([]genesis.Member, relays-3))
	c.g, c.roster = &g, roster.New(&g)
	for seat := 3; seat < relays; seat++ {
		c.amend(uint64(seat-2), seat, full.Relays[seat])
	}
	for _, n := range c.all() {
		c.start(n)
	}
	return c
}

// grown is a court that has gone from three relays to eight, and has witnessed that. Two founders are now down, and batch 7 is witnessed without them.
func grown(t *testing.T, builders int) *court {
	c := growing(8, builders)
	c.giveUpTo(6, c.all()...)
	c.tick(roundTicks)
	c.setDown(true, 0, 1)
	c.give(notice(7), c.all()[2:]...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 7, c.all()[2:]...)
	return c
}

// giveUpOnFounders has builders count the unsure pledges of the relays that joined, so that only the old juries are in the way.
func (c *court) giveUpOnFounders() {
	for _, builder := range c.builders {
		c.start(builder, 0, 1)
	}
}

func (c *court) giveUpTo(top uint64, to ...genesis.Node) {
	for height := range top {
		c.give(notice(height+1), to...)
	}
}

// forget wipes some builders, which fetch the chain again. Then there is a batch 8.
func (c *court) forget(builders ...genesis.Node) {
	c.wipe(builders...)
	c.giveUpTo(7, builders...)
	c.give(notice(8), c.all()[2:]...)
}

func TestABuilderThatHasForgottenWhatIsWitnessedNeedsNoFounders(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {4, 3}} {
		c := grown(t, size[0])
		c.forget(c.builders[:size[1]]...)
		c.tick(4 * roundTicks)
		c.wantWitnessed(t, 8, c.all()[2:]...)
	}
}

func TestTheWordOfFeedsPassesOldJuriesAndWitnessesNothing(t *testing.T) {
	c := grown(t, 1)
	c.setDown(true, 2, 3)
	c.forget(c.builders...)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, c.builders...)
}

func TestATenthOfTheRelaysCannotPassAnOldJury(t *testing.T) {
	c := growing(20, 1)
	c.giveUpOnFounders()
	c.setDown(true, 0, 1)
	c.giveUpTo(18, c.all()[2:]...)
	lie := func(n *chain.Notice, relays ...genesis.Node) {
		for _, relay := range relays {
			c.nodes[relay].tamper = func(_ genesis.Node, b *wire.Beat) { b.Witnessed = markOf(n) }
		}
		c.tick(4 * roundTicks)
	}
	lie(notice(18), 3, 4)
	lie(rival(18), c.relays[5:]...)
	c.wantWitnessed(t, 0, c.builders...)
	lie(notice(18), 5)
	c.wantWitnessed(t, 18, c.builders...) // so one more is enough
}

func TestNoBuilderCanPassAnOldJuryInTheNameOfItsFeeds(t *testing.T) {
	c := growing(8, 4)
	c.giveUpOnFounders()
	c.setDown(true, 0, 1)
	c.giveUpTo(6, c.all()[2:]...)
	c.nodes[c.builders[0]].tamper = func(_ genesis.Node, b *wire.Beat) { b.Witnessed = markOf(notice(6)) }
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, c.all()[2:]...)
}

func TestABuilderNeedsNoFoundersThoughItsFeedsHaveRestarted(t *testing.T) {
	for recalled, want := range map[*chain.Notice]uint64{notice(7): 8, rival(7): 0} {
		c := grown(t, 1)
		c.forget(c.builders...)
		for _, relay := range c.relays[2:] {
			c.start(relay).RecallWitnessed(recalled.Head.Checkpoint())
			c.giveUpTo(8, relay)
		}
		c.tick(4 * roundTicks)
		c.wantWitnessed(t, want, c.all()[2:]...)
	}
}

// They have lost their own records of what is witnessed.
func TestABuilderNeedsNoFoundersThoughItsFeedsHaveForgottenToo(t *testing.T) {
	c := grown(t, 1)
	c.forget(c.builders...)
	for _, relay := range c.relays[2:] {
		c.start(relay).RecallSureAt(0) // which is saved with the notice
		c.giveUpTo(8, relay)
	}
	for _, builder := range c.builders { // the chain has gone on since
		c.nodes[builder].NoteForgetful(false)
	}
	c.tick(4 * roundTicks)
	c.wantSurveyed(t, true, c.builders...)
	c.wantWitnessed(t, 8, c.all()[2:]...)
}

func TestABuilderNeedsNoFoundersThoughItsFeedsAreUnderATenthOfTheRelays(t *testing.T) {
	const top = 39
	c := growing(39, 39)
	c.giveUpTo(top, c.all()...)
	c.tick(2 * roundTicks)
	c.wantWitnessed(t, top, c.all()...)
	c.setDown(true, 0, 1)
	c.wipe(c.builders...)
	c.giveUpTo(top, c.builders...)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, top, c.builders...)
}
