package batch

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"sort"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/parallel"
)

// numbering counts through a batch's entries. It has where each part's begin, and then their total.
type numbering []int

func (b *Batch) numbering() numbering {
	starts := make(numbering, len(b.Parts)+1)
	for i := range b.Parts {
		starts[i+1] = starts[i] + len(b.Parts[i].Entries)
	}
	return starts
}

func (n numbering) total() int { return n[len(n)-1] }

func (n numbering) entry(b *Batch, number uint32) *Entry {
	part := sort.SearchInts(n, int(number)+1) - 1
	return &b.Parts[part].Entries[int(number)-n[part]]
}

// eachPart uses every core, and returns the error of the first part that has one.
func (b *Batch) eachPart(do func(i int, p *Part) error) error {
	errs := make([]error, len(b.Parts))
	parallel.Each(len(b.Parts), b.numbering().total(), func(i int) { errs[i] = do(i, &b.Parts[i]) })
	return cmp.Or(errs...)
}

// DropRepeats leaves out each item that an earlier entry includes.
func (b *Batch) DropRepeats() {
	for _, e := range b.repeats() {
		e.Body = nil
	}
}

// repeats returns, in order, the entries that include an item again. All cores share one table, in which each slot has
// half of an ID's hash and the least number, from 1, of an entry with that ID. So the result is the same whichever comes first.
func (b *Batch) repeats() (repeats []*Entry) {
	starts, seed := b.numbering(), maphash.MakeSeed()
	slots, again := make([]atomic.Uint64, 1<<bits.Len(uint(3*starts.total()/2))), make([]bool, starts.total())
	claim := func(e *Entry, number int) {
		hash := maphash.Comparable(seed, e.ID)
		own := hash<<32 | uint64(number+1)
		for at := int(hash >> 33); ; {
			slot := &slots[at&(len(slots)-1)]
			switch held := slot.Load(); {
			case held != 0 && (held>>32 != own>>32 || starts.entry(b, uint32(held)-1).ID != e.ID):
				at++
			case held != 0 && held < own:
				again[number] = true
				return
			case slot.CompareAndSwap(held, own):
				if held != 0 {
					again[uint32(held)-1] = true
				}
				return
			}
		}
	}
	parallel.Each(len(b.Parts), starts.total(), func(i int) {
		for j := range b.Parts[i].Entries {
			if e := &b.Parts[i].Entries[j]; e.Body != nil {
				claim(e, starts[i]+j)
			}
		}
	})
	for number, is := range again {
		if is {
			repeats = append(repeats, starts.entry(b, uint32(number)))
		}
	}
	return repeats
}
