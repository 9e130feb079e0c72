package witness_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// parted is a court whose relays 1 and 2 have witnessed a batch 1, while relay 0 and the builder that it returns have another.
func parted(t *testing.T) (c *court, apart genesis.Node) {
	c = newCourt(3, 4)
	apart = c.builders[3]
	c.give(notice(1), 0, apart)
	c.give(rival(1), slices.Concat(c.relays[1:], c.builders[:3])...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, c.builders[:3]...)
	c.wantWitnessed(t, 0, apart)
	return c, apart
}

func TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch(t *testing.T) {
	c, apart := parted(t)
	c.wipe(1)
	c.give(notice(1), 1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, apart)

	c.give(notice(2), 0, 1, apart) // that branch goes on, so the relay is blank no more
	c.nodes[1].NoteBlank(false)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, apart)

	saved := c.nodes[1].SureAt(notice(2))
	c.start(1)
	c.give(notice(2), 1)
	c.nodes[1].RecallSureAt(saved)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, apart)
}

func TestNoBuilderCanPassAnUnsurePledgeOffAsAnother(t *testing.T) {
	c, apart := parted(t)
	c.wipe(1)
	c.nodes[1].tamper = func(_ genesis.Node, b *wire.Beat) {
		for i := range b.Pledges {
			b.Pledges[i].SureAt = 0
		}
	}
	c.give(notice(1), 1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, apart)
}

// The edge of the fault model, with TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch on the safe side: builders
// on old disks have replaced a batch, and a third of the jury is on an old disk that doesn't show.
func TestAWitnessOnAnOldDiskThatDoesNotShowWitnessesBothBranches(t *testing.T) {
	c, apart := parted(t)
	c.start(1)
	c.give(notice(1), 1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, apart)
}

func TestNoOtherBranchIsWitnessedThoughEveryWitnessLostItsDisk(t *testing.T) {
	for name, others := range map[string]func(*court, genesis.Node){
		"they answer":   func(*court, genesis.Node) {},
		"they are away": func(c *court, builder genesis.Node) { c.setDown(true, builder) },
		"they have leapt to it": func(c *court, builder genesis.Node) {
			c.give(notice(1), builder)
			c.nodes[builder].NoteUnlinked(true)
		},
	} {
		c, apart := parted(t)
		c.wipe(1, 2)
		c.give(notice(1), 1, 2)
		for _, relay := range c.relays {
			c.link(relay, apart)
		}
		for _, builder := range c.builders[:3] {
			others(c, builder)
		}
		if c.tick(roundTicks); c.nodes[apart].Witnessed() != nil {
			t.Errorf("three builders have served another batch 1, %s, and a second is witnessed", name)
		}
	}
}

func TestWipedRelaysWitnessWhereNoAbsentOneCouldKnowBetter(t *testing.T) {
	for _, is := range []struct {
		relays, wiped, away int
		givenUp             bool
		witnessed           uint64
	}{{1, 1, 0, false, 1}, {3, 3, 0, false, 1}, {3, 1, 1, false, 0}, {3, 1, 1, true, 1}, {4, 1, 1, false, 1}, {6, 4, 0, false, 1}, {20, 4, 4, false, 1}, {20, 6, 4, false, 0}} {
		c := newCourt(is.relays, 1)
		away := c.relays[is.relays-is.away:]
		if c.wipe(c.relays[:is.wiped]...); is.givenUp {
			c.start(c.builders[0], away...)
		}
		c.setDown(true, away...)
		c.give(notice(1), c.all()...)
		if c.tick(roundTicks); c.nodes[c.builders[0]].Witnessed().Height() != is.witnessed {
			t.Errorf("%+v: it is not so", is)
		}
	}
}

func TestAWipedRelayIsSureOnceAFreshBatchIsWitnessed(t *testing.T) {
	c := newCourt(3, 1)
	c.wipe(1)
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.give(notice(2), c.all()...)
	c.nodes[1].NoteBlank(false)
	c.tick(roundTicks)
	c.setDown(true, 2)
	c.wipe(3)
	c.give(notice(3), 0, 1, 3)
	c.tick(roundTicks)
	c.wantWitnessed(t, 3, 3)
}

func TestABuilderThatIsAlwaysBehindTheOthersStillCountsUnsurePledges(t *testing.T) {
	c := newCourt(3, 2)
	c.wipe(c.all()...)
	for height := range uint64(30) {
		c.give(notice(height+1), c.all()[:4]...)
		if height > 2 {
			c.give(notice(height-2), 4)
		}
		c.nodes[3].tamper = func(_ genesis.Node, b *wire.Beat) { b.Witnessed = wire.Mark{} }
		c.tick(1)
	}
	if c.nodes[4].Witnessed() == nil {
		t.Error("it takes nothing as witnessed")
	}
}

func TestAWipedRelayIsNoWordOfTheJuryWhileAnotherMayKnowBetter(t *testing.T) {
	const now, tick = 100_000, 500
	c := newCourt(3, 4)
	restored := c.builders[:3]
	for _, builder := range restored {
		for _, relay := range c.relays {
			c.link(relay, builder)
		}
		c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.setDown(true, c.builders[3], 0)
	c.wipe(1) // it may have witnessed a batch 2 with those two
	if c.tick(2 * roundTicks); c.nodes[restored[0]].CurrentAsOf(now) > now-5*tick {
		t.Error("batch 2 may have been served, and it would say that there is none")
	}
	c.wipe(2)
	c.setDown(false, 0)
	if c.tick(roundTicks); c.nodes[restored[0]].CurrentAsOf(now) != now {
		t.Error("it hears every relay, and is not current")
	}
}
