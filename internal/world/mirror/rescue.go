package mirror

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A search goes downwards, since clients ask for the newest batches. But upstreams prune upwards.
//
// Invariant: what a follower would keep for longer than an upstream that has it, it fetches from the oldest up. Only batches with live items come meanwhile.

// rescueTries bounds the requests for one batch, so that one which never comes does not cost the newer ones.
const rescueTries = 3

// startRescue returns a function that waits for its end.
func (m *Mirror) startRescue(ctx context.Context, tip chain.Head) (await func()) {
	var rescuing sync.WaitGroup
	rescuing.Go(func() { m.rescue(ctx, tip) })
	return rescuing.Wait
}

// rescue decides nothing, and leaves its failures to the search.
func (m *Mirror) rescue(ctx context.Context, tip chain.Head) {
	oldest := m.oldestAtRisk(ctx, tip.Height)
	var lacking []uint64
	for head, err := range m.descend(ctx, tip.Height, tip.Hash()) {
		if err != nil || head.Height < oldest {
			break
		}
		if !m.archive.has(head.Height) {
			lacking = append(lacking, head.Height)
		}
		if head.Height == oldest || !m.keepsBelow(tip, head) {
			break
		}
	}
	slices.Reverse(lacking)
	comes := func(i int) bool {
		head, known := m.archive.heads.Get(lacking[i])
		return known && m.archive.forked() == nil && m.insist(ctx, head) == nil
	}
	for len(lacking) > 0 && ctx.Err() == nil {
		came := comes(0)
		if lacking = lacking[1:]; m.archive.unfit.Load() != nil {
			return
		} else if !came { // it has been pruned by now, and perhaps many more
			lacking = lacking[sort.Search(len(lacking), comes):]
		}
	}
}

// insist is fill for a batch that may be pruned before the search comes to it. Only every upstream's 404 is believed at once.
func (m *Mirror) insist(ctx context.Context, head chain.Head) error {
	for try := 1; ; try++ {
		if err := m.fill(ctx, head); err == nil || noneKeeps(err) || try == rescueTries || !wait.For(ctx, missPause) {
			return err
		}
	}
}

// oldestAtRisk returns the oldest batch of the upstreams that keep fewer than this follower. With none, that is above the tip.
func (m *Mirror) oldestAtRisk(ctx context.Context, tip uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	oldest := slices.Repeat([]uint64{tip + 1}, len(m.upstreams.nodes))
	var asking sync.WaitGroup
	for at := range oldest {
		asking.Go(func() {
			_ = m.upstreams.try(ctx, at, small(func(ctx context.Context, node *client.Node) error { // the next rescue asks again
				if s, err := node.Status(ctx); err == nil && s.Chain != nil && s.Chain.Keep != nil && !store.KeepsMore(m.Keep, *s.Chain.Keep) {
					return nil
				}
				page, err := node.Batches(ctx, 0, 1)
				if len(page.Batches) > 0 {
					oldest[at] = page.Batches[0].Height
				}
				return err
			}))
		})
	}
	asking.Wait()
	return slices.Min(oldest)
}
