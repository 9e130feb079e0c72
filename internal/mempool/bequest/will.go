package bequest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// retryTicks follow a call that failed.
	retryTicks = 2
	// remindTicks after an heir has had everything, all is listed again, since the heir may have restarted.
	remindTicks = 20
	// Relays that sign rivals can give a builder an estate without end. So one that has its seat calls each other builder once in
	// seatedTicks, and bequeaths seatedBytes in a tick to all of them together. A node that has left has nothing else to do.
	seatedTicks, seatedBytes = 4, 2 << 20
)

// Pace is how many bytes a builder that has its seat bequeaths to each other builder in a tick.
func Pace(g *genesis.Genesis) int { return seatedBytes / len(g.Builders) }

// A Will offers a node's estate to every builder, and knows which of them hold each segment.
// It has one call to each at a time, so a slow heir holds up no other.
type Will struct {
	cfg     core.Config
	emit    func(core.Effect)
	ticks   int
	quorum  int
	seated  bool
	entries map[item.Hash]*entry
	order   []*entry
	heirs   []heir // by builder
}

type entry struct {
	Asset
	holders set.Bitmap // the builders that have last said so
	told    set.Bitmap // those of them that need no reminder yet
	heldAt  int        // the last tick at which it was in the estate
}

func (e *entry) seat() genesis.Seat {
	return genesis.Seat{Shard: e.Name().Shard, Origin: e.Name().Origin}
}

type heir struct {
	calling, done bool // it is done if it has been told of all
	// In ticks: when it may be called, sent a bequest, and reminded.
	callAt, sendAt, remindAt int
}

// NewWill returns a will that has offered nothing.
func NewWill(cfg core.Config, emit func(core.Effect)) *Will {
	return &Will{cfg: cfg, emit: emit, entries: map[item.Hash]*entry{}, heirs: make([]heir, len(cfg.Genesis.Builders))}
}

// Tick takes all that the node has to hand on.
func (w *Will) Tick(estate []Asset, seats *roster.Roster) {
	w.ticks++
	grown := w.hold(estate)
	if len(w.order) == 0 {
		return
	}
	w.quorum, w.seated = roster.Quorum(seats.Builders()), !seats.Latest(w.cfg.Self).Follows(w.cfg.Term)
	for i := range w.heirs {
		h, builder := &w.heirs[i], len(w.cfg.Genesis.Relays)+i
		if holder := seats.Latest(builder); holder.Vacant() || builder == w.cfg.Self && w.seated {
			continue
		}
		if h.done && w.ticks >= h.remindAt {
			for _, e := range w.order {
				e.told.Remove(i)
			}
			h.done = false
		}
		if h.done = h.done && !grown; !h.done && !h.calling && w.ticks >= h.callAt {
			w.call(i)
		}
	}
}

// hold reports whether the estate has anything new.
func (w *Will) hold(estate []Asset) (grown bool) {
	for _, a := range estate {
		e := w.entries[a.Digest()]
		if e == nil {
			e, grown = new(entry), true
			w.entries[a.Digest()], w.order = e, append(w.order, e)
		}
		if e.heldAt != w.ticks || e.Under == nil {
			e.Asset, e.heldAt = a, w.ticks
		}
	}
	w.order = slices.DeleteFunc(w.order, func(e *entry) bool { return e.heldAt != w.ticks })
	if len(w.order) < len(w.entries) {
		maps.DeleteFunc(w.entries, func(_ item.Hash, e *entry) bool { return e.heldAt != w.ticks })
	}
	if grown {
		sortFairly(w.order)
	}
	return grown
}

// sortFairly has the origins share whatever room there is: each origin's from the oldest, and first those of the one that has had least.
// What is only listed comes last.
func sortFairly(entries []*entry) {
	const last = 1 << 30
	slices.SortStableFunc(entries, func(a, b *entry) int { return a.Name().Compare(b.Name()) })
	places, taken := make(map[*entry]int, len(entries)), map[genesis.Seat]int{}
	for _, e := range entries {
		seat := e.seat()
		if places[e] = last; e.Under != nil {
			taken[seat] += e.Len()
			places[e] = taken[seat]
		}
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(places[a], places[b]) })
}

func (w *Will) call(index int) {
	h, builders := &w.heirs[index], len(w.heirs)
	offer := Offer{Heir: len(w.cfg.Genesis.Relays) + index, ListOnly: w.ticks < h.sendAt}
	if w.seated {
		offer.Start = float64(w.cfg.Self%builders) / float64(builders)
	}
	if offer.Assets = w.list(index); offer.Assets == nil {
		h.done, h.remindAt = true, w.ticks+remindTicks
		return
	}
	if h.calling = true; w.seated {
		h.callAt = w.ticks + seatedTicks
	}
	w.emit(offer)
}

// list returns what an heir has yet to be told of. Each origin has an equal part first, since what the heir lacks is listed again and again.
func (w *Will) list(index int) (assets []Asset) {
	listed := map[genesis.Seat]int{}
	for _, e := range w.order {
		if !e.told.Has(index) {
			listed[e.seat()] = 0
		}
	}
	var rest []Asset
	for _, e := range w.order {
		switch {
		case e.told.Has(index):
		case listed[e.seat()] < max(1, MaxListed/len(listed)):
			listed[e.seat()]++
			assets = append(assets, e.Asset)
		case len(rest) < MaxListed:
			rest = append(rest, e.Asset)
		}
	}
	assets = append(assets, rest...)
	return assets[:min(len(assets), MaxListed)]
}

// Offered ends a call.
func (w *Will) Offered(o Offered) {
	index := o.Heir - len(w.cfg.Genesis.Relays)
	h := &w.heirs[index]
	if h.calling = false; w.seated && o.Bytes > 0 {
		h.sendAt = w.ticks + o.Bytes/Pace(w.cfg.Genesis)
	}
	if o.Failed {
		h.callAt = max(h.callAt, w.ticks+retryTicks)
		return
	}
	for i, a := range o.Assets {
		switch e := w.entries[a.Digest()]; {
		case e == nil:
		case o.Lacking.Has(i):
			e.holders.Remove(index)
		default:
			e.holders.Add(index)
			e.told.Add(index)
		}
	}
}

// Available returns the digests of a builder's segments that a quorum of the builders hold, itself among them.
// Few voters would have to fetch those, so they can't hold a block up.
func (w *Will) Available() map[item.Hash]bool {
	available := map[item.Hash]bool{}
	for _, e := range w.order {
		if 1+e.holders.Len() >= w.quorum {
			available[e.Digest()] = true
		}
	}
	return available
}
