package deposit

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
)

// A batch is dealt before it is witnessed, so its pieces don't show that it is the chain's. The notice above does, but that may be
// lost. So a builder also leaves marks with its group: each is the hash of a head that can't be replaced, under its seal.
// That batch is not final before.

const (
	markPart  = math.MaxUint16
	markBytes = len(item.Hash{}) + sealBytes
	// keptMarks is as many as a relay keeps of each builder. They come once a block at most.
	keptMarks = 256
)

// A sealKey is a builder's own secret. So it tells its marks from forgeries with nothing from its disk.
type sealKey [32]byte

func (k *sealKey) seal(height uint64, unsealed []byte) []byte {
	h, _ := blake3.NewKeyed(k[:]) // it has the right length
	_, _ = h.Write(binary.BigEndian.AppendUint64(nil, height))
	_, _ = h.Write(unsealed)
	return h.Sum(nil)
}

// Mark returns once half of the group have synced that a head can't be replaced.
func (d *Dealer) Mark(ctx context.Context, height uint64, head item.Hash) error {
	holders, kept := d.holders(), 0
	sealed := append(head[:], d.key.seal(height, head[:])...)
	for answer := range d.askAll(ctx, holders, func(int) frame { return frame{height: height, part: markPart, piece: sealed} }) {
		if answer.height != height {
			continue
		}
		if kept++; kept == half(len(holders)) {
			return nil
		}
	}
	return fmt.Errorf("%d of %d relays have kept the mark", kept, len(holders))
}

// A mark is what a relay says that one is. It may lie.
type mark struct {
	height uint64
	head   item.Hash
}

// Marked returns the highest head up to a height that relays have this builder's mark for, or 0.
// One relay is enough for a mark under its own seal. It can't check an earlier key's, and goes by those only if Inherits.
func (d *Dealer) Marked(ctx context.Context, top uint64) (height uint64, head item.Hash) {
	var best mark
	for needed := d.vouchers(); top > best.height; {
		var heights []uint64
		said := map[mark]int{}
		for answer := range d.askAll(ctx, d.holders(), func(int) frame { return frame{height: top, part: markPart, wanted: true} }) {
			if len(answer.piece) != markBytes || answer.height > top {
				continue
			}
			m := mark{answer.height, item.Hash(answer.piece[:len(head)])}
			heights, said[m] = append(heights, m.height), said[m]+1
			if m.height > best.height && (said[m] >= needed || subtle.ConstantTimeCompare(d.key.seal(m.height, m.head[:]), answer.piece[len(head):]) == 1) {
				best = m
			}
			if best.height == top {
				break
			}
		}
		if slices.Sort(heights); len(heights) < needed {
			break
		}
		top = min(top-1, heights[len(heights)-needed]) // each names only its highest, so more may have a lower one
	}
	return best.height, best.head
}

// vouchers is how many relays must have a mark that an earlier key left: most of the group, and more than can be hostile in the whole network.
// So an honest one took it from the seat's holder, and a key that is stolen after its time can make none up.
func (d *Dealer) vouchers() int {
	if d.Inherits == nil || !d.Inherits() {
		return math.MaxInt
	}
	relays := 0
	for relay := range d.g.Relays {
		if d.seated(relay) {
			relays++
		}
	}
	return max(len(d.group(d.self))/2, relays/10) + 1
}

// answerMark gives the highest mark up to a height.
func (s *shelf) answerMark(request frame) frame {
	if len(request.piece) > markBytes {
		return frame{}
	}
	answer := s.marks.answer(request)
	if request.wanted && answer.height != request.height {
		answer = s.marks.answer(frame{height: answer.height, wanted: true})
	}
	return answer
}
