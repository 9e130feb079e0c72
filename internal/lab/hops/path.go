package hops

import (
	"cmp"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// A path is the way of one item to one builder.
type path struct {
	segment   int
	intended  record.Time
	spent     [phases]record.Time
	nodes     [actors]int // the client's is its relay
	machines  [actors]*machine
	overtaken bool // by the mesh
}

func (p *path) wait() record.Time { return p.began(phases) - p.intended }

// began is when a phase did.
func (p *path) began(of phase) record.Time {
	at := p.intended
	for _, d := range p.spent[:of] {
		at += d
	}
	return at
}

func (r *run) cast(p *path, a actor, id int) { p.nodes[a], p.machines[a] = id, r.nodes[id].machine }

// walk visits each pair of a segment whose whole path was traced, builder by builder for each item in turn. It calls done after each item.
func (r *run) walk(s int, visit func(*path), done func()) {
	relays, seg := r.plan.Network.Relays, &r.segments[s]
	rests, covered := make([]path, len(r.nodes)-relays), make([]record.Time, len(r.nodes)-relays)
	for b := range rests {
		covered[b] = r.toBuilder(&rests[b], s, relays+b)
	}
	for _, item := range seg.fold.Items {
		var start path
		if !r.toClosing(&start, seg, item) {
			continue
		}
		for b := range rests {
			p, n, seen := &rests[b], &r.nodes[relays+b], record.Never
			for _, c := range n.coverage {
				seen = min(seen, c.Time(item))
			}
			if covered[b] != record.Never && seen != record.Never {
				copy(p.spent[:relayFold], start.spent[:])
				p.intended, p.machines[client], p.spent[stream] = start.intended, start.machines[client], seen-n.machine.ahead-covered[b]
				visit(p)
			}
		}
		done()
	}
}

// toClosing fills in the phases before the relay's fold, and reports whether it could.
func (r *run) toClosing(p *path, seg *segment, item int32) bool {
	if !r.planned(item) {
		return false
	}
	u, n := &r.uploads[item], &r.nodes[seg.relay]
	synced, ok := n.stamps[stamp{point: record.Synced, mark: u.mark}]
	check := n.tasks[task{u.mark, false}]
	if u.client == nil || u.relay != seg.relay || !ok || check == nil || synced > seg.fold.Asked {
		return false
	}
	p.intended, p.machines[client] = u.intended, u.client
	c := cursor{u.intended, p.spent[:]}
	c.until(clientLate, u.sent)
	p.spent[uploading], c.at = u.submitted-c.at, u.submitted // between two clocks, so it may be below 0
	if check.Taken <= u.logging {
		c.task(itemCheck, check)
	}
	c.until(admission, min(u.logging, synced))
	c.until(syncing, synced)
	c.until(closing, min(c.at+r.tick, seg.fold.Asked-seg.late))
	c.until(closingLate, seg.fold.Asked)
	return true
}

// toBuilder fills in the phases from the relay's fold until a builder covered a segment, and returns that time. It returns Never if it can't.
//
// A segment that came by the mesh did so because the direct way was slow. So the path follows the direct way, as far as that had come by then.
func (r *run) toBuilder(p *path, s, id int) record.Time {
	seg, last := &r.segments[s], r.nodes[id].covers[s]
	if last == nil {
		return record.Never
	}
	first := id
	if last.via != nil && r.plan.IsBuilder(last.via.from) {
		first = last.via.from
	}
	if c := r.nodes[first].covers[s]; c != nil && c.via != nil && seg.feed != nil && c.via.from == seg.home { // that builder forwarded it
		first = seg.home
	}
	if r.nodes[first].covers[s] == nil {
		return record.Never
	}
	feed := r.direct(&r.nodes[first], s)
	if p.overtaken = feed == nil; p.overtaken && seg.feed != nil {
		first, feed = seg.home, seg.feed
	}
	p.segment, p.nodes[client] = s, seg.relay
	r.cast(p, relay, seg.relay)
	r.cast(p, firstBuilder, first)
	r.cast(p, farBuilder, id)

	c := cursor{seg.fold.Asked, p.spent[:]}
	c.task(relayFold, seg.fold)
	if home := &r.nodes[first]; feed != nil && home.covers[s] != nil {
		if feed.mark == seg.fold.Mark {
			c.until(relayFold+forLoop, feed.queued)
		}
		c.until(laterProof, feed.queued)
		c.cross(feedLink, feed, home.covers[s].at)
		if first != id && home.firstExport[s] != nil {
			r.toFarBuilder(&c, s, first, id)
		}
	}
	c.until(anotherWay, last.at)
	c.rewind(last.at)
	return last.at
}

// toFarBuilder goes on from a segment's covering at the builder that exported it.
func (r *run) toFarBuilder(c *cursor, s, first, id int) {
	home, last := &r.nodes[first], r.nodes[id].covers[s]
	e, x := home.firstExport[s], last.via
	c.export(e, cmp.Or(home.rowExports[r.segments[s].fold.Own.Row()], e))
	if x == nil || x.from != first {
		x = r.nodes[id].crossings[e.mark]
	}
	if x == nil || home.exports[x.mark] == nil { // this builder was not sent that export
		c.until(laterExport, last.at)
		return
	}
	c.until(laterExport, home.exports[x.mark].at)
	c.until(exportTurn, x.queued)
	c.cross(exportLink, x, last.at)
}

// rewind takes back the time after t, from the last phases.
func (c *cursor) rewind(t record.Time) {
	for p := phases - 1; p >= relayFold && c.at > t; p-- {
		back := min(max(0, c.spent[p]), c.at-t)
		c.spent[p], c.at = c.spent[p]-back, c.at-back
	}
	c.spent[anotherWay] += t - c.at // below 0 only if the clocks are off
}

func (c *cursor) cross(first phase, x *crossing, covered record.Time) {
	for part, d := range x.spent {
		c.spent[first+phase(part)] += d
		c.at += d
	}
	c.until(first+covering, covered)
}
