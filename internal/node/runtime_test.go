package node

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestOnlyASmallRelayWhoseProverWorksAsideHasOneThread(t *testing.T) {
	type embedded struct{ proof.System }
	for _, c := range []struct {
		why    string
		change func(*Options)
		want   bool
	}{
		{"the built-in prover", func(*Options) {}, true},
		{"the same, handed in", func(o *Options) { o.Prover = new(proof.StandIn) }, true},
		{"a prover in another process", func(o *Options) { o.ProverSocket, o.Genesis.Prover = "socket", "free" }, true},
		{"a prover in Go", func(o *Options) { o.Prover = embedded{} }, false},
		{"a prover that has only its work in Go", func(o *Options) { o.Genesis.Prover = "free" }, false},
		{"a gateway", func(o *Options) { o.Cores = 3 }, false},
		{"a relay that carries everything", func(o *Options) { o.Genesis.Shards = 0 }, false},
		{"a builder", func(o *Options) { o.Role = "builder" }, false},
	} {
		o := Options{Role: "relay", Cores: 2, Genesis: &genesis.Genesis{Prover: "rated", Shards: 16}}
		if c.change(&o); o.needsOneThread() != c.want {
			t.Errorf("%s: one thread is %v", c.why, !c.want)
		}
	}
}

func TestHeapGrowsWithinItsBudget(t *testing.T) {
	for _, c := range []struct {
		why           string
		live, scanned float64
		want          int
	}{
		{"a small heap has room for some ticks' proofs", 8e6, 2e6, 300},
		{"Go's default fits", 50e6, 10e6, 100},
		{"the budget limits growth", 125e6, 25e6, 40},
		{"a pool beyond the budget is not collected all the time", 500e6, 100e6, 20},
		{"nor does it double", 500e6, 400e6, 33},
		{"proofs beyond the budget leave little garbage", 200e6, 5e6, 8},
	} {
		if got := growthPercent(c.live, c.scanned, 175e6, 0); got != c.want {
			t.Errorf("%s: %.0f MB may grow by %d%%, want %d%%", c.why, c.live/1e6, got, c.want)
		}
	}
}

func TestAGatewaysHeapHasRoomForTheProofsThatItLogs(t *testing.T) {
	if got := growthPercent(200e6, 5e6, 175e6, 100e6); got != 50 {
		t.Errorf("it may grow by %d%%", got)
	}
}

func TestABuildersSoftLimitIsUnderItsBoundAndAboveWhatIsLive(t *testing.T) {
	for _, live := range []float64{0, 500e6, 1400e6, 3000e6} {
		if limit := float64(softLimit(live, builderHeapBytes)); limit < max(builderHeapBytes, 1.25*live) || limit > 1900e6 && live <= 1400e6 {
			t.Errorf("with %.0f MB live, it is %.0f MB", live/1e6, limit/1e6)
		}
	}
}
