package status

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// An item may be a copy of one that another relay has got included. The notice that settles the copy says so, but only once a further batch is witnessed.
//
// Invariant: a relay takes no item as pending whose tag it has in a witnessed notice. It has no tags of other
// shards, and a notice may come after the copy. So while no batch is witnessed, it has builders look for its pending items.

// copies is where the relay has got to in that.
type copies struct {
	height   uint64        // the newest that is witnessed
	since    time.Duration // when it became so
	unlooked []*story      // what is left of this pass
}

// Copies implements boundary.Standings.
func (t *Tracker) Copies(ids []item.ID, bodies []item.Body) func() map[item.ID]bool {
	firm, soonest := t.tally.Witnessed(), bodies[0].Expiry()
	for _, body := range bodies {
		soonest = min(soonest, body.Expiry())
	}
	notices := t.follower.Reaching(soonest, firm.Height())
	return func() map[item.ID]bool { return tagged(notices, ids) }
}

// Copied implements boundary.Standings. A tag can be forged, so the story is undecided until a search has told. Its client need not wait for that.
func (t *Tracker) Copied(id item.ID) { t.doubt(id, true) }

// lookForCopies is for each tick. A pass takes a story again whenever its wait has doubled, since one builder answers, and may be behind or hostile.
func (t *Tracker) lookForCopies() {
	c, firm := &t.copies, t.tally.Witnessed()
	if firm.Height() != c.height {
		*c = copies{height: firm.Height(), since: t.mempool.Steady()}
	}
	if firm == nil || t.mempool.Steady()-c.since < t.interval+t.cadence.Of(rumourTicks) {
		return
	}
	if len(c.unlooked) == 0 && t.follower.Ticks()%passTicks == 0 {
		for _, s := range t.stories.open {
			if !s.pending() || s.inherited || s.Expiry > firm.Head.LastExpiry {
				continue
			}
			if s.passes++; bits.OnesCount16(s.passes) == 1 {
				c.unlooked = append(c.unlooked, s)
			}
		}
	}
	doubts := make([]follower.Doubt, min(len(c.unlooked), chain.MaxInquiry))
	for i := range doubts {
		doubts[i] = follower.Doubt{ID: c.unlooked[i].ID, Expiry: c.unlooked[i].Expiry}
	}
	if len(doubts) > 0 && t.follower.Asker().Glance(doubts) {
		c.unlooked = slices.Delete(c.unlooked, 0, len(doubts))
	}
}

// passTicks is the least time between two passes.
const passTicks = 4
