package credit

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"pgregory.net/rapid"
)

func TestNoClaimsOfDemandWinMoreThanAnEighthOfTheRating(t *testing.T) {
	const relays = 20
	g := fixture.NewNetwork(relays, "free").Genesis
	g.FeeMarket = true
	l := NewLedger(g, 0, true)
	rapid.Check(t, func(t *rapid.T) {
		l.demands = rapid.SliceOfN(rapid.Float64Range(0, 65535), relays, relays).Draw(t, "demands")
		l.award()
		var sum float64
		for i := range l.accounts {
			sum += l.accounts[i].bonus
		}
		if sum > g.RatedPerTick()/8+1e-6 {
			t.Fatalf("the bonuses are %v, of a rating of %v", sum, g.RatedPerTick())
		}
	})
}
