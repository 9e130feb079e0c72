package attest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// askEvery leaves a relay most of its handshakes at its builder, with which it would link again.
	askEvery set.Ticks = 2
	// maxBytes has the signatures of a thousand builders, and heads with grants.
	maxBytes = 8 << 20
)

// NewRelay returns the cache of a relay, which asks the builders that it has links with. They need not be honest.
func NewRelay(g *genesis.Genesis, network item.Network, builders *backbone.Backbone, trust func() chain.Trust, linked func(context.Context) []int) *Cache {
	ask := func(ctx context.Context, t chain.Trust, builder int, height uint64) (chain.Attestation, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		encoded, err := builders.Call(ctx, builder, RelayService, requestFor(height), maxBytes)
		if err != nil {
			return chain.Attestation{}, err
		}
		a, err := chain.ParseAttestation(encoded)
		if err != nil {
			return a, err
		}
		if _, reaches := a.DownTo(height); !reaches {
			return a, fmt.Errorf("builder %d has attested other batches", builder)
		}
		return a, t.CheckAttestation(a, network)
	}
	failed := -1 // the builder that last did is asked last. One fetch runs at a time
	return NewCache(trust, func(ctx context.Context, t chain.Trust, height uint64) (chain.Attestation, error) {
		failures, order := chain.ErrUnattested, linked(ctx)
		if i := slices.Index(order, failed); i >= 0 {
			order = append(slices.Delete(order, i, i+1), failed)
		}
		for _, builder := range order {
			a, err := ask(ctx, t, builder, height)
			if err == nil {
				return a, nil
			}
			failures, failed = errors.Join(failures, err), builder
		}
		return chain.Attestation{}, failures
	}, g.Tick().Of(askEvery), 1)
}
