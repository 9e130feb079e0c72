package witness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// A watch is a node's clocks in a court.
type watch struct {
	boundary.Clock
	elapsed        *time.Duration // the court's
	timed          *bool          // likewise; if not, the time stays at that of the notices
	startedAt, off time.Duration
}

func (w *watch) Steady() time.Duration { return *w.elapsed - w.startedAt }

func (w *watch) Time() item.Time {
	if !*w.timed {
		return 0
	}
	return fixture.Now.Add(*w.elapsed + w.off)
}

// newTimedCourt has one relay, which feeds only the first builder. Its Beats tell the time.
func newTimedCourt(buildersOff ...time.Duration) *court {
	c := newCourt(1, len(buildersOff))
	c.timed, c.links[0] = true, c.builders[:1]
	for i, builder := range c.builders {
		if c.nodes[builder].off = buildersOff[i]; i > 0 {
			c.links[builder] = slices.DeleteFunc(c.links[builder], c.g.IsRelay)
		}
	}
	c.link(c.builders[0], 0)
	return c
}

// wantDated also fails if any node takes its start for earlier than it was.
func (c *court) wantDated(t *testing.T, nodes ...genesis.Node) {
	t.Helper()
	for self, n := range c.nodes {
		by, truth := n.Latest(0), fixture.Now.Add(n.startedAt)
		if (by != 0) != slices.Contains(nodes, self) || by != 0 && by < truth {
			t.Errorf("%s started at %d, and says by %d; only %v should know", c.g.Describe(self), truth, by, nodes)
		}
	}
}

func TestOnlyAQuorumThatAgreesDatesAStart(t *testing.T) {
	const slow = -time.Minute
	for name, is := range map[string]struct {
		buildersOff []time.Duration
		dated       []genesis.Node
	}{
		"all are right":                 {[]time.Duration{0, 0, 0, 0}, []genesis.Node{0, 1, 2, 3, 4}},
		"the relay's own is as slow":    {[]time.Duration{slow, 0, 0, 0}, []genesis.Node{0, 2, 3, 4}},
		"half are":                      {[]time.Duration{slow, slow, 0, 0}, nil},
		"all are slow, each by its own": {[]time.Duration{slow, 2 * slow, 3 * slow, 4 * slow}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTimedCourt(is.buildersOff...)
			c.nodes[0].off = slow
			c.tick(2 * roundTicks)
			if c.wantDated(t, is.dated...); c.nodes[0].BearsOutClock() {
				t.Error("the relay's slow clock is borne out")
			}
		})
	}
}

// Four of the seven that the relay knows have left, and tell each other a false time.
func TestFormerBuildersShortOfAQuorumDateNoStart(t *testing.T) {
	const slow = -time.Minute
	c := newTimedCourt(slow, slow, slow, slow, slow, 0, 0)
	c.nodes[0].off = slow
	c.nodes[c.builders[4]].tamper = withhold // it is here only so that the four can make their answers
	if c.tick(2 * roundTicks); c.nodes[0].Latest(0) != 0 || c.nodes[0].BearsOutClock() {
		t.Error("the relay believes four builders of seven")
	}
	c.nodes[c.builders[4]].tamper = nil
	if c.tick(2 * roundTicks); !c.nodes[0].BearsOutClock() {
		t.Error("nor does it believe a quorum, so the four did not answer")
	}
}

func TestABuilderThatReplaysOrAltersPledgesDatesNoStart(t *testing.T) {
	c := newTimedCourt(0, 0, 0, 0)
	between := c.nodes[c.builders[0]]
	var old []wire.Pledge
	between.tamper = func(_ genesis.Node, b *wire.Beat) { old = append(old, b.Pledges...) }
	c.tick(10 * roundTicks)

	var life uint64
	c.start(0).off = -time.Minute
	c.nodes[0].tamper = func(_ genesis.Node, b *wire.Beat) {
		for _, p := range b.Pledges {
			life = p.Dating.Life
		}
	}
	between.tamper = func(_ genesis.Node, b *wire.Beat) {
		b.Pledges = slices.Clone(old)
		for _, p := range old {
			p.Dating.Life = life
			b.Pledges = append(b.Pledges, p)
		}
	}
	c.tick(2 * roundTicks)
	c.wantDated(t, c.builders...)

	between.tamper = func(to genesis.Node, b *wire.Beat) { // nor do the old questions push out the new
		if to != 0 {
			b.Pledges = append(b.Pledges, old...)
		}
	}
	c.tick(2 * roundTicks)
	c.wantDated(t, c.all()...)
}

// Both of a suspended machine's clocks stand still.
func TestABuilderThatWasSuspendedAnswersNoRelayByItsOldTime(t *testing.T) {
	c := newTimedCourt(0, 0, 0, 0)
	c.tick(2 * roundTicks)
	sleeper := c.nodes[c.builders[0]]
	sleeper.down = true
	c.tick(120)
	sleeper.down, sleeper.startedAt, sleeper.off = false, time.Minute, -time.Minute
	sleeper.tamper = func(_ genesis.Node, b *wire.Beat) {
		for _, p := range b.Pledges {
			if p.From == c.builders[0] && p.Dating.Life != 0 {
				t.Fatalf("it answers %+v", p.Dating)
			}
		}
	}
	c.start(0)
	if c.tick(2 * roundTicks); !c.nodes[0].BearsOutClock() {
		t.Error("the others have not answered")
	}
}

func TestNoPledgeHasADatingOnceARelaysClockIsBorneOut(t *testing.T) {
	c := newTimedCourt(0, 0, 0, 0)
	if c.tick(roundTicks); !c.nodes[0].BearsOutClock() || c.nodes[0].Latest(0) > fixture.Now.Add(time.Second) {
		t.Fatalf("the relay started at %d, and says by %d", fixture.Now, c.nodes[0].Latest(0))
	}
	c.tick(roundTicks)
	for _, n := range c.nodes {
		n.tamper = func(_ genesis.Node, b *wire.Beat) {
			if slices.ContainsFunc(b.Pledges, func(p wire.Pledge) bool { return p.Dating != wire.Dating{} }) {
				t.Fatal("they still ask or answer")
			}
		}
	}
	c.tick(4 * roundTicks)
}

// Half of the builders that the relay knows call a batch witnessed. They may have left since it was replaced.
func TestABatchIsFinalAtARelayOnlyOnAQuorumsWord(t *testing.T) {
	for _, age := range []time.Duration{0, chain.Horizon} {
		c := newTimedCourt(0, 0, 0, 0)
		c.setDown(true, c.builders[2:]...)
		c.give(&chain.Notice{Head: chain.Head{Height: 1, Time: fixture.Now.Add(-age)}}, c.all()...)
		c.tick(roundTicks)
		c.wantWitnessed(t, 0, 0)
		c.setDown(false, c.builders[2])
		c.tick(roundTicks)
		c.wantWitnessed(t, 1, 0)
	}
}

// The question and the answer each take a tick through the relay's builder, and the builders take one to agree.
func TestAStartingRelayIsToldTheTimeAsSoonWheneverPledgesAreDue(t *testing.T) {
	var waits []int
	for phase := range roundTicks {
		c := newTimedCourt(0, 0, 0, 0)
		c.nodes[0].down = true
		c.tick(2*roundTicks + phase)
		c.start(0).down = false
		wait := 0
		for ; wait < 2*roundTicks && c.nodes[0].Latest(0) == 0; wait++ {
			c.tick(1)
		}
		waits = append(waits, wait)
	}
	if slices.Max(waits) > 4 {
		t.Errorf("it waited %v ticks", waits)
	}
}
