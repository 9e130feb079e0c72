package node

import (
	"context"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// endings counts its own stories' endings, and the witnessed batches, which end other relays' items.
func (r *relayRole) endings() uint64 { return r.relay.SavedEndings() + r.witnessed.Load().Height() }

func (b *builderRole) endings() uint64 {
	if b.chain == nil {
		return 0
	}
	return b.chain.curtain.witnessed.Load()
}

// Fates implements api.Relay.
func (r *relayRole) Fates(ctx context.Context, from fair.Source, questions []chain.Question) ([]chain.Reply, error) {
	ids := make([]item.ID, len(questions))
	for i, q := range questions {
		ids[i] = q.ID
	}
	defer r.disk.ReadAhead(ids, nil)()
	return r.fates.ask(ctx, r.node, func(request uint64) core.Event {
		return core.AskFates{Request: request, Source: from, Questions: questions}
	})
}

// Evidence implements api.Relay.
func (r *relayRole) Evidence(ctx context.Context, id item.ID) (file []byte, err error) {
	err = r.awaitBuilders(ctx, core.ErrCatchingUp, fateWait, func() error {
		if err := r.call(ctx, func() { file = r.relay.Evidence(id) }); err != nil || file != nil {
			return err
		}
		return core.ErrCatchingUp
	})
	return file, err
}

// Fates implements api.Builder.
func (b *builderRole) Fates(ctx context.Context, _ fair.Source, questions []chain.Question) ([]chain.Reply, error) {
	var survey chain.Survey
	var unready error
	if err := b.call(ctx, func() { survey, unready = b.builder.Follower().Survey(questions), b.unready() }); err != nil {
		return nil, err
	}
	fates, _ := survey.Fates(records{b})
	replies := make([]chain.Reply, len(fates))
	for i, f := range fates {
		if f.Outcome != chain.Unseen || unready == nil { // or else its pool may lack the item
			replies[i] = f.Below(survey.Witnessed)
		}
	}
	if !slices.ContainsFunc(replies, chain.Reply.Told) {
		return replies, unready
	}
	return replies, nil
}
