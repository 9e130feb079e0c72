//go:build sweeps && !realtime

package comet

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
)

// In each case every sound builder's vote is needed.
func TestNoSoundProposerLosesItsRound(t *testing.T) {
	kill := func(w *wired) {
		for _, s := range w.seats[:mostHostile] {
			s.stop()
		}
	}
	for name, c := range map[string]struct {
		leastTrip, mostTrip time.Duration
		harm                func(*wired)
	}{
		"to swallowers":             {nearTrip, farTrip, func(w *wired) { w.drop(swallows) }},
		"to swallowers far away":    {3 * farTrip, 3 * farTrip, func(w *wired) { w.drop(swallows) }},
		"to swallowers, when slow":  {nearTrip, farTrip, func(w *wired) { w.drop(swallows); w.sluggish.Store(int64(700 * time.Millisecond)) }},
		"to the dead":               {nearTrip, farTrip, kill},
		"to the dead and cut pairs": {nearTrip, farTrip, func(w *wired) { kill(w); w.partition(paired) }},
		"to the silent and silent pairs": {nearTrip, farTrip, func(w *wired) {
			w.drop(func(from, to int, _ byte) bool { return min(from, to) < mostHostile || paired(from, to) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWired(t, manyBuilders, largeProof, c.leastTrip, c.mostTrip)
			c.harm(w)
			w.play(manyBuilders, w.seats[mostHostile:])
		})
	}
}

// Its blocks are decided as they would be by flooding, so it costs no round, not even its own.
func TestAProposerThatShowsItsBlockToOneBuilderCostsNoRound(t *testing.T) {
	for name, shown := range map[string][]int{"one": {5}, "half": {1, 3, 5, 7, 9, 11}} {
		t.Run(name, func(t *testing.T) {
			w := newWired(t, manyBuilders, largeProof, nearTrip, farTrip)
			w.drop(func(from, to int, channel byte) bool {
				return from == 0 && channel == consensus.DataChannel && !slices.Contains(shown, to)
			})
			w.play(2*manyBuilders, w.seats)
		})
	}
}
