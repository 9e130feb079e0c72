package witness

import (
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// To a node that is cut off the chain seems to stand, as it does in a halt. Its clients must leave it in the first case, and would only add load by leaving in the second.
//
// Invariant: a node says that the builders decide nothing only while so many of them say so that the others are no quorum.

const (
	// haltAfter is how late a block may be before the chain is said to stand. The turns of two dead proposers take less.
	haltAfter set.Ticks = 10
	// presentTicks is how long a builder's word counts: one of its pledges may go missing.
	presentTicks = 2*repeatTicks + 2
)

// A presence is when a builder last showed that it runs.
type presence struct {
	life, clock uint64 // of its newest pledge, at a relay
	until       uint64 // in this node's ticks
}

// note counts a pledge only if it is later than one of the same life, so that no repeat of an old one does.
func (p *presence) note(life, clock, ticks uint64) {
	if life != p.life {
		p.life, p.clock = life, clock
	} else if clock > p.clock {
		p.clock, p.until = clock, ticks+presentTicks
	}
}

// Halt says for how long no batch has become final, and what the chain waits for; or returns nil if the chain goes on.
func (t *Tally) Halt() *core.Halt {
	tip, overdue := t.chain.Tip(), t.g.BlockInterval()+t.g.Tick().Of(haltAfter)
	undecided := t.clock.Steady()
	if tip != nil {
		undecided = t.clock.Time().Sub(tip.Head.Date())
	}
	if undecided > overdue {
		return t.undecided(undecided)
	}
	if why := t.NotFinal(); why != "" {
		return &core.Halt{ForMs: t.g.Tick().Of(set.Ticks(t.ticks - t.unwitnessed[0].tick)).Milliseconds(), WaitsFor: core.ForWitnesses, Detail: why}
	}
	return nil
}

func (t *Tally) undecided(length time.Duration) *core.Halt {
	all, quorum, absent := t.builders(), t.quorumOfBuilders(), []int{}
	for _, builder := range all {
		if !t.standsToo(builder) {
			absent = append(absent, builder-len(t.g.Relays))
		}
	}
	h := &core.Halt{ForMs: length.Milliseconds()}
	heard := fmt.Sprintf("this node hears %d of %d builders that have no later batch, and a batch takes %d", len(all)-len(absent), len(all), quorum)
	switch shown := absent[:min(len(absent), absentShown)]; {
	case len(absent) >= quorum:
		h.WaitsFor, h.Detail = core.ForContact, heard+"; it is cut off or behind, or the others are down"
	case len(all)-len(absent) < quorum:
		h.WaitsFor, h.Detail = core.ForBuilders, fmt.Sprintf("%s; bring back the others, among which are builders %v", heard, shown)
	default:
		h.WaitsFor, h.Detail = core.ForVotes, heard+"; their status says which of them do not vote, and why"
	}
	return h
}

// standsToo reports whether a builder has lately been heard, and has named no batch above this node's tip.
func (t *Tally) standsToo(builder genesis.Node) bool {
	tip := t.chain.Tip().Height()
	if t.g.IsRelay(t.self) {
		w := t.words.of(builder)
		return t.ticks < w.presence.until && w.newest.Height <= tip
	}
	l := t.links[builder]
	return builder == t.self || l != nil && t.ticks < l.presentUntil && l.tip <= tip
}
