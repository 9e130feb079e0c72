package validator

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// FuzzSegmentsService plays another builder, both asking for a proposal's segments and answering.
func FuzzSegmentsService(f *testing.F) {
	n := fixture.NewChain(2, 1, time.Second)
	proposed := n.Aggregate(n.Segment(fixture.Tick, 0, 1), n.Segment(fixture.Tick+1, 1, 2, 3))
	limits := chain.LimitsOf(n.Genesis)
	draft := fixture.Must(new(chain.Ledger).Draft(n.ID, limits, 0, proposed))
	proposer := &Validator{Config: Config{Limits: limits}, proposals: proposals{candidates: []candidate{{draft, proposed.Set}}}}

	honest := newGathering(draft.Block, limits, nil)
	request := honest.request()
	file := fixture.Must(proposer.answerSegments(0, request))
	reply := fixture.Must(io.ReadAll(file))
	if err := honest.accept(reply); err != nil || file.Size() != int64(len(reply)) {
		f.Fatalf("an honest exchange, of %d bytes that were said to be %d: %v", len(reply), file.Size(), err)
	}
	f.Add(request)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, err := proposer.answerSegments(0, data); err == nil && answer.Size() > file.Size() {
			t.Fatalf("a request drew %d bytes from a proposal of %d", answer.Size(), len(reply))
		}
		g := newGathering(draft.Block, limits, nil)
		if g.accept(data) == nil && !slices.Equal(fixture.Must(set.Of(g.found...)).Heads(), proposed.Set.Heads()) {
			t.Fatal("a reply passed for the proposal, with other segments")
		}
	})
}

// A stub is 35 bytes in a reply, which may have hundreds of megabytes, and several times that in memory.
func TestAReplyWithMoreSegmentsThanAreMissingIsNotDecoded(t *testing.T) {
	n := fixture.NewChain(2, 1, time.Second)
	limits, wanted := chain.LimitsOf(n.Genesis), n.Segment(fixture.Tick, 0, 1)
	g := newGathering(fixture.Must(new(chain.Ledger).Draft(n.ID, limits, 0, n.Aggregate(wanted))).Block, limits, nil)
	var reply codec.Writer
	reply.Segments(slices.Repeat([]*set.Segment{set.Stub(wanted.Name(), item.Hash{1})}, 10_000))
	if allocations := testing.AllocsPerRun(1, func() { _ = g.accept(reply.Buffer()) }); allocations > 100 {
		t.Errorf("it took %v allocations", allocations)
	}
}
