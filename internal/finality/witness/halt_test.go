package witness_test

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// standing returns a court of seven builders, whose chain has had no batch for 15 s. Its relay feeds the first.
func standing(t *testing.T) *court {
	c := newTimedCourt(0, 0, 0, 0, 0, 0, 0)
	c.give(&chain.Notice{Head: chain.Head{Height: 1, Time: fixture.Now}}, c.all()...)
	c.tick(roundTicks)
	if h := c.nodes[0].Halt(); h != nil {
		t.Fatalf("a block is only late, and the relay says %+v", h)
	}
	c.tick(30 - roundTicks)
	return c
}

func (c *court) wantHalt(t *testing.T, want core.Awaited, words string, at ...genesis.Node) {
	t.Helper()
	for _, n := range at {
		if h := c.nodes[n].Halt(); h == nil || h.WaitsFor != want || h.ForMs != c.elapsed.Milliseconds() || !strings.Contains(h.Detail, words) {
			t.Errorf("after %v %s says %+v, want %s and %q", c.elapsed, c.g.Describe(n), h, want, words)
		}
	}
}

func TestANodeSaysThatTheChainStandsOnlyWhileThoseThatItMissesAreNoQuorum(t *testing.T) {
	c := standing(t)
	c.wantHalt(t, core.ForVotes, "7 of 7", 0, c.builders[0])
	c.setDown(true, c.builders[3:]...)
	c.tick(2 * roundTicks)
	c.wantHalt(t, core.ForBuilders, "[3 4 5 6]", 0, c.builders[0])
	c.setDown(true, c.builders[2])
	c.tick(2 * roundTicks)
	c.wantHalt(t, core.ForContact, "2 of 7", 0, c.builders[0])
}

func TestANodeThatIsBehindTakesItsBuildersWordForNoHalt(t *testing.T) {
	c := standing(t)
	c.nodes[c.builders[0]].tamper = func(_ genesis.Node, b *wire.Beat) { b.Height = 2 }
	for _, builder := range c.builders[1:6] {
		c.nodes[builder].tamper = c.nodes[c.builders[0]].tamper
	}
	c.tick(1)
	c.wantHalt(t, core.ForContact, "1 of 7", c.builders[6])
}

func TestOldPledgesThatAreRepeatedShowNoHalt(t *testing.T) {
	c := standing(t)
	var old []wire.Pledge
	c.nodes[c.builders[0]].tamper = func(to genesis.Node, b *wire.Beat) {
		if to == 0 {
			old = append(old, b.Pledges...)
			b.Pledges = old
		}
	}
	c.tick(roundTicks)
	c.setDown(true, c.builders[1:]...)
	c.tick(2 * roundTicks)
	c.wantHalt(t, core.ForContact, "1 of 7", 0)
}
