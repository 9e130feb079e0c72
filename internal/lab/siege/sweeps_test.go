//go:build sweeps

package siege

import (
	"testing"
)

func TestExpiredSegmentsTakeNoCreditFromTheirOrigins(t *testing.T) {
	const calm = 8
	s := newSiege(t, attack{feed: replayExpiredRows}, calm)
	for range calm + 14 {
		s.run(1)
		s.audit()
	}
	if s.late > 0 || s.stale > 0 {
		t.Errorf("%d honest cells were late, and %d expired segments were carried", s.late, s.stale)
	}
}
