package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestAHostileTenthsAppealsNeitherFillABuilderNorKeepOutAUsualOne(t *testing.T) {
	t.Parallel()
	const relays, hostile, large, usual = 500, 50, 3 << 20, 300 << 10
	s := stage.NewWith(fixture.NewChain(relays, 1, time.Second), func(n genesis.Node) bool { return n == relays })
	next, padding := newItems(s), make(proof.Proof, large)
	holds := func(relay genesis.Node, bytes int) bool {
		asset := forge(s, ripeName(s, relay), 1, next)[0]
		asset.Under.Proof = padding[:bytes] // in place of other relays' stubs
		s.Post(relays, bequest.Received{From: bequest.Giver{Seat: relay}, Bequest: bequest.Bequest{Input: *asset.Under}})
		s.Settle()
		return len(s.Builder().Orphans(asset.Name())) > 0
	}
	held := 0
	for relay := range hostile {
		if holds(relay, large) {
			held += large
		}
	}
	if held == 0 || held > 64<<20 {
		t.Errorf("the builder holds %d MiB of large appeals", held>>20)
	}
	if !holds(hostile, usual) {
		t.Error("they have kept out a usual appeal")
	}
}
