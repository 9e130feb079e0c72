package outbox

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A new segment links to the relay's replicated ones, so that no batch has it before them (set.Link).
//
// Invariant: a link names only a segment that the relay holds with all that it waits for, and that over a third of the builders have vouched for.
// So no item waits for a segment that is late in a backlog, or that is lost while the item is not.

// tieWithin is the age in ticks at which a segment counts as backlog. A backlog's segments
// don't link to each other, so each would need a link of its own, and there is no room for that.
const tieWithin = 6

// ties is what the relay's next segment links to, which is at most set.MaxLinks.
type ties []tie

type tie struct {
	tick    set.Tick
	until   item.Time // the segment's expiry
	implied item.Time // until then a later tie's segment waits for this one, so a link to that would do
	owed    item.Time // the latest expiry of this segment, and of those that lost their ties because it waits for them
}

// loss is for how long some segment would be alive with nothing to wait for it, if the tie went.
func (t tie) loss() item.Time { return t.owed - t.implied }

// add ties a replicated segment, in place of those that it waits for and outlives. If there is no room, the earlier tie goes whose loss is least.
func (ts *ties) add(s *set.Segment, cadence set.Cadence) {
	added := tie{tick: s.Name().Tick, until: s.Expiry(), owed: s.Expiry()}
	for _, link := range s.Links() {
		name, _ := link.Target(s.Name(), cadence)
		if i := ts.index(name.Tick); i >= 0 {
			t := &(*ts)[i]
			if t.implied = max(t.implied, added.until); t.until <= added.until {
				added.owed = max(added.owed, t.owed)
			}
		}
	}
	*ts = append(slices.DeleteFunc(*ts, func(t tie) bool { return t.until <= t.implied || t.tick == added.tick }), added)
	if len(*ts) > set.MaxLinks {
		ts.evict(slices.MinFunc((*ts)[:set.MaxLinks], func(a, b tie) int { return cmp.Compare(a.loss(), b.loss()) }))
	}
}

// evict passes a tie's work to the one that implies it. What it implied itself is then implied only for as long.
func (ts *ties) evict(gone tie) {
	*ts = slices.DeleteFunc(*ts, func(t tie) bool { return t == gone })
	for i := range *ts {
		switch t := &(*ts)[i]; {
		case t.tick > gone.tick && t.until == gone.implied:
			t.owed = max(t.owed, gone.owed)
		case t.tick < gone.tick && t.implied == gone.until:
			t.implied = gone.implied
		}
	}
}

func (ts ties) index(tick set.Tick) int {
	return slices.IndexFunc(ts, func(t tie) bool { return t.tick == tick })
}

// linking is what links are made from.
type linking struct {
	ties      ties
	followed  []set.Tick // the live segments that have or had a tie; records of the log share it, so it is never changed in place
	inherited []set.Tick // those that the recovered records follow, in order
}

// Replicated is for a segment that has got enough vouchers. Awaited says that a submission is about to get that as its first answer.
func (o *Outbox) Replicated(s *set.Segment, awaited bool) {
	g := o.cfg.Genesis
	if g.Ordered && g.BlockInterval() > 0 && s.Term() == o.cfg.Term && (awaited || o.mesh.Row()-s.Name().Tick <= tieWithin) && len(o.unfollowed(s)) == 0 {
		o.follow(s)
	}
}

// unfollowed lists what a segment waits for, and the relay does not follow. Only a segment of an earlier life has any.
func (o *Outbox) unfollowed(s *set.Segment) (ticks []set.Tick) {
	for _, link := range s.Links() {
		if name, until := link.Target(s.Name(), o.cfg.Genesis.Tick()); o.mesh.Time() < until && !o.Follows(name) {
			ticks = append(ticks, name.Tick)
		}
	}
	return ticks
}

func (o *Outbox) follow(s *set.Segment) {
	if l := &o.linking; !slices.Contains(l.followed, s.Name().Tick) {
		l.ties.add(s, o.cfg.Genesis.Tick())
		l.followed = append(slices.Clip(l.followed), s.Name().Tick)
	}
}

// forget is for a segment that is no longer live.
func (l *linking) forget(tick set.Tick) {
	l.ties = slices.DeleteFunc(l.ties, func(t tie) bool { return t.tick == tick })
	if i := slices.Index(l.followed, tick); i >= 0 {
		l.followed = slices.Concat(l.followed[:i], l.followed[i+1:])
	}
}

// Follows reports whether all that the relay logs from now on will be in no earlier batch than one of its replicated segments.
func (o *Outbox) Follows(name set.Name) bool {
	return slices.Contains(o.linking.followed, name.Tick) || o.mesh.Pool().Gone(name)
}

// Followed implements ingress.Outbox.
func (o *Outbox) Followed() []set.Tick { return o.linking.followed }

// inherit notes what some recovered records follow.
func (l *linking) inherit(items []core.Log) {
	for _, logged := range items {
		l.inherited = append(l.inherited, logged.Follows...)
	}
	slices.Sort(l.inherited)
	l.inherited = slices.Compact(l.inherited)
}

// followInherited takes those that the checkpoint or the peers have brought back by now. The rest matter until the recovered items are in segments.
// It passes over a segment that waits for one of the rest, which may be lost. Whatever else a segment links to was in a batch before the crash.
func (o *Outbox) followInherited() {
	inherited := func(tick set.Tick) bool { return slices.Contains(o.linking.inherited, tick) }
	for _, tick := range o.linking.inherited {
		if s := o.liveAt(tick); s != nil && !slices.ContainsFunc(o.unfollowed(s), inherited) {
			o.follow(s)
		}
	}
}

// disinherit is for when the recovered items are all in segments, and before the relay takes new ones. These follow only what
// builders have vouched for in this life, since an earlier life's vouchers and batches may be those of a chain that was given up.
func (o *Outbox) disinherit() {
	followed := o.linking.followed
	o.linking = linking{}
	for _, tick := range followed {
		if s := o.liveAt(tick); s != nil && o.owner.Replicated(s) {
			o.follow(s)
		}
	}
}

func (o *Outbox) liveAt(tick set.Tick) *set.Segment {
	return o.mesh.Live(set.Name{Tick: tick, Shard: o.seat.Shard, Origin: o.seat.Origin})
}

// links returns those of a new segment.
func (o *Outbox) links(tick set.Tick) (links []set.Link) {
	o.followInherited()
	for _, t := range o.linking.ties {
		if age := tick - t.tick; age > 0 && age <= set.MaxLinkTicks {
			links = append(links, set.NewLink(tick, t.tick, t.until, o.cfg.Genesis.Tick()))
		}
	}
	return links
}
