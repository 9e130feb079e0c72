package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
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
	sent, _ := s.Submit(0, body)
	s.blocks(2)
	answers := stage.Effects[core.Answer](s.Nodes[0])
	return answers[slices.IndexFunc(answers, func(a core.Answer) bool { return a.Request == sent.Request })]
}

func takenAsNew(a core.Answer) bool {
	return a.Refusal == nil && (a.Story().State == core.StateAccepted || a.Story().State == core.StateCovered)
}

// starve makes each message of one kind to relay 0 an empty one.
func (s *saga) starve(empty wire.Message) {
	before := s.Intercept
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if before != nil {
			e = before(from, e)
		}
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() == empty.Kind() {
			if m, ok := send.Message.(*wire.Verdict); ok { // on the wrong line it would end the link
				return core.Send{Peer: 0, Message: &wire.Verdict{ForFates: m.ForFates}}
			}
			return core.Send{Peer: 0, Message: empty}
		}
		return e
	}
}

// silence has no builder tell relay 0 whether an item is new, by a fate or in a voucher.
func (s *saga) silence() {
	s.starve(new(wire.Verdict))
	s.Records.Replaying = true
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
			if early := ticks < 12 && a.Refusal != nil && a.Refusal.Code == core.CodeNotReady; !early && (a.Story().State != core.StateIncluded || a.Story().Height != s.included[body.ID()]) {
				t.Errorf("wiped: %v; after %d ticks the answer is %+v, %v", wiped, ticks, a.Story(), a.Refusal)
			}
		}
	}
}

// An application that checks balances objects to just those items that have been included.
func TestAnApplicationsObjectionNeverDeniesAnIncludedItem(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		for _, blocks := range []int{2, 6} {
			s := newSaga(t)
			s.forgetting(s.Body(1), wiped)
			s.blocks(blocks)
			objected := func(request uint64, body item.Body) core.Answer {
				s.Post(0, core.Submitted{Request: request, Bodies: []item.Body{body}, Proof: s.Part(body).Proof, Objection: core.Reject(core.CodeDeclined, "spent")})
				s.blocks(2)
				a, _ := s.Await(0, request)
				return a
			}
			if a := objected(1001, s.Body(1)); a.Story().State != core.StateIncluded && (blocks == 6 || a.Refusal.Code != core.CodeNotReady) {
				t.Errorf("wiped: %v; after %d blocks the answer is %+v, %v", wiped, blocks, a.Story(), a.Refusal)
			}
			s.blocks(4)
			if a := objected(1002, s.Body(2)); a.Refusal == nil || a.Refusal.Code != core.CodeDeclined {
				t.Errorf("wiped: %v; a new item's answer is %+v, %v", wiped, a.Story(), a.Refusal)
			}
		}
	}
}

func TestWhileNoBuilderAnswersOnlyAnItemThatMayBeIncludedIsRefused(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		s := newSaga(t)
		s.starve(new(wire.Verdict))
		s.forgetting(s.Body(2), wiped)
		s.blocks(6)
		accept(t, s.Stage, 0, s.Body(1))
		if a := s.resend(s.Body(2)); a.Refusal == nil && a.Story().State != core.StateIncluded || a.Refusal != nil && a.Refusal.Code != core.CodeNotReady {
			t.Errorf("wiped: %v; the answer is %+v, %v", wiped, a.Story(), a.Refusal)
		}
	}
}

func TestAWipedRelayThatLacksTheNoticeDoesNotCallAnIncludedItemPending(t *testing.T) {
	for name, lacks := range map[string]func(s *saga){
		"any notice": func(s *saga) { s.starve(new(wire.Notice)) },
		"any word of the chain": func(s *saga) {
			s.starve(new(wire.Notice))
			s.starve(new(wire.Verdict))
		},
		"only that one": func(s *saga) {
			s.Intercept = func(from int, e core.Effect) core.Effect {
				if send, ok := e.(core.Send); ok && from == 0 {
					if pull, ok := send.Message.(*wire.NoticePull); ok && pull.Height == s.included[s.Body(1).ID()] {
						return core.Send{Peer: send.Peer, Message: &wire.NoticePull{Height: 1 << 30}}
					}
				}
				return e
			}
		},
	} {
		for _, wiped := range []bool{false, true} {
			s := newSaga(t)
			s.forgetting(s.Body(1), wiped)
			lacks(s)
			s.blocks(6)
			s.wantNotPending(s.Body(1), name)
		}
	}
}

func (s *saga) wantNotPending(body item.Body, why string) {
	s.t.Helper()
	a := s.resend(body)
	said, _ := s.hear(body, 5)
	if said = append(said, a.Story().State); s.included[body.ID()] == 0 || slices.Contains(said, core.StateAccepted) || slices.Contains(said, core.StateCovered) {
		s.t.Errorf("%s: the item is in batch %d. The answer is %+v, %v, and the relay said %q", why, s.included[body.ID()], a.Story(), a.Refusal, said)
	}
}

func TestAWipedRelayDoesNotCallPendingAnItemThatAnotherShardHadIncluded(t *testing.T) {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.Shards = 2
	s := sagaOf(t, n)
	accept(t, s.Stage, 1, s.Body(1))
	s.blocks(1)
	s.forgetting(s.Body(1), true)
	s.blocks(8)
	s.wantNotPending(s.Body(1), "in another shard")
}

