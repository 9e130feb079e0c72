package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// FuzzSegmentsService plays another builder, both asking for a proposal's segments and answering.
func FuzzSegmentsService(f *testing.F) {
	n := fixture.NewChain(2, 1, time.Second)
	proposed := n.Aggregate(n.Segment(fixture.Tick, 0, 1), n.Segment(fixture.Tick+1, 1, 2, 3))
	limits := chain.LimitsOf(n.Genesis)
	draft := fixture.Must(new(chain.Ledger).Draft(n.ID, limits, 0, proposed))
	proposer := &Validator{Config: Config{Limits: limits}, candidates: []candidate{{draft, proposed.Set}}}

	honest := gathering{block: draft.Block, limits: limits}
	_ = honest.add(nil) // fails, and lists what is missing
	request := honest.request()
	reply := fixture.Must(proposer.answerSegments(0, request))
	if err := honest.accept(reply); err != nil {
		f.Fatalf("an honest exchange: %v", err)
	}
	f.Add(request)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, err := proposer.answerSegments(0, data); err == nil && len(answer) > len(reply) {
			t.Fatalf("a request drew %d bytes from a proposal of %d", len(answer), len(reply))
		}
		g := gathering{block: draft.Block, limits: limits}
		if g.accept(data) == nil && !slices.Equal(g.found.Heads(), proposed.Set.Heads()) {
			t.Fatal("a reply passed for the proposal, with other segments")
		}
	})
}
