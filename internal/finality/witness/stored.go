package witness

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// The chain goes on without a batch that every builder has lost, and the next batch's witnesses then make the lost one witnessed too.
// Its notice may have reached a relay all the same, as from a hostile builder. So with each pledge a builder says which batches it has.
//
// Invariant: a relay takes a batch as stored only on the word of so many builders that one is honest. Hostile builders can't deny it either:
// that many are honest in any quorum.

// A run is the batches above one height, up to another.
type run struct{ above, upTo uint64 }

// NoteStored takes the unbroken run of batches that a builder has. One that never says has them all.
func (t *Tally) NoteStored(first, last uint64) { t.stored = run{first - 1, last} }

// Lacks is the highest batch up to a height that a builder does not have, or 0.
func (t *Tally) Lacks(upTo uint64) uint64 {
	if upTo > t.stored.upTo {
		return upTo
	}
	return min(upTo, t.stored.above)
}

// Told takes a builder's mark and what it lacks, once their tag has been checked.
func (t *Tally) Told(builder genesis.Node, m wire.Mark, lacks uint64) {
	t.told(builder, m, true)
	t.words.of(builder).noteStored(m, lacks)
}

// noteStored lets no older word, replayed, take the place of a newer.
func (w *word) noteStored(m wire.Mark, lacks uint64) {
	if m.Height > w.stored.upTo || m.Height == w.stored.upTo && lacks < w.stored.above {
		w.stored = run{lacks, m.Height}
	}
}

// Stored reports whether an honest builder has told a relay that it has the witnessed batch of a height.
func (t *Tally) Stored(height uint64) bool {
	count := 0
	for _, builder := range t.builders() {
		w := t.words.of(builder)
		if w.memberKey == t.chain.Roster().Latest(builder).MemberKey && w.stored.above < height && height <= min(w.stored.upTo, w.reached) {
			count++
		}
	}
	return count >= t.overAThird()
}
