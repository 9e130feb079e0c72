package chain

import (
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/item"
)

// inclusions is the included items whose expiries are open. Hostile proposers can add a full block
// at each of their turns, and every builder must remember it. So an item takes little more than its ID.
type inclusions struct {
	batches []*included // in the order that they were added
	next    serial
	// serials finds an item by its key, or by the first that was free after that. It also has
	// some that are closed. They are filed by expiry, so as to be dropped a map at a time.
	serials [stripes]map[item.Time]map[uint32]serial
}

// stripes of the keys have maps of their own, so that as many cores can add to them at once.
const stripes = 16

// serial numbers the items as they are added. It wraps around, long after they are closed.
type serial uint32

// included is one batch's.
type included struct {
	height uint64
	date   item.Time
	first  serial
	items  []inclusion // by the second in which they expire
	open   []cohort    // those that have an open item
}

// A cohort is a batch's items that expire within about a second. A block reads only the cohorts that it may close.
type cohort struct {
	from, to int // their positions
	expiries Span
}

// cohortShift makes that 1,024 ms.
const cohortShift = 10

type inclusion struct {
	id   item.ID
	life int32 // in ms beyond the batch's date, or closed
}

const closed = math.MinInt32

func (b *included) expiry(in *inclusion) item.Time { return b.date + item.Time(in.life) }

// fileOf puts together the expiries of about four seconds.
func fileOf(expiry item.Time) item.Time { return expiry >> 12 }

// keySeed keeps anybody from making IDs that have one key. No answer depends on it.
var keySeed = maphash.MakeSeed()

func keyOf(id item.ID) uint32 { return uint32(maphash.Comparable(keySeed, id)) }

// filedAtOnce items take about a millisecond of one core, which may be all that the mempool leaves.
const filedAtOnce = 1 << 13

// add takes those of a batch's items whose expiries the tip has not closed. It holds a lock against readers for only a few at a time, since a builder's loop is one.
func (x *inclusions) add(head Head, b *batch.Batch, tip Head, changing sync.Locker) {
	added := &included{height: head.Height, date: head.Date(), first: x.next}
	items := collect(b, func(e *batch.Entry) inclusion { return inclusion{e.ID, int32(e.Body.Expiry() - added.date)} })
	if tip != head { // which includes nothing that it closes
		items = slices.DeleteFunc(items, func(in inclusion) bool { return tip.Closed(added.expiry(&in)) })
	}
	if len(items) == 0 {
		return
	}
	added.sort(items)
	keys := make([]uint32, len(items))
	parallel.Each(len(keys), len(keys), func(i int) { keys[i] = keyOf(added.items[i].id) })
	changing.Lock()
	x.batches, x.next = append(x.batches, added), x.next+serial(len(items))
	changing.Unlock()
	for from := 0; from < len(keys); from += filedAtOnce {
		some := keys[from:min(len(keys), from+filedAtOnce)]
		changing.Lock()
		parallel.Each(stripes, len(some), func(stripe int) {
			for i, key := range some {
				if int(key%stripes) == stripe {
					x.file(key, added.expiry(&added.items[from+i]), added.first+serial(from+i))
				}
			}
		})
		changing.Unlock()
	}
}

// sort gives a batch its items, in cohorts.
func (b *included) sort(items []inclusion) {
	const last = int32(Horizon / time.Millisecond >> cohortShift)
	var groups [][]inclusion
	b.items, groups = grouped(items, int(last)+1, func(in *inclusion) int { return int(min(max(0, in.life>>cohortShift), last)) })
	from := 0
	for _, group := range groups {
		c := cohort{from, from + len(group), Span{math.MaxInt64, math.MinInt64}}
		for i := range group {
			expiry := b.expiry(&group[i])
			c.expiries = Span{min(c.expiries.After, expiry-1), max(c.expiries.Until, expiry)}
		}
		if from = c.to; len(group) > 0 {
			b.open = append(b.open, c)
		}
	}
}

func (x *inclusions) file(key uint32, expiry item.Time, n serial) {
	files := &x.serials[key%stripes]
	if *files == nil {
		*files = make(map[item.Time]map[uint32]serial)
	}
	file := (*files)[fileOf(expiry)]
	if file == nil {
		file = make(map[uint32]serial)
		(*files)[fileOf(expiry)] = file
	}
	for _, taken := file[key]; taken; _, taken = file[key] {
		key++
	}
	file[key] = n
}

// collect returns a value for each item that a batch includes, in order.
func collect[T any](b *batch.Batch, valueOf func(*batch.Entry) T) []T {
	starts := make([]int, len(b.Parts)+1)
	for i, p := range b.Parts {
		starts[i+1] = starts[i]
		for j := range p.Entries {
			starts[i+1] += min(1, len(p.Entries[j].Body))
		}
	}
	values := make([]T, starts[len(b.Parts)])
	parallel.Each(len(b.Parts), len(values), func(i int) {
		own := values[:starts[i]]
		for j := range b.Parts[i].Entries {
			if e := &b.Parts[i].Entries[j]; len(e.Body) > 0 {
				own = append(own, valueOf(e))
			}
		}
	})
	return values
}

// height returns that of the batch that included a live item, or 0.
func (x *inclusions) height(id item.ID, expiry item.Time) uint64 {
	key := keyOf(id)
	for file := x.serials[key%stripes][fileOf(expiry)]; ; key++ {
		n, taken := file[key]
		if !taken {
			return 0
		}
		for _, b := range x.batches {
			if i := n - b.first; i < serial(len(b.items)) && b.items[i].id == id {
				return b.height
			}
		}
	}
}

// closing yields the positions of the items that are open here and closed by a head.
func (b *included) closing(head Head) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, c := range b.open {
			if !head.closedAny(c.expiries) {
				continue
			}
			all := c.expiries.Until <= head.Cleared()
			for i := c.from; i < c.to; i++ {
				if in := &b.items[i]; in.life != closed && (all || head.Closed(b.expiry(in))) && !yield(i) {
					return
				}
			}
		}
	}
}

// close forgets what a head closes. It leaves the IDs as they are, since a census may share them.
func (x *inclusions) close(head Head) {
	x.batches = slices.DeleteFunc(x.batches, func(b *included) bool {
		for i := range b.closing(head) {
			b.items[i].life = closed
		}
		b.open = slices.DeleteFunc(b.open, func(c cohort) bool {
			return head.closedAny(c.expiries) && !slices.ContainsFunc(b.items[c.from:c.to], func(in inclusion) bool { return in.life != closed })
		})
		return len(b.open) == 0
	})
	for _, files := range x.serials {
		maps.DeleteFunc(files, func(file item.Time, _ map[uint32]serial) bool {
			return file < fileOf(head.Cleared()) || fileOf(head.Leap.Closing.After) < file && file < fileOf(head.Leap.Closing.Until)
		})
	}
}
