package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

const (
	// maxHeld bounds the proofs that wait for room, at 32 MB. The busiest relay of the target gets 200 while one may wait.
	maxHeld = wire.MaxAsked
	// shortageOver is how long a relay must go without refusing before a want of room is taken for a new one. In
	// one that lasts, the window grows until the receipts show it, and shrinks until they stop showing it.
	shortageOver = 2 * receiptWithin
)

// lobby is the checked items that the relay has no room for yet.
//
// Invariant: an item is refused for want of room only if it has waited for all of its time, or waiting is
// known to be in vain: an overload leaves it no hope, the lobby is full, or the shortage has
// outlasted any stall. So a stall or a leap costs a wait, and a lasting shortage leaves no standing queue.
type lobby struct {
	held       []*request    // oldest first
	shortUntil time.Duration // the shortage is a lasting one
}

// obstacle says what keeps the relay from taking one more item now, or returns "". It is not ready, it has nowhere
// to keep the item, it could not prove it by the next tick or sync it in time, its earlier items are not arriving, or it has no credit.
func (r *Relay) obstacle(from fair.Source) core.Code {
	g := r.cfg.Genesis
	switch {
	case r.notReady() != "":
		return core.CodeNotReady
	case r.mesh.Pending() >= g.ShardPoolLimit() && r.ownItems+len(r.unfolded) >= int(r.gate.Part()*float64(g.PoolLimit())):
		return core.CodePoolFull // a relay keeps as much of the pool as it has of the rating, whoever has filled the rest
	case !r.proverHasRoom(from) || r.mesh.FoldOverdue():
		return core.CodeProverBusy
	case r.logPace.behind(r.mesh.Steady()):
		return core.CodeDisk
	case r.window.cause != "" && !r.hasRoom(from, r.window.taken, int(r.window.limit)):
		return r.window.cause
	}
	switch {
	case r.shares.Admits(from, r.gate.Room(r.mesh.Steady()), r.gate.Depth()/2):
		return ""
	case r.gate.Overloaded():
		return core.CodeOverRating
	}
	return core.CodeNoCredit
}

// hasRoom reports whether a client may have one more of some places. The last quarter is
// kept from those above their share, so that a greedy one can't shut out the rest.
func (r *Relay) hasRoom(from fair.Source, used, places int) bool {
	return r.shares.Admits(from, places-used, places/4)
}

// mayWait reports whether an obstacle is worth waiting out. In a shortage that lasts, only
// as many wait as are taken in half a tick: that evens out chance, and makes nobody late.
func (r *Relay) mayWait(from fair.Source, obstacle core.Code) bool {
	places := maxHeld
	switch lasting := r.mesh.Steady() < r.shortUntil || r.window.short > shortageOver; {
	case obstacle == core.CodeNotReady, obstacle == core.CodeDisk: // a slow disk needs all of an item's time
		return false
	case obstacle == core.CodeOverRating:
		return !r.gate.Hopeless(len(r.held)) && r.hasRoom(from, len(r.held), places)
	case obstacle == core.CodeNoCredit:
	case lasting && !(obstacle == r.window.cause && r.window.reopening()):
		places = min(places, int(r.window.usual/2))
	}
	return r.hasRoom(from, len(r.held), places)
}

func ofCredit(c core.Code) bool { return c == core.CodeNoCredit || c == core.CodeOverRating }

// admit takes an item whose proof is good, holds it, or refuses it. Its demand counts
// now, or a lobby that empties would look like a surge.
func (r *Relay) admit(q *request) {
	if q.Objection != nil {
		r.object(q)
		return
	}
	if q.repeat { // so its proof is unchecked
		r.answer(q, core.Refuse(core.CodeNotReady, "this relay had the item, and has just lost it; send it again"))
		return
	}
	obstacle := r.obstacle(q.Source)
	if obstacle != "" && (r.mesh.Steady() >= q.waitEnds || !r.mayWait(q.Source, obstacle)) {
		r.answer(q, r.turnAway(q.Source, obstacle))
		return
	}
	if r.gate.Offered(); obstacle == "" {
		r.take(q)
	} else {
		q.obstacle, q.deadline, r.held = obstacle, q.waitEnds, append(r.held, q)
	}
}

