package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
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
