package mirror

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/attest"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

func TestABatchThatWasFollowedIsAttestedWithoutAFetch(t *testing.T) {
	history := chaintest.NewHistory(fixture.NewChain(1, 4, time.Second).Genesis, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return &chain.Notice{Head: b.Head} })
	heads, err := store.OpenHeads(vfs.NewMem(), "heads", func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer heads.Close()
	a := &anchor{m: &Mirror{archive: &archive{heads: heads}}}
	a.older = attest.NewCache(func() chain.Trust { return history.Trust }, func(context.Context, chain.Trust, uint64) (chain.Attestation, error) {
		return chain.Attestation{}, errors.New("it was fetched")
	}, 0, 1)
	const blocks = 600
	for height := uint64(1); height <= blocks; height++ {
		history.Add()
		head := history.Notices[height].Head
		if heads.Put(head); height%5 != 3 { // a follower may rise by several at once
			a.retire(height)
			a.newest.Store(&chain.Attestation{Heads: []chain.Head{head}})
		}
	}
	for height := uint64(1); height <= blocks; height++ {
		got, err := a.Get(t.Context(), fair.Source{}, height)
		_, malformed := chain.ParseAttestation(got.Bytes())
		if err := errors.Join(err, malformed, got.Check(history.Notices[height].Head)); err != nil {
			t.Fatalf("batch %d: %v", height, err)
		}
	}
}
