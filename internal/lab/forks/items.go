package forks

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	submitPause = 250 * time.Millisecond
	// Items live long enough to be sent again after a halt, when the batch that had them may be lost.
	leastLife, mostLife = 20 * time.Second, 30 * time.Second
)

// submit keeps sending new items, and earlier ones again to other relays, until ctx ends.
func (w *network) submit(ctx context.Context) error {
	wallet, err := client.NewWallet(w.genesis, item.NewKey([32]byte{}))
	if err != nil {
		return err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	var sent []client.Submission
	for nonce := uint64(0); wait.For(ctx, submitPause); nonce++ {
		s, err := wallet.Prove(item.Item{Nonce: nonce, Expiry: item.TimeOf(time.Now().Add(leastLife + rand.N(mostLife-leastLife)))})
		if err != nil {
			return err
		}
		sent = append(sent[max(0, len(sent)-int(mostLife/submitPause)):], s)
		for _, s := range []client.Submission{s, sent[rand.IntN(len(sent))]} {
			sending.Go(func() { _, _ = w.relays[rand.IntN(len(w.relays))].api.Submit(ctx, s.Body, s.Proof) }) // it may be down
		}
	}
	return nil
}

// check verifies a finalized batch, unless it has done so before, and notes its items.
func (r *run) check(head chain.Head, file []byte) {
	if _, checked := r.items[head]; checked {
		return
	}
	b, err := r.verifier.SignedOnly().Batch(file)
	if err != nil {
		r.end(Invalid, "batch %d: %v", head.Height, err)
		return
	}
	r.items[head] = nil
	for id := range b.Items() {
		r.items[head] = append(r.items[head], id)
	}
}

// countItems goes through the chain, with the batches that have since been lost, and without those that were replaced.
func (r *run) countItems() {
	heights := map[item.ID]uint64{}
	chain := maps.Clone(r.final)
	maps.Copy(chain, r.replaced)
	for _, height := range slices.Sorted(maps.Keys(chain)) {
		for _, id := range r.items[chain[height]] {
			if first, twice := heights[id]; twice {
				r.end(Twice, "item %v is in batches %d and %d", id, first, height)
			}
			heights[id] = height
		}
	}
	r.Items = len(heights)
}

// end keeps the first ending that is found.
func (r *run) end(ending Ending, format string, args ...any) {
	if r.Ending == "" {
		r.Ending, r.Detail = ending, fmt.Sprintf(format, args...)
	}
}
