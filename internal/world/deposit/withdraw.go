package deposit

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// usefulBytesPerS is the least that all relays together must move, for a withdrawal or a round of mending to go on waiting for them.
	usefulBytesPerS = 128 << 10
	// cutOffKeptFor outlasts a builder's pause between two tries.
	cutOffKeptFor = 3 * time.Minute
)

// A withdrawal is what has come back of one height. If it is cut off, the next one of that height goes on from there.
//
// Invariant: it lasts while its pieces keep coming. A relay's bytes count only as far as enough relays to rebuild a batch have sent as many.
// So a few liars can prolong it by no more than the true pieces could.
type withdrawal struct {
	height uint64
	hauls  map[*holder]*haul
	// beyond is how many more parts it takes than a piece of today's group can have. The batch may have been cut for a smaller group.
	beyond atomic.Int64
	forget *time.Timer // once it is set aside
	broke  atomic.Bool // some piece has come only in part
}

// A haul is what one relay has sent. Whoever is fetching from the relay has its pieces.
type haul struct {
	own, staged arrival
	bytes       atomic.Int64
}

// An arrival is as much of a piece as has come. Its seal is nil unless it comes in parts.
type arrival struct{ piece, seal []byte }

// Withdraw returns what was dealt at a height, by any life or key of this builder's seat, or nils. It may have been replaced
// since, and a relay can make one up. So fits must check each against the chain, and only one that it takes is returned.
func (d *Dealer) Withdraw(ctx context.Context, height uint64, fits func(notice, file []byte) bool) (notice, file []byte) {
	pieces := puzzle{}
	for answer := range d.recall(ctx, height, d.holders(), true) {
		if notice, file = pieces.add(height, answer.piece); notice != nil && fits(notice, file) {
			return notice, file
		}
	}
	return nil, nil
}

// InReach reports whether the relays that are away can't make up any deal of a height. Only the pieces say how many their deal needs, since the group may have changed.
func (d *Dealer) InReach(ctx context.Context, height uint64) bool {
	holders, pieces, least := d.holders(), puzzle{}, d.leastToRebuild()
	have, away := 0, len(holders)
	for answer := range d.recall(ctx, height, holders, false) {
		if answer.came && answer.part == 0 {
			away--
		}
		if answer.height == height {
			if answer.part == 0 {
				have++
			}
			pieces.add(height, answer.piece)
		}
		if have+away < least {
			return true
		}
	}
	return ctx.Err() == nil && away < least && !pieces.shortBy(away)
}

// recall yields each relay's answer as it comes, with its whole piece of a height; then any piece that it has staged; and then any covers, if those are wanted.
func (d *Dealer) recall(ctx context.Context, height uint64, holders []*holder, covers bool) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		select {
		case d.withdrawing <- struct{}{}:
			defer func() { <-d.withdrawing }()
		case <-ctx.Done():
			return
		}
		w := d.resume(height, holders)
		moving, watch := wait.WhileMoving(ctx, patience, usefulBytesPerS)
		defer watch.Stop()
		answers := make(chan frame, len(holders)*(2+maxCovers))
		var asking sync.WaitGroup
		for _, h := range holders {
			asking.Go(func() {
				own := d.fetch(moving, h, w, 0)
				if answers <- own; own.height != height || covers && !wait.For(moving, coverPause) {
					return
				}
				staged := d.fetch(moving, h, w, stagedPart)
				staged.part = stagedPart
				if answers <- staged; covers && len(own.piece) > 0 {
					d.recallCovers(moving, h, height, answers)
				}
			})
		}
		d.exchanges.Go(func() { asking.Wait(); close(answers) })
		d.exchanges.Go(func() { w.meter(moving, watch, d.leastToRebuild()) })
		for ctx.Err() == nil && (moving.Err() == nil || len(answers) > 0) {
			select {
			case answer, more := <-answers:
				if !more || !yield(answer) {
					if !covers || !more && w.broke.Swap(false) { // InReach rebuilds nothing
						d.setAside(w)
					}
					return
				}
			case <-moving.Done():
			}
		}
		d.setAside(w)
	}
}

// setAside keeps an unfinished withdrawal for a while, unless more has come of another. Those of small batches may come between two tries of a large one.
func (d *Dealer) setAside(w *withdrawal) {
	if other := d.cutOff.Load(); other == nil || other.useful(d.leastToRebuild()) <= w.useful(d.leastToRebuild()) {
		d.cutOff.Store(w)
		w.forget = time.AfterFunc(cutOffKeptFor, func() { d.cutOff.CompareAndSwap(w, nil) })
	}
}

func (d *Dealer) resume(height uint64, holders []*holder) *withdrawal {
	w := d.cutOff.Load()
	if w != nil && w.height == height && !slices.ContainsFunc(holders, func(h *holder) bool { return w.hauls[h] == nil }) {
		w.forget.Stop()
		d.cutOff.Store(nil)
		return w
	}
	w = &withdrawal{height: height, hauls: make(map[*holder]*haul)}
	w.beyond.Store(int64(2 * partsFor(d.g, 1)))
	for _, h := range holders {
		w.hauls[h] = new(haul)
	}
	return w
}

// useful counts the bytes that have come, as far as so many relays have sent as many.
func (w *withdrawal) useful(enough int) (sum int64) {
	var sent []int64
	for _, l := range w.hauls {
		sent = append(sent, l.bytes.Load())
	}
	slices.Sort(sent)
	for _, bytes := range sent {
		sum += min(bytes, sent[max(0, len(sent)-enough)])
	}
	return sum
}

func (w *withdrawal) meter(ctx context.Context, watch *wait.Watch, enough int) {
	for before := w.useful(enough); wait.For(ctx, raceStep); {
		now := w.useful(enough)
		watch.Moved(int(now - before))
		before = now
	}
}

// fetch returns a relay's answer with all of its own piece, or of that under stagedPart. It asks for no byte twice, and goes on after a stream has broken if that brought any.
func (d *Dealer) fetch(ctx context.Context, h *holder, w *withdrawal, first uint16) frame {
	from := w.hauls[h]
	l := &from.own
	if first == stagedPart {
		l = &from.staged
	}
	select {
	case h.fetching <- struct{}{}:
		defer func() { <-h.fetching }()
	case <-ctx.Done():
		return frame{}
	}
	for l.seal == nil || !slices.Equal(sealOf(l.piece), l.seal) {
		request := frame{height: w.height, part: first, wanted: true, from: len(l.piece)}
		if l.seal != nil {
			request.part, request.from = first+uint16(len(l.piece)/partBytes+1), len(l.piece)%partBytes
			if request.from == 0 && int(request.part-first) > d.mostParts(d.self) && w.beyond.Add(-1) < 0 {
				return frame{height: w.height, came: true}
			}
		}
		answer := d.post(ctx, h, errand{request, func(bytes int) { from.bytes.Add(int64(bytes)) }})()
		if answer.height == w.height {
			l.piece = append(l.piece, answer.piece...)
		}
		switch {
		case !answer.came && (len(answer.piece) == 0 || answer.height != w.height):
			if len(l.piece) > 0 {
				w.broke.Store(true)
			}
			return frame{}
		case !answer.came:
			wait.For(ctx, redialPause)
		case l.seal == nil && len(l.piece) == sealBytes:
			l.piece, l.seal = nil, l.piece
		case l.seal == nil:
			return frame{height: answer.height, piece: l.piece, came: true}
		case request.from+len(answer.piece) != partBytes && !slices.Equal(sealOf(l.piece), l.seal):
			return frame{height: w.height, came: true}
		}
	}
	return frame{height: w.height, piece: l.piece, came: true}
}
