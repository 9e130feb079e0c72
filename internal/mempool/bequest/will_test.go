package bequest_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A tenth of the relays give this builder versions that no other has, faster than it may pass them on. Every builder has the twin's segment.
func TestABacklogOfRivalsHidesNoSegmentThatEveryBuilderHas(t *testing.T) {
	const relays, builders, ticks = 400, 40, 120
	n := fixture.NewChain(relays, builders, 4*set.DefaultTick)
	segment := func(name set.Name, items int) *set.Segment {
		var bodies []byte
		for nonce := range items {
			it := n.Body(nonce).Decode()
			it.Payload = make([]byte, item.MaxPayload)
			bodies = append(bodies, fixture.Must(it.Encode())...)
		}
		return fixture.Must(set.NewSegment(name, 0, bodies))
	}
	type copyAt struct {
		heir int
		set.Name
	}
	var offers []bequest.Offer
	var estate []*set.Segment
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: relays}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	twins, given := segment(set.Name{Tick: ticks}, 600), map[copyAt]bool{}
	for tick := range set.Tick(ticks + 6) {
		for origin := range relays / 10 {
			estate = append(estate, segment(set.Name{Tick: tick, Origin: 1 + origin}, 6))
		}
		if tick == ticks {
			estate = append(estate, twins)
		}
		a := proof.Aggregate{Set: fixture.Must(set.Of(estate...)), Proof: make(proof.Proof, n.Genesis.ProofSizes().Most)}
		offers = nil
		will.Tick(bequest.Under(nil, a.Input(), estate), roster.New(n.Genesis))
		for _, offer := range offers {
			var lacking set.Bitmap
			for i, asset := range offer.Assets {
				if asset.Segment != twins && !given[copyAt{offer.Heir, asset.Name()}] {
					lacking.Add(i)
				}
			}
			b, outcome := offer.Draw(bequest.Answer{Lacking: lacking})
			for _, s := range b.Segments() {
				given[copyAt{offer.Heir, s.Name()}] = true
			}
			will.Offered(outcome)
		}
	}
	if !will.Available()[twins.Digest()] {
		t.Error("after six ticks the builder doesn't know that a quorum holds the segment")
	}
}

// The builder has vouched for a twin's segment, for which no heir has room. In each tick it inherits a rival under a new proof, for which all have room.
func TestWhatABuilderHasVouchedForLeavesAheadOfRivalsThatFindRoom(t *testing.T) {
	const relays, builders = 400, 40
	n := fixture.NewChain(relays, builders, 4*set.DefaultTick)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: relays}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	twins, reached := n.Segment(fixture.Tick, 0, 0), set.Bitmap{}
	estate := bequest.Under(nil, n.Aggregate(twins).Input(), []*set.Segment{twins})
	for origin := 1; origin <= 6; origin++ {
		rival := n.Segment(fixture.Tick, origin, origin)
		in := n.Aggregate(rival).Input()
		estate, offers = append(estate, bequest.Asset{Segment: rival, Under: &in, Inherited: true, Reserved: true}), nil
		will.Tick(estate, roster.New(n.Genesis))
		for _, offer := range offers {
			var answer bequest.Answer
			for i, a := range offer.Assets {
				if answer.Lacking.Add(i); a.Segment != twins {
					answer.Room.Add(i)
				}
			}
			b, outcome := offer.Draw(answer)
			if will.Offered(outcome); slices.Contains(b.Segments(), twins) {
				reached.Add(offer.Heir)
			}
		}
	}
	if reached.Len() != builders-1 {
		t.Errorf("after six ticks the segment has gone to %d of the other %d builders", reached.Len(), builders-1)
	}
}

func TestAnExcessSegmentsVoucherWaitsForAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		holding  int
		lying    bool
		vouchers int
	}{
		"the honest hold it":          {26, false, 1},
		"too few beside the liars do": {12, true, 0},
		"only the liars say so":       {0, true, 0},
	} {
		if got := vouchersForExcess(c.holding, c.lying); got != c.vouchers {
			t.Errorf("when %s, the builder vouches %d times", name, got)
		}
	}
}

func TestAnExcessSegmentIsVouchedForOnTheSideOfACutThatHasOverAThird(t *testing.T) {
	knownbug.Expect(t, 700, vouchersForExcess(13, false) == 0, "14 builders of 40 hold it, and the builder does not vouch")
}

// vouchersForExcess counts those of the first builder of 40, if the next so many hold the segment. The last 13 are hostile, and may say that they do.
func vouchersForExcess(holding int, lying bool) int {
	n := fixture.NewChain(1, 40, 4*set.DefaultTick)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 1}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	will.Tick(nil, roster.New(n.Genesis))
	excess, no := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, set.ExcessFlag, n.Body(0))), func(genesis.Seat) bool { return false }
	vouched := will.Vouchable([]*set.Segment{excess}, no, no)
	will.Wake()
	for _, offer := range offers {
		answer := bequest.Answer{Lacking: set.Bitmap{1}}
		if index := offer.Heir - 1; index <= holding || index > 26 && lying {
			answer = bequest.Answer{Room: set.Bitmap{1}}
		}
		_, outcome := offer.Draw(answer)
		will.Offered(outcome)
		vouched = append(vouched, will.ReleasedBy(outcome)...)
	}
	return len(vouched)
}

// Of the three heirs, the first is honest, the second hostile, and the third lacks the segment.
func TestAStrainedTwinsVoucherWaitsForAQuorumsRoomWhichNoLiarTakesBack(t *testing.T) {
	const self, honest, liar = 1, 2, 3
	n := fixture.NewChain(1, 4, 4*set.DefaultTick)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: self}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	twins, yes := []*set.Segment{n.Segment(fixture.Tick, 0, 0)}, func(genesis.Seat) bool { return true }
	released := len(will.Vouchable(twins, yes, yes))
	hear := func(answers map[genesis.Node]bequest.Answer) {
		for range 30 { // so that every heir is reminded
			offers = nil
			will.Tick(bequest.Under(nil, n.Aggregate(twins...).Input(), twins), roster.New(n.Genesis))
			for _, offer := range offers {
				answer, holds := answers[offer.Heir]
				if !holds {
					answer = bequest.Answer{Lacking: set.Bitmap{1}, Busy: true}
				}
				_, outcome := offer.Draw(answer)
				will.Offered(outcome)
			}
			released += len(will.Released())
		}
	}
	if hear(map[genesis.Node]bequest.Answer{honest: {}, liar: {}}); released > 0 {
		t.Fatal("it has vouched, though those that hold the segment have no room for it")
	}
	room := bequest.Answer{Room: set.Bitmap{1}}
	if hear(map[genesis.Node]bequest.Answer{honest: room, liar: room}); released != 1 {
		t.Fatalf("a quorum has room, and it has vouched %d times", released)
	}
	if hear(map[genesis.Node]bequest.Answer{honest: room}); !will.Available()[twins[0].Digest()] {
		t.Error("the liar has taken its word back, and the builder would no longer propose all that it has vouched for")
	}
}
