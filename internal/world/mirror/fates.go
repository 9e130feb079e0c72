package mirror

import (
	"context"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Fates implements api.Builder, by a builder's own rules.
func (m *Mirror) Fates(ctx context.Context, _ fair.Source, questions []chain.Question) ([]chain.Reply, error) {
	if err := m.archive.forked(); err != nil {
		return nil, err
	}
	survey := chain.Survey{Questions: questions, Pooled: make([]item.Time, len(questions)), Owed: core.StoryRetention, Now: m.now()}
	for i, q := range questions {
		survey.Pooled[i] = m.pool.find(q.ID).expiry
	}
	if tip := m.archive.tip.Load(); tip != nil {
		survey.Witnessed = tip.Head
	}
	r := &records{m: m, ctx: ctx}
	fates, _ := survey.Fates(r)
	replies := make([]chain.Reply, len(fates))
	for i, q := range questions {
		if place, found := r.places[q.ID]; found && place.Height <= survey.Witnessed.Height { // unlike a builder's, a batch below a hole is final too
			fates[i] = chain.Fate{Outcome: chain.Final, Expiry: place.Body.Expiry(), Height: place.Height}
		}
		replies[i] = fates[i].Below(survey.Witnessed)
	}
	if !slices.ContainsFunc(replies, chain.Reply.Told) {
		return replies, m.unready()
	}
	return replies, nil
}

// records is a follower's disk as a chain.Records, for one survey. It has no notices, so an item that a lost batch may have is `pruned`.
type records struct {
	m      *Mirror
	ctx    context.Context
	places map[item.ID]chain.Place
}

func (r *records) Span() (first, last uint64, current bool) {
	current = r.m.unready() == nil // first, so that the run is no older than the word that it is current
	heights, first := r.m.archive.run()
	return first, first + uint64(len(heights)) - 1, current
}

func (r *records) Filling() bool {
	return r.m.archive.filling() && r.m.Whole() != nil
}

func (r *records) Places(ids []item.ID) (map[item.ID]chain.Place, error) {
	hits, err := r.m.archive.index.Locate(r.ctx, ids)
	r.places = make(map[item.ID]chain.Place, len(hits))
	for id, hit := range hits {
		r.places[id] = chain.Place{Height: hit.Height, Body: hit.Body}
	}
	return r.places, err
}

func (r *records) Discards() uint64                      { return r.m.archive.batches.Discards() }
func (r *records) Head(height uint64) (chain.Head, bool) { return r.m.Head(height) }
func (*records) Served() uint64                          { return 0 }
func (*records) Notice(uint64) *chain.Notice             { return nil }

// The rest are for what relays ask of a builder.

func (*records) Check(*set.Segment) chain.Check   { return chain.Check{} }
func (*records) Batch(uint64) *batch.Batch        { return nil }
func (*records) Census(uint64) []byte             { return nil }
func (*records) KeepCensus(uint64, *chain.Census) {}
