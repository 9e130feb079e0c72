package follower_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestARelayKeepsAHorizonOfNoticesThoughBlocksComeEarly(t *testing.T) {
	town := newTown([2]genesis.Node{0, builder})
	for i := range 2 * window {
		at := fixture.Now.Add(time.Duration(i) * time.Second)
		d := fixture.Must(town.ledger.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Cutoff: at}))
		town.nodes[builder].Finalized(core.Finalized{Notice: commits.Sign(&d.Block), Census: town.ledger.Apply(d.Head, d.Batch)})
		town.tick(1)
	}
	if held, oldest := town.nodes[0].Recent(); len(held) != 2*window || oldest != 1 {
		t.Errorf("of %d notices within the horizon it has %d, from height %d", 2*window, len(held), oldest)
	}
}

func TestAWipedBuilderGetsEachNoticeBackFromTheOneRelayThatAnswers(t *testing.T) {
	town := newTown([2]genesis.Node{0, builder}, [2]genesis.Node{1, builder}, [2]genesis.Node{2, builder})
	town.finalize(window)
	town.tick(3 * window)
	held, _ := town.nodes[2].Recent()
	fetched := map[uint64][]byte{}
	wiped := follower.New(core.Config{Genesis: network.Genesis, Self: builder, Commits: commits}, func(e core.Effect) {
		if part, ok := e.(core.FetchedPart); ok {
			fetched[part.Request] = part.Encoded
		}
		town.queue = append(town.queue, func() { town.perform(builder, e) })
	})
	town.nodes[builder].Follower = wiped
	town.tick(1) // it takes the tip, which it must be able to have again
	town.nodes[0].tamper = func(wire.Message) wire.Message { return nil }
	town.nodes[1].tamper = func(wire.Message) wire.Message { return new(wire.Notice) }
	for height := range uint64(window + 1) {
		wiped.FetchPart(core.FetchPart{Request: height + 1, Height: height + 1})
	}
	town.tick(10)
	if len(held) != window || len(fetched) != window+1 || fetched[window+1] != nil {
		t.Fatalf("a relay has %d notices, and %d errands have ended", len(held), len(fetched))
	}
	for _, n := range held {
		if !bytes.Equal(fetched[n.Height()], n.Bytes()) {
			t.Errorf("for notice %d it got %d bytes", n.Height(), len(fetched[n.Height()]))
		}
	}
}
