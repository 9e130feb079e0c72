package witness_test

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/finality/witness"
)

// A loss is of the disks of all but the first so many of four relays and four builders. Every node is up, with the same tip.
type loss struct {
	memory           witness.Memory
	tip              uint64
	relays, builders int
}

// survey returns what the last builder waits for.
func (l loss) survey() string {
	c := newCourt(4, 4)
	c.wipe(c.relays[l.relays:]...)
	for _, builder := range c.builders[l.builders:] {
		c.wipe(builder)
		c.nodes[builder].NoteMemory(l.memory)
	}
	if l.tip > 0 {
		c.give(notice(l.tip), c.all()...)
	}
	c.tick(3 * roundTicks)
	return c.nodes[c.builders[3]].Unsurveyed()
}

func TestNodesThatMayAllHaveForgottenWaitForAnOperator(t *testing.T) {
	for l, waits := range map[loss]bool{
		{memory: witness.Launching}:                      false, // a launch
		{memory: witness.Wiped}:                          true,
		{memory: witness.Wiped, builders: 1}:             true, // which takes it for a launch
		{memory: witness.Launching, tip: 1}:              true,
		{memory: witness.Launching, tip: 1, builders: 1}: true, // the other three may have decided more
		{memory: witness.Launching, tip: 1, builders: 2}: false,
		{memory: witness.Wiped, tip: 1, relays: 2}:       false,
		{memory: witness.Copied}:                         true,
		{memory: witness.Copied, tip: 1}:                 true,
		{memory: witness.Copied, tip: 1, relays: 1}:      true, // the other three may have witnessed more
		{memory: witness.Copied, tip: 1, relays: 2}:      false,
		{memory: witness.Copied, tip: 1, builders: 1}:    true,
		{memory: witness.Copied, tip: 1, builders: 2}:    false,
		{memory: witness.Intact, tip: 1}:                 false,
	} {
		if why := l.survey(); waits && !strings.Contains(why, "--renew") || !waits && why != "" {
			t.Errorf("%+v: it says %q", l, why)
		}
	}
}

// The relay that kept its disk may have been away while the others witnessed batch 2.
func TestEmptyBuildersGoByNoRelayThatMayHaveBeenAway(t *testing.T) {
	if why := (loss{memory: witness.Wiped, tip: 1, relays: 1}).survey(); !strings.Contains(why, "--renew") {
		t.Errorf("one relay of four has its disk, and it says %q", why)
	}
}

func TestGivingUpOnRelaysIsNoWordForALaunch(t *testing.T) {
	for _, away := range []bool{false, true} {
		for memory, waits := range map[witness.Memory]bool{witness.Wiped: true, witness.Launching: false} {
			c := newCourt(4, 4)
			c.wipe(c.relays...)
			for _, builder := range c.builders {
				n := c.start(builder, c.relays[2:]...)
				n.NoteForgetful(true)
				n.NoteMemory(memory)
			}
			c.setDown(away, c.relays[2:]...)
			c.tick(3 * roundTicks)
			if why := c.nodes[c.builders[0]].Unsurveyed(); waits != strings.Contains(why, "tidewater launch") || !waits && why != "" {
				t.Errorf("with the word: %v, and those relays away: %v; it says %q", !waits, away, why)
			}
		}
	}
}

func TestGivingUpOnRelaysIsNoWordForABackup(t *testing.T) {
	c := newCourt(4, 4)
	c.wipe(c.relays...)
	for _, builder := range c.builders {
		n := c.start(builder, c.relays[2:]...)
		n.NoteForgetful(true)
		n.NoteMemory(witness.Copied)
	}
	c.give(notice(1), c.all()...)
	c.setDown(true, c.relays[2:]...)
	c.tick(3 * roundTicks)
	if why := c.nodes[c.builders[0]].Unsurveyed(); !strings.Contains(why, "--renew") {
		t.Errorf("it says %q", why)
	}
}
