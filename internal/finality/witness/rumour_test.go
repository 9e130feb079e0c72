package witness_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// stalledTicks is long enough for a builder to stop waiting for its relays, and for its word to go round.
const stalledTicks = 5 * roundTicks

// returnOnRival restarts some nodes on disks by which a rival is witnessed.
func (c *court) returnOnRival(height uint64, fork string, nodes ...genesis.Node) {
	for _, self := range nodes {
		n := c.start(self)
		n.fork = fork
		n.RecallWitnessed(rival(height).Head.Checkpoint())
		if c.give(rival(height), self); !c.g.IsRelay(self) {
			n.Recall(height)
		}
	}
}

func TestBuildersTellTheOtherSideOfAForkThoughTheyHaveRestartedOrHaveTheAlarm(t *testing.T) {
	for _, fork := range []string{"", "it has met the rival"} {
		for returning, want := range []bool{false, false, true} {
			c := newCourt(4, 4)
			c.give(notice(1), c.all()...)
			c.tick(2 * roundTicks)
			c.returnOnRival(2, fork, slices.Concat(c.relays[2:], c.builders[4-returning:])...)
			c.tick(stalledTicks)
			for _, n := range slices.Concat(c.relays[:2], c.builders[:2]) {
				if got := c.nodes[n].Allege(func(m wire.Mark) bool { return m == markOf(rival(2)) }); got != want {
					t.Errorf("%d builders of 4 have the rival, and say %q; %s has heard enough of it: %v", returning, fork, c.g.Describe(n), got)
				}
			}
			c.wantWitnessed(t, 0, c.relays[2:]...)
		}
	}
}

func TestARestartedBuilderNamesNoBatchThatWasOnlyDecided(t *testing.T) {
	c := newCourt(4, 4)
	c.setDown(true, c.relays[1:]...)
	c.returnOnRival(1, "", c.builders...)
	c.give(rival(1), 0)
	c.give(rival(2), append([]genesis.Node{0}, c.builders...)...)
	c.tick(stalledTicks)
	c.wantWitnessed(t, 1, 0)
	if c.nodes[0].Allege(func(m wire.Mark) bool { return m.Height > 1 }) {
		t.Error("builders name a batch that one relay of four has")
	}
}

func TestOverAThirdOfTheBuildersAlarmTheOthersForAsLongAsTheySaySo(t *testing.T) {
	c := newCourt(4, 4)
	c.give(notice(1), c.all()...)
	for _, step := range []struct {
		builder int
		fork    string
		want    bool
	}{{3, "it has met the rival", false}, {2, "it has met the rival", true}, {3, "", false}} {
		c.nodes[c.builders[step.builder]].fork = step.fork
		c.tick(stalledTicks)
		for _, n := range slices.Concat(c.relays, c.builders[:2]) {
			if got := c.nodes[n].Alarmed(); got != step.want {
				t.Errorf("after %+v, %s is alarmed: %v", step, c.g.Describe(n), got)
			}
		}
	}
}

func TestABuilderTakesItsWordOnARivalBackByStartingOnTheRightFolder(t *testing.T) {
	c := newCourt(4, 4)
	c.give(notice(1), c.all()...)
	c.tick(2 * roundTicks)
	for _, builder := range c.builders[2:] {
		c.returnOnRival(2, "", builder)
		c.tick(stalledTicks)
		if c.nodes[0].Allege(func(m wire.Mark) bool { return m == markOf(rival(2)) }) {
			t.Error("one builder of four names the rival, and a relay takes that for over a third")
		}
		c.start(builder)
		c.give(notice(1), builder)
		c.tick(stalledTicks)
	}
}
