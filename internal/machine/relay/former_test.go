package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// To the relays, builders that have left and isolate them look just like these: half of the roster, and no new batch.
func TestFormerBuildersShortOfAQuorumMakeNothingReplicatedOnceTheRosterIsStale(t *testing.T) {
	s := newTimed(4, 4)
	s.seconds(6)
	isReplicated := func() bool {
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		s.Ticks(10)
		return replicated(s.Stage, body)
	}
	s.Kill(6)
	s.Kill(7)
	if s.Ticks(ticksIn(chain.Horizon - 15*time.Second)); !isReplicated() {
		t.Error("half of the builders do not suffice in a short halt")
	}
	if s.Ticks(ticksIn(15 * time.Second)); isReplicated() {
		t.Errorf("it has heard of no batch for over %v, and believes half of the builders", chain.Horizon)
	}
	s.Start(6)
	if s.Ticks(20); !isReplicated() {
		t.Error("nor does it believe a quorum")
	}
}

func TestNorDoTheyMakeARelayDenyAnItem(t *testing.T) {
	s := sagaOf(t, fixture.NewChain(3, 4, time.Second))
	s.blocks(6)
	denies := func(id item.ID, builders int) bool {
		rewrite(s.Stage, func(_, to genesis.Node, m *wire.Verdict) wire.Message {
			cut := *m
			cut.Denials = m.Denials[:min(builders, len(m.Denials))]
			return &cut
		})
		for range 8 {
			if _, known, refusal := s.Relay(0).Tell(id); !known && refusal == nil {
				return true
			}
			s.Ticks(1)
		}
		return false
	}
	if !denies(item.ID{1}, 2) {
		t.Error("half of the builders do not suffice just after a batch")
	}
	if s.Ticks(ticksIn(chain.Horizon)); denies(item.ID{2}, 2) {
		t.Errorf("it has heard of no batch for over %v, and believes half of the builders", chain.Horizon)
	}
	if !denies(item.ID{3}, 3) {
		t.Error("nor does it believe a quorum")
	}
}
