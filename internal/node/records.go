package node

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// records is a builder's disk as a chain.Records. Its reads fail once the builder is draining, so that none holds up its end.
type records struct{ b *builderRole }

func (r records) Span() (first, last uint64, current bool) {
	_, behind := r.b.Heights(math.MaxUint64) // first, so that the run is no older than the word that it is current
	history, err := r.b.chain.history()
	first, last = runOf(history)
	return first, last, behind == nil && err == nil
}

// runOf returns the ends of a builder's unbroken run of batches. If it has none, the first is above the last.
func runOf(h validator.History) (first, last uint64) {
	if len(h.Heights) == 0 {
		return h.Applied + 1, h.Applied
	}
	return h.Heights[0], h.Heights[len(h.Heights)-1]
}

func (r records) Check(s *set.Segment) chain.Check {
	c := r.b.chain.app.Check(s)
	if c.Depth == chain.Complete && r.b.chain.caughtUp(min(c.Height, r.b.Witnessed())) {
		c.Depth = chain.Current
	}
	return c
}

func (r records) Served() uint64 { return r.b.chain.app.Served() }

func (r records) Filling() bool {
	history := r.b.chain.app.History()
	return history.Filling != 0 || history.Unanswered
}

func (r records) Discards() uint64 { return r.b.lookups.Discards() }

func (r records) Head(height uint64) (chain.Head, bool) { return r.b.chain.app.Head(height) }

func (r records) Notice(height uint64) *chain.Notice { return r.b.chain.app.Notice(height) }

func (r records) Batch(height uint64) *batch.Batch {
	if r.b.draining.Load() {
		return nil
	}
	file, err := r.b.chain.app.File(height)
	if err != nil {
		return nil
	}
	b, _ := batch.Decode(file)
	return b
}

func (r records) Census(height uint64) []byte { return r.b.chain.censuses.get(height) }

func (r records) KeepCensus(height uint64, c *chain.Census) { r.b.chain.censuses.keep(height, c) }

// indexWait is how long a search waits for batches to be indexed. That is enough for the newest, and a draining builder waits as long.
const indexWait = time.Second

func (r records) Places(ids []item.ID) (map[item.ID]chain.Place, error) {
	if r.b.draining.Load() {
		return nil, errStopped
	}
	ctx, cancel := context.WithTimeout(context.Background(), indexWait)
	defer cancel()
	hits, err := r.b.lookups.Locate(ctx, ids)
	places := make(map[item.ID]chain.Place, len(hits))
	for id, hit := range hits {
		places[id] = chain.Place{Height: hit.Height, Body: hit.Body}
	}
	return places, err
}

// reviewWait keeps a probe from hanging. Only the first review of a large folder takes longer.
const reviewWait = 2 * time.Second

// review is api.Config's Review.
func (b *builderRole) review(ctx context.Context, readSince time.Time) error {
	if b.draining.Load() {
		return nil // and the status says so
	}
	return reviewed(ctx, readSince, b.chain.app.Review)
}

// reviewed gives a review's failure as a refusal.
func reviewed(ctx context.Context, readSince time.Time, review func(context.Context, time.Time) error) error {
	ctx, cancel := context.WithTimeout(ctx, reviewWait)
	defer cancel()
	switch err := review(ctx, readSince); {
	case ctx.Err() != nil:
		return core.Refuse(core.CodeNotReady, "it is looking through its batches' files; try again")
	case errors.Is(err, store.ErrUnread):
		return core.Refuse(core.CodeNotReady, "%v", err)
	case err != nil:
		return core.Refuse(core.CodeDisk, "it cannot read a final batch: %v", withoutPath(err))
	}
	return nil
}
