package witness_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// undealt returns a court in which every relay has saved batch 1, and no builder has dealt it.
// Its relays have so many seats that no two groups overlap.
func undealt(relays, builders int) *court {
	g := fixture.NewChain(16*builders, builders, time.Second).Genesis
	clear(g.Relays[relays:])
	c := courtOf(g)
	c.relays = c.relays[:relays]
	for _, b := range c.builders {
		c.nodes[b].NoteDealt(0)
	}
	c.give(notice(1), c.all()...)
	return c
}

func TestABatchIsWitnessedOnlyOnceAnHonestBuilderHasDealtIt(t *testing.T) {
	c := undealt(8, 4)
	liar, honest := c.builders[0], c.builders[1:]
	c.nodes[liar].NoteDealt(1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, honest...)
	c.wantWitnessed(t, 0, c.relays...)

	c.nodes[liar].tamper = func(_ genesis.Node, b *wire.Beat) { b.Witnessed = wire.Mark{} }
	c.nodes[honest[0]].NoteDealt(1)
	c.nodes[honest[1]].NoteDealt(1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, c.all()...) // the third, whose relays take no piece, goes by the two
}

// Those that have none of their own deal as guests.
func TestNoLiarMakesABatchFinalThoughFewBuildersHaveRelays(t *testing.T) {
	c := undealt(2, 4)
	c.nodes[c.builders[3]].NoteDealt(1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, c.builders[:3]...)
	c.wantWitnessed(t, 0, c.relays...)
}

func TestBatchesBecomeFinalThoughOneOfTheFewBuildersWithRelaysIsSilent(t *testing.T) {
	c := undealt(2, 4)
	c.nodes[c.builders[0]].tamper = func(_ genesis.Node, b *wire.Beat) { b.Witnessed = wire.Mark{} }
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, c.all()...)
	c.nodes[c.builders[1]].NoteDealt(1)
	c.nodes[c.builders[2]].NoteDealt(1) // as a guest
	c.tick(2 * roundTicks)
	c.wantWitnessed(t, 1, c.all()...)
}

func TestBatchesBecomeFinalThoughABuilderAndHalfOfTwoGroupsAreDown(t *testing.T) {
	const group, down = 16, 9 // a deal needs 8
	c := undealt(4*group, 4)
	c.setDown(true, c.builders[0])
	for i := range down {
		c.setDown(true, 4*i+1, 4*i+2) // 18 relays of 64
	}
	c.nodes[c.builders[3]].NoteDealt(1)
	c.tick(4 * roundTicks)
	const relay = 3 // of that builder's group
	knownbug.Expect(t, 26, c.nodes[relay].Witnessed() == nil, "one builder has dealt the batch, and it may be the hostile one")

	c.nodes[c.builders[2]].NoteDealt(1)
	c.tick(2 * roundTicks)
	c.wantWitnessed(t, 1, relay) // so the jury was not what it waited for
}
