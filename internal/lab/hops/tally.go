package hops

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// lengths counts lengths of time to the millisecond. One below 0 counts as 0, except in the mean.
type lengths struct {
	counts     []int32
	total, sum int64
	longest    record.Time
}

// countedUpTo bounds the memory of the thousands of them. Only the longest is known beyond it.
const countedUpTo = 10 * record.Second

func (l *lengths) add(d record.Time) {
	l.total, l.sum, l.longest = l.total+1, l.sum+int64(d), max(l.longest, d)
	i := int(min(max(d, 0), countedUpTo))
	if i >= len(l.counts) {
		l.counts = append(l.counts, make([]int32, i+1-len(l.counts))...)
	}
	l.counts[i]++
}

func (l *lengths) merge(other *lengths) {
	l.counts = append(l.counts, make([]int32, max(0, len(other.counts)-len(l.counts)))...)
	for d, count := range other.counts {
		l.counts[d] += count
	}
	l.total, l.sum, l.longest = l.total+other.total, l.sum+other.sum, max(l.longest, other.longest)
}

func (l *lengths) mean() float64 { return ratio(l.sum, l.total) }

func (l *lengths) quantile(q float64) record.Time {
	wanted := int64(math.Ceil(q * float64(l.total)))
	for d, count := range l.counts {
		if wanted -= int64(count); wanted <= 0 {
			return record.Time(d)
		}
	}
	return 0
}

type number interface {
	~int | ~int32 | ~int64 | ~float64
}

// ratio is 0 if there is nothing to divide by.
func ratio[A, B number](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func quantileOf[T number](values []T, q float64) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[max(0, int(math.Ceil(q*float64(len(values))))-1)]
}

// A group is some pairs, or some phases of pairs.
type group struct {
	waits  lengths
	slow   int64
	spent  [phases]lengths
	blames [phases]blame
}

func (g *group) merge(o *group) {
	g.waits.merge(&o.waits)
	g.slow += o.slow
	for p := range phases {
		g.spent[p].merge(&o.spent[p])
		g.blames[p].merge(o.blames[p])
	}
}

// A load is one machine's part in one phase.
type load struct{ pairs, sum, blamed int64 }

// A tally sums paths up.
type tally struct {
	*run
	blocks *blocks
	usual  [phases]record.Time // the medians of the pairs that were not slow

	around, between group
	// steps has each pair by when it was sent, and each phase and blame by when that phase began.
	steps     [steps]group
	byMachine [][phases]load
	slowest   slowest
	// reach has the time until half of the builders had an item, nine tenths, and all that ever did.
	reach     [3]lengths
	itemWaits []record.Time
}

var reachShares = [3]float64{0.5, 0.9, 1}

func newTally(r *run, b *blocks, usual [phases]record.Time) *tally {
	return &tally{run: r, blocks: b, usual: usual, slowest: slowest{}, byMachine: make([][phases]load, len(r.machines))}
}

// slowTicks is the wait beyond which a pair is slow: the p99 of the target "fast".
const slowTicks = 2

func (r *run) slow(wait record.Time) bool { return wait > slowTicks*r.tick }

func (t *tally) add(p *path) {
	class, at := &t.between, p.intended
	if t.blocks.around(at) {
		class = &t.around
	}
	for i, d := range p.spent {
		class.spent[i].add(d)
		t.steps[t.blocks.step(at)].spent[i].add(d)
		if ph := phase(i); ph < missedSlot || ph == stream || p.nodes[firstBuilder] != p.nodes[farBuilder] {
			l := &t.byMachine[p.machines[described[i].actor].number][i]
			l.pairs, l.sum = l.pairs+1, l.sum+int64(d)
		}
		at += d
	}
	wait, sent := at-p.intended, &t.steps[t.blocks.step(p.intended)]
	class.waits.add(wait)
	sent.waits.add(wait)
	if t.itemWaits = append(t.itemWaits, wait); t.slow(wait) {
		class.slow++
		sent.slow++
		t.slowest.note(p)
		culprit, on, b := t.blame(p)
		class.blames[culprit].merge(b)
		t.steps[t.blocks.step(on.began(culprit))].blames[culprit].merge(b)
		t.byMachine[on.machines[described[culprit].actor].number][culprit].blamed++
	}
}

func (t *tally) itemDone() {
	if slices.Sort(t.itemWaits); len(t.itemWaits) > 0 {
		for i, share := range reachShares {
			t.reach[i].add(t.itemWaits[int(math.Ceil(share*float64(len(t.itemWaits))))-1])
		}
	}
	t.itemWaits = t.itemWaits[:0]
}

func (t *tally) merge(o *tally) {
	t.around.merge(&o.around)
	t.between.merge(&o.between)
	for i := range t.steps {
		t.steps[i].merge(&o.steps[i])
	}
	for m := range t.byMachine {
		for p, l := range o.byMachine[m] {
			sum := &t.byMachine[m][p]
			*sum = load{sum.pairs + l.pairs, sum.sum + l.sum, sum.blamed + l.blamed}
		}
	}
	for _, p := range o.slowest {
		t.slowest.note(p)
	}
	for i := range t.reach {
		t.reach[i].merge(&o.reach[i])
	}
}

func (t *tally) all() *group {
	all := new(group)
	all.merge(&t.around)
	all.merge(&t.between)
	return all
}
