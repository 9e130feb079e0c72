package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

// maxDoublings bounds the patience with a builder. Each of its failures doubles that, since the fault may be this builder's own line.
const maxDoublings = 5

// suppliers counts each builder's failures to answer. Those with the fewest are asked first, so
// one that drips its answer or lies is not waited for again until all the others have failed too.
type suppliers struct {
	mu       sync.Mutex
	failures map[int]int
}

// order sorts builders, and begins with another of the best for each turn, to spread the load.
func (s *suppliers) order(builders []int, turn uint64) []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := turn % uint64(max(1, len(builders)))
	builders = slices.Concat(builders[first:], builders[:first])
	slices.SortStableFunc(builders, func(a, b int) int { return cmp.Compare(s.failures[a], s.failures[b]) })
	return builders
}

func (s *suppliers) patience(builder int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return backbone.Patience << min(s.failures[builder], maxDoublings)
}

func (s *suppliers) fail(builder int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failures == nil {
		s.failures = make(map[int]int)
	}
	s.failures[builder]++
}

// askAround calls builders in turn until accept is content with what it has had.
// It fails with ErrLost if a quorum, this builder included, have nothing to give.
func (v *Validator) askAround(ctx context.Context, builders []int, service string, request func() []byte, limit int, accept func([]byte) error) error {
	lacking, failure := 1, errors.New("too few builders have answered")
	for _, builder := range builders {
		call, cancel := context.WithTimeout(ctx, v.suppliers.patience(builder))
		reply, err := v.Backbone.Call(call, builder, service, request(), limit)
		cancel()
		if err == nil && len(reply) == 0 {
			lacking++
			continue
		}
		if err == nil {
			err = accept(reply)
		}
		if err == nil {
			return nil
		}
		if failure = err; ctx.Err() != nil {
			return errors.Join(failure, ctx.Err())
		}
		v.suppliers.fail(builder)
	}
	if lacking >= chain.Quorum(v.Roster.Current().Builders()) {
		return ErrLost
	}
	return fmt.Errorf("%d builders lack it; %w", lacking, failure)
}
