package relay

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder can put no item in a segment, and nor can a removed relay. They bequeath such items to members (package bequest), which salvage them.
//
// Invariant: a giver gains no more by that than a busy client could. The segments never become live, an heir's application
// is asked about each item, and each takes credit once. The givers share half of the relay's rate in an overload too, so that none loses their items.

// MaxBequests of former relays wait at one heir, beside one of each builder.
const MaxBequests = 4

// A salvaged item is in no log. So that a segment with one is not taken for a sign of damage after a restart, a checkpoint
// first says that the relay may salvage for salvageTicks. Half of them are left for the items to get into a segment.
const salvageTicks = 32

// declaredPart of its shard's rating is the most that an heir adds to demand. It is half of what an overload allows beyond the rating.
const declaredPart = 0.05

// estate is a relay's part in bequests, as an heir.
type estate struct {
	inherited     []*legacy
	heirlooms     map[item.ID]item.Time // the items that it has salvaged from those, with their expiries
	salvagesUntil set.Tick              // for the next checkpoint
	declarable    float64               // items that it may salvage now, as new demand
	portion       float64               // items that it may salvage now, whatever credit its clients have left
}

// A legacy is what is left to salvage of one seat's bequest.
type legacy struct {
	from     genesis.Node
	under    proof.Input
	until    set.Tick
	segments []*set.Segment
	salvaged int // of the first of those
	declined map[item.ID]bool
}

// Estate is what a relay whose term is over has to bequeath: its segments for which too few builders have vouched.
func (r *Relay) Estate() []bequest.Lot {
	if !r.mesh.TermIsOver() {
		return nil
	}
	own := bequest.Lot{Under: r.saved.Column.Input()}
	for s := range r.saved.Column.Set.Segments() {
		if safe := r.enoughVouchers(s) || r.mesh.Chain().Settling(s) != nil; !safe && s.Expiry() > r.mesh.Time() {
			own.Segments = append(own.Segments, s)
		}
	}
	return []bequest.Lot{own}
}

// MayInherit reports whether the relay would take a bequest from a seat now.
func (r *Relay) MayInherit(from genesis.Node) bool {
	g, relays := r.cfg.Genesis, 0
	for _, l := range r.inherited {
		if l.from == from {
			return false
		} else if g.IsRelay(l.from) {
			relays++
		}
	}
	return r.notReady() == "" && (!g.IsRelay(from) || g.Seat(from).Shard == r.seat.Shard && relays < MaxBequests)
}

// Inherit takes a bequest that bequest.Open has returned, but for some items, if it may. From a relay it takes only that seat's segments.
// It refuses a builder's while the mesh may yet bring one of them: if it has only yet to hear of a batch, the giver must not count on it.
func (r *Relay) Inherit(from genesis.Node, b bequest.Bequest, declined map[item.ID]bool) bool {
	g, segments := r.cfg.Genesis, b.Segments()
	refused := func(s *set.Segment) bool {
		if g.IsRelay(from) {
			return s.Name().Origin != g.Seat(from).Origin
		}
		return s.Name().Origin >= g.ShardSize(r.seat.Shard) || r.onItsWay(s)
	}
	if !r.MayInherit(from) || slices.ContainsFunc(segments, refused) {
		return false
	}
	segments = slices.DeleteFunc(segments, func(s *set.Segment) bool { return r.mesh.Chain().Firm(r.mesh.Chain().Settling(s)) })
	bequest.Fair(segments)
	if len(segments) > 0 {
		r.inherited = append(r.inherited, &legacy{from, b.Input, b.Until, segments, 0, declined})
	}
	return true
}

