package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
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

func TestACopyOfAnIncludedItemIsNeverPendingInItsShard(t *testing.T) {
	for _, ack := range []core.Ack{core.AckLogged, core.AckReplicated} {
		s := withFourBuilders(t)
		body := s.includedElsewhere()
		a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}, Ack: ack})
		if a.Refusal != nil {
			t.Fatal(a.Refusal)
		}
		story := a.Story()
		for range 4 { // the chain stands still
			if story.State != core.StateUndecided && story.State != core.StateIncluded {
				t.Fatalf("of an item in batch %d it says %+v", s.included[body.ID()], story)
			}
			s.Ticks(1)
			story, _, _ = s.Relay(0).Tell(body.ID())
		}
		if story.Height != s.included[body.ID()] {
			t.Errorf("of an item in batch %d it still says %+v", s.included[body.ID()], story)
		}
	}
}

func TestACopyFromAnotherShardIsNotPendingThroughAHalt(t *testing.T) {
	n := fixture.NewChain(3, 4, time.Second)
	n.Genesis.Shards = 2
	s := sagaOf(t, n)
	body, fresh := s.includedElsewhere(), lasting(s.Stage, 30*time.Second)
	rewrite(s.Stage, func(from, _ int, m *wire.Inquiry) wire.Message {
		if from >= sagaBuilder {
			t.Errorf("builder %d has others search too: %+v", from, m)
		}
		return m
	})
	a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}})
	confirm(t, s.Stage, 0, fresh)
	s.Ticks(12)
	if story, _, _ := s.Relay(0).Tell(body.ID()); story.Height != s.included[body.ID()] {
		t.Errorf("of an item in batch %d it says %+v", s.included[body.ID()], story)
	}
	if story, _, _ := s.Relay(0).Tell(fresh.ID()); story.State != core.StateCovered {
		t.Errorf("of a new item it says %+v", story)
	}
	knownbug.Expect(t, 882, a.Story().State == core.StateCovered, "its first answer is %+v", a.Story())
}
