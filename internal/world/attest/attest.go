// Package attest gets clients a quorum's signed word that a batch is witnessed: see chain.Attestation.
// A builder gathers the others' signatures, and a relay asks its builder for the result.
//
// Invariant: whatever clients ask, a node makes a bounded number of calls in a tick, and checks all that it keeps.
// Each call is a handshake, from the same quota as those on which links and votes depend.
package attest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

const (
	// A client waits for so long at most, and then gets its file without an attestation.
	patience = 4 * time.Second
	// After a fetch has found no quorum up, clients wait for no other for so long. Or a halt would slow every download.
	haltedFor = 2 * time.Second
	// maxKept attestations are 3 MB with 40 builders. Wallets ask about the newest batches.
	maxKept = 32
	// maxWaiting clients are in line for a fetch.
	maxWaiting = 1024
)

// ErrUnreached means that the builders which it takes are down or cut off. No client can cause that by its choice of a height.
var ErrUnreached = errors.New("too few builders answer")

// A Fetch returns an attestation by the builders that a trust has, which reaches a height.
type Fetch func(ctx context.Context, t chain.Trust, height uint64) (chain.Attestation, error)

// A Cache has the attestations that a node has lately fetched. It fetches one at a time, for its clients in turn.
type Cache struct {
	trust func() chain.Trust
	fetch Fetch
	turn  *edge.Turns
	pace  *rate.Limiter

	mu          sync.Mutex
	kept        []kept // newest first
	haltedUntil time.Time
}

type kept struct {
	chain.Attestation
	asOf uint64 // the trusted height, after which its signers were the builders
}

// NewCache returns one that fetches once in a time, and may save up a burst.
func NewCache(trust func() chain.Trust, f Fetch, every time.Duration, burst int) *Cache {
	return &Cache{trust: trust, fetch: f, turn: edge.NewTurns(1, maxWaiting), pace: rate.NewLimiter(rate.Every(every), burst)}
}

// Get returns an attestation that reaches a witnessed height, by a quorum of the present builders.
func (c *Cache) Get(ctx context.Context, from fair.Source, height uint64) (chain.Attestation, error) {
	if a, settled, err := c.find(height); settled {
		return a, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := c.turn.Take(ctx, from); err != nil {
		return chain.Attestation{}, err
	}
	type result struct {
		chain.Attestation
		err error
	}
	done := make(chan result, 1)
	go func() { // it goes on without a client that has left, whose retry then finds the result
		defer c.turn.Release()
		a, err := c.fill(context.WithoutCancel(ctx), height)
		done <- result{a, err}
	}()
	select {
	case r := <-done:
		return r.Attestation, r.err
	case <-ctx.Done():
		return chain.Attestation{}, ctx.Err()
	}
}

// find reports whether the answer needs no fetch.
func (c *Cache) find(height uint64) (_ chain.Attestation, settled bool, _ error) {
	t := c.trust()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.kept {
		if _, reaches := k.DownTo(height); reaches && t.Roster.SameBuilders(k.asOf, t.Height) {
			return k.Attestation, true, nil
		}
	}
	return chain.Attestation{}, time.Now().Before(c.haltedUntil), ErrUnreached
}

// fill is for whoever has the turn.
func (c *Cache) fill(ctx context.Context, height uint64) (chain.Attestation, error) {
	if a, settled, err := c.find(height); settled {
		return a, err
	}
	wait.For(ctx, c.pace.Reserve().Delay())
	t := c.trust()
	a, err := c.fetch(ctx, t, height)
	if errors.Is(err, ErrUnreached) {
		c.mu.Lock()
		c.haltedUntil = time.Now().Add(haltedFor)
		c.mu.Unlock()
	}
	if err != nil {
		return a, fmt.Errorf("attesting batch %d: %w", height, err)
	}
	c.Keep(a, t.Height)
	return a, nil
}

// Keep takes an attestation that has been checked against the builders after a trusted height.
func (c *Cache) Keep(a chain.Attestation, asOf uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = slices.Insert(c.kept[:min(len(c.kept), maxKept-1)], 0, kept{a, asOf})
}
