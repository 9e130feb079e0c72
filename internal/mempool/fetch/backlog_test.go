package fetch

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestABacklogIsAskedForSparinglyUntilAnAnswerHasComeWithNoWait(t *testing.T) {
	w := newBacklogWindow(fixture.NewChain(4, 4, time.Second).Genesis, 1, 40)
	room := func() (pulls int) {
		for w := w; w.open(); w.pulls++ {
			pulls++
		}
		return pulls
	}
	first := room()
	w.answered(2*backlogQueue, false)
	thin := room()
	w.answered(0, false)
	if wide := room(); first != oldPulls || thin != oldPulls || wide != leastOldPulls {
		t.Errorf("the window has %d pulls at first, %d after an answer that waited, and %d after one that did not", first, thin, wide)
	}
	w.answered(2*backlogQueue, true)
	if w.answered(0, false); room() != leastOldPulls-1 {
		t.Errorf("a peer that is not believed has opened the window again, to %d", room())
	}
}
