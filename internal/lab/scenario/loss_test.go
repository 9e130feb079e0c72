package scenario

import (
	"slices"
	"testing"
	"time"
)

// The figures are those of `lines race`, for a link's proofs on real TCP.
func TestLostPacketsDelayAProofAboutAsOnRealTCP(t *testing.T) {
	const proofBytes, draws, ms = 128 << 10, 10000, time.Millisecond
	for _, measured := range []struct {
		lossPercent       float64
		trip, median, p99 time.Duration
	}{{1, 110 * ms, 117 * ms, 232 * ms}, {1, 200 * ms, 210 * ms, 408 * ms}, {3, 200 * ms, 265 * ms, 773 * ms}} {
		var p Plan
		p.Network.LossPercent, p.Network.RoundTrip = measured.lossPercent, []Duration{{measured.trip}, {measured.trip}}
		var delays []time.Duration
		for i := range draws {
			delays = append(delays, p.Resending(0, 1, time.Duration(i)*500*ms, proofBytes))
		}
		slices.Sort(delays)
		near := func(got, want time.Duration) bool { return got > want/2 && got < want*3/2 }
		if median, p99 := delays[draws/2], delays[draws*99/100]; !near(median, measured.median) || !near(p99, measured.p99) {
			t.Errorf("the median is %v and the p99 %v, and real TCP had %+v", median, p99, measured)
		}
	}
}
