package calibrate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/cost"
)

func TestFitFindsThePricesBesideThoseThatAreGiven(t *testing.T) {
	want := cost.Table{cost.Step: 4000, cost.Message: 30000, cost.Byte: 1.5}
	draw := rand.New(rand.NewPCG(1, 1))
	var observations []observation
	for range 200 {
		w := cost.Work{cost.Step: draw.Int64N(500), cost.Message: 1 + draw.Int64N(100), cost.Byte: draw.Int64N(4e6)}
		took := 4000*float64(w[cost.Step]) + 30000*float64(w[cost.Message]) + 1.5*float64(w[cost.Byte])
		observations = append(observations, observation{w, time.Duration(took * (0.98 + 0.04*draw.Float64()))})
	}
	got := cost.Table{cost.Step: 4000}
	miss := fit(&got, []cost.Term{cost.Message, cost.Byte, cost.Handshake}, observations)
	for term := range got {
		if math.Abs(got[term]-want[term]) > 0.02*want[term] {
			t.Errorf("%v costs %v, want %v", cost.Term(term), got[term], want[term])
		}
	}
	if miss < 0.005 || miss > 0.015 {
		t.Errorf("the fit is off by %v, and the noise by 0.01", miss)
	}
}
