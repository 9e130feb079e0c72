package witness

import (
	"math"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// Two quorums of witnesses may share one relay, which must then refuse the second branch. It can't if it has lost
// its disk, or the heads that would show where the branches part.
//
// Invariant: a relay that can't rule out that it has pledged a rival is *unsure*, and says so under its tag. A builder
// needs so many that are sure that one is in every quorum, unless all have pledged. A relay is sure again once a
// batch is witnessed that none of those pledges can be above, since that batch's witnesses then refuse for it.

// never is a height that is not witnessed. A blank relay has no notice yet that would do.
const never = math.MaxUint64

// unsure holds heights that no forgotten or unlinked pledge is above, or zeros.
type unsure struct {
	forgotUntil uint64 // since it lost its disk
	leaptFrom   uint64 // its last pledge before a gap that it crossed without the heads
}

// SureAt is the height that must be witnessed for a relay's pledge of a notice to rule out a rival, or 0. It is saved with that notice.
func (t *Tally) SureAt(n *chain.Notice) (height uint64) {
	if n.Height() < min(t.forgotUntil, t.filledAt) { // it still pledges a notice from when it was blank
		return never
	}
	if t.forgotUntil > t.witnessed.Height() {
		height = t.forgotUntil
	}
	if from := max(t.leaptFrom, t.leap(n)); from >= t.witnessed.Height() { // what is witnessed may be the very pledge that it has left
		height = max(height, from)
	}
	return height
}

// leap is the height of a relay's pledge, if it has no hashes from there to a notice, and otherwise 0.
func (t *Tally) leap(n *chain.Notice) uint64 {
	if t.reaches(n) {
		return 0
	}
	return t.pledged.Height()
}

// RecallSureAt takes, after NoteBlank, what a relay's last life saved.
func (t *Tally) RecallSureAt(height uint64) {
	switch {
	case height != never:
		t.unsure = unsure{leaptFrom: height}
	case !t.blank:
		t.forgotUntil = t.saved.Height()
	}
}

// NoteFounder says that a relay was up when the first batch was sealed, and so has had nothing to forget.
func (t *Tally) NoteFounder() { t.forgotUntil = 0 }