// onItsWay reports whether a segment is in a batch that awaits its witnesses, or can be expected in one: it is live here, or may yet be.
func (r *Relay) onItsWay(s *set.Segment) bool {
	if n := r.mesh.Chain().Settling(s); n != nil {
		return !r.mesh.Chain().Firm(n)
	}
	if r.mesh.Roster().Void(s) || r.mesh.Chain().Outrivalling(s) != nil {
		return false
	}
	live := r.mesh.Live(s.Name())
	return live != nil && live.Digest() == s.Digest() || r.mesh.Pool().Fresh(s.Name().Row())
}

// salvageInherited is for each tick. The givers take turns, a segment at a time.
func (r *Relay) salvageInherited() {
	maps.DeleteFunc(r.heirlooms, func(_ item.ID, expiry item.Time) bool { return expiry <= r.mesh.Time() })
	if len(r.inherited) == 0 || r.notReady() != "" || !r.mesh.Clock().Trusted() || r.mesh.InDoubt() {
		return
	}
	if r.salvagesUntil = r.mesh.Row() + salvageTicks; r.saved.Salvaging < r.mesh.Row()+salvageTicks/2 {
		return // until a checkpoint says so
	}
	r.portion = min(r.portion, 1) + r.ingress.Gate().Allowance()*r.cfg.Genesis.Tick().Length().Seconds()/2
	r.declarable = declaredPart * r.cfg.Genesis.RatedPerTick() / float64(r.cfg.Genesis.ShardCount())
	places := r.cfg.Genesis.SegmentCeiling() / 2
	for len(r.inherited) > 0 {
		l := r.inherited[0]
		lapsed := l.until != 0 && l.until <= r.mesh.Row() && l.salvaged == 0
		if !lapsed && !r.salvageNext(l, &places) {
			return
		}
		if r.inherited, l.segments, l.salvaged = slices.Delete(r.inherited, 0, 1), l.segments[1:], 0; !lapsed && len(l.segments) > 0 {
			r.inherited = append(r.inherited, l)
		}
	}
}

// salvagedUntil is the last tick in which the relay may have put items in a segment without logging them.
func (r *Relay) salvagedUntil() set.Tick {
	if r.recovering != nil {
		return r.recovering.Salvaging
	}
	return r.saved.Salvaging
}

// owesSalvaging reports whether the last checkpoint will soon stop the relay from salvaging.
func (r *Relay) owesSalvaging() bool { return r.saved.Salvaging < r.salvagesUntil-salvageTicks/4 }

// salvageNext goes on with a legacy's first segment while there is room, and reports whether it came to the end.
func (r *Relay) salvageNext(l *legacy, places *int) bool {
	if r.outbox.HalfFull() {
		return false
	}
	s, horizon := l.segments[0], r.cfg.Genesis.Tick().Horizon(r.mesh.Row())
	r.salvage(s, l.under, func(position int, id item.ID, body item.Body) bool {
		if position != l.salvaged {
			return false
		}
		story, _ := r.status.Story(id)
		wanted := r.mesh.Time() < body.Expiry() && body.Expiry() <= horizon && !l.declined[id] &&
			r.heirlooms[id] == 0 && story.State != core.StateCovered && story.State != core.StateIncluded
		if wanted && (*places == 0 || !r.takeCreditToSalvage()) {
			return false
		}
		if l.salvaged++; wanted {
			r.heirlooms[id], *places = body.Expiry(), *places-1
		}
		return wanted
	})
	return l.salvaged == s.Len()
}

// takeCreditToSalvage first takes credit as a client would, while none is short of it. That raises the relay's rate, and its givers' portion with it.
// The portion counts as no demand: those items were accepted within the rating once, and to count them all again would look like an overload.
func (r *Relay) takeCreditToSalvage() bool {
	switch {
	case r.declarable >= 1 && !r.ingress.Crowded() && r.ingress.Gate().Room(r.mesh.Steady()) > r.ingress.Gate().Depth()/2 && !r.ingress.Gate().Overloaded():
		r.declarable--
		r.ingress.Gate().Offered()
	case r.portion >= 1:
		r.portion--
	default:
		return false
	}
	r.ingress.Gate().Take()
	return true
}
