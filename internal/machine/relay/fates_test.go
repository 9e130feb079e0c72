package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

func about(body item.Body) chain.Question {
	return chain.Question{ID: body.ID(), Expiry: body.Expiry()}
}

// fate returns what a relay says within three ticks, which is within 2 s wherever in a tick the call comes.
func (s *saga) fate(relay int, q chain.Question) chain.Fate {
	s.Nodes[relay].Effects = nil
	request := uint64(s.Time())
	s.Post(relay, core.AskFates{Request: request, Questions: []chain.Question{q}})
	s.Settle()
	for ticks := 0; ticks <= 3; ticks++ {
		for _, told := range stage.Effects[core.ToldFates](s.Nodes[relay]) {
			if told.Request == request {
				return told.Fates[0].Fate
			}
		}
		s.Ticks(1)
	}
	return chain.Fate{}
}

func (s *saga) wantFate(relay int, q chain.Question, outcome chain.Outcome, expiry item.Time) {
	s.t.Helper()
	want := chain.Fate{Outcome: outcome, Expiry: expiry}
	if outcome == chain.Final {
		want.Height = s.included[q.ID]
	}
	if got := s.fate(relay, q); got != want {
		s.t.Errorf("relay %d says %+v, want %+v", relay, got, want)
	}
}

func TestAnyRelayTellsAnyItemsFate(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	sent, unsent := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, sent)
	s.wantFate(0, about(sent), chain.Pending, sent.Expiry())
	s.Ticks(6)
	s.wantFate(1, about(sent), chain.Pending, sent.Expiry())
	s.wantFate(1, about(unsent), chain.Unseen, unsent.Expiry())
	s.blocks(1)
	s.wantFate(1, about(sent), chain.Pending, sent.Expiry())
	s.Ticks(30) // no clock ends an item
	s.wantFate(1, about(unsent), chain.Unseen, unsent.Expiry())
	s.blocks(8)
	for relay := range sagaBuilder {
		s.wantFate(relay, about(sent), chain.Final, sent.Expiry())
		s.wantFate(relay, about(unsent), chain.Never, unsent.Expiry())
		s.wantFate(relay, chain.Question{ID: unsent.ID()}, chain.Unseen, 0)
	}
}

func TestAWrongExpiryHidesNoItemAndMisleadsNoOtherClient(t *testing.T) {
	s := withFourBuilders(t)
	body := s.Body(1)
	early := chain.Question{ID: body.ID(), Expiry: s.Time()}
	s.blocks(8)
	s.wantFate(1, early, chain.Never, early.Expiry) // as is true of any item with that expiry
	s.wantFate(1, about(body), chain.Unseen, body.Expiry())
	accept(t, s.Stage, 0, body)
	s.wantFate(0, early, chain.Pending, body.Expiry())
	s.Ticks(6)
	s.wantFate(1, early, chain.Pending, body.Expiry())
	s.blocks(6)
	s.wantFate(1, early, chain.Final, body.Expiry())
	s.wantFate(2, chain.Question{ID: body.ID(), Expiry: body.Expiry().Add(time.Hour)}, chain.Final, body.Expiry())
}

func TestAnItemOfABatchThatIsGoneIsNeverCalledNever(t *testing.T) {
	s := newSaga(t)
	sent, unsent := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 8*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(16)
	gone := s.Records.Batches[:s.included[sent.ID()]]
	s.Records.Batches = s.Records.Batches[len(gone):]
	s.wantFate(1, about(sent), chain.Pruned, sent.Expiry())
	s.Records.Fetching = true
	s.wantFate(1, about(sent), chain.Untold, 0)
	for _, r := range gone {
		s.Records.Tags = append(s.Records.Tags, r.Notice)
	}
	s.wantFate(1, about(sent), chain.Untold, 0) // anybody can make an ID that has its tag
	s.wantFate(1, about(unsent), chain.Never, unsent.Expiry())
}

func TestBuildersThatAreBehindTellNoFate(t *testing.T) {
	s := withFourBuilders(t)
	q := chain.Question{ID: item.ID{1}, Expiry: s.Time()}
	s.blocks(8)
	s.Records.Stale = true
	s.wantFate(0, q, chain.Untold, 0)
}

func TestNoBuilderFalsifiesAFateOrHoldsItUp(t *testing.T) {
	forge := func(m wire.Verdict, change func(*wire.Denial)) wire.Message {
		m.Denials = slices.Clone(m.Denials)
		for i := range m.Denials {
			change(&m.Denials[i])
		}
		return &m
	}
	for name, answer := range map[string]func(wire.Verdict) wire.Message{
		"it lies":            func(m wire.Verdict) wire.Message { return &m },
		"it is silent":       func(wire.Verdict) wire.Message { return nil },
		"it leaves some out": func(m wire.Verdict) wire.Message { m.Denials = m.Denials[:min(3, len(m.Denials))]; return &m },
		"it spoils the tags": func(m wire.Verdict) wire.Message { return forge(m, func(d *wire.Denial) { d.Tag[0]++ }) },
		"it puts its lie in the others' mouths": func(m wire.Verdict) wire.Message {
			return forge(m, func(d *wire.Denial) { d.Fates = m.Denials[0].Fates })
		},
	} {
		t.Run(name, func(t *testing.T) {
			for hostile := sagaBuilder; hostile < sagaBuilder+4; hostile++ {
				s := withFourBuilders(t)
				s.hide(hostile)
				hide, body := s.Intercept, lasting(s.Stage, 5*time.Second)
				s.Intercept = func(from int, e core.Effect) core.Effect {
					send, _ := hide(from, e).(core.Send)
					if m, ok := send.Message.(*wire.Verdict); !ok || !m.ForFates || from != hostile {
						return e
					} else if send.Message = answer(*m); send.Message == nil {
						return nil
					}
					return send
				}
				accept(t, s.Stage, 1, body)
				s.blocks(12)
				s.wantFate(0, about(body), chain.Final, body.Expiry())
			}
		})
	}
}

