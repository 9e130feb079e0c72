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
//
// Until some answer has come without a wait, the line may be thin, and what has been asked for can't be called back. So the window starts at its least.
type backlogWindow struct {
	pulls      int // of old rows, that are not late
	size, most int
	wide       int // the size that the first such answer brings, or 0 once it has
}

// newBacklogWindow is for a node of so many shards, and places for sources.
func newBacklogWindow(g *genesis.Genesis, shards, places int) backlogWindow {
	wide := max(leastOldPulls, shards*oldPulls)
	return backlogWindow{size: shards * oldPulls, wide: wide, most: max(wide, min(places, backlogBytes/wire.AnswerBytes(g)))}
}

func (w *backlogWindow) open() bool { return w.pulls < w.size }

// answered is told whether the wait is to be believed. A peer that holds its answers back says nothing of this node's line.
func (w *backlogWindow) answered(waited time.Duration, believed bool) {
	if waited <= backlogQueue {
		w.size, w.wide = max(w.size, w.wide), 0
	}
	switch {
	case !believed:
	case waited > backlogQueue:
		w.size = max(oldPulls, w.size-1)
	case 2*w.pulls >= w.size: // a window that is hardly used has not been tried
		w.size = min(w.most, w.size+1)
	}
}
