package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// After a long halt a builder proposes only if it holds a live item. The block that was locked through this halt makes the only such item void.
func TestAnOrphanEndsALongHalt(t *testing.T) {
	t.Parallel()
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	finalize := lockedRemoval(s, 0)
	for n := range s.Nodes {
		s.Kill(n)
	}
	s.Ticks(ticksIn(20 * time.Minute))
	for n := range s.Nodes {
		s.Start(n)
	}
	s.Ticks(20)
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	finalize()
	if s.Ticks(8); unproposed(t, s, body) > 0 {
		t.Error("it was acknowledged, and is not proposed")
	}
}

// crumbs proves a segment with the same new items for each of some origins, in each of so many ripe rows.
func crumbs(s *stage.Stage, origins []int, rows, items int, next func() item.Body) []bequest.Asset {
	bodies, segments := forge(s, ripeName(s, 0), items, next)[0].Bodies(), []*set.Segment(nil)
	for _, origin := range origins {
		for age := range set.Tick(rows) {
			segments = append(segments, fixture.Must(set.NewSegment(set.Name{Tick: ripeName(s, 0).Tick - age, Origin: origin}, 0, bodies)))
		}
	}
	a := proof.Aggregate{Set: fixture.Must(set.Of(segments...))}
	a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())[:s.Genesis.ProofSizes().Most]
	return bequest.Under(nil, a.Input(), segments)
}

// Of the 30 relays and 4 builders in withHostile, these collude.
const hostileBuilder = 30

var hostileTenth = []int{27, 28, 29}

func withHostile() *stage.Stage {
	network := fixture.NewChain(hostileBuilder, 4, time.Second)
	network.Genesis.RatedItemsPerS = 4000
	s := stage.New(network)
	for _, relay := range hostileTenth {
		s.Kill(relay)
	}
	s.Ticks(8)
	return s
}

// Relay 0 has had a twin. The hostile orphans are smaller than its segment, so they come first among what voters may lack.
func TestHostileOrphansKeepOutNoTwinsSegmentThatEveryBuilderHas(t *testing.T) {
	t.Parallel()
	s := withHostile()
	s.Kill(0)
	var bodies []item.Body
	next := newItems(s)
	honest := forge(s, ripeName(s, 0), 600, func() item.Body { bodies = append(bodies, next()); return bodies[len(bodies)-1] })[0]
	for builder := hostileBuilder + 1; builder < len(s.Nodes); builder++ {
		s.Post(builder, core.Received{Peer: hostileBuilder, Message: &wire.Export{Set: honest.Under.Open}})
		s.Post(builder, core.Received{Peer: hostileBuilder, Message: &wire.Proof{Proof: honest.Under.Proof}})
	}
	if s.Ticks(2); !s.Covered(bodies[0]) || !give(s, hostileBuilder, crumbs(s, hostileTenth, 30, 25, next)) {
		t.Fatal("the builder lacks the segment or the orphans")
	}
	s.Builder().ShowUp([]*set.Segment{honest.Segment})
	s.Ticks(6)
	if lacking := unproposed(t, s, bodies...); lacking > 0 {
		t.Errorf("the block lacks %d items", lacking)
	}
}

// Each tick goes through all the orphans, at about a microsecond each.
func TestAHostileBuilderFillsNoTickWithTinyOrphans(t *testing.T) {
	t.Parallel()
	const rows, ticks, most = 110, 118, 1 << 15
	s := withHostile()
	next := func() item.Body { return lasting(s, time.Minute) }
	for range ticks {
		give(s, hostileBuilder, crumbs(s, hostileTenth, rows, 1, next))
	}
	held := 0
	for _, origin := range hostileTenth {
		for age := range set.Tick(rows + ticks) {
			held += len(s.Builder().Orphans(set.Name{Tick: ripeName(s, 0).Tick - age, Origin: origin}))
		}
	}
	if held == 0 || held > most {
		t.Errorf("the builder holds %d orphans", held)
	}
}

// The heir indexes each item on its loop. With 4 builders, an honest one sends each of them 512 KiB in a tick.
func TestAHostileBuilderBequeathsLittleFasterThanAnHonestOne(t *testing.T) {
	t.Parallel()
	const ticks, pace = 20, 512 << 10
	s := withHostile()
	next, bytes := newItems(s), 0
	for range ticks {
		for range 2 {
			offer := bequest.Offer{Assets: crumbs(s, hostileTenth, 10, 500, next)}
			if o := offer.Make(s.CallHeir(bequest.Giver{Seat: hostileBuilder}, len(s.Nodes)-1)); !o.Failed {
				bytes += o.Bytes
			}
		}
		s.Ticks(1)
	}
	if bytes < ticks*pace || bytes > 2*(ticks*pace+bequest.MaxBytes(s.Genesis)) {
		t.Errorf("the builder took %d KiB in a tick", bytes/ticks>>10)
	}
}
