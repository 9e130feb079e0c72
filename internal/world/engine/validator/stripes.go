package validator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

// Builders that return to a halt lack most of a full block, which is 120 MB. Its proposer could not send that to each of them in a round,
// and would then refuse them for half a minute: see backbone.Budget. But every builder that stayed has the block's segments too.
//
// Invariant: the proposer is still asked for all that is missing, after stripePatience at most. So no other builder can keep a block from a voter.

const (
	// stripeBytes is about what a builder's budget at another saves up.
	stripeBytes = 4 << 20
	// With under leastStripes, the proposer alone is about as quick.
	leastStripes = 4
	// stripeTries builders are asked for a stripe, one after another. Some have been away too.
	stripeTries = 4
	// stripePatience is ample for a stripe and a try that fails.
	stripePatience = 3 * answerTime
)

// askInStripes asks many builders for a stripe each of what is missing, if that is much. It returns when they have answered, or are late.
// The calls go on in a group until ctx ends, and call done if they leave nothing missing.
func (v *Validator) askInStripes(ctx context.Context, g *gathering, calls *sync.WaitGroup, done func()) {
	builders, bytes := v.suppliers.order(v.seatedOthers(), 0), g.missingBytes()
	count := min(len(builders), bytes/stripeBytes)
	if bytes < leastStripes*stripeBytes || count < 2 {
		return
	}
	missing, asked := g.names(), 0
	ended := make(chan struct{}, count)
	for stripe := range slices.Chunk(missing, 1+len(missing)/count) {
		order := slices.Concat(builders[asked:], builders[:asked])
		rand.Shuffle(len(order)-1, func(i, j int) { order[1+i], order[1+j] = order[1+j], order[1+i] })
		asked++
		calls.Go(func() {
			// The stripes share this builder's line, so each may take as long as all.
			q := query{service: segmentsService, request: func() []byte { return g.requestFor(stripe) }, bytes: bytes, limit: v.Limits.BatchBytes, accept: g.acceptStripe(stripe)}
			if v.askAround(ctx, order[:min(len(order), stripeTries)], q) == nil && g.add(nil) == 0 {
				done()
			}
			ended <- struct{}{}
		})
	}
	for late := time.After(min(stripePatience, timeLeft(ctx)/3)); asked > 0; asked-- {
		select {
		case <-ended:
		case <-late:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (g *gathering) acceptStripe(stripe []set.Name) func([]byte) error {
	return func(reply []byte) error {
		err := g.accept(reply)
		g.mu.Lock()
		defer g.mu.Unlock()
		if !slices.ContainsFunc(stripe, g.lacks) {
			return nil
		}
		return err
	}
}
