package relay

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/keep"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay's keepers may be removed with it, or be builders, which salvage nothing. So it and they bequeath
// its segments to members (package keep), and any one of them is enough. The heirs salvage the items.
//
// Invariant: nobody gains anything by that over a stranger. The segments never become live, an heir's
// application is asked about each item, and each takes once the room that clients and kept segments leave.

// MaxBequests of former relays wait at one heir, and as many of builders.
const MaxBequests = 4

// estate is a relay's part in bequests, as an heir.
type estate struct {
	inherited []*legacy
	heirlooms map[item.ID]item.Time // the items that it has salvaged from those, with their expiries
}

// A legacy is what is left to salvage of one seat's bequest.
type legacy struct {
	from     genesis.Node
	under    proof.Input
	segments []*set.Segment
	salvaged int // of the first of those
	declined map[item.ID]bool
}

// Estate is what a relay whose term is over has to bequeath: its segments that no member is known to keep, then its copies of other former keys',
// and last those of keys that have seats, which may be down. Those are in lots of their own, since an heir refuses them while they are on their way.
func (r *Relay) Estate() []keep.Lot {
	if !r.termIsOver() {
		return nil
	}
	own := keep.Lot{Under: r.saved.Column.Input()}
	for s := range r.saved.Column.Set.Segments() {
		if safe := len(r.receipts[wire.VersionOf(s)]) > 0 || r.mesh.Follower().Settling(s) != nil; !safe && s.Expiry() > r.mesh.Time() {
			own.Segments = append(own.Segments, s)
		}
	}
	seated := func(s *set.Segment) bool { return !r.mesh.Roster().Former(s) && r.mesh.Needed(s) }
	return slices.Concat([]keep.Lot{own}, r.mesh.Keeper().Lots(r.mesh.Orphaned), r.mesh.Keeper().Lots(seated))
}

// MayInherit reports whether the relay would take a bequest from a seat now.
func (r *Relay) MayInherit(from genesis.Node) bool {
	g, waiting := r.cfg.Genesis, 0
	for _, l := range r.inherited {
		if l.from == from {
			return false
		} else if g.IsRelay(l.from) == g.IsRelay(from) {
			waiting++
		}
	}
	return r.notReady() == "" && waiting < MaxBequests && (!g.IsRelay(from) || g.Seat(from).Shard == r.seat.Shard)
}

// Inherit takes a bequest that keep.OpenBequest has returned, but for some items, if it may. It takes a segment of another seat's
// present key only from a relay, and only if the mesh has not brought it. If it has only yet to hear of that key's end, the giver must not count on it.
func (r *Relay) Inherit(from genesis.Node, b keep.Bequest, declined map[item.ID]bool) bool {
	g, segments := r.cfg.Genesis, b.Segments()
	refused := func(s *set.Segment) bool {
		switch origin := s.Name().Origin; {
		case origin >= g.ShardSize(r.seat.Shard):
			return true
		case g.IsRelay(from) && origin == g.Seat(from).Origin, r.mesh.Roster().Former(s):
			return false
		}
		return !g.IsRelay(from) || r.onItsWay(s)
	}
	if !r.MayInherit(from) || slices.ContainsFunc(segments, refused) {
		return false
	}
	done := func(s *set.Segment) bool { // it is carried, salvaged or included already
		return r.mesh.Keeper().Keeps(s) || r.mesh.Tally().Firm(r.mesh.Follower().Settling(s))
	}
	if segments = slices.DeleteFunc(segments, done); len(segments) > 0 {
		r.inherited = append(r.inherited, &legacy{from, b.Input, segments, 0, declined})
	}
	return true
}

// onItsWay reports whether a segment is live here, may yet be, or is in a batch that awaits its witnesses.
func (r *Relay) onItsWay(s *set.Segment) bool {
	if n := r.mesh.Follower().Settling(s); n != nil {
		return !r.mesh.Tally().Firm(n)
	}
	live := r.mesh.Live(s.Name())
	return live != nil && live.Digest() == s.Digest() || r.mesh.Pool().Fresh(s.Name().Row())
}

// salvageInherited takes the bequests in turn, with what salvageKept has left of a tick's places.
func (r *Relay) salvageInherited(places *int) {
	horizon := r.cfg.Genesis.Tick().Horizon(r.mesh.Row())
	maps.DeleteFunc(r.heirlooms, func(_ item.ID, expiry item.Time) bool { return expiry <= r.mesh.Time() })
	for range len(r.inherited) {
		l := r.inherited[0]
		passes := func(id item.ID, body item.Body) bool {
			story, _ := r.stories.tell(id)
			if l.declined[id] || body.Expiry() > horizon || r.heirlooms[id] != 0 || story.State == core.StateCovered || story.State == core.StateIncluded {
				return true
			}
			r.heirlooms[id] = body.Expiry()
			return false
		}
		for len(l.segments) > 0 && r.salvageSpare(l.segments[0], l.under, &l.salvaged, places, passes) {
			l.segments, l.salvaged = l.segments[1:], 0
		}
		if r.inherited = slices.Delete(r.inherited, 0, 1); len(l.segments) > 0 {
			r.inherited = append(r.inherited, l)
			return
		}
	}
}
