package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/set"
)

// admit says why a relay that is ready can't take one more item, if it can't: it has
// nowhere to keep it, it could not prove it by the next tick, its earlier items are not
// arriving, or it has no credit. Credit comes last, so that only what this relay
// could have carried counts as its demand.
func (r *Relay) admit(from fair.Source) *core.Refusal {
	g := r.cfg.Genesis
	switch limit := g.ShardPoolLimit(); {
	case r.mesh.Pending() >= limit && r.ownItems+len(r.unfolded) >= g.PoolLimit()/len(g.Relays):
		// A relay keeps its equal share of the pool, whoever has filled the rest.
		return core.Refuse(core.CodePoolFull, "%d items are pending, and the limit is %d; try again after the next block", r.mesh.Pending(), limit)
	case !r.proverHasRoom(from):
		return core.Refuse(core.CodeProverBusy, "this relay could not prove the item in time, with %d ahead of it; try again, or try another", len(r.unfolded))
	case !r.window.limited || r.hasRoom(from, r.window.taken, int(r.window.limit)):
	case r.mesh.ShortOfCPU():
		return core.Refuse(core.CodeProverBusy, "this relay is short of CPU, and its proofs are late; try again, or try another")
	default:
		return core.Refuse(core.CodeRelayBusy, "this relay is short of bandwidth or CPU, and its items are arriving late; try again, or try another")
	}
	open := r.gate.Open(r.mesh.Steady())
	if open && r.shares.Admits(from, r.gate.Room(), r.gate.Depth()/2) {
		return nil
	}
	if open { // the gate has counted its own refusals
		r.gate.Refused()
	}
	r.shares.Note(from, false)
	if r.gate.Overloaded() {
		return core.Refuse(core.CodeOverRating, "the network is offered more than its %d items a second; this relay may take %.1f, and your address has had its share; try again", g.RatedItemsPerS, r.gate.Allowance())
	}
	return core.Refuse(core.CodeNoCredit, "this relay has credit for %.1f items a second until the others hear of its demand, and your address has had its share; try again, or try another", r.gate.Allowance())
}

// hasRoom reports whether a client may have one more of some places. The last quarter is
// kept from those above their share, so that a greedy one can't shut out the rest.
func (r *Relay) hasRoom(from fair.Source, used, places int) bool {
	admits := r.shares.Admits(from, places-used, places/4)
	if !admits {
		r.shares.Note(from, false)
	}
	return admits
}

func (r *Relay) perTick() float64 {
	return r.gate.Allowance() * r.cfg.Genesis.Tick().Length().Seconds()
}

const (
	// receiptWithin is how long a segment may take over the one link to the relay's own
	// builder. Any longer, and the other builders could not have it in time.
	receiptWithin set.Ticks = 2.5
	// sentKept is how many segments are remembered: more than can be late before the window has shut.
	sentKept = 16
)

// window is congestion control, as in TCP. The items that a relay takes in a tick are
// halved at each tick that shows a shortage, and grow back at each that doesn't.
type window struct {
	limited bool
	limit   float64
	taken   int     // in this tick
	usual   float64 // taken, in recent ticks
	sent    []sent  // oldest first
}

type sent struct {
	name set.Name
	at   time.Duration
}

func (w *window) tick(short bool) {
	w.usual += (float64(w.taken) - w.usual) / 4
	w.taken = 0
	// One bad tick halves this, and so refuses nothing: on shared machines there is always one somewhere.
	ample := 4*w.usual + 16
	switch {
	case short && w.limited:
		w.limit = min(w.limit, ample) / 2
	case short:
		w.limited, w.limit = true, ample/2
	default:
		w.limit += max(1, w.limit/4)
		w.limited = w.limited && w.limit < ample
	}
}

func (w *window) closed(name set.Name, at time.Duration) {
	w.sent = append(w.sent[max(0, len(w.sent)-sentKept+1):], sent{name, at})
}

// undelivered reports whether all of the relay's builders are behind with its column. With none
// in reach it can't tell a shortage from a partition, in which each side must go on accepting.
func (r *Relay) undelivered() bool {
	current := func(report mesh.Report) bool {
		return !slices.ContainsFunc(r.window.sent, func(s sent) bool {
			return s.name.Tick > report.Reached && s.at >= report.Since && r.mesh.Live(s.name) != nil &&
				r.mesh.Clock().At(s.at+r.cfg.Genesis.Tick().Of(receiptWithin)) < report.At
		})
	}
	reports := r.mesh.Reports()
	return len(reports) > 0 && !slices.ContainsFunc(reports, current)
}
