package hops

import "github.com/tidewater-chain/tidewater/internal/lab/record"

// A path is the way of one item to one builder.
type path struct {
	intended record.Time
	spent    [phases]record.Time
	nodes    [actors]int      // the client's is its relay
	machines [actors]*machine // nil for one that had no part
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
func (r *run) toBuilder(p *path, s, id int) record.Time {
	seg, last := &r.segments[s], r.nodes[id].covers[s]
	if last == nil {
		return record.Never
	}
	first := id
	if last.via != nil && r.plan.IsBuilder(last.via.from) {
		first = last.via.from
	}
	home := &r.nodes[first]
	if home.covers[s] == nil || first != id && (home.firstExport[s] == nil || home.exports[last.via.mark] == nil) {
		return record.Never
	}
	p.nodes[client] = seg.relay
	r.cast(p, relay, seg.relay)
	r.cast(p, firstBuilder, first)
	r.cast(p, farBuilder, id)

	c := cursor{seg.fold.Asked, p.spent[:]}
	c.task(relayFold, seg.fold)
	via := r.direct(home, s)
	if via == nil {
		c.until(anotherWay, home.covers[s].at)
	} else {
		if via.mark == seg.fold.Mark {
			c.until(relayFold+forLoop, via.queued)
		}
		c.until(laterProof, via.queued)
		c.cross(feedLink, via, home.covers[s].at)
	}
	if first != id {
		aim := home.firstExport[s]
		if via != nil {
			aim = home.rowExports[seg.fold.Own.Row()]
		}
		c.export(home.firstExport[s], aim)
		c.until(laterExport, home.exports[last.via.mark].at)
		c.until(exportTurn, last.via.queued)
		c.cross(exportLink, last.via, last.at)
	}
	return c.at
}

func (c *cursor) cross(first phase, x *crossing, covered record.Time) {
	for part, d := range x.spent {
		c.spent[first+phase(part)] += d
		c.at += d
	}
	c.until(first+covering, covered)
}
