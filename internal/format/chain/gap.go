package chain

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
)

// A ledger that has skipped a batch holds only what came after it. The rest is its gap, which
// narrows from the top as batches turn up, until none is left or the chain gives it up.
//
// A hostile builder may choose whose gap narrows, and when. So ledgers need not have the same
// gap to derive the same head: each concedes any that it has had. The first was lacked by a
// quorum, so that concedes nothing which an earlier vote would not have.

// Loss is what the chain would lose with a head's batch.
func (h Head) Loss() Loss { return Loss{h.Height, h.LastExpiry} }

// LossBelow is what it would lose with the batch before, as far as this head tells.
func (h Head) LossBelow() Loss { return Loss{h.Height - 1, min(h.LastExpiry, h.Previous.Add(Horizon))} }

// Exceeds reports whether a loss gives up anything that another doesn't.
func (l Loss) Exceeds(other Loss) bool { return l.Height > other.Height || l.Until > other.Until }

// Skip passes over a finalized batch that is not to be had.
func (l *Ledger) Skip(head Head) { *l = Ledger{tip: head, gaps: []Loss{head.Loss()}} }

// Gap returns what the ledger lacks, if that matters and the chain has not given it up, or else the zero value.
func (l *Ledger) Gap() Loss {
	if len(l.gaps) == 0 {
		return Loss{}
	}
	gap := l.gaps[len(l.gaps)-1]
	if gap.Height <= l.tip.Lost.Height || l.tip.tooLateFor(gap.Until) {
		return Loss{}
	}
	return gap
}

// Narrow takes the head at the top of the gap, and its batch unless that is nil. It ignores any other.
func (l *Ledger) Narrow(head Head, b *batch.Batch) {
	if l.Gap().Height != head.Height {
		return
	}
	if l.Gap().Exceeds(head.Loss()) {
		l.gaps = append(l.gaps, head.Loss())
	}
	if b != nil {
		l.gaps, l.live = append(l.gaps, head.LossBelow()), append(l.include(nil, head.Height, b), l.live...)
	}
}

// loss is what the ledger's own drafts say.
func (l *Ledger) loss() Loss { return cmp.Or(l.Gap(), l.tip.Lost) }

func (l *Ledger) concedes(lost Loss) bool { return l.Gap() != Loss{} && slices.Contains(l.gaps, lost) }
