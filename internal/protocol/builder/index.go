package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A block drops all that was pending at once. Its items leave the index over many steps, so many in each.
const sweptInStep, sweptInWake = 256, 2048

// holdings finds the live segments by their items. It may still list some that have been dropped.
type holdings struct {
	index   map[item.ID]*holding   // every covered item, in the earliest listed segment that brought it
	copies  map[item.ID][]*holding // the later segments that brought it
	held    map[*set.Segment]*holding
	waiting []*holding       // with items that have not been sealed, as they came
	dropped [][]*set.Segment // and yet to be swept
	arrived uint64           // segments so far
}

// holding is a segment that is live, or has lately been.
type holding struct {
	segment  *set.Segment
	arrival  uint64
	ids      []item.ID
	unsealed set.Bitmap // by position; never an item that an earlier segment brought
	waiting  bool       // it is in holdings.waiting
	swept    bool
}

func newHoldings() holdings {
	return holdings{index: map[item.ID]*holding{}, copies: map[item.ID][]*holding{}, held: map[*set.Segment]*holding{}}
}

func (b *Builder) live(h *holding) bool { return b.mesh.Live(h.segment.Name()) == h.segment }

// holder returns the earliest live segment that has an item, or nil.
func (b *Builder) holder(id item.ID) *holding {
	if h := b.index[id]; h == nil || b.live(h) {
		return h
	}
	if i := slices.IndexFunc(b.copies[id], b.live); i >= 0 {
		return b.copies[id][i]
	}
	return nil
}

func (b *Builder) hold(segments []*set.Segment) {
	for _, s := range segments {
		b.arrived++
		h := &holding{segment: s, arrival: b.arrived, ids: s.IDs()}
		for i, id := range h.ids {
			if _, repeated := b.index[id]; repeated {
				b.copies[id] = append(b.copies[id], h)
				continue
			}
			b.index[id] = h
			if _, sealed := b.sealedUntil[id]; !sealed {
				h.unsealed.Add(i)
			}
		}
		b.held[s] = h
		b.await(h)
	}
}

// sweep takes about so many items of dropped segments out of the index.
func (b *Builder) sweep(items int) {
	for items > 0 && len(b.dropped) > 0 {
		s := b.dropped[0][0]
		if b.dropped[0] = b.dropped[0][1:]; len(b.dropped[0]) == 0 {
			b.dropped = slices.Delete(b.dropped, 0, 1)
		}
		h := b.held[s]
		delete(b.held, s)
		h.swept, items = true, items-len(h.ids)
		for i, id := range h.ids {
			if b.index[id] == h {
				b.reindex(id, h.unsealed.Has(i))
			}
		}
		if h.unsealed = nil; len(b.dropped) == 0 && len(b.waiting) > 2*len(b.held) {
			b.pruneWaiting()
		}
	}
}

// reindex moves an item whose segment was swept to its next copy, or forgets it if it has none.
func (b *Builder) reindex(id item.ID, unsealed bool) {
	copies := b.copies[id]
	next := slices.IndexFunc(copies, func(h *holding) bool { return !h.swept })
	if next < 0 {
		delete(b.index, id)
		delete(b.copies, id)
		return
	}
	heir := copies[next]
	b.index[id], b.copies[id] = heir, copies[next+1:]
	if unsealed {
		heir.unsealed.Add(slices.Index(heir.ids, id))
		b.await(heir)
	}
}

func (b *Builder) await(h *holding) {
	if !h.waiting {
		h.waiting, b.waiting = true, append(b.waiting, h)
	}
}

func (b *Builder) pruneWaiting() {
	b.waiting = slices.DeleteFunc(b.waiting, func(h *holding) bool {
		h.waiting = !h.unsealed.Empty()
		return !h.waiting
	})
}