func TestARelayWithOnlyItsShardsTagsSaysUndecidedOnlyIfNoBuilderTellsInTime(t *testing.T) {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.Shards = 2
	s := sagaOf(t, n)
	accept(t, s.Stage, 1, s.Body(2))
	s.blocks(1)
	s.forgetting(s.Body(3), true)
	s.blocks(8)
	if a := s.resend(s.Body(2)); a.Story().State != core.StateIncluded || a.Story().Height != s.included[s.Body(2).ID()] {
		t.Errorf("the item is in batch %d, and the answer is %+v, %v", s.included[s.Body(2).ID()], a.Story(), a.Refusal)
	}
	s.silence()
	s.wantOnlyLogged(s.Body(1))
}

// wantOnlyLogged is for a new item that the relay can't tell from an included one, while no builder tells it.
func (s *saga) wantOnlyLogged(body item.Body) {
	s.t.Helper()
	if a, _ := send(s.t, s.Stage, core.Submitted{Ack: core.AckLogged, Bodies: []item.Body{body}}); a.Refusal != nil || a.Story().State != core.StateUndecided {
		s.t.Errorf("the answer for logged is %+v, %v", a.Story(), a.Refusal)
	}
	if a, _ := send(s.t, s.Stage, core.Submitted{Bodies: []item.Body{body}}); a.Refusal != core.ErrUnconfirmed {
		s.t.Errorf("the answer for replicated is %+v, %v", a.Story(), a.Refusal)
	}
}

func TestARelayThatCannotTellANewItemFromAnIncludedOneTakesItAndFindsOut(t *testing.T) {
	s := newSaga(t)
	s.forgetting(s.Body(1), true)
	s.starve(new(wire.Notice))
	s.blocks(6)
	if a := s.resend(s.Body(2)); !takenAsNew(a) {
		t.Errorf("while builders answer, the answer is %+v, %v", a.Story(), a.Refusal)
	}
	s.silence()
	s.wantOnlyLogged(s.Body(4))
	if said, _ := s.hear(s.Body(4), 3); !slices.Equal(said, []core.State{core.StateUndecided}) {
		t.Errorf("while no builder answers, the relay says %q", said)
	}
	s.Intercept, s.Records.Replaying = nil, false
	if _, last := s.hear(s.Body(2), 20); last.Height != s.included[s.Body(2).ID()] || !last.Final {
		t.Errorf("the item is in batch %d, and the story is %+v", s.included[s.Body(2).ID()], last)
	}
	if a := s.resend(s.Body(3)); !takenAsNew(a) {
		t.Errorf("with every notice, the answer is %+v, %v", a.Story(), a.Refusal)
	}
}

func TestARelayOnAnOldDiskCallsNoIncludedItemPendingBeforeItIsReady(t *testing.T) {
	for ticks := range 6 {
		s := newSaga(t)
		body := lasting(s.Stage, 6*time.Second)
		s.forgetting(body, false)
		s.starve(new(wire.Notice))
		s.Ticks(ticks)
		if a := s.resend(body); a.Refusal == nil && a.Story().State != core.StateIncluded {
			t.Errorf("after %d ticks the answer is %+v", ticks, a.Story())
		}
	}
}

func TestAWipedRelayThatStartsCutOffDoesNotCallPendingAnItemThatWasIncludedMeanwhile(t *testing.T) {
	s := newSaga(t)
	accept(t, s.Stage, 0, s.Body(1))
	s.Ticks(4)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && (from == 0 || dial.Peer == 0) {
			s.Post(from, core.DialFailed{Peer: dial.Peer})
			return nil
		}
		return e
	}
	s.Start(0)
	s.Ticks(6)
	s.blocks(6)
	s.Intercept = nil
	s.blocks(12)
	if a := s.resend(s.Body(1)); a.Story().State != core.StateIncluded || a.Story().Height != s.included[s.Body(1).ID()] {
		t.Errorf("the item is in batch %d, and the answer is %+v, %v", s.included[s.Body(1).ID()], a.Story(), a.Refusal)
	}
	if a := s.resend(s.Body(2)); !takenAsNew(a) {
		t.Errorf("to a new item the answer is %+v, %v", a.Story(), a.Refusal)
	}
}

func TestAWipedRelayThatLacksTheNoticeCatchesUpBeforeItAnswersAResend(t *testing.T) {
	s := newSaga(t)
	s.forgetting(s.Body(1), true)
	s.starve(new(wire.Notice))
	s.blocks(6)
	if a := s.resend(s.Body(1)); a.Refusal == nil && a.Story().State != core.StateIncluded {
		t.Errorf("the item is in batch %d, and the answer is %s", s.included[s.Body(1).ID()], a.Story().State)
	}
	if a := s.resend(s.Body(2)); a.Refusal != nil {
		t.Errorf("a new item is refused: %v", a.Refusal)
	}
}

func TestAWipedRelayThatHearsNothingOfTheChainCatchesUpBeforeItAnswersAResend(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	s.forgetting(s.Body(1), true)
	s.starve(new(wire.Notice))
	s.starve(new(wire.Verdict))
	s.blocks(6)
	if a := s.resend(s.Body(1)); a.Refusal == nil && a.Story().State != core.StateIncluded {
		t.Errorf("the item is in batch %d, and the answer is %s", s.included[s.Body(1).ID()], a.Story().State)
	}
}
