package witness_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// shortOfABuilder is a court with one relay, whose only link is with the first builder. The last is away.
func shortOfABuilder(now item.Time) *court {
	c := newCourt(1, 4)
	c.links = make([][]genesis.Node, c.g.Nodes())
	c.link(0, c.builders[0])
	for i, builder := range c.builders[:3] {
		c.link(builder, c.builders[(i+1)%3])
		c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	return c
}

func TestABatchThatOldPledgesWitnessMakesNoBuilderCurrent(t *testing.T) {
	const now, tick = 100_000, 500
	c := shortOfABuilder(now)
	var held []wire.Beat
	c.nodes[0].tamper = func(_ genesis.Node, b *wire.Beat) { held, b.Pledges = append(held, *b), nil }
	c.give(notice(2), c.all()...)
	c.tick(roundTicks)
	c.setDown(true, 0) // it may witness batch 3 at once
	c.tick(roundTicks)
	first := c.nodes[c.builders[0]]
	for _, b := range held {
		first.Heard(0, &b)
	}
	c.tick(2)
	if c.wantWitnessed(t, 2, c.builders[0]); first.CurrentAsOf(now) > now-5*tick {
		t.Error("batch 3 may have been served ten ticks ago, and it would say that there is none")
	}
}

func TestNoBuilderCanPassAnOldPledgeOnAsNew(t *testing.T) {
	const now, tick = 100_000, 500
	c := shortOfABuilder(now)
	var last []wire.Pledge
	c.nodes[c.builders[0]].tamper = func(to genesis.Node, b *wire.Beat) {
		if b.Echo = now; to != c.builders[1] {
			return
		}
		if len(b.Pledges) > 0 {
			last = b.Pledges
		} else {
			for _, p := range last {
				p.Clock += 100
				b.Pledges = append(b.Pledges, p)
			}
			b.Pledges = append(b.Pledges, last...)
		}
	}
	c.tick(roundTicks)
	c.setDown(true, 0)
	if c.tick(roundTicks); c.nodes[c.builders[1]].CurrentAsOf(now) > now-5*tick {
		t.Error("the relay left eight ticks ago, and a builder goes by its word")
	}
}

func TestBuildersStayCurrentByPledgesThatArePassedOnAndATickLate(t *testing.T) {
	const now = 100_000
	c := shortOfABuilder(now)
	var late []wire.Pledge
	c.nodes[0].tamper = func(_ genesis.Node, b *wire.Beat) { late, b.Pledges = b.Pledges, late }
	for range 4 * roundTicks {
		c.tick(1)
		for _, builder := range c.builders[:3] {
			if c.nodes[builder].CurrentAsOf(now) != now {
				t.Fatalf("%s hears a quorum of builders and every relay, and is not current", c.g.Describe(builder))
			}
		}
	}
}

func TestABuilderThatRestartsAsItLeavesCanSurveyTheRelaysForItsLastVote(t *testing.T) {
	c := newCourt(4, 2)
	leaver := c.builders[1]
	c.tick(roundTicks)
	c.start(leaver)
	c.amend(1, leaver, genesis.Member{})
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.wantSurveyed(t, true, leaver)
}
