package builder

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// Each feed is an input, so a builder whose host takes half of its time is late with the items of all its feeds. It asks some of
// them to leave, and stops exporting a feed's segments once the feed says that it has moved. The feed stays linked, and comes back when it is no longer asked.
//
// Invariant: a builder goes by the time of its own folds. It asks three quarters of its feeds at most, and none more unless most builders have room.
const (
	// The export's load is about a fifth of a tick on a machine with just the cores to align. Feeds are asked to leave
	// above heavyLoad, and come back below lightLoad. Below roomyLoad, there is room for other builders'.
	heavyLoad, roomyLoad, lightLoad set.Ticks = 0.34, 0.3, 0.26
	// At heavyLoad, leaveAtOnce feeds are asked in a tick, and more in proportion to the load. One comes back in a tick.
	leaveAtOnce = 4
)

// balance is for each tick.
func (b *Builder) balance() {
	s := &b.schedule
	s.leavers = slices.DeleteFunc(s.leavers, func(p *peers.Peer) bool { return p.Link == nil })
	switch load := b.exporter.Load(); {
	case load < lightLoad && b.relief.shed == 0:
		s.leavers = s.leavers[:max(0, len(s.leavers)-1)]
	case load > heavyLoad && s.aligned && 2*len(b.builders(isRoomy)) >= b.mesh.Roster().Builders():
		own := slices.DeleteFunc(slices.Clone(b.mesh.Peers().Linked()), func(p *peers.Peer) bool { return !p.IsRelay() || p.Rank.Detour > 0 })
		room := min(int(leaveAtOnce*load/heavyLoad), max(0, len(own)*3/4-len(s.leavers)))
		staying := slices.DeleteFunc(own, s.leaves)
		slices.SortStableFunc(staying, func(p, q *peers.Peer) int { return cmp.Compare(oneWay(q), oneWay(p)) }) // the next builder is likely to be nearer to those
		s.leavers = append(s.leavers, staying[:room]...)
	}
}

func (b *Builder) roomy() bool {
	return b.schedule.aligned && b.exporting() && b.relief.shed == 0 && len(b.schedule.leavers) == 0 && b.exporter.Load() < roomyLoad
}

func isRoomy(p *peers.Peer) bool { return p.Live() && p.Beat.Roomy }

// leaves reports whether a peer is being asked to.
func (s *schedule) leaves(p *peers.Peer) bool { return slices.Contains(s.leavers, p) }

// left reports whether a linked feed has been asked to leave, and has.
func (s *schedule) left(feed *peers.Peer) bool {
	return feed.Beat != nil && feed.Beat.Moved && s.leaves(feed)
}

// movedIn reports whether a linked feed has left a nearer builder for this one.
func movedIn(feed *peers.Peer) bool {
	return feed.Beat != nil && feed.Beat.Moved && feed.Rank.Detour > 0
}
