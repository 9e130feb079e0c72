package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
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

// At full size, a hostile tenth can end any appeal that is larger than its share of 128 MiB. An appeal has the stubs of each of its rows.
func TestAnAppealWithinAClaimIsWithinItsShareOfABuildersRoom(t *testing.T) {
	t.Parallel()
	const relays, share = 250, 128 << 20 / 400
	s := burstStage{Stage: stage.NewWith(fixture.NewChain(relays, 1, time.Second), func(genesis.Node) bool { return false })}
	size := func(rows, items int) int {
		var all, own []*set.Segment
		for row := range set.Tick(rows) {
			own = append(own, s.segment(s.name(s.Genesis.Tick().At(s.Time())+row, 0), items))
			for relay := 1; relay < relays; relay++ {
				all = append(all, s.segment(s.name(own[row].Name().Tick, relay), 1))
			}
		}
		offer, answer := bequest.Offer{Assets: bequest.Under(nil, s.prove(append(all, own...)).Input(), own), Paced: true}, bequest.Answer{}
		for i := range own {
			answer.Lacking.Add(i)
			answer.Room.Add(i)
		}
		_, outcome := offer.Draw(answer)
		return outcome.Bytes
	}
	if first := size(7, 3); first > share {
		t.Errorf("a usual relay's first appeal has %d bytes", first)
	}
	backlog, bundle := size(40, 3), size(1, item.MaxBundle)
	knownbug.Expect(t, 118, max(backlog, bundle) > share, "an appeal of 20 s of a usual relay's items has %d bytes, and one of a bundle %d", backlog, bundle)
}
