package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No segment outlives an earlier one, so each needs a link of its own, and in a halt there are too many.
func TestAnItemLosesItsLinkOnlyNearTheEndOfItsLife(t *testing.T) {
	const segments, step = 5 * set.MaxLinks, time.Second
	s := newSaga(t)
	first := s.Time().Add(item.MaxLifetime)
	var pending []*set.Segment
	for i := range time.Duration(segments) {
		body := lasting(s.Stage, first.Add(-i*step).Sub(s.Time()))
		confirm(t, s.Stage, 0, body)
		story, _ := s.Relay(0).Story(body.ID())
		pending = append(pending, s.Relay(0).Segment(story.Segment))
	}
	const near = 2 * step * segments / set.MaxLinks // twice what links at even distances would leave
	last := pending[segments-1]
	for i, earlier := range pending {
		if date := earlier.Expiry().Add(-near); date > last.Expiry() && !waitsAt(date, last, earlier, pending) {
			t.Errorf("%v before segment %d expires, nothing waits for it", near, i)
		}
	}
}

// waitsAt reports whether links that still bind at a date lead from one of some segments to another.
func waitsAt(date item.Time, later, earlier *set.Segment, among []*set.Segment) bool {
	reached := map[set.Name]bool{later.Name(): true}
	for _, s := range slices.Backward(among) {
		for _, link := range s.Links() {
			if name, until := link.Target(s.Name(), set.DefaultCadence); reached[s.Name()] && date < until {
				reached[name] = true
			}
		}
	}
	return reached[earlier.Name()]
}
