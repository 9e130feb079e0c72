package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAHostileBuilderSpendsNoHonestAllowanceByPassingSegmentsOnEarly(t *testing.T) {
	t.Parallel()
	s := withHostile()
	s.Kill(0)
	early := forge(s, set.Name{Tick: s.Genesis.Tick().At(s.Time())}, 1000, newItems(s))
	if !give(s, hostileBuilder, early) {
		t.Fatal("the bequest was refused")
	}
	plant(s, len(s.Nodes)-1, early[0].Segment)
	s.Ticks(2)
	s.Builder().ShowUp([]*set.Segment{early[0].Segment})
	if !vouchesAtOnce(s) {
		t.Error("the mesh has brought the segment, and its relay is still strained")
	}
}

// vouchesAtOnce gives the last builder a segment of relay 0's, which it can pass on to nobody.
func vouchesAtOnce(s *stage.Stage) bool {
	ignoreOffers(s)
	last := len(s.Nodes) - 1
	segment := fixture.Must(set.NewSegment(set.Name{Tick: s.Genesis.Tick().At(s.Time())}, 0, lasting(s, time.Minute)))
	plant(s, last, segment)
	s.Ticks(1)
	return slices.ContainsFunc(stage.Effects[core.Replica](s.Nodes[last]), func(r core.Replica) bool { return slices.Contains(r.Segments, segment) })
}

// The last builder has only ever had the included version live. The hostile builder now brings the other twin's segments to it alone.
func TestNoBuilderVouchesAtOnceForATwinThatHasDrawnItsAllowance(t *testing.T) {
	t.Parallel()
	for items, want := range map[int]bool{10: true, 1000: false} {
		s := withHostile()
		s.Kill(0)
		next, name := newItems(s), set.Name{Tick: s.Genesis.Tick().At(s.Time())}
		included, hidden := forge(s, name, 1, next)[0].Segment, forge(s, name, items, next)[0].Segment
		for i, segment := range []*set.Segment{included, hidden, included, included} {
			plant(s, hostileBuilder+i, segment)
		}
		s.Intercept = func(from int, e core.Effect) core.Effect { // no relay shows one builder another's version
			if _, sends := e.(core.Send); sends && from == hostileBuilder+1 {
				return nil
			}
			return e
		}
		s.Ticks(3)
		decide(t, s, new(chain.Ledger), len(s.Nodes)-1)
		if s.Ticks(2); len(s.Builder().Orphans(name)) == 0 {
			t.Fatal("the builder lacks the second segment")
		}
		if got := vouchesAtOnce(s); got != want {
			t.Errorf("after an orphan of %d items, the builder vouches at once: %v", items, got)
		}
	}
}

func TestAReservedOrphanOutlastsItsGiversOtherBequests(t *testing.T) {
	t.Parallel()
	s := withHostile()
	s.Kill(0)
	ignoreOffers(s)
	twins := forge(s, ripeName(s, 0), 1, newItems(s))
	give(s, hostileBuilder, twins)
	maker := burstStage{Stage: s}
	bodies := maker.segment(ripeName(s, 0), item.MaxBundle).Bodies()
	var rivals []*set.Segment
	for version := range uint16(240) { // 150 MB, with their proofs
		rivals = append(rivals, fixture.Must(set.NewSegment(ripeName(s, hostileTenth[0]), version, bodies)))
		s.Post(len(s.Nodes)-1, bequest.Received{From: bequest.Giver{Seat: hostileBuilder}, Bequest: bequest.Bequest{Input: maker.prove(rivals[version:]).Input()}})
	}
	s.Settle()
	for _, announced := range stage.Effects[core.Covered](s.Nodes[len(s.Nodes)-1]) {
		rivals = slices.DeleteFunc(rivals, func(rival *set.Segment) bool { return slices.Contains(announced.Segments, rival) })
	}
	if len(rivals) == 0 || slices.Contains(s.Builder().Orphans(rivals[0].Name()), rivals[0]) {
		t.Error("the builder has not forgotten the first rival that it had no room to announce")
	}
	if len(s.Builder().Orphans(twins[0].Name())) == 0 {
		t.Error("the builder has forgotten the twin's segment")
	}
}

