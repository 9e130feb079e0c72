package follower_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

// The hostile relays have the lowest numbers, and answer just before they are late. The builder asks again after each lie.
func TestRelaysThatStallCannotKeepABuilderFromAnHonestOne(t *testing.T) {
	const feeds, patience = 128, 40 // ticks
	g := fixture.NewChain(feeds, 1, interval).Genesis
	history := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	history.Add()
	truth := history.Notices[1].Bytes()
	for name, c := range map[string]struct {
		hostile int
		invited bool
		answer  []byte
	}{
		"all but one have nothing": {feeds - 1, true, nil},
		"a quarter lie":            {feeds / 4, true, []byte("lie")},
		"uninvited ones lie":       {feeds - 1, false, []byte("lie")},
	} {
		var effects []core.Effect
		h := follower.New(core.Config{Genesis: g, Self: feeds, Commits: commits}, func(e core.Effect) { effects = append(effects, e) })
		h.Finalized(core.Finalized{Notice: history.Notices[1]})
		for relay := range feeds {
			h.Heard(relay, 1)
			h.Chosen(relay, c.invited || relay >= c.hostile)
		}
		ask, stalled := core.FetchPart{Height: 1}, map[int][]genesis.Node{}
		var got []byte
		h.FetchPart(ask)
		for tick := 0; tick < patience && !bytes.Equal(got, truth); tick++ {
			h.Tick(fixture.Now)
			for _, relay := range stalled[tick] {
				_ = h.Receive(relay, &wire.Notice{Encoded: c.answer})
			}
			for ; len(effects) > 0; effects = effects[1:] {
				switch e := effects[0].(type) {
				case core.Send:
					if e.Peer < c.hostile {
						stalled[tick+3] = append(stalled[tick+3], e.Peer)
					} else {
						_ = h.Receive(e.Peer, &wire.Notice{Encoded: truth})
					}
				case core.FetchedPart:
					if got = e.Encoded; got != nil && !bytes.Equal(got, truth) {
						ask.Request, ask.Except = ask.Request+1, append(ask.Except, e.From)
						h.FetchPart(ask)
					}
				}
			}
		}
		if !bytes.Equal(got, truth) {
			t.Errorf("%s: after %d lies it has %q", name, len(ask.Except), got)
		}
	}
}
