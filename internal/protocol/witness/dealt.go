package witness

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
)

// Pledges keep a batch from being replaced, and only its pieces keep it from being lost. So a builder's count of
// pledges waits until it has dealt the batch, or so many others take it as witnessed that an honest one has.

// NoteDealt takes the height up to which a builder's relays can rebuild its batches. One that never says does not wait for that.
func (t *Tally) NoteDealt(height uint64) { t.dealt = height }

// rebuildable is the height that some honest builder has dealt. Where so few builders have relays that
// the faulty among them could keep that from ever being known, it goes by as many as must be left.
func (t *Tally) rebuildable() uint64 {
	if t.latest.dealers == 0 {
		return t.chain.Tip().Height()
	}
	faulty := t.oneIsHonest() - 1
	return max(t.dealt, t.recalled, t.byOtherBuilders(min(t.oneIsHonest(), max(1, t.latest.dealers-faulty))))
}

// dealers counts the builders that have a relay to deal to.
func (t *Tally) dealers(seated func(genesis.Node) bool) int {
	have := map[genesis.Node]bool{}
	for relay := range t.g.Relays {
		for _, dealer := range overlay.Dealers(t.g, relay) {
			if seated(relay) && seated(dealer) {
				have[dealer] = true
			}
		}
	}
	return len(have)
}
