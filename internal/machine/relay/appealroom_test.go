package relay_test

import (
	"math"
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

// appealBytes is the size of an appeal at full size, once one has failed, with a segment in each of some full rows. The checkpoint has the first of those.
func appealBytes(rows, saved, items int) (bytes, share int) {
	const shard, relays, conn = 250, 4000, 40 << 10
	s := burstStage{Stage: stage.NewWith(fixture.NewChain(shard, 1, time.Second), func(genesis.Node) bool { return false })}
	var others, own []*set.Segment
	for row := range set.Tick(rows) {
		own = append(own, s.segment(s.name(s.Genesis.Tick().At(s.Time())+row, 0), items))
		for relay := 1; relay < shard; relay++ {
			others = append(others, s.segment(s.name(own[row].Name().Tick, relay), 1))
		}
	}
	g := *s.Genesis
	g.Relays = make([]genesis.Member, relays)
	offer := bequest.Offer{Assets: bequest.Under(nil, s.prove(append(others, own...)).Input(), own), Paced: true}.WithinShare(&g, s.prove(own[:saved]))
	var all bequest.Answer
	for i := range offer.Assets {
		all.Lacking.Add(i)
		all.Room.Add(i)
	}
	b, outcome := offer.Draw(all)
	if len(b.Segments()) == 0 {
		return math.MaxInt, 0
	}
	return conn + len(offer.List()) + outcome.Bytes, 128 << 20 / (relays / 10)
}

// A hostile tenth can end any appeal that is larger than its relay's share of 128 MiB.
func TestAnAppealIsWithinItsShareOfABuildersRoom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rows, saved, items int }{{7, 0, 3}, {40, 30, 3}, {40, 0, 3}, {220, 210, 3}, {10, 10, 100}, {2, 2, 300}} {
		if bytes, share := appealBytes(c.rows, c.saved, c.items); bytes > share {
			t.Errorf("%+v: the appeal has %d bytes", c, bytes)
		}
	}
	bytes, share := appealBytes(1, 1, item.MaxBundle)
	knownbug.Expect(t, 118, bytes > share, "the appeal of a full bundle has %d bytes", bytes)
}
