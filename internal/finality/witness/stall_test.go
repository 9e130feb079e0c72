package witness_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// wantNotFinal waits until a batch is overdue at a node.
func (c *court) wantNotFinal(t *testing.T, at genesis.Node, words ...string) {
	t.Helper()
	if c.tick(roundTicks); c.nodes[at].NotFinal() != "" {
		t.Errorf("no batch is overdue yet, and it says %q", c.nodes[at].NotFinal())
	}
	c.tick(3 * roundTicks)
	for _, want := range words {
		if why := c.nodes[at].NotFinal(); !strings.Contains(why, want) {
			t.Errorf("it says %q, want %q in that", why, want)
		}
	}
}

func TestABuilderNamesTheRelaysThatAreAwayUntilTheyAreBack(t *testing.T) {
	c := newCourt(3, 1)
	c.setDown(true, 1, 2)
	c.give(notice(1), c.all()...)
	c.wantNotFinal(t, c.builders[0], "1 of 3 relays", "it takes 2", "remove from the roster", "[1 2]")
	c.setDown(false, 1)
	c.tick(roundTicks)
	for _, n := range []genesis.Node{0, c.builders[0]} {
		if why := c.nodes[n].NotFinal(); why != "" {
			t.Errorf("the batch is final, and node %d says %q", n, why)
		}
	}
}

func TestABuilderNamesTheFoundersThatItWaitsFor(t *testing.T) {
	c := growing(8, 1)
	c.setDown(true, 0, 1)
	c.giveUpTo(6, c.all()[2:]...)
	c.wantNotFinal(t, c.builders[0], "the roster before amendment 1, 1 of 3", "remove from the roster", "[0 1]")
}

func TestABuilderNamesTheRelaysThatArePledgedToAnotherBranch(t *testing.T) {
	c := newCourt(6, 4)
	c.give(rival(1), c.relays[:3]...)
	c.give(notice(1), slices.Concat(c.relays[3:], c.builders)...)
	c.wantNotFinal(t, c.builders[0], "choose one branch", "[0 1 2]")
}

func TestABuilderSaysThatABatchWaitsForItsPieces(t *testing.T) {
	c := undealt(8, 4)
	c.wantNotFinal(t, c.builders[0], "pieces", "bring those relays back")
}

func TestABuilderBlamesNoRelayForLackingANoticeThatItHasNotShown(t *testing.T) {
	c := newCourt(3, 1)
	c.nodes[c.builders[0]].NoteDealt(0)
	c.setDown(true, 1, 2)
	c.give(notice(1), c.builders...)
	c.wantNotFinal(t, c.builders[0], "pieces", "remove them from the roster", "[1 2]")
}

func TestARelaySaysHowToLeaveABranchThatChangedItsBuilders(t *testing.T) {
	c := newCourt(3, 1)
	c.setDown(true, c.builders...)
	c.amend(1, c.builders[0], fixture.Key(100).Builder("new:1"))
	c.give(rival(1), 0)
	c.wantNotFinal(t, 0, "change of seats", "delete its folders tip and roster")
}
