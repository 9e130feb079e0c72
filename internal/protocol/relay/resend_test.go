package relay_test

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

// forgetting has relay 0 accept an item, and start again long after its inclusion, on the disk that it had then or on an empty one.
func (s *saga) forgetting(body item.Body, wiped bool) {
	accept(s.t, s.Stage, 0, body)
	disk := core.Recovered{Items: slices.Clone(s.Nodes[0].Disk.Items)}
	if s.blocks(10); wiped {
		disk = core.Recovered{}
	}
	s.Kill(0)
	s.Nodes[0].Disk = disk
	s.Start(0)
}

// resend returns relay 0's answer, for which it may wait.
func (s *saga) resend(body item.Body) core.Answer {
	s.Nodes[0].Effects = nil
	s.Submit(0, body)
	s.blocks(2)
	return stage.Effects[core.Answer](s.Nodes[0])[0]
}

// starve makes each message of one kind to relay 0 an empty one.
func (s *saga) starve(empty wire.Message) {
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() == empty.Kind() {
			return core.Send{Peer: 0, Message: empty}
		}
		return e
	}
}

func TestARelayThatHasForgottenAnIncludedItemDoesNotCallItPendingWhenItComesAgain(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		for ticks := range 13 {
			s := newSaga(t)
			body := s.Body(1)
			s.forgetting(body, wiped)
			s.blocks(ticks / 2)
			s.Ticks(ticks % 2)
			a := s.resend(body)
			if early := ticks < 12 && a.Refusal != nil && a.Refusal.Code == core.CodeNotReady; !early && (a.Story.State != core.StateIncluded || a.Story.Height != s.included[body.ID()]) {
				t.Errorf("wiped: %v; after %d ticks the answer is %+v, %v", wiped, ticks, a.Story, a.Refusal)
			}
		}
	}
}

func TestWhileNoBuilderSearchesOnlyAnItemThatMayBeIncludedIsRefused(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		s := newSaga(t)
		s.starve(new(wire.Verdict))
		s.forgetting(s.Body(2), wiped)
		s.blocks(6)
		accept(t, s.Stage, 0, s.Body(1))
		if a := s.resend(s.Body(2)); a.Refusal == nil && a.Story.State != core.StateIncluded || a.Refusal != nil && a.Refusal.Code != core.CodeNotReady {
			t.Errorf("wiped: %v; the answer is %+v, %v", wiped, a.Story, a.Refusal)
		}
	}
}

func TestAWipedRelayThatLacksTheNoticeDoesNotCallAnIncludedItemPending(t *testing.T) {
	s := newSaga(t)
	s.forgetting(s.Body(1), true)
	s.starve(new(wire.Notice))
	s.blocks(6)
	a := s.resend(s.Body(1))
	knownbug.Expect(t, 19, a.Story.State == core.StateAccepted, "the item is in batch %d, and the answer is %+v", s.included[s.Body(1).ID()], a.Story)
}
