package deposit

import (
	"context"
	"math"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// A batch is dealt before it is witnessed, so its pieces don't show that it is the chain's. Only the heads between it and the tip do,
// and those of batches that were never dealt are in no piece. So a relay also gives its dealers the heads that it has followed.

const (
	headsPart = math.MaxUint16
	// KeptHeads is how many a relay keeps: 4 MB, and four times as many as it can have pieces.
	KeptHeads = 4 * vaultBytes / leastBytes
	// An answer has so many heads, or so many bytes.
	answerHeads, answerHeadsBytes = 256, 128 << 10
)

// Heads asks the group for the heads from a height downwards, and reports whether some answer has helped. One honest relay is enough, since hashes check them.
func (d *Dealer) Heads(ctx context.Context, top uint64, helps func(trail []byte) bool) bool {
	for answer := range d.askAll(ctx, d.holders(), frame{height: top, part: headsPart, wanted: true}) {
		if len(answer.piece) > 0 && helps(answer.piece) {
			return true
		}
	}
	return false
}

func answerWithHeads(heads chain.Heads, request frame) frame {
	return frame{height: request.height, piece: heads.Down(request.height, answerHeads, answerHeadsBytes)}
}