func TestNoPeerChangesTheExpiryThatIsAskedAbout(t *testing.T) {
	s := withFourBuilders(t)
	past := s.Time()
	s.blocks(8)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Inquiry); ok && m.ForFates() {
			altered := *m
			altered.Questions = []chain.Question{{ID: m.Questions[0].ID, Expiry: past}}
			return core.Send{Peer: send.Peer, Message: &altered}
		}
		return e
	}
	s.wantFate(0, about(s.Body(1)), chain.Untold, 0)
}

func TestAFloodOfQuestionsCostsBuildersABoundedNumberOfLookupsAndShutsNobodyOut(t *testing.T) {
	const ticks = 20
	s := withFourBuilders(t)
	s.blocks(4)
	flood, lookups := core.AskFates{Source: fair.SourceOf([]byte{10, 0, 0, 1})}, 0
	for i := range chain.MaxQuestions {
		flood.Questions = append(flood.Questions, chain.Question{ID: item.ID{byte(i), byte(i >> 8), 1}})
	}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if told, ok := e.(core.ToldFates); ok && told.Request == 0 {
			s.Post(from, flood)
		}
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Verdict); ok && from == sagaBuilder && len(m.Denials) > 0 {
			lookups += len(m.Denials[0].Fates)
		}
		return e
	}
	for i := range 5 * sagaBuilder {
		s.Post(i%sagaBuilder, flood)
	}
	if s.Ticks(ticks); lookups < 2000*ticks || lookups > 6000*ticks {
		t.Errorf("a builder made %d lookups in a tick", lookups/ticks)
	}
	for n := range 10 {
		s.wantFate(n%sagaBuilder, about(s.Body(1)), chain.Unseen, s.Body(1).Expiry())
	}
	if said, _ := s.hear(s.Body(2), 2); !slices.Equal(said, []core.State{"not found"}) {
		t.Errorf("of a story, the relay said %q", said)
	}
}

func TestARelayTellsOfAnothersItemWhileItIsPendingAndThenHasItsEvidence(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	body := s.Body(1)
	accept(t, s.Stage, 1, body)
	s.Ticks(6)
	s.Relay(0).Tell(body.ID())
	s.Ticks(1)
	if story, _, unsure := s.Relay(0).Tell(body.ID()); story != (core.Story{ID: body.ID(), State: core.StateCovered, Expiry: body.Expiry()}) {
		t.Errorf("it says %+v, %v", story, unsure)
	}
	s.blocks(6)
	s.wantFate(2, about(body), chain.Final, body.Expiry())
	s.Relay(2).Evidence(body.ID())
	s.Ticks(1)
	if id, head, err := chain.OpenEvidence(s.Relay(2).Evidence(body.ID()), chaintest.Commits{}); err != nil || id != body.ID() || head.Height != s.included[id] {
		t.Errorf("the evidence is of item %v in batch %d: %v", id, head.Height, err)
	}
}

func TestABuilderThatHangsDelaysOnlyTheFirstSearchesForFates(t *testing.T) {
	for hung := sagaBuilder; hung < sagaBuilder+4; hung++ {
		s := withFourBuilders(t)
		s.blocks(4)
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if send, ok := e.(core.Send); ok && from == hung && send.Message.Kind() == wire.KindVerdict {
				return nil
			}
			return e
		}
		s.fate(0, about(s.Body(1)))
		s.Ticks(30)
		began := s.Time()
		if s.wantFate(0, about(s.Body(1)), chain.Unseen, s.Body(1).Expiry()); s.Time() != began {
			t.Errorf("with builder %d hung, a later search took %v", hung, s.Time().Sub(began))
		}
	}
}

// To a relay, builders that have left and isolate it look just like these.
func TestFewerThanAQuorumTellNoFateAtAll(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Kill(sagaBuilder + 2)
	s.Kill(sagaBuilder + 3)
	s.Ticks(10)
	s.wantFate(0, about(s.Body(1)), chain.Untold, 0)
}

