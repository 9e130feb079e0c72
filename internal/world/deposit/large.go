package deposit

import (
	"context"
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
	return partsFor(g.g, max(1, len(g.group(builder))))
}

// partsFor is mostParts for a group of some size.
func partsFor(g *genesis.Genesis, count int) int {
	limits := chain.LimitsOf(g)
	if size := pieceBytes(ShareBytes(limits.NoticeBytes+limits.BatchBytes, count, overlay.GroupsOverlap(g)), count); size > maxPiece {
		return min(size/partBytes+1, stagedPart-1)
	}
	return 0
}

// partsRate is a relay's share of twice the rating, in the largest items.
func (g grouping) partsRate(builder genesis.Node) rate.Limit {
	return rate.Limit(max(vaultBytesPerS, 2*g.g.RatedItemsPerS*item.MaxSize/half(max(1, len(g.group(builder))))))
}

// convey gives a relay a piece of any size, as its own or under stagedPart. It sends no part that the relay has.
func (d *Dealer) convey(ctx context.Context, h *holder, e errand) frame {
	if len(e.piece) <= maxPiece {
		return d.post(ctx, h, e)()
	}
	parts := slices.Collect(slices.Chunk(e.piece, partBytes))
	answers := make([]func() frame, len(parts))
	for i := range parts {
		answers[i] = d.post(ctx, h, errand{frame{height: e.height, part: e.part + uint16(i+1)}, e.moved})
	}
	for i, part := range parts {
		has := answers[i]()
		if has.came && slices.Equal(has.piece, digest(part)) {
			e.moved(len(part))
		} else if has.came {
			has = d.post(ctx, h, errand{frame{height: e.height, part: e.part + uint16(i+1), wanted: e.wanted, piece: part}, e.moved})()
		}
		if !has.came || has.height != e.height {
			return frame{wanted: has.wanted}
		}
	}
	e.piece = sealOf(e.piece)
	return d.post(ctx, h, e)()
}

// answerPart has nothing for a part that no batch could need.
func (s *shelf) answerPart(request frame) frame {
	if len(request.piece) > partBytes || len(request.piece) > 0 && int(request.part%stagedPart) > s.mostParts(s.dealer) {
		return frame{}
	}
	return s.answerFromParts(request)
}

func (s *shelf) answerFromParts(request frame) frame {
	if len(request.piece) > 0 {
		s.parts.spare = max(s.parts.spare, 2*s.mostParts(s.dealer)*(partBytes+leastBytes)) // some may have been cut for a smaller group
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
