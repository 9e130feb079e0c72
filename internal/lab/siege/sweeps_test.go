//go:build sweeps

package siege

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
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

func TestProposalsAreWholeThoughNoFeedPassesAnythingOn(t *testing.T) {
	s := newSiege(t, attack{feed: func(p *peer) { p.offer(nil) }}, 0)
	s.run(16)
	for range 8 {
		s.step(core.Propose{})
		s.run(1)
	}
	if s.proposals == 0 || s.unproposed > s.proposals*relays/10 {
		t.Errorf("%d proposals left out %d cells, of the rows that were 8 ticks old", s.proposals, s.unproposed)
	}
}
