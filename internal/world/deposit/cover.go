package deposit

import (
	"context"
	"time"
)

// An earlier release let a quarter of a group make up a deal: each took an absent relay's piece, as a cover, beside its own.
//
// Invariant: no relay takes a cover, so a deal takes half of a group's disks. Those that relays still have help to rebuild their batches.

const (
	// firstCover is the part under which a relay keeps piece 0 for another. The others follow.
	firstCover = headsPart - maxGroup
	// maxCovers of one height are taken back from a relay. It has more than one only if the deal was repeated, with others away.
	maxCovers = 4
	// coverPause spares relays the question whenever their own pieces are enough.
	coverPause = 500 * time.Millisecond
)

// quarter of a group can hold half of the pieces.
func quarter(pieces int) int { return half(half(pieces)) }

// recallCovers sends on the pieces that a relay keeps for others.
func (d *Dealer) recallCovers(ctx context.Context, h *holder, height uint64, covers chan<- frame) {
	for below, left := maxGroup, maxCovers; below > 0 && left > 0; left-- {
		cover := d.exchange(ctx, h, frame{height: height, part: uint16(firstCover + below - 1), wanted: true})
		if !cover.came || len(cover.piece) <= labelBytes {
			return
		}
		covers <- cover
		below = int(cover.piece[labelBytes])
	}
}

// covered returns a height above a floor that under half of the group have, and that comes back all the same; or else the floor.
// So few may all lie, so only the batch itself shows that. The one below is tried too, since the last deal may have ended before its covers.
func (d *Dealer) covered(ctx context.Context, rising []uint64, floor uint64) uint64 {
	top := rising[len(rising)-quarter(len(rising))]
	for height := top; height > floor && height+1 >= top && d.Genuine != nil; height-- {
		if notice, _ := d.Withdraw(ctx, height, func(notice, file []byte) bool { return d.Genuine(height, notice, file) }); notice != nil {
			return height
		}
	}
	return floor
}

// answerCover gives the height's highest cover up to the part that is asked for.
func (s *shelf) answerCover(request frame) frame {
	if len(request.piece) > 0 {
		return frame{}
	}
	first := request.height<<16 | firstCover
	if name := s.parts.answer(frame{height: request.height<<16 | uint64(request.part)}).height; name >= first {
		request.part = uint16(name)
	}
	return s.answerFromParts(request)
}
