package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
)

// reseated returns a network of three relays and a builder, in which a seat has a new key by a batch that has no witness.
func reseated(seat genesis.Node) (*stage.Stage, *chain.Notice) {
	const builder = 3
	s, key := stage.New(fixture.NewChain(builder, 1, time.Second).With(fixture.NoExitQueue)), fixture.Key(99)
	first, next := roster.New(s.Genesis), key.Relay("next:1")
	if seat == builder {
		next = key.Builder("next:1")
	}
	var ledger chain.Ledger
	d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	fixture.Must(0, d.Grant(first, s.ID, roster.AppendRequests(nil, s.Request(first, seat, next, fixture.Key(builder)))))
	notice := chaintest.Commits{}.Sign(&d.Block)
	s.Records.Add(notice, d.Batch)
	s.Post(builder, core.Finalized{Notice: notice})
	s.Ticks(4)
	ledger.Apply(d.Head, d.Batch)
	d = fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	tip := chaintest.Commits{}.Sign(&d.Block) // with which a builder's seat changes hands
	s.Records.Add(tip, d.Batch)
	s.Post(builder, core.Finalized{Notice: tip})
	s.Ticks(roster.LeadTicks)
	s.Kill(seat)
	for _, n := range s.Nodes {
		n.Roster = notice.Amend(first)
	}
	s.Nodes[seat].Key = key
	if s.Start(seat); seat == builder {
		s.Post(builder, core.Finalized{Notice: tip})
	}
	s.Ticks(30)
	return s, notice
}

func witnessTips(s *stage.Stage) {
	for relay := range s.Genesis.Relays {
		s.Relay(relay).Tally().NoteSaved(s.Relay(relay).Follower().Tip())
	}
	s.Ticks(20)
}

// If that batch were replaced, no node would take anything from its key.
func TestARelayTakesNoItemBeforeItsSeatIsWitnessed(t *testing.T) {
	s, _ := reseated(0)
	for nonce, ack := range []core.Ack{core.AckLogged, core.AckReplicated} {
		bundle := bundleOf(s, s.Body(nonce+1))
		if bundle.Ack = ack; sendBundle(t, s, bundle) != core.CodeNotReady || s.Relay(0).Status().Ready {
			t.Errorf("it is ready, or has taken an item as %v", ack)
		}
	}
	witnessTips(s)
	confirm(t, s, 0, lasting(s, time.Minute))
}

func TestARelayWhoseDiskHasItsSeatAsWitnessedTakesItemsInAHalt(t *testing.T) {
	s, notice := reseated(0)
	s.Relay(0).Tally().RecallWitnessed(notice.Head.Checkpoint())
	confirm(t, s, 0, lasting(s, time.Minute))
}

func TestNoItemIsReplicatedAtBuildersWhoseSeatsAreNotWitnessed(t *testing.T) {
	s, _ := reseated(3)
	body := lasting(s, time.Minute)
	if code := told(t, s, 0, body); code != core.CodeUnconfirmed {
		t.Errorf("it answers %q", code)
	}
	witnessTips(s)
	confirm(t, s, 0, body)
}
