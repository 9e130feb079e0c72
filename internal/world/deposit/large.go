package deposit

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Where relays are few, a piece may be too large for a relay's memory. It then goes in numbered parts,
// and after them its seal alone takes the piece's place. So whoever has the seal has had all.
//
// Invariant: a relay has room for the parts of two of the largest batches that the chain allows, beside those of keptFor at the rating, and takes them faster than the chain can fill blocks.

const partBytes = maxPiece / 2

// mostParts is how many a builder's largest piece has, or 0 if it needs none.
func (g grouping) mostParts(builder genesis.Node) int {
	limits := chain.LimitsOf(g.g)
	count := max(1, len(g.group(builder)))
	if size := pieceBytes(ShareBytes(limits.NoticeBytes+limits.BatchBytes, count, overlay.GroupsOverlap(g.g)), count); size > maxPiece {
		return min(size/partBytes+1, firstCover-1)
	}
	return 0
}

// partsRate is a relay's share of twice the rating, in the largest items.
func (g grouping) partsRate(builder genesis.Node) rate.Limit {
	return rate.Limit(max(vaultBytesPerS, 2*g.g.RatedItemsPerS*item.MaxSize/half(max(1, len(g.group(builder))))))
}

// convey is exchange for a piece of any size.
func (d *Dealer) convey(h *holder, request frame) frame {
	if piece := request.piece; len(piece) > maxPiece {
		for i, part := range slices.Collect(slices.Chunk(piece, partBytes)) {
			if answer := d.exchange(h, frame{height: request.height, part: uint16(i + 1), wanted: request.wanted, piece: part}); answer.height != request.height {
				return frame{wanted: answer.wanted}
			}
		}
		request.piece = sealOf(piece)
	}
	answer := d.exchange(h, request)
	if request.part == 0 && request.wanted && len(request.piece) == 0 && len(answer.piece) == sealBytes {
		answer.piece = d.gather(h, request.height, answer.piece)
	}
	return answer
}

// gather returns a large piece, or nil.
func (d *Dealer) gather(h *holder, height uint64, seal []byte) (piece []byte) {
	for i := range d.mostParts(d.self) {
		next := d.exchange(h, frame{height: height, part: uint16(i + 1), wanted: true}).piece
		if piece = append(piece, next...); slices.Equal(sealOf(piece), seal) {
			return piece
		} else if len(next) != partBytes {
			break
		}
	}
	return nil
}

// answerPart has nothing for a part that no batch could need.
func (s *shelf) answerPart(request frame) frame {
	if len(request.piece) > partBytes || len(request.piece) > 0 && int(request.part) > s.mostParts(s.dealer) {
		return frame{}
	}
	return s.answerFromParts(request)
}

func (s *shelf) answerFromParts(request frame) frame {
	if len(request.piece) > 0 {
		s.parts.spare = 2 * s.mostParts(s.dealer) * (partBytes + leastBytes)
		s.parts.room = s.parts.spare + s.room
		s.partsAllowed.SetLimit(s.partsRate(s.dealer))
	}
	name := request.height<<16 | uint64(request.part)
	answer := s.parts.answer(frame{height: name, wanted: request.wanted, piece: request.piece})
	if answer.height == name {
		return frame{height: request.height, piece: answer.piece}
	}
	return frame{wanted: answer.wanted}
}
