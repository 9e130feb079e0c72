package chain

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
)

// A ledger that has skipped a batch has the items of only those that came after it. The rest is its gap, which
// narrows from the top as batches turn up, until none is left or the chain gives it up. That costs the censuses.
//
// It knows the items of a batch in the gap by the tags in the batch's notice. Where it lacks even a part of
// that, its blank begins, which narrows likewise. That is never given up: it lasts until the tags come, or its items have
// expired. Meanwhile each block bars every item that could be in it, and defers that item's segment, which nodes go on carrying.
//
// A hostile builder may choose whose gap or blank narrows, and when. So ledgers need not have the same
// to derive the same head: each concedes any that it has had. The first was lacked by a
// quorum, so that concedes nothing which an earlier vote would not have.

// Loss is what the chain would lose with a head's batch.
func (h Head) Loss() Loss { return Loss{h.Height, h.LastExpiry} }

// LossBelow is what it would lose with the batch before, as far as this head tells.
// Only one with a leap can come after items that outlive the horizon of Previous.
func (h Head) LossBelow() Loss {
	if h.Leap.Date != 0 {
		return Loss{h.Height - 1, h.LastExpiry}
	}
	return Loss{h.Height - 1, min(h.LastExpiry, h.Previous.Add(Horizon))}
}

// Exceeds reports whether a loss gives up anything that another doesn't.
func (l Loss) Exceeds(other Loss) bool { return l.Height > other.Height || l.Until > other.Until }

// NeedsTags reports whether the batch after this one depends on which items some earlier ones included.
func (h Head) NeedsTags(of Loss) bool { return of.Height > 0 && h.needs(of) }

// lack is each extent that a gap or a blank has had, the least last.
type lack []Loss

func (l lack) now() Loss {
	if len(l) == 0 {
		return Loss{}
	}
	return l[len(l)-1]
}

// narrow takes the head at the top, and passes below it if the rest of that height is known too.
func (l *lack) narrow(head Head, known bool) {
	if l.now().Exceeds(head.Loss()) {
		*l = append(*l, head.Loss())
	}
	if known {
		*l = append(*l, head.LossBelow())
	}
}

// bound is for each head, since the end of the next run takes the place of what this one says.
func (l lack) bound(by Head) {
	for i, had := range l {
		l[i] = by.bound(had)
	}
}

// choose returns what a draft says: the given loss if nothing is lacked, or else a proposer's if it may be conceded.
func (l lack) choose(by Head, lacked, last, claimed Loss) Loss {
	switch {
	case lacked == Loss{}:
		return by.bound(last)
	case slices.ContainsFunc(l, func(had Loss) bool { return by.bound(had) == claimed }):
		return claimed
	}
	return by.bound(lacked)
}

// Skip passes over a finalized batch that is not to be had. The notices are those that could be, from
// its height downwards. They are taken at once, so that no proposer can have their items barred.
func (l *Ledger) Skip(head Head, notices ...*Notice) {
	l.changing.Lock()
	defer l.changing.Unlock()
	l.dates.note(l.tip, head)
	l.tip, l.gaps, l.blanks = head, lack{head.Loss()}, lack{head.Loss()}
	l.recalled, l.live, l.taken, l.drafted = nil, inclusions{}, taken{unseen: head.Time}, nil
	for _, n := range notices {
		l.recall(n)
	}
	l.blanks = lack{l.blanks.now()}
}

// Gap returns the batches that the ledger lacks, if that matters and the chain has not given them up, or else the zero value.
func (l *Ledger) Gap() Loss {
	if gap := l.gaps.now(); gap.Height > l.tip.Lost.Height && l.tip.needs(gap) {
		return gap
	}
	return Loss{}
}

// Blank returns the batches of which it lacks the tags as well, if that matters, or else the zero value.
func (l *Ledger) Blank() Loss {
	if blank := l.blanks.now(); l.tip.NeedsTags(blank) {
		return blank
	}
	return Loss{}
}

// Narrow takes the head at the top of the gap, and its batch unless that is nil. It ignores any other.
func (l *Ledger) Narrow(head Head, b *batch.Batch) {
	if l.Gap().Height != head.Height {
		return
	}
	if b != nil {
		l.live.add(head, b, l.tip, &l.changing)
	}
	l.changing.Lock()
	defer l.changing.Unlock()
	if l.gaps.narrow(head, b != nil); b != nil {
		l.recalled = slices.DeleteFunc(l.recalled, func(r recalled) bool { return r.height == head.Height }) // tags make repeats only within a head's loss
	}
	if l.blanks.now().Height == head.Height {
		l.blanks.narrow(head, b != nil)
	}
}

// Recall takes the notice at the top of the blank. It ignores any other, and all but the head of one that is not whole.
func (l *Ledger) Recall(n *Notice) {
	l.changing.Lock()
	defer l.changing.Unlock()
	l.recall(n)
}

func (l *Ledger) recall(n *Notice) {
	if l.blanks.now().Height != n.Height() {
		return
	}
	if l.blanks.narrow(n.Head, n.Settlement.Whole()); n.Settlement.Whole() {
		l.recalled = append(l.recalled, recall(n.Settlement))
	}
}
