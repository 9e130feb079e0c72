package runner

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// raise submits the plan's raises in turn, from the machine of builder 0.
func (s *session) raise(ctx context.Context) {
	for _, raise := range s.Plan.Raises {
		if !slices.Contains(s.here.Nodes, s.Plan.Network.Relays) || !s.clock.SleepUntil(ctx, raise.At.Duration) {
			return
		}
		if err := s.enact(ctx, 0, func(r *roster.Roster) *roster.Request { return s.operator.RequestRaise(r, raise, s.start) }); err != nil {
			s.recorder.Problem(fmt.Sprintf("the raise to %d items a second %v", raise.RatedItemsPerS, err))
		}
	}
}
