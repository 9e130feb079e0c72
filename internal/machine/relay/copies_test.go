package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// includedElsewhere returns a live item that a final batch has from relay 1.
func (s *saga) includedElsewhere() item.Body {
	s.blocks(10)
	body := lasting(s.Stage, time.Minute)
	accept(s.t, s.Stage, 1, body)
	s.blocks(8)
	return body
}

func TestARelayCallsNoCopyPendingOnceItHasToldItsFate(t *testing.T) {
	s := withFourBuilders(t)
	body := s.includedElsewhere()
	s.wantFate(0, about(body), chain.Final, body.Expiry())
	a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}})
	if a.Refusal != nil || !a.Story().Final || a.Story().Height != s.included[body.ID()] {
		t.Fatalf("to a copy of an item in batch %d the answer is %+v", s.included[body.ID()], a)
	}
	restart(s.Stage, 0)
	for range 20 { // the chain stands still
		if story, _, refusal := s.Relay(0).Tell(body.ID()); refusal == nil && story.Height != s.included[body.ID()] {
			t.Fatalf("after a crash it says %+v", story)
		}
		s.Ticks(1)
	}
}

func TestACopyOfAnIncludedItemIsNotPendingThroughAHalt(t *testing.T) {
	s := withFourBuilders(t)
	body := s.includedElsewhere()
	confirm(t, s.Stage, 0, body)
	var story core.Story
	for range 20 {
		s.Ticks(1)
		story, _, _ = s.Relay(0).Tell(body.ID())
	}
	knownbug.Expect(t, 882, story.State == core.StateCovered, "of an item in batch %d it says %+v", s.included[body.ID()], story)
}
