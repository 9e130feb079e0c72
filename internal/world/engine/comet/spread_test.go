//go:build !realtime

package comet

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
)

const (
	// Of thirteen builders, four may be hostile. Their blocks have nine parts, and so are striped.
	manyBuilders, mostHostile, largeProof = 13, 4, 512 << 10

	nearTrip, farTrip = 20 * time.Millisecond, 200 * time.Millisecond
)

func TestABlockIsSentAboutOnce(t *testing.T) {
	for name, proofBytes := range map[string]int{"in stripes": largeProof, "directly": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			w := newWired(t, manyBuilders, proofBytes, nearTrip, farTrip)
			if copies, median := w.play(6, w.seats); copies > 4 || median > 2*farTrip {
				t.Errorf("a builder had %.1f copies, and a block took %v", copies, median)
			}
		})
	}
}

// swallows has the hostile builders say that they hold all, and send nothing. So every sound builder's vote is needed.
func swallows(from, _ int, channel byte) bool {
	return from < mostHostile && (channel == consensus.DataChannel || channel == consensus.VoteChannel)
}

// paired leaves nearly every builder one stream short.
func paired(a, b int) bool { return a != b && a/2 == b/2 }

func TestSwallowersAndCutPairsTogetherCostNoSoundProposerItsRound(t *testing.T) {
	w := newWired(t, manyBuilders, largeProof, nearTrip, farTrip)
	w.drop(swallows)
	w.partition(paired)
	w.play(manyBuilders, w.seats[mostHostile:])
}
