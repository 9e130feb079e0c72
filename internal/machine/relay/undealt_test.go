package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
)

func (s *saga) builderTallies() (tallies []*witness.Tally) {
	for _, n := range s.Nodes[sagaBuilder:] {
		tallies = append(tallies, n.Machine.(*builder.Builder).Tally())
	}
	return tallies
}

// This guards follower.Shown against any new way for a notice: it looks at what relays come to have, and they also pull what nobody has announced.
func TestNoRelayGetsANoticeBeforeItsBatchIsDealt(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	dealt := s.ledger.Tip().Height
	for _, tally := range s.builderTallies() {
		tally.NoteDealt(dealt)
	}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from >= sagaBuilder && send.Peer < sagaBuilder {
			if beat, ok := send.Message.(*wire.Beat); ok {
				if beat.Height > dealt {
					t.Fatalf("builder %d announces notice %d, and has dealt %d", from, beat.Height, dealt)
				}
				forged := *beat
				forged.Height = s.ledger.Tip().Height
				return core.Send{Peer: send.Peer, Message: &forged}
			}
		}
		return e
	}
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.blocks(10)
	for relay := range sagaBuilder {
		if status := s.Relay(relay).Status(); status.Height != dealt || status.Items != 1 {
			t.Errorf("batches up to %d are dealt, and relay %d has notice %d and %d items", dealt, relay, status.Height, status.Items)
		}
	}

	s.Intercept, dealt = nil, s.included[body.ID()]
	for _, tally := range s.builderTallies() {
		tally.NoteDealt(dealt)
	}
	s.blocks(6)
	if story, _ := s.Relay(0).Story(body.ID()); !story.Final || story.Height != dealt || s.Relay(0).Status().Height != dealt {
		t.Errorf("batches up to %d are dealt, and the relay has notice %d and says %+v", dealt, s.Relay(0).Status().Height, story)
	}
}

// No head names a loss here, as none does once a lost batch's items have expired.
func TestANoticeEndsNoStoryUntilAnHonestBuilderHasItsBatch(t *testing.T) {
	s := withFourBuilders(t)
	s.unsaved = true
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.blocks(5)
	height, tallies := s.included[body.ID()], s.builderTallies()
	for _, tally := range tallies[1:] { // the first lies
		tally.NoteStored(height+1, 1000)
	}
	s.unsaved = false
	if said, _ := s.hear(body, 10); slices.Contains(said, core.StateIncluded) || s.Relay(0).Tally().Witnessed().Height() <= height {
		t.Errorf("batch %d is lost, and %d is witnessed. The relay said %q", height, s.Relay(0).Tally().Witnessed().Height(), said)
	}
	tallies[1].NoteStored(1, 1000)
	if _, last := s.hear(body, 3); !last.Final || last.Height != height {
		t.Errorf("two builders have batch %d, and the relay says %+v", height, last)
	}
}
