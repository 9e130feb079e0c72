package chain

import (
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
)

// inclusions is the included items whose expiries are open. Hostile proposers can add a full block
// at each of their turns, and every builder must remember it. So an item takes little more than its ID.
type inclusions struct {
	batches []*included // in the order that they were added
	next    serial
	// serials finds an item by its key, or by the first that was free after that. It also has
	// some that are closed. They are filed by expiry, so as to be dropped a map at a time.
	serials map[item.Time]map[uint32]serial
}

// serial numbers the items as they are added. It wraps around, long after they are closed.
type serial uint32

// included is one batch's.
type included struct {
	height uint64
	date   item.Time
	first  serial
	items  []inclusion
}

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

// add takes those of a batch's items whose expiries the tip has not closed.
func (x *inclusions) add(head Head, b *batch.Batch, tip Head) {
	if x.serials == nil {
		x.serials = make(map[item.Time]map[uint32]serial)
	}
	added := &included{height: head.Height, date: head.Date(), first: x.next, items: make([]inclusion, 0, b.Len())}
	for id, body := range b.Items() {
		expiry := body.Expiry()
		if tip.Closed(expiry) {
			continue
		}
		file := x.serials[fileOf(expiry)]
		if file == nil {
			file = make(map[uint32]serial)
			x.serials[fileOf(expiry)] = file
		}
		key := keyOf(id)
		for _, taken := file[key]; taken; _, taken = file[key] {
			key++
		}
		file[key], x.next = x.next, x.next+1
		added.items = append(added.items, inclusion{id, int32(expiry - added.date)})
	}
	if len(added.items) > 0 {
		x.batches = append(x.batches, added)
	}
}

// height returns that of the batch that included a live item, or 0.
func (x *inclusions) height(id item.ID, expiry item.Time) uint64 {
	for file, key := x.serials[fileOf(expiry)], keyOf(id); ; key++ {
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
		for i := range b.items {
			if in := &b.items[i]; in.life != closed && head.Closed(b.expiry(in)) && !yield(i) {
				return
			}
		}
	}
}

// close forgets what a head closes. It leaves the IDs as they are, since a census may share them.
func (x *inclusions) close(head Head) {
	for _, b := range x.batches {
		for i := range b.closing(head) {
			b.items[i].life = closed
		}
	}
	x.batches = slices.DeleteFunc(x.batches, func(b *included) bool {
		return !slices.ContainsFunc(b.items, func(in inclusion) bool { return in.life != closed })
	})
	maps.DeleteFunc(x.serials, func(file item.Time, _ map[uint32]serial) bool {
		return file < fileOf(head.Cleared()) || fileOf(head.Leap.Closing.After) < file && file < fileOf(head.Leap.Closing.Until)
	})
}
