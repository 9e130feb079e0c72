package fetch

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// backlogQueue is how long the answers to old pulls may wait on a node's line, and so hold up the new items behind them.
const backlogQueue = 150 * time.Millisecond

// A backlogWindow lets a node catch up with what its line has to spare. Every answer that has waited takes
// one pull off those that may be outstanding, and every other answer adds one.
type backlogWindow struct {
	pulls      int // of old rows, that are not late
	size, most int
}

// newBacklogWindow is for a node of so many shards, and places for sources.
func newBacklogWindow(g *genesis.Genesis, shards, places int) backlogWindow {
	first := max(leastOldPulls, shards*oldPulls)
	return backlogWindow{size: first, most: max(first, min(places, backlogBytes/wire.AnswerBytes(g)))}
}

func (w *backlogWindow) open() bool { return w.pulls < w.size }

func (w *backlogWindow) answered(waited time.Duration) {
	if waited > backlogQueue {
		w.size = max(oldPulls, w.size-1)
	} else if 2*w.pulls >= w.size { // a window that is hardly used has not been tried
		w.size = min(w.most, w.size+1)
	}
}
