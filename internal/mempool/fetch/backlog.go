package fetch

import (
	"slices"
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
	pulls      int   // of old rows, that are not late
	made       []int // by pullInTurns since the node fell behind, by shard
	size, most int
	wide       int // the size that the first such answer brings, or 0 once it has
}

// newBacklogWindow is for a node of so many shards, and places for sources.
func newBacklogWindow(g *genesis.Genesis, shards, places int) backlogWindow {
	wide := max(leastOldPulls, shards*oldPulls)
	return backlogWindow{made: make([]int, g.ShardCount()), size: shards * oldPulls, wide: wide, most: max(wide, min(places, backlogBytes/wire.AnswerBytes(g)))}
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

// pullInTurns gives each free place in the window to the shard that has had the fewest, among those whose trusted sources can use one.
// A source that has just answered would otherwise take its place again, and the shards with the nearest sources would have them all.
func (f *Fetcher) pullInTurns() {
	if !f.OldestFirst || !f.backlog.open() {
		return
	}
	able := slices.DeleteFunc(slices.Clone(f.sources), func(s *source) bool {
		return s.view == nil || len(s.view.incomplete) == 0 || f.pool.Fresh(s.view.incomplete[0].RowID) || !f.reliable(s)
	})
	for len(able) > 0 && f.backlog.open() && f.rowsLeft > 0 {
		s := slices.MinFunc(able, func(a, b *source) int { return f.backlog.made[a.seat.Shard] - f.backlog.made[b.seat.Shard] })
		if f.affords(s) && f.mayPull(s, false) {
			if f.resolve(s, true); f.ask(s, false, wire.AnswerCells(f.g)) {
				f.backlog.made[s.seat.Shard]++
				continue
			}
		}
		able = slices.DeleteFunc(able, func(other *source) bool { return other == s })
	}
}
