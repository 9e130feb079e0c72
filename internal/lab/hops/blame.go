package hops

import (
	"sort"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// A blame counts the slow pairs that lost the most time by one phase.
type blame struct {
	pairs, lost int64 // lost is beyond the phase's usual time, in milliseconds
	// Of those pairs: how many missed their slots, how many waited for another feed that the phase held up, and how many came by the mesh in the end.
	missed, passedOn, overtaken int64
	// And in how many the phase's node was collecting garbage, or its machine was robbed.
	collecting, robbed int64
}

func (b *blame) merge(o blame) {
	*b = blame{
		b.pairs + o.pairs, b.lost + o.lost, b.missed + o.missed, b.passedOn + o.passedOn, b.overtaken + o.overtaken,
		b.collecting + o.collecting, b.robbed + o.robbed,
	}
}

// blame finds the phase of a slow pair that was furthest beyond its usual time, and the path that the phase is on.
//
// A missed slot, or a wait for other feeds, is the price of a proof that landed late. So the blame goes to the phase
// that made that proof late, if any was late by a twentieth of a tick.
func (t *tally) blame(p *path) (culprit phase, on *path, _ blame) {
	culprit, on = t.worst(p, 0, phases), p
	if culprit == missedSlot || culprit == otherFeeds {
		feed := p
		if culprit == otherFeeds {
			feed = t.lastToLand(p)
		}
		if late := t.worst(feed, closingLate, missedSlot); t.excess(feed, late) >= t.tick/20 {
			culprit, on = late, feed
		}
	}
	from, who := on.began(culprit), described[culprit].actor
	until := from + on.spent[culprit]
	return culprit, on, blame{
		pairs: 1, lost: int64(t.excess(on, culprit)),
		missed: count(p.spent[missedSlot] > 0), passedOn: count(on.segment != p.segment), overtaken: count(p.overtaken),
		collecting: count(t.nodes[on.nodes[who]].collected(from, until)), robbed: count(on.machines[who].robbed(from, until)),
	}
}

func (t *tally) excess(p *path, of phase) record.Time { return p.spent[of] - t.usual[of] }

func (t *tally) worst(p *path, from, to phase) phase {
	found := from
	for of := from; of < to; of++ {
		if of.blamable() && t.excess(p, of) > t.excess(p, found) {
			found = of
		}
	}
	return found
}

// lastToLand returns the path, from its closing, of the segment that a pair's export had last. It returns the pair's own if that one was not traced.
func (r *run) lastToLand(p *path) *path {
	home, last := p.nodes[firstBuilder], new(path)
	s := r.nodes[home].firstExport[p.segment].last
	if r.toBuilder(last, s, home) == record.Never {
		return p
	}
	last.intended, last.spent[closingLate] = r.segments[s].fold.Asked-r.segments[s].late, r.segments[s].late
	return last
}

func count(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}

func (n *node) collected(from, until record.Time) bool {
	i := sort.Search(len(n.collections), func(i int) bool { return n.collections[i].Until >= from })
	return i < len(n.collections) && n.collections[i].From <= until
}