func TestAWrongExpiryHidesNoItemOfABatchThatIsBeingFetched(t *testing.T) {
	s := newSaga(t)
	sent := lasting(s.Stage, 9*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(40)
	late := chain.Question{ID: sent.ID(), Expiry: sent.Expiry().Add(5 * time.Second)}
	all := s.Records.Batches
	s.Records.Batches, s.Records.Fetching = all[s.included[sent.ID()]:], true
	s.wantFate(1, late, chain.Untold, 0)
	s.wantFate(1, chain.Question{ID: sent.ID()}, chain.Untold, 0)
	s.Records.Batches, s.Records.Fetching = all, false
	s.wantFate(1, late, chain.Final, sent.Expiry())
}

func TestAFateWaitsForABatchThatTheChainHasGivenUp(t *testing.T) {
	s := newSaga(t)
	sent := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, sent)
	s.blocks(8)
	gone := s.lose(true)
	s.blocks(20)
	s.wantFate(1, about(sent), chain.Untold, 0)
	s.Records.Batches = slices.Concat(gone, s.Records.Batches)
	s.wantFate(1, about(sent), chain.Final, sent.Expiry())
}

func TestAWrongExpiryHidesNoItemOfALostBatch(t *testing.T) {
	s := newSaga(t)
	sent, unsent := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 20*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(8)
	s.lose(true)
	s.blocks(40)
	for _, stated := range []item.Time{0, unsent.Expiry(), s.Time().Add(time.Minute)} {
		s.wantFate(1, chain.Question{ID: sent.ID(), Expiry: stated}, chain.Untold, 0)
	}
	s.wantFate(1, about(unsent), chain.Never, unsent.Expiry())
	survey := s.Builder().Follower().Survey([]chain.Question{{ID: sent.ID(), Expiry: unsent.Expiry()}})
	survey.Owed = time.Second // as if that had been long ago
	if fates, _ := survey.Fates(&s.Records); fates[0].Outcome != chain.Pruned {
		t.Errorf("once the fate is no longer owed, the builder says %+v", fates[0])
	}
}

func TestAnExpiryThatOnlyALaterLostBatchCouldHaveHidesNoItem(t *testing.T) {
	s := newSaga(t)
	sent, later := lasting(s.Stage, 9*time.Second), lasting(s.Stage, 20*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(8)
	accept(t, s.Stage, 0, later)
	s.blocks(8)
	s.lose(true)
	s.blocks(40)
	s.wantFate(1, chain.Question{ID: sent.ID(), Expiry: later.Expiry()}, chain.Untold, 0)
}

func TestAnOldNeverForAWrongExpiryIsNotRepeatedWhileTheBuildersAreSilent(t *testing.T) {
	s := withFourBuilders(t)
	body := s.Body(1)
	early := chain.Question{ID: body.ID(), Expiry: s.Time()}
	s.blocks(8)
	s.wantFate(1, early, chain.Never, early.Expiry)
	accept(t, s.Stage, 0, body)
	s.blocks(8)
	s.wantFate(2, early, chain.Final, body.Expiry())
	s.Kill(sagaBuilder + 2)
	s.Kill(sagaBuilder + 3)
	s.Ticks(10)
	s.wantFate(1, early, chain.Untold, 0)
}

func TestAnOldNeverForAWrongExpiryIsNotRepeatedOnceTheItemIsPruned(t *testing.T) {
	s := withFourBuilders(t)
	body := s.Body(1)
	early := chain.Question{ID: body.ID(), Expiry: s.Time()}
	s.blocks(8)
	s.wantFate(1, early, chain.Never, early.Expiry)
	accept(t, s.Stage, 0, body)
	s.blocks(8)
	s.Records.Batches = s.Records.Batches[s.included[body.ID()]:]
	s.wantFate(1, early, chain.Pruned, early.Expiry)
}

func TestABuilderThatKnowsOfNoWitnessedBatchDeniesNoItemOfABatchThatItLacks(t *testing.T) {
	s := newSaga(t)
	sent := lasting(s.Stage, 9*time.Second)
	accept(t, s.Stage, 0, sent)
	s.blocks(16)
	s.Records.Batches, s.Records.Fetching = s.Records.Batches[s.included[sent.ID()]:], true
	survey := chain.Survey{Questions: []chain.Question{about(sent), {ID: sent.ID()}}, Pooled: make([]item.Time, 2), Owed: core.StoryRetention}
	if fates, _ := survey.Fates(&s.Records); !slices.Equal(fates, make([]chain.Fate, 2)) {
		t.Errorf("it says %+v", fates)
	}
}

func TestARelayTellsTheFatesThatItCanWithinItsTime(t *testing.T) {
	s := newSaga(t)
	lost, unsent := lasting(s.Stage, time.Minute), lasting(s.Stage, time.Second)
	accept(t, s.Stage, 0, lost)
	s.blocks(8)
	s.lose(true)
	s.blocks(20)
	began, took, fates := s.Time(), time.Hour, []chain.Reply(nil)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if told, ok := e.(core.ToldFates); ok {
			took, fates = s.Time().Sub(began), told.Fates
		}
		return e
	}
	s.Post(1, core.AskFates{Questions: []chain.Question{about(lost), about(unsent)}})
	if s.Ticks(5); took > core.FatesWithin || fates[0].Told() || fates[1].Outcome != chain.Never {
		t.Errorf("after %v it says %+v", took, fates)
	}
}
