package deposit

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
)

// A batch is dealt before it is witnessed, so its pieces don't show that it is the chain's. The notice above does, but that may be
// lost. So a builder also leaves marks with its group: each is the hash of a witnessed head, under its seal.

const (
	markPart  = math.MaxUint16
	markBytes = len(item.Hash{}) + sealBytes
	// keptMarks is as many as a relay keeps of each builder. They come twice a second at most.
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

// Mark returns once half of the group have synced that a head is witnessed.
func (d *Dealer) Mark(ctx context.Context, height uint64, head item.Hash) error {
	holders, kept := d.holders(), 0
	mark := append(head[:], d.key.seal(height, head[:])...)
	for answer := range d.askAll(ctx, holders, func(int) frame { return frame{height: height, part: markPart, piece: mark} }) {
		if answer.height != height {
			continue
		}
		if kept++; kept == half(len(holders)) {
			return nil
		}
	}
	return fmt.Errorf("%d of %d relays have kept the mark", kept, len(holders))
}

// Marked returns the highest head up to a height that some relay has this builder's mark for, or 0.
func (d *Dealer) Marked(ctx context.Context, top uint64) (height uint64, head item.Hash) {
	for answer := range d.askAll(ctx, d.holders(), func(int) frame { return frame{height: top, part: markPart, wanted: true} }) {
		if len(answer.piece) != markBytes || answer.height <= height || answer.height > top {
			continue
		}
		if hash := answer.piece[:len(head)]; subtle.ConstantTimeCompare(d.key.seal(answer.height, hash), answer.piece[len(head):]) == 1 {
			height, head = answer.height, item.Hash(hash)
		}
		if height == top {
			break
		}
	}
	return height, head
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
