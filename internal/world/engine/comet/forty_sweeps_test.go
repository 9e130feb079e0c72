//go:build sweeps && !realtime

package comet

import (
	"testing"
	"time"
)

// These blocks are a quarter larger than those of 20,000 items in 8,000 segments. The making and the check take what they do on real machines.
func TestFortyBuildersKeepTheirIntervalOnFewBytes(t *testing.T) {
	const builders, blocks = 40, 10
	w := newWired(t, builders, largeProof, nearTrip, farTrip)
	w.sluggish.Store(int64(400 * time.Millisecond))
	w.checking.Store(int64(40 * time.Millisecond))
	copies, median := w.play(blocks, w.seats)
	last := w.seats[0].height()
	w.lock.Lock()
	apart := w.proposed[last].Sub(w.proposed[last-blocks+1]) / (blocks - 1)
	w.lock.Unlock()
	t.Logf("%.2f MB/s over the worst 10 s; blocks came %v apart", w.busiest()/1e6, apart)
	if copies > 4 || w.busiest() > 4e6 || median > 2*farTrip || apart > time.Second*21/20 {
		t.Error("want at most 4 copies and 4 MB/s, a decision in two of the longest round trips, and a block a second")
	}

	w.sluggish.Store(int64(750 * time.Millisecond))
	if w.play(1, w.seats); 10*w.busiest() > builders*largeProof/2 {
		t.Errorf("a late proposer sent %.0f MB, which is no quicker than stripes", 10*w.busiest()/1e6)
	}
}

// busiest returns the most bytes a second that a builder has sent, or taken in, over 10 s.
func (w *wired) busiest() (most float64) {
	w.lock.Lock()
	defer w.lock.Unlock()
	for first := range w.seconds {
		sum := 0
		for f := first; f.second < first.second+10; f.second++ {
			sum += w.seconds[f]
		}
		most = max(most, float64(sum)/10)
	}
	return most
}
