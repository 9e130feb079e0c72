package relay_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

type bid struct {
	relay   int
	fee     uint64
	refusal *core.Refusal
}

// auction offers four relays twice the rating, and returns what came of the submissions after the first 10 s. One that waits counts as accepted.
func auction(market bool, fee func(relay int, draw *rand.Rand) uint64) (bids []bid) {
	const relays, rating = 4, 60 // for a tick
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes, network.Genesis.FeeMarket = 2*rating, 4<<10, market
	s, draw := stage.New(network), rand.New(rand.NewPCG(1, 2))
	next := newItems(s)
	for step := range 400 {
		for i := range 2 * rating / 10 {
			it := next().Decode()
			it.Fee = fee(i%relays, draw)
			if a, _ := s.Submit(i%relays, fixture.Must(it.Encode())); step >= 200 {
				bids = append(bids, bid{i % relays, it.Fee, a.Refusal})
			}
			s.Nodes[i%relays].Effects = nil
		}
		s.Pass(s.Genesis.Tick().Length() / 10)
	}
	return bids
}

func accepted(bids []bid, picks func(bid) bool) (share float64) {
	var picked float64
	for _, b := range bids {
		if picks(b) {
			if picked++; b.refusal == nil {
				share++
			}
		}
	}
	return share / picked
}

func TestOnlyInAFeeMarketDoesPayingMoreGetIn(t *testing.T) {
	t.Parallel()
	for _, market := range []bool{false, true} {
		bids := auction(market, func(_ int, draw *rand.Rand) uint64 { return draw.Uint64N(1000) })
		best, worst := accepted(bids, func(b bid) bool { return b.fee >= 750 }), accepted(bids, func(b bid) bool { return b.fee < 250 })
		if market && (best < 0.99 || worst > 0.25) || !market && math.Abs(best-worst) > 0.1 {
			t.Errorf("with a market: %v, %.3f of the best quarter got in, and %.3f of the worst", market, best, worst)
		}
		for _, b := range bids {
			if r := b.refusal; r != nil && r.Code == core.CodeFeeTooLow && (!market || r.RetryAfter == 0 || r.Fees.Min <= b.fee || r.Fees.Suggested < r.Fees.Min) {
				t.Fatalf("with a market: %v, a fee of %d gets %+v", market, b.fee, *r)
			}
		}
	}
}

func TestARelayGainsNoCreditByItsFees(t *testing.T) {
	t.Parallel()
	bids := auction(true, func(relay int, draw *rand.Rand) uint64 {
		if relay == 0 {
			return math.MaxUint64 - draw.Uint64N(2)
		}
		return 0
	})
	rich, poor := accepted(bids, func(b bid) bool { return b.relay == 0 }), accepted(bids, func(b bid) bool { return b.relay > 0 })
	if rich > poor+0.03 || poor < 0.45 {
		t.Errorf("it took %.3f of its items, and the others %.3f of theirs", rich, poor)
	}
}

// ridesOnAFee has relay 0 accept an item with a great fee. It then reports whether a relay takes a bundle of that item and a free one in an overload.
func ridesOnAFee(t *testing.T, relay int) bool {
	const relays, rating = 2, 60 // for a tick
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes, network.Genesis.FeeMarket = 2*rating, 4<<10, true
	s, draw := stage.New(network), rand.New(rand.NewPCG(1, 2))
	next := newItems(s)
	paying := func(fee uint64) item.Body {
		it := next().Decode()
		it.Fee = fee
		return fixture.Must(it.Encode())
	}
	payer := paying(1e9)
	accept(t, s, 0, payer)
	for step := range 300 {
		for i := range 2 * rating / 10 {
			if a, _ := s.Submit(i%relays, paying(1+draw.Uint64N(1000))); step > 200 && i%relays == relay && a.Refusal != nil && a.Refusal.Code == core.CodeFeeTooLow {
				bundle := bundleOf(s, payer, paying(0))
				bundle.Request, bundle.Ack = 1<<40, core.AckLogged
				s.Post(relay, bundle)
				a, _ := s.Await(relay, bundle.Request)
				return a.Refusal == nil
			}
			s.Nodes[i%relays].Effects = nil
		}
		s.Pass(s.Genesis.Tick().Length() / 10)
	}
	t.Fatal("no fee was too low")
	return false
}

func TestAFeeBuysRoomOnce(t *testing.T) {
	t.Parallel()
	if ridesOnAFee(t, 0) {
		t.Error("a free item got in on the fee of one that the relay already had")
	}
	knownbug.Expect(t, 753, ridesOnAFee(t, 1), "a free item got in on the fee of one that another relay had accepted")
}
