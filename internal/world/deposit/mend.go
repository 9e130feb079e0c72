package deposit

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A deal is content with half of a group, and what a builder remembers of the rest goes with its life.
// So it goes by what relays have: whenever it reaches one anew, or one leaves, each is given every piece that it lacks and has room for.
// All are asked, since a batch is cut otherwise once the group has changed, and pieces of two cuts don't go together.

// lookEvery is how long relays go unasked, as they would in a halt, and how long one waits whose last round failed.
const lookEvery = 30 * time.Second

// Mending begins a round if one is due, and otherwise returns nil. It is for one goroutine. Call the result with one
// batch after another, newest first, until it reports that no relay takes older ones.
// A round that is only a look asks all for the newest, and goes on with those that have failed since their last.
func (d *Dealer) Mending() func(_ context.Context, height uint64, notice, file []byte) (more bool) {
	round := d.holders()
	d.mu.Lock()
	passed := d.passed
	d.passed = 0
	d.mu.Unlock()
	look := !d.unchecked.Swap(false) && passed == 0 && slices.Equal(round, d.lookedOver)
	if look && time.Since(d.lookedAt) < lookEvery {
		return nil
	}
	d.lookedAt, d.lookedOver = time.Now(), round
	settled := slices.DeleteFunc(slices.Clone(round), func(h *holder) bool { return h.owed.Swap(false) || !look })
	return func(ctx context.Context, height uint64, notice, file []byte) bool {
		holders := d.holders()
		if len(holders) == 0 {
			return false
		}
		have := d.mendBatch(ctx, round, holders, d.recut(height, notice, file, len(holders)))
		round = slices.DeleteFunc(have, func(h *holder) bool { return slices.Contains(settled, h) })
		return len(round) > 0 && ctx.Err() == nil
	}
}

// mendBatch returns those of a round that go on to older batches. None stages more while too few have taken this batch's new cut.
func (d *Dealer) mendBatch(ctx context.Context, round, holders []*holder, old recut) []*holder {
	have, staged := d.mendAll(ctx, round, holders, old)
	if len(staged) == 0 || d.halfHave(ctx, holders, have, old) {
		d.adopt(holders, staged, old)()
		return have
	}
	for _, h := range staged {
		h.owed.Store(true)
	}
	return slices.DeleteFunc(have, func(h *holder) bool { return slices.Contains(staged, h) })
}

// mendAll returns those of a round that have their pieces of a batch, and which of them have only staged theirs. It waits only while bytes move. Any that it leaves behind are owed another round.
func (d *Dealer) mendAll(ctx context.Context, round, holders []*holder, old recut) (have, staged []*holder) {
	moving, watch := wait.WhileMoving(ctx, 2*patience, usefulBytesPerS) // a question, and then a piece
	defer watch.Stop()
	ended := make(chan *runner, len(round))
	for _, h := range round {
		d.exchanges.Go(func() {
			p, remove := h.add(old.size)
			defer remove()
			o := offer{old: true, ask: true, moved: func(bytes int) { p.moved(bytes); watch.Moved(bytes) }}
			n := &runner{holder: h, index: slices.Index(holders, h)}
			if n.index >= 0 {
				n.result = d.give(moving, h, old, n.index, o)
			}
			ended <- n
		})
	}
	for range round {
		select {
		case n := <-ended:
			if n.result.has {
				have = append(have, n.holder)
			}
			if n.result.staged {
				staged = append(staged, n.holder)
			}
		case <-moving.Done():
			for _, h := range round {
				if !slices.Contains(have, h) {
					h.owed.Store(true)
				}
			}
			return have, staged
		}
	}
	return have, staged
}

// Restore is Deal for an old batch. It sends no piece that a relay has, and pushes out none that is later.
// It is content, and reports full, if those that have no room for it are needed to make up half of the group.
func (d *Dealer) Restore(ctx context.Context, height uint64, notice, file []byte) (full bool, err error) {
	err = d.among(height, func(holders []*holder) (err error) {
		full, err = d.restore(ctx, holders, height, notice, file)
		return err
	})
	return full, err
}

func (d *Dealer) restore(ctx context.Context, holders []*holder, height uint64, notice, file []byte) (bool, error) {
	old := d.recut(height, notice, file, len(holders))
	r := &race{size: old.size, give: func(ctx context.Context, index int, _ bool, moved func(int)) outcome {
		kept := d.give(ctx, holders[index], old, index, offer{old: true, ask: true, moved: moved})
		if kept.staged { // the race may be over, or may fail
			holders[index].owed.Store(true)
		}
		return kept
	}}
	defer d.linger(r, old)
	full, err := d.run(ctx, r, holders, new(pace))
	if err == nil && !full {
		d.adopt(holders, r.staged(), old)
	}
	return full, err
}

// An offer is how a relay is to be given a piece.
type offer struct {
	old   bool // it must push out no later piece, and replace none of another cut
	ask   bool // the relay may have it
	moved func(bytes int)
}

// give sees to it that a relay has the piece of an index. If that fails, the relay is owed a round of mending.
func (d *Dealer) give(ctx context.Context, h *holder, batch recut, index int, o offer) outcome {
	if h.failed.Load() {
		d.showAmendments(ctx, h)
	}
	answer := frame{came: true}
	if o.ask {
		answer = d.exchange(ctx, h, frame{height: batch.height})
	}
	var part uint16
	if answer.came && (!o.ask || !batch.sealed(index, answer.piece)) {
		if o.old && answer.height == batch.height && len(answer.piece) > 0 { // a damaged piece has no seal
			part = stagedPart
		}
		pieces, err := batch.pieces()
		if err != nil {
			h.owed.Store(true)
			return outcome{}
		}
		if part == 0 || batch.size > maxPiece || !d.hasStaged(ctx, h, batch, index) { // convey asks for each part of a large one
			answer = d.convey(ctx, h, errand{frame{height: batch.height, part: part, wanted: o.old, piece: pieces[index]}, o.moved})
		}
	}
	has := answer.came && answer.height == batch.height
	full := !has && answer.wanted && o.old && part == 0
	if h.failed.Store(!has && !full); !has && !full {
		h.owed.Store(true)
	}
	return outcome{has, full, has && part == stagedPart}
}

func sealOf(piece []byte) []byte { return bytes.Clone(piece[max(0, len(piece)-sealBytes):]) }
