package chain

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/item"
)

// MaxRecounted items are in memory at once while a census is made again. It is more than are alive at 125% of the target's rating.
const MaxRecounted = 4_000_000

// Recount returns the census in which an expiry falls with its notice, or nils. Unless that was kept, it makes it again.
// One of over MaxRecounted items is not whole, and speaks only of those that are asked about.
func Recount(r Records, expiry item.Time, asked ...item.ID) (*Notice, *Census) {
	return RecountWithin(MaxRecounted, r, expiry, asked...)
}

// RecountWithin is Recount with room for another number of items.
func RecountWithin(room int, r Records, expiry item.Time, asked ...item.ID) (*Notice, *Census) {
	first, last, _ := r.Span()
	height := first + uint64(sort.Search(int(last+1-first), func(i int) bool {
		n := r.Notice(first + uint64(i))
		return n != nil && n.Head.Closed(expiry)
	}))
	if height > last {
		return nil, nil
	}
	n := r.Notice(height)
	if n == nil || !n.Head.Closes(expiry) {
		return nil, nil
	}
	if kept := decodeCensus(r.Census(height), n.Head); kept != nil {
		return n, kept
	}
	closing := closedBy(r, first, n.Head)
	census := wholeCensus(closing, room)
	if census == nil {
		census = askedCensus(closing, room, asked)
	}
	if census.Root() != n.Head.Census { // it lacks a batch that mattered
		return nil, nil
	}
	r.KeepCensus(height, census)
	return n, census
}

// closedBy yields the items of a head's census, by the heights of their batches. It reads those each time.
func closedBy(r Records, first uint64, head Head) iter.Seq2[uint64, []inclusion] {
	return func(yield func(uint64, []inclusion) bool) {
		before := r.Notice(head.Height - 1)
		for height := head.Height - 1; height >= first && before != nil; height-- {
			if at := r.Notice(height); at != nil && before.Head.Bygone(at.Head, 0) {
				return
			}
			b := r.Batch(height)
			if b == nil {
				return
			}
			var closing []inclusion
			for id, body := range b.Items() {
				if head.Lost.Height < height && head.Closes(body.Expiry()) {
					closing = append(closing, inclusion{id: id})
				}
			}
			if !yield(height, closing) {
				return
			}
		}
	}
}

// wholeCensus returns nil if there is no room for it.
func wholeCensus(closing iter.Seq2[uint64, []inclusion], room int) *Census {
	census := new(Census)
	for height, items := range closing {
		if len(census.entries)+len(items) > room {
			return nil
		}
		census.addAll(height, items)
	}
	census.close()
	return census
}

// askedCensus keeps only the tree, and the leaves that speak for some IDs.
func askedCensus(closing iter.Seq2[uint64, []inclusion], room int, asked []item.ID) *Census {
	count := 0
	next, stop := iter.Pull(inOrder(closing, room, &count))
	defer stop()
	census, from := &Census{asked: make(map[item.ID]placedLeaf)}, make([]byte, hashBytes)
	e, more := next()
	leaves := max(1, (count+leafEntries-1)/leafEntries)
	census.tree = newTreeOf(depthFor(leaves), leaves, func(index int) []byte {
		leaf := append(make([]byte, 1, leafBytes(leafEntries)), from...)
		for leaf = append(leaf, from...); more && leaf[0] < leafEntries; e, more = next() {
			leaf[0]++
			leaf = append(leaf, e[:]...)
		}
		if copy(from, e[:]); !more {
			from = bytes.Repeat([]byte{0xff}, hashBytes)
		}
		copy(leaf[1+hashBytes:], from) // it ends where the next begins
		for _, id := range asked {
			if locate(leaf, id) == 0 {
				census.asked[id] = placedLeaf{index, leaf}
			}
		}
		return leaf
	})
	return census
}

// inOrder yields entries by ID, and has counted them all before the first. It reads the batches once for each
// range of IDs, and halves a range whenever that has no room. So it doesn't rely on IDs being spread evenly.
func inOrder(closing iter.Seq2[uint64, []inclusion], room int, count *int) iter.Seq[[entryBytes]byte] {
	return func(yield func([entryBytes]byte) bool) {
		held := make([][entryBytes]byte, 0, room+1)
		for from, to := uint64(0), uint64(0); to < math.MaxUint64; from = to + 1 {
			held, to, *count = held[:0], math.MaxUint64, 0
			outside := func(e [entryBytes]byte) bool {
				start := binary.BigEndian.Uint64(e[:])
				return start < from || start > to
			}
			for height, items := range closing {
				*count += len(items)
				for _, it := range items {
					var e [entryBytes]byte
					if binary.BigEndian.PutUint64(e[copy(e[:], it.id[:]):], height); !outside(e) {
						held = append(held, e)
					}
					for len(held) > room && to > from {
						to = from + (to-from)/2
						held = slices.DeleteFunc(held, outside)
					}
				}
			}
			slices.SortFunc(held, func(a, b [entryBytes]byte) int { return bytes.Compare(a[:], b[:]) })
			for _, e := range held {
				if !yield(e) {
					return
				}
			}
		}
	}
}
