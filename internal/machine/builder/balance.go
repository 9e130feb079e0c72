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
// Invariant: a builder goes by the time of its own folds and queues. It keeps keptFeeds, and asks no more unless most builders have room.
const (
	// The export's load is about a fifth of a tick on a machine with just the cores to align. Feeds are asked to leave
	// above heavyLoad, and come back below lightLoad. Below roomyLoad, there is room for other builders'.
	heavyLoad, roomyLoad, lightLoad set.Ticks = 0.34, 0.3, 0.26
	// A builder is robbed from when its folds take robbedAt times their price, until they take under soundAt. Its loop and its
	// links then stall too, however few its feeds, and it needs what time it has for the others' exports. So nearly all must leave.
	robbedAt, soundAt = 1.9, 1.5
	// In a tick, so many feeds are asked under a heavy load, and so many by a robbed builder. One comes back.
	leaveAtOnce, fleeAtOnce = 4, 16
	// keptFeeds go on showing how long the folds take.
	keptFeeds = 4
)

// balance is for each tick.
func (b *Builder) balance() {
	s, table := &b.schedule, b.mesh.Peers()
	s.leavers = slices.DeleteFunc(s.leavers, func(p *peers.Peer) bool { return p.Link == nil })
	load, stretch := b.exporter.Load()
	table.Robbed = b.relief.shed > 0 || stretch > robbedAt || table.Robbed && stretch > soundAt
	switch {
	case b.settling():
		s.leavers = append(s.leavers, b.staying()...)
	case table.Robbed:
		b.askToLeave(fleeAtOnce)
	case load > heavyLoad:
		b.askToLeave(leaveAtOnce)
	case load < lightLoad && s.settledAt > 0 && len(s.leavers) > returnAtOnce:
		s.leavers = s.leavers[:len(s.leavers)-returnAtOnce]
	case load < lightLoad:
		s.settledAt = 0
		s.leavers = s.leavers[:max(0, len(s.leavers)-1)]
	}
}

// askToLeave asks up to so many more feeds. The farthest go first, since their next builders are likely to be nearer.
func (b *Builder) askToLeave(feeds int) {
	s := &b.schedule
	if !s.aligned || !b.relief.othersHaveRoom() {
		return
	}
	staying := b.staying()
	slices.SortStableFunc(staying, func(p, q *peers.Peer) int { return cmp.Compare(oneWay(q), oneWay(p)) })
	s.leavers = append(s.leavers, staying[:min(feeds, max(0, len(staying)-keptFeeds))]...)
}

// staying lists the feeds that the layout gives this builder, and that it has not asked to leave.
func (b *Builder) staying() []*peers.Peer {
	return slices.DeleteFunc(slices.Clone(b.mesh.Peers().Linked()), func(p *peers.Peer) bool { return !p.IsRelay() || p.Rank.Detour > 0 || b.schedule.leaves(p) })
}

func (b *Builder) roomy() bool {
	load, _ := b.exporter.Load()
	return b.schedule.aligned && b.exporting() && !b.mesh.Peers().Robbed && len(b.schedule.leavers) == 0 && load < roomyLoad
}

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