// release takes the held items that there is room for now. Those that an overload leaves no hope are refused, so that its room goes to newcomers.
func (r *Relay) release() {
	if len(r.held) == 0 {
		return
	}
	blocked := map[fair.Source]core.Code{} // what has stopped one item stops the rest from its address
	ahead := 0
	for _, q := range r.inTurn() {
		if q.answered {
			continue
		}
		if q.obstacle = blocked[q.Source]; q.obstacle == "" {
			q.obstacle = r.obstacle(q.Source)
		}
		switch {
		case q.obstacle == "":
			r.take(q)
		case q.obstacle == core.CodeOverRating && r.gate.Hopeless(ahead):
			r.answer(q, r.refuse(q.Source, q.obstacle))
		default:
			blocked[q.Source], ahead = q.obstacle, ahead+1
		}
	}
}

// inTurn lists the held items, the oldest first. But if an overload is on or recent, and they are more than
// the credit can take before their time is up, they may be a crest, of which the oldest are better refused than accepted late.
func (r *Relay) inTurn() []*request {
	held := slices.Clone(r.held)
	if (r.gate.Wary() || r.gate.Overloaded()) && float64(len(held)) > r.gate.Allowance()*AnswerWithin.Seconds() {
		slices.Reverse(held)
	}
	return held
}

func (r *Relay) leaveLobby(q *request) {
	q.obstacle, r.held = "", slices.DeleteFunc(r.held, func(other *request) bool { return other == q })
}

// turnAway refuses an item that has not waited.
func (r *Relay) turnAway(from fair.Source, obstacle core.Code) *core.Refusal {
	if ofCredit(obstacle) || obstacle == core.CodeProverBusy { // or provers that can do just over the rating would hide any overload
		r.gate.Offered()
	}
	return r.refuse(from, obstacle)
}

// refuse gives up on an item.
func (r *Relay) refuse(from fair.Source, obstacle core.Code) *core.Refusal {
	if !ofCredit(obstacle) && obstacle != core.CodeNotReady {
		r.shortUntil = r.mesh.Steady() + r.cfg.Genesis.Tick().Of(shortageOver)
	}
	if obstacle != core.CodeNotReady {
		r.shares.Note(from, false)
	}
	const elsewhere = "; try again, or try another"
	switch g := r.cfg.Genesis; obstacle {
	case core.CodeNotReady:
		r.gate.Away()
		return core.Refuse(obstacle, "this relay is not ready: %s"+elsewhere, r.notReady())
	case core.CodePoolFull:
		return core.Refuse(obstacle, "%d items are pending, and the limit is %d; try again after the next block", r.mesh.Pending(), g.ShardPoolLimit())
	case core.CodeProverBusy:
		return core.Refuse(obstacle, "this relay is short of CPU, and could not prove the item in time, with %d ahead of it"+elsewhere, len(r.unfolded))
	case core.CodeDisk:
		return core.Refuse(obstacle, "this relay's disk is slow, and could not sync the item in time, with %d ahead of it"+elsewhere, len(r.logging))
	case core.CodeRelayBusy:
		return core.Refuse(obstacle, "this relay's items are reaching its builders late"+elsewhere)
	case core.CodeOverRating:
		return core.Refuse(obstacle, "the network is offered more than its %d items a second; this relay may take %.1f, and your address has had its share; try again", g.RatedItemsPerS, r.gate.Allowance())
	}
	return core.Refuse(obstacle, "this relay has credit for %.1f items a second until the others hear of its demand, and your address has had its share"+elsewhere, r.gate.Allowance())
}

func (r *Relay) perTick() float64 {
	return r.gate.Allowance() * r.cfg.Genesis.Tick().Length().Seconds()
}
