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

// withALaggard is a court of two builders that have notice 2. The first has served that batch, and the second is stuck below it.
func withALaggard(t *testing.T, served uint64) (c *court, laggard *node) {
	c = newCourt(4, 2)
	laggard = c.nodes[c.builders[1]]
	c.giveUpTo(served, c.all()...)
	c.tick(roundTicks)
	c.giveUpTo(2, c.all()[:5]...)
	laggard.tip = notice(2)
	c.tick(roundTicks)
	c.wantWitnessed(t, 2, c.builders[0])
	c.wantWitnessed(t, served, c.builders[1])
	return c, laggard
}

// restart begins a builder's next life, with the notices up to a tip and a height that its disk has as witnessed. It has yet to deal.
func (c *court) restart(builder genesis.Node, now item.Time, tip, recalled uint64) *node {
	n := c.start(builder)
	c.giveUpTo(tip, builder)
	n.Recall(recalled)
	n.NoteDealt(0)
	n.tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo, b.Height = now, n.tip.Height() }
	return n
}

func TestABuilderThatIsBehindIsNotCurrentByItsOwnEcho(t *testing.T) {
	const now = 100_000
	for name, disk := range map[string]struct {
		tip, recalled uint64
		away          int
	}{
		"its own disk, with relays away":  {2, 2, 2},
		"an old disk":                     {2, 1, 0},
		"an old disk, with relays away":   {1, 1, 2},
		"an empty disk":                   {2, 0, 0},
		"an empty disk, with relays away": {1, 0, 2},
	} {
		c, laggard := withALaggard(t, 1)
		c.setDown(true, c.relays[:disk.away]...)
		c.restart(c.builders[0], now, disk.tip, disk.recalled)
		for range 2 * roundTicks {
			if c.tick(1); laggard.CurrentAsOf(now) != 0 {
				t.Errorf("the other is back on %s, and it would say that there is no batch 2", name)
				break
			}
		}
	}
}

func TestABuilderThatRestartsSpeaksForTheOthersAgainWhileTheChainGoesOn(t *testing.T) {
	const now = 100_000
	for recalled := range uint64(3) {
		c := newCourt(4, 2)
		c.giveUpTo(2, c.all()...)
		c.tick(roundTicks)
		c.restart(c.builders[0], now, 2, recalled)
		for height := range uint64(3) {
			c.give(notice(height+3), c.all()...)
			c.tick(2)
		}
		if c.tick(1); c.nodes[c.builders[1]].CurrentAsOf(now) != now {
			t.Errorf("the other recalled height %d and has caught up, and it is not current", recalled)
		}
	}
}

func TestABuilderThatMissedTheFirstBatchGoesByNoneThatHasForgottenServingIt(t *testing.T) {
	const now = 100_000
	c, laggard := withALaggard(t, 0)
	c.restart(c.builders[0], now, 2, 2)
	c.setDown(true, c.relays[:2]...)
	if c.tick(roundTicks); laggard.CurrentAsOf(now) != 0 {
		t.Error("the other's disk says that it has served batch 2, and it would say that there is none")
	}
	c.setDown(false, c.relays[:2]...)
	c.restart(c.builders[0], now, 2, 0)
	if c.tick(roundTicks); laggard.CurrentAsOf(now) != 0 {
		t.Error("the other has lost its disk and has yet to deal, and both take it for a launch")
	}
}
