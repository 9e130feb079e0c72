package bequest_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	first  = set.Bitmap{1}
	sure   = bequest.Answer{Room: first, Secured: first}
	asking = bequest.Answer{Room: first, Asking: first}
	older  = bequest.Answer{Room: first}
)

func times(n int, a bequest.Answer) []bequest.Answer { return slices.Repeat([]bequest.Answer{a}, n) }

// Each case has the answers that the first builder of 40 gets for an excess segment. The other builders lack it.
func TestWordThatASegmentIsSecuredSpreadsBeforeAnyVoucher(t *testing.T) {
	for name, c := range map[string]struct {
		answers                    []bequest.Answer
		rationed, secured, vouches bool
	}{
		"a quorum keeps it":               {answers: times(26, asking), secured: true},
		"one short of a quorum know that": {answers: append(times(25, sure), asking), secured: true},
		"a quorum knows that":             {answers: times(26, sure), secured: true, vouches: true},
		"some of them are older":          {answers: append(times(10, sure), times(16, older)...), secured: true, vouches: true},
		"all keep it":                     {answers: times(39, asking), secured: true, vouches: true},
		"only liars are sure":             {answers: append(times(13, sure), times(13, asking)...), rationed: true},
		"an honest one is sure":           {answers: times(14, sure), rationed: true, secured: true},
	} {
		n := fixture.NewChain(1, 40, 4*set.DefaultTick)
		var offers []bequest.Offer
		will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 1}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
		excess, no := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, set.ExcessFlag, n.Body(0))), func(genesis.Seat) bool { return false }
		if !c.rationed {
			will.Vouchable([]*set.Segment{excess}, no, no)
		}
		will.Tick([]bequest.Asset{{Segment: excess, Inherited: c.rationed}}, roster.New(n.Genesis))
		for i, answer := range c.answers {
			heir := bequest.Heir{Read: func([]bequest.Listed) (bequest.Answer, bool) { return answer, true }}
			will.Offered(offers[i].Make(func(request []byte, _ proof.Proof) ([]byte, error) { return heir.Answer(request) }))
		}
		if secured, vouches := will.Secured(excess.Digest()), will.Released() != nil; secured != c.secured || vouches != c.vouches {
			t.Errorf("when %s, secured is %v, and vouched for is %v", name, secured, vouches)
		}
	}
}

// Each tick brings a new segment whose voucher waits, and one heir lacks them all, and is asking about the first.
func TestAskingAgainSendsNoBequestBeforeItsTurn(t *testing.T) {
	const builders, slow, ticks = 4, 4, 24
	n := fixture.NewChain(1, builders, 4*set.DefaultTick)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 1}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	var estate []bequest.Asset
	calls, bequests, always := 0, 0, func(genesis.Seat) bool { return true }
	for tick := range ticks {
		segments := []*set.Segment{n.Segment(fixture.Tick+set.Tick(tick), 0, tick)}
		will.Vouchable(segments, always, always)
		estate, offers = bequest.Under(estate, n.Aggregate(segments...).Input(), segments), nil
		will.Tick(estate, roster.New(n.Genesis))
		for _, offer := range offers {
			var answer bequest.Answer
			for i := range offer.Assets {
				if answer.Room.Add(i); offer.Heir == slow && i > 0 {
					answer.Lacking.Add(i)
				} else {
					answer.Asking.Add(i)
				}
			}
			_, outcome := offer.Draw(answer)
			if will.Offered(outcome); offer.Heir == slow {
				calls, bequests = calls+1, bequests+min(1, outcome.Bytes)
			}
		}
	}
	if calls <= ticks/2 || bequests == 0 || bequests > ticks/4 {
		t.Errorf("in %d ticks the heir had %d calls, and %d bequests", ticks, calls, bequests)
	}
}

// Others would otherwise take the builder to have vouched, and count it towards their own vouchers.
func TestABuilderIsStillAskingAboutAWithheldSegmentThatItsEstateHasNoRoomFor(t *testing.T) {
	n := fixture.NewChain(1, 4, 4*set.DefaultTick)
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 1}, func(core.Effect) {})
	excess, no := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, set.ExcessFlag, n.Body(0))), func(genesis.Seat) bool { return false }
	asks := func() bool {
		will.Tick(nil, roster.New(n.Genesis))
		answer := bequest.Answer{Room: first}
		will.Tell(&answer, []bequest.Listed{{Stub: excess}}, func(*set.Segment) bool { return false })
		return answer.Asking.Has(0)
	}
	if will.Vouchable([]*set.Segment{excess}, no, no); !asks() || !will.Withheld(excess.Name().Row()).Has(0) {
		t.Error("it has forgotten the segment")
	}
	if will.Dropped([]*set.Segment{excess}); asks() || will.Withheld(excess.Name().Row()) != nil {
		t.Error("it keeps the segment after a batch has taken it")
	}
}