func TestARelayClaimsHalfOfItsAllowanceForWhatSomeBuilderMayLack(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{false, true} {
		network := fixture.NewChain(3, 4, time.Second)
		network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 200, 4<<10
		s := stage.New(network)
		if down {
			s.Kill(sagaBuilder)
		}
		s.Ticks(12)
		next := newItems(s)
		for range 16 {
			for range 16 {
				accept(t, s, 0, next())
			}
			s.Ticks(1)
		}
		confirm(t, s, 0, next())
		claimed, excess := 0, 0
		for _, segment := range s.Builder().Pool(set.Name{}, item.MaxBundle) {
			if segment.Excess() {
				excess++
			} else {
				claimed += bequest.Weight(segment)
			}
		}
		if half := bequest.BaseClaim(s.Genesis); (claimed <= half) != down || (excess > 0) != down {
			t.Errorf("with a builder down: %v; the relay claims %d of %d bytes, and has %d excess segments", down, claimed, half, excess)
		}
	}
}

func TestABuilderThatRestartsLearnsWhoHasDrawnAnAllowance(t *testing.T) {
	t.Parallel()
	for items, want := range map[int]bool{10: true, 1000: false} {
		network := fixture.NewChain(hostileBuilder, 4, time.Second)
		network.Genesis.RatedItemsPerS = 1000 // so that an allowance is repaid slowly
		s := stage.New(network)
		s.Kill(0)
		maker := burstStage{Stage: s}
		twins := []*set.Segment{maker.segmentFor(4*time.Second, ripeName(s, 0), items)}
		give(s, hostileBuilder, bequest.Under(nil, maker.prove(twins).Input(), twins))
		s.Ticks(9)
		restart(s, len(s.Nodes)-1)
		if s.Ticks(6); len(s.Builder().Orphans(twins[0].Name())) > 0 {
			t.Fatal("the orphan has yet to expire")
		}
		if got := vouchesAtOnce(s); got != want {
			t.Errorf("after an orphan of %d items, the builder vouches at once: %v", items, got)
		}
	}
}

// Hostile relays share what is repaid, so that comes to less than a claim. A relay that claims again then finds its room, whatever its voucher knows.
func TestWhatAnOriginHasDrawnLapsesBeforeItsRelayClaimsAgain(t *testing.T) {
	t.Parallel()
	network := fixture.NewChain(hostileBuilder, 4, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.SegmentItems = 200, item.MaxBundle
	s := stage.NewWith(network, func(n int) bool { return n > 0 && n < 9 || n > hostileBuilder })
	s.Ticks(8)
	maker, giver := burstStage{Stage: s}, bequest.Giver{Seat: hostileBuilder}
	bundles := func(origin int) (assets []bequest.Asset) {
		name := ripeName(s, origin)
		for range 2 {
			name.Tick--
			assets = append(assets, forge(s, name, item.MaxBundle, newItems(s))...)
		}
		return assets
	}
	rooms := func() int {
		answer, _ := s.Builder().Answer(giver, bequest.Offer{Assets: bundles(0)}.Listed())
		return answer.Room.Len()
	}
	for _, origin := range append([]int{0}, hostileTenth...) {
		for _, a := range bundles(origin) {
			s.Post(len(s.Nodes)-1, bequest.Received{From: giver, Bequest: bequest.Bequest{Input: maker.prove([]*set.Segment{a.Segment}).Input()}})
		}
	}
	if s.Ticks(bequest.DebtTicks(s.Genesis) - 10); rooms() == 2 {
		t.Fatal("the origin has its whole allowance back early")
	}
	s.Ticks(bequest.ClaimTicks(s.Genesis) - ticksIn(item.MaxLifetime) - bequest.DebtTicks(s.Genesis) + 12)
	if got := rooms(); got != 2 {
		t.Errorf("the builder has room for %d of two processes' bundles", got)
	}
}
