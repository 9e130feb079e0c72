package status

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// With maxOverdue stories, at 50 MB, that only the chain keeps from being forgotten, the relay takes no more items.
const maxOverdue = 1 << 18

// retention says when stories may go, from memory and from the disk.
//
// Invariant: a story is kept for StoryRetention from when the relay could first have told its ending. That is
// never before its expiry, nor before a witnessed batch has closed that, nor while verdicts still end earlier ones.
// One that has no ending by then goes on the shelf.
type retention struct {
	closings []closing // of the last StoryRetention, oldest first
	outworn  item.Time // what was closed before those
}

// A closing is when the relay knew that every expiry up to some time was closed for good.
type closing struct {
	at    time.Duration
	until item.Time
}

// noteClosing is for each tick.
func (t *Tracker) noteClosing() {
	now := t.mempool.Steady()
	if n, last := t.tally.Witnessed(), len(t.closings)-1; n != nil && (last < 0 || t.closings[last].until != n.Head.Cleared()) {
		t.closings = append(t.closings, closing{now, n.Head.Cleared()})
	}
	for len(t.closings) > 0 && now-t.closings[0].at >= core.StoryRetention {
		t.outworn, t.closings = t.closings[0].until, t.closings[1:]
	}
}

// beginAgainAt is for an expiry whose story a verdict has only now ended. Later ones may still wait for theirs.
func (k *retention) beginAgainAt(expiry item.Time) {
	k.closings = slices.DeleteFunc(k.closings, func(c closing) bool { return c.until >= expiry })
	k.outworn = min(k.outworn, expiry)
}

// forgetsBy is the time by which old stories go. It is 0 until the node's time has been kept for as long as any story lasts.
func (t *Tracker) forgetsBy() item.Time {
	if t.mempool.Kept() < item.MaxLifetime+core.StoryRetention {
		return 0
	}
	return t.judge.settledUntil()
}

func (t *Tracker) sweep(atExpiry event) {
	if t.mempool.TellsExpiry() {
		t.stories.sweep(t.mempool.Time(), t.forgetsBy(), atExpiry)
	}
}
