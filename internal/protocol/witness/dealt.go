package witness

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// Pledges keep a batch from being replaced, and only its pieces keep it from being lost. So a builder's count of
// pledges waits until it has dealt the batch, or so many others take it as witnessed that an honest one has.
// The pieces don't show that they are the chain's, so it then waits until its relays have a mark that says so.

// NoteDealt takes the height up to which a builder's relays can rebuild its batches. One that never says does not wait for that.
func (t *Tally) NoteDealt(height uint64) { t.dealt = height }

// rebuildable is the height that some honest builder has dealt.
func (t *Tally) rebuildable() uint64 {
	return max(t.dealt, t.recalled, t.byOtherBuilders(t.oneIsHonest()))
}

// Counted returns the newest notice that lacks only its mark to be witnessed, if it lacks anything; or nil. It can't be replaced.
func (t *Tally) Counted() *chain.Notice { return t.counted }

// NoteMarked takes the height of the newest mark that a builder's relays have. One that never says does not wait for that.
func (t *Tally) NoteMarked(height uint64) {
	if t.marked = height; t.chain.Fork() == "" {
		t.raiseToMark()
		t.unwitnessed = slices.DeleteFunc(t.unwitnessed, func(s sighting) bool { return s.height <= t.witnessed.Height() })
	}
}

func (t *Tally) count(height uint64) {
	if n := t.chain.Kept(height); n.Height() > t.counted.Height() {
		t.counted = n
	}
	t.raiseToMark()
}

func (t *Tally) raiseToMark() {
	if n := t.chain.Kept(t.counted.Height()); n == t.counted {
		t.raise(min(n.Height(), max(t.marked, t.recalled)))
	}
}
