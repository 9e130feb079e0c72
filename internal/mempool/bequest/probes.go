package bequest

import "slices"

// A probe is a live segment of an origin that is not known to make rivals. The builder asks the others whether they hold it,
// since its voucher waits for that, or since its origin's allowance is running out. Most builders have none.

// A client may be waiting for a withheld probe, so up to mostAwaited are asked about at every wake, for awaitedTicks.
const mostAwaited, awaitedTicks = 64, 4

// QuestionsInTick bounds those calls, to each heir.
const QuestionsInTick = 2

// IsQuestion reports whether a list is short, and offers nothing.
func IsQuestion(list []Listed) bool {
	return len(list) <= mostAwaited && !slices.ContainsFunc(list, func(l Listed) bool { return l.Weight > 0 })
}

// Wake is for a few times in a tick.
func (w *Will) Wake() {
	w.awaited = slices.DeleteFunc(w.awaited, func(e *entry) bool {
		return !e.withheld || w.entries[e.Digest()] != e || w.ticks > e.since+awaitedTicks
	})
	if len(w.awaited) == 0 {
		return
	}
	for i := range w.heirs {
		h, offer := &w.heirs[i], Offer{Heir: len(w.cfg.Genesis.Relays) + i}
		for _, e := range w.awaited {
			if !e.told.Has(i) {
				offer.Assets = append(offer.Assets, Asset{Segment: e.Segment, word: e.ownWord()})
			}
		}
		switch {
		case offer.Assets == nil || !h.seated || h.calling || h.failed && w.ticks < h.callAt:
		case !h.done && w.ticks >= h.callAt: // or these calls would put its turn off for ever
			w.call(i)
		case h.questions < QuestionsInTick, h.questions == QuestionsInTick && h.asking: // an heir allows for one more
			h.calling, h.questions = true, h.questions+1
			w.emit(offer)
		}
	}
}
