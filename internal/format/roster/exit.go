package roster

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off can't tell a halt from the chain going on without the builders that it hears. The exit queue
// lets it count on them all the same: one amendment announces that a builder's seat will change hands, and a later one makes the change.
//
// Invariant: a builder's seat that a batch does not show in the queue keeps its key, or stays vacant, for ExitDelay after that
// batch's date. No clock is involved but the chain's. Nothing shortens the wait: see journal/former-builders.md.

// ExitDelay is an item's longest life, after a halt that has outlasted every earlier item.
const ExitDelay = 2*item.MaxLifetime + 10*time.Second

// An exit is a seat's place in the queue.
type exit struct {
	since      set.Tick
	byBuilders bool
}

// exitsAfter returns the queue after the next amendment. A seat's holder can't take it out of a place that the builders gave it.
func (r *Roster) exitsAfter(a *Amendment) map[genesis.Node]exit {
	exits := make(map[genesis.Node]exit, len(r.exits))
	for n, e := range r.exits {
		exits[n] = exit{min(e.since, a.From), e.byBuilders} // the earlier block may have been falsely dated
	}
	for _, g := range a.Grants {
		switch e, queued := exits[g.Node]; {
		case g.Announced && !queued:
			exits[g.Node] = exit{a.From, g.ByBuilders}
		case g.Announced:
			exits[g.Node] = exit{e.since, e.byBuilders || g.ByBuilders}
		case g.ByBuilders || !e.byBuilders:
			delete(exits, g.Node)
		}
	}
	return exits
}

// queues reports whether a change goes through the exit queue. Filling a seat does too, since more builders may then be hostile.
func (r *Roster) queues(c Change) bool {
	return !r.g.NoExitQueue && !r.g.IsRelay(c.Node) && c.Member.MemberKey != r.Latest(c.Node).MemberKey
}

// announcements lists those that a request still needs.
func (r *Roster) announcements(q *Request, byBuilders bool) (grants []Grant) {
	for _, c := range q.Changes {
		if e, queued := r.exits[c.Node]; r.queues(c) && (!queued || byBuilders && !e.byBuilders) {
			grants = append(grants, Grant{Change: Change{Node: c.Node}, ByBuilders: byBuilders, Announced: true})
		}
	}
	return grants
}

// QueuedUntil is the earliest date of a block that may make some changes, going by those that are announced. It is 0 if none is.
func (r *Roster) QueuedUntil(changes []Change) (until item.Time) {
	for _, c := range changes {
		if r.queues(c) {
			until = max(until, r.ExitAt(c.Node))
		}
	}
	return until
}

// ExitAt is the date from which a seat in the queue may change hands, or 0 for any other seat.
func (r *Roster) ExitAt(n genesis.Node) item.Time {
	e, queued := r.exits[n]
	if !queued {
		return 0
	}
	return max(r.g.Tick().Start(e.since), item.Time(r.g.TimeMs)).Add(ExitDelay)
}

// Queued lists the seats in the queue, in order.
func (r *Roster) Queued() []genesis.Node { return slices.Sorted(maps.Keys(r.exits)) }

// Stays reports whether no builder's seat but those in the queue can change hands before a time, if this was the roster at an earlier date.
// If so, one in the queue can do so only from ExitAt: a later block moves that date back no further than it could announce any seat for.
func (r *Roster) Stays(asOf, until item.Time) bool {
	return r.g.Engine != "" || r.g.BlockInterval() == 0 || !r.g.NoExitQueue && until <= asOf.Add(ExitDelay)
}
