package api

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// listingBytes is the most that a listing adds for an item: its slice, and a posting for each of its accounts.
const listingBytes = 24 + 2*8

// A listing is some items in order, which can be found by account. The first reader who needs its postings makes them for all.
type listing struct {
	all   iter.Seq[item.Body]
	count int
	bytes int

	bodies              func() []item.Body
	senders, recipients func() postings
}

// postings are sorted. Each is an account's key, and below that an item's place in its listing.
type postings []uint64

// An accountKey is seeded, so that nobody can make many accounts that share one.
type accountKey uint32

var accountSeed = maphash.MakeSeed()

func keyOf(account item.Hash) accountKey { return accountKey(maphash.Comparable(accountSeed, account)) }

func newListing(all iter.Seq[item.Body], count, bytes int) *listing {
	l := &listing{all: all, count: count, bytes: bytes}
	l.bodies = sync.OnceValue(func() []item.Body { return slices.AppendSeq(make([]item.Body, 0, count), all) })
	by := func(account func(item.Body) item.Hash) func() postings {
		return sync.OnceValue(func() postings {
			p := make(postings, count)
			for place, body := range l.bodies() {
				p[place] = uint64(keyOf(account(body)))<<32 | uint64(place)
			}
			slices.Sort(p)
			return p
		})
	}
	l.senders, l.recipients = by(item.Body.Sender), by(item.Body.Target)
	return l
}

func listingOf(segments []*set.Segment) *listing {
	count, bytes := 0, 0
	for _, s := range segments {
		count, bytes = count+s.Len(), bytes+len(s.Bodies())
	}
	return newListing(func(yield func(item.Body) bool) {
		for _, s := range segments {
			for _, body := range s.Items() {
				if !yield(body) {
					return
				}
			}
		}
	}, count, bytes)
}

// places returns, in order, those of the items whose field may be an account with one of some keys.
func (l *listing) places(field index.Field, keys ...accountKey) (places []uint32) {
	by := l.senders
	if field == index.Target {
		by = l.recipients
	}
	p := by()
	for _, key := range keys {
		for i, _ := slices.BinarySearch(p, uint64(key)<<32); i < len(p) && accountKey(p[i]>>32) == key; i++ {
			places = append(places, uint32(p[i]))
		}
	}
	if len(keys) > 1 {
		slices.Sort(places)
	}
	return places
}
