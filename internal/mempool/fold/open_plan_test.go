package fold

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/proof"
)

// An export is planned from peers' proofs, so a mistake in its plan must cost only that export. This plan names a segment that no input has.
func TestAnExtractThatTheProverTurnsDownStopsNoBuilder(t *testing.T) {
	n := fixture.NewNetwork(2, "free")
	plan := All(n.Aggregate(n.Segment(fixture.Tick, 0, 1)))
	plan.Segments = append(plan.Segments, n.Segment(fixture.Tick, 1, 2))
	task := plan.Task(core.LaneSpare, fixture.Now, func(proof.Aggregate) core.Event { return nil })
	defer func() {
		stop := recover()
		knownbug.Expect(t, 2193, stop != nil, "it panics: %v", stop)
	}()
	task.Run(n.Prover)
}
