package deposit

import (
	"bytes"
	"context"
	"slices"
	"sync"
)

// Pieces of two cuts don't go together, and a change of cut can break off at any point. So a relay that has a piece of
// an old batch stages the new one beside it, and a withdrawal reads both.
//
// Invariant: a relay is told to adopt a staged piece, in place of its own, only once half of the group have synced pieces of the new cut.

const (
	// stagedPart has a staged piece, or the seal of a large one, whose parts follow.
	stagedPart = 1 << 14
	// adoptPart has the digest of what the relay should have under stagedPart.
	adoptPart = 2 * stagedPart
)

// stagedDigest is what a relay that has staged the piece of an index answers to a question about stagedPart.
func (r recut) stagedDigest(index int) []byte {
	made, err := r.pieces()
	if err != nil {
		return nil
	}
	if len(made[index]) > maxPiece {
		return digest(sealOf(made[index]))
	}
	return digest(made[index])
}

func (d *Dealer) hasStaged(ctx context.Context, h *holder, batch recut, index int) bool {
	answer := d.exchange(ctx, h, frame{height: batch.height, part: stagedPart})
	return answer.came && len(answer.piece) > 0 && bytes.Equal(answer.piece, batch.stagedDigest(index))
}

// halfHave reports whether half of the group have synced their pieces of a cut. It asks those that are not known to.
func (d *Dealer) halfHave(ctx context.Context, holders, known []*holder, batch recut) bool {
	count := len(known)
	if count >= half(len(holders)) {
		return true
	}
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	answers := make(chan bool, len(holders))
	for index, h := range holders {
		if !slices.Contains(known, h) {
			d.exchanges.Go(func() {
				own := d.exchange(ctx, h, frame{height: batch.height})
				answers <- own.came && (batch.sealed(index, own.piece) || d.hasStaged(ctx, h, batch, index))
			})
		}
	}
	for left := len(holders) - count; left > 0 && count < half(len(holders)); left-- {
		select {
		case has := <-answers:
			if has {
				count++
			}
		case <-ctx.Done():
			return false
		}
	}
	return count >= half(len(holders))
}

// adopt has some relays take their staged pieces for their own. One that fails keeps both, and is owed a round of mending.
func (d *Dealer) adopt(holders, staged []*holder, batch recut) (wait func()) {
	var adopting sync.WaitGroup
	for _, h := range staged {
		word := frame{height: batch.height, part: adoptPart, wanted: true, piece: batch.stagedDigest(slices.Index(holders, h))}
		adopting.Add(1)
		d.exchanges.Go(func() {
			defer adopting.Done()
			ctx, stop := context.WithTimeout(d.life, patience)
			defer stop()
			if answer := d.exchange(ctx, h, word); !answer.came || answer.height != batch.height {
				h.owed.Store(true)
			}
		})
	}
	return adopting.Wait
}

// answerStaged takes a piece only beside another of its height.
func (s *shelf) answerStaged(request frame) frame {
	switch {
	case len(request.piece) > 0 && !s.files.Has(request.height):
		return frame{}
	case request.part == stagedPart:
		return s.answerFromParts(request)
	}
	return s.answerPart(request)
}

// answerAdopt drops a staged piece only once its copy is whole, so that a crash leaves the relay with the new piece in one place or the other.
func (s *shelf) answerAdopt(request frame) frame {
	staged := func(part uint16, wanted bool) []byte {
		return s.answerFromParts(frame{height: request.height, part: stagedPart + part, wanted: wanted}).piece
	}
	if len(request.piece) == 0 || !bytes.Equal(request.piece, staged(0, false)) {
		return frame{}
	}
	head := staged(0, true)
	for part := uint16(1); len(head) == sealBytes && part < stagedPart; part++ {
		piece := staged(part, true)
		if len(piece) == 0 || s.answerFromParts(frame{height: request.height, part: part, wanted: true, piece: piece}).height != request.height {
			return frame{}
		}
		if len(piece) < partBytes || bytes.HasSuffix(piece, head) {
			break
		}
	}
	answer := s.answer(frame{height: request.height, wanted: true, piece: head})
	if len(head) == 0 || answer.height != request.height {
		return frame{}
	}
	s.parts.drop(request.height<<16|stagedPart, request.height<<16|adoptPart)
	return answer
}
