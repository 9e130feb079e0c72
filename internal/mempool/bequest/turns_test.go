package bequest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// endlessRivals has the first of 40 builders vouch in each tick for a rival of so many items, under a new proof. Every heir has room for all.
// It returns the ticks in which each heir was sent a bequest.
func endlessRivals(interval time.Duration, ticks, items int) map[genesis.Node][]int {
	n := fixture.NewChain(1, 40, interval)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 1}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	var estate []bequest.Asset
	sent := map[genesis.Node][]int{}
	for tick := range ticks {
		rival := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(tick)}, 0, slices.Repeat(n.Body(tick), items)))
		a := proof.Aggregate{Set: fixture.Must(set.Of(rival)), Proof: make(proof.Proof, n.Genesis.ProofSizes().Most)}
		estate, offers = bequest.Under(estate, a.Input(), []*set.Segment{rival}), nil
		will.Tick(estate, roster.New(n.Genesis))
		for _, offer := range offers {
			var all set.Bitmap
			for i := range offer.Assets {
				all.Add(i)
			}
			_, outcome := offer.Draw(bequest.Answer{Lacking: all, Room: all})
			if will.Offered(outcome); outcome.Bytes > 0 {
				sent[offer.Heir] = append(sent[offer.Heir], tick)
			}
		}
	}
	return sent
}

func TestEndlessRivalsCostAnHeirTwoExportsInABlock(t *testing.T) {
	for interval, turn := range map[time.Duration]int{time.Second: 4, 4 * time.Second: 4, 10 * time.Second: 10, time.Minute: 20} {
		sent, lasts := endlessRivals(interval, 100, 1), map[int]bool{}
		for heir, ticks := range sent {
			last := len(ticks) - 1
			if lasts[ticks[last]] = true; ticks[1] != 4 || ticks[last]-ticks[last-1] != turn {
				t.Fatalf("with blocks of %v, heir %d has bequests in ticks %v; want two at once, and then one in %d", interval, heir, ticks, turn)
			}
		}
		if len(sent) != 39 || turn > 4 && len(lasts) != turn {
			t.Errorf("with blocks of %v, %d heirs have their turns in %d ticks", interval, len(sent), len(lasts))
		}
	}
}

func TestALargeBacklogWaitsForNoTurn(t *testing.T) {
	for heir, ticks := range endlessRivals(10*time.Second, 300, 1000) {
		if last := len(ticks) - 1; ticks[last]-ticks[last-1] > 2 {
			t.Fatalf("heir %d has bequests in ticks %v", heir, ticks)
		}
	}
}

// The heir lacks the rivals, and is asking about all that it holds. The builder's vouchers wait for both.
func TestAnHeirThatWaitsForItsTurnIsAskedOnlyAboutProbes(t *testing.T) {
	const heir, ticks = 2, 60
	n := fixture.NewChain(2, 40, 10*time.Second)
	var offers []bequest.Offer
	will := bequest.NewWill(core.Config{Genesis: n.Genesis, Self: 3}, func(e core.Effect) { offers = append(offers, e.(bequest.Offer)) })
	var estate []bequest.Asset
	rivals, probes, always := 0, 0, func(genesis.Seat) bool { return true }
	for tick := range ticks {
		rival, probe := n.Segment(fixture.Tick+set.Tick(tick), 0, tick), n.Segment(fixture.Tick+set.Tick(tick), 1, tick)
		will.Vouchable([]*set.Segment{rival, probe}, always, always)
		estate, offers = append(bequest.Under(estate, n.Aggregate(rival).Input(), []*set.Segment{rival}), bequest.Asset{Segment: probe, Probe: true}), nil
		will.Tick(estate, roster.New(n.Genesis))
		for _, offer := range offers {
			var answer bequest.Answer
			for i, a := range offer.Assets {
				if answer.Room.Add(i); a.Probe {
					answer.Asking.Add(i)
				} else {
					answer.Lacking.Add(i)
				}
			}
			if offer.Heir == heir && tick >= ticks/2 {
				rivals, probes = rivals+min(1, answer.Lacking.Len()), probes+min(1, answer.Asking.Len())
			}
			_, outcome := offer.Draw(answer)
			will.Offered(outcome)
		}
	}
	if rivals != 3 || probes < ticks/4 {
		t.Errorf("in %d ticks, %d lists had rivals and %d had probes", ticks/2, rivals, probes)
	}
}
