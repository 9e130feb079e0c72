package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// withFourBuilders is the least network in which one may be hostile.
func withFourBuilders(t *testing.T) *saga { return sagaOf(t, fixture.NewChain(3, 4, time.Second)) }

// hide starts a builder again, with records in which no batch has any item.
func (s *saga) hide(builder int) {
	hiding := new(chaintest.Records)
	s.Kill(builder)
	s.Nodes[builder].Records = hiding
	s.Start(builder)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		for _, r := range s.Records.Batches[len(hiding.Batches):] {
			hiding.Add(r.Notice, new(batch.Batch))
		}
		return e
	}
	s.blocks(6)
}

func TestNoBuilderMakesAWipedRelayDenyAnIncludedItem(t *testing.T) {
	for builder := sagaBuilder; builder < sagaBuilder+4; builder++ {
		s := withFourBuilders(t)
		s.hide(builder)
		s.forgetting(s.Body(1), true)
		s.wantIncluded(s.Body(1), 10)
		if said, _ := s.hear(s.Body(2), 10); !slices.Equal(said, []core.State{"not found"}) {
			t.Errorf("with builder %d hostile, of an item that nobody sent the relay said %q", builder, said)
		}
	}
}

// Whoever passes an inquiry on has every answer in its hands.
func TestNoPeerMakesAWipedRelayDenyAnIncludedItem(t *testing.T) {
	var earlier []wire.Denial
	for name, c := range map[string]struct {
		ask    func(*chain.Question)
		answer func([]wire.Denial) []wire.Denial
	}{
		"it asks about another item":  {ask: func(q *chain.Question) { q.ID = item.ID{} }},
		"it asks about later batches": {ask: func(q *chain.Question) { q.Expiry = fixture.Now.Add(time.Hour) }},
		"it alters the denials": {answer: func(denials []wire.Denial) []wire.Denial {
			for i, d := range denials {
				denials[i].Fates, denials[i].Whole = slices.Repeat([]chain.Fate{{Outcome: chain.Unseen}}, len(d.Fates)), true
			}
			return denials
		}},
		"it repeats one": {answer: func(denials []wire.Denial) []wire.Denial {
			return slices.Repeat(slices.DeleteFunc(denials, func(d wire.Denial) bool { return d.Builder != sagaBuilder }), 4)
		}},
		"it has kept some from before the inclusion": {answer: func([]wire.Denial) []wire.Denial { return earlier }},
	} {
		t.Run(name, func(t *testing.T) {
			s := withFourBuilders(t)
			s.hide(sagaBuilder)
			hide, lying := s.Intercept, false
			s.Intercept = func(from int, e core.Effect) core.Effect {
				send, _ := hide(from, e).(core.Send)
				switch m := send.Message.(type) {
				case *wire.Inquiry:
					if altered := *m; lying && from == 0 && c.ask != nil {
						altered.Questions = slices.Clone(m.Questions)
						for i := range altered.Questions {
							c.ask(&altered.Questions[i])
						}
						return core.Send{Peer: send.Peer, Message: &altered}
					}
				case *wire.Verdict:
					if send.Peer == 0 && !lying && len(m.Denials) > 0 {
						earlier = m.Denials
					} else if send.Peer == 0 && lying && c.answer != nil {
						return core.Send{Peer: 0, Message: &wire.Verdict{ForFates: m.ForFates, Denials: c.answer(slices.Clone(m.Denials))}}
					}
				}
				return e
			}
			if said, _ := s.hear(s.Body(1), 3); len(said) != 1 {
				t.Fatalf("before it was sent, the relay said %q", said)
			}
			lying = true
			s.forgetting(s.Body(1), true)
			s.starve(new(wire.Notice)) // or its tip would show some of these to be stale
			if said, _ := s.hear(s.Body(1), 10); slices.Contains(said, "not found") {
				t.Errorf("the relay said %q", said)
			}
		})
	}
}

func TestADenialThatIsHeldBackCountsOnlyIfNoBatchHasComeSince(t *testing.T) {
	s := newSaga(t)
	s.blocks(3)
	var held []core.Received
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() == wire.KindVerdict {
			held = append(held, core.Received{Peer: from, Message: send.Message})
			return nil
		}
		return e
	}
	s.hear(s.Body(1), 2)
	accept(t, s.Stage, 1, s.Body(1))
	s.blocks(8)
	s.Post(0, held[0])
	s.Ticks(1)
	if _, known, unsure := s.Relay(0).Tell(s.Body(1).ID()); !known && unsure == nil {
		t.Errorf("it denies an item of batch %d", s.included[s.Body(1).ID()])
	}
}

func TestBuildersThatHangDoNotKeepARelayFromDenyingAnItem(t *testing.T) {
	for hung := sagaBuilder; hung < sagaBuilder+4; hung++ {
		s := withFourBuilders(t)
		s.blocks(3)
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if send, ok := e.(core.Send); ok && from == hung && send.Message.Kind() == wire.KindVerdict {
				return nil
			}
			return e
		}
		if said, _ := s.hear(s.Body(1), 6); !slices.Equal(said, []core.State{"not found"}) {
			t.Errorf("with builder %d hung, the relay said %q", hung, said)
		}
	}
}

func TestAWipedRelayDoesNotDenyAnItemOfALostBatch(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.forgetting(body, true)
	s.ledger.Skip(s.ledger.Tip())
	s.Records.Batches = nil
	if said, _ := s.hear(body, 10); slices.Contains(said, core.StateExpired) || slices.Contains(said, "not found") {
		t.Errorf("the relay said %q", said)
	}
}

// rival returns a batch for the next height that the builders sign, and then forget. One of them keeps it.
func (s *saga) rival(a proof.Aggregate) chaintest.Record {
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
	return chaintest.Record{Notice: chaintest.Commits{}.Sign(&d.Block), Batch: d.Batch}
}

// deceive has the builder answer from a rival batch, and starts relay 0 once it can have no notice of that height.
func (s *saga) deceive(rival chaintest.Record) {
	s.blocks(int(chain.Horizon/time.Second) + 10)
	s.Kill(sagaBuilder) // so that it has no census in memory
	s.Start(sagaBuilder)
	s.blocks(5)
	s.Records.Batches = append(s.Records.Batches[:rival.Notice.Height()-1], rival)
	s.unrecorded = true
	s.Start(0)
}

func TestNoBuilderEndsAStoryByABatchThatWasReplaced(t *testing.T) {
	t.Run("included", func(t *testing.T) {
		s := newSaga(t)
		s.Kill(0)
		segment := s.Segment(fixture.Tick, 0, 1)
		s.deceive(s.rival(proof.Aggregate{Set: fixture.Must(set.Of(segment)), Cutoff: s.Time()}))
		_, last := s.hear(s.Body(1), 15)
		if last.State == core.StateIncluded {
			t.Errorf("the item is in no batch of the chain, and the story is %+v", last)
		}
	})
	t.Run("expired, if the builders' clocks were ahead", func(t *testing.T) {
		s := newSaga(t)
		body := lasting(s.Stage, 10*time.Second)
		rival := s.rival(proof.Aggregate{Cutoff: body.Expiry()})
		accept(t, s.Stage, 0, body)
		s.Ticks(4)
		s.Kill(0)
		s.deceive(rival)
		_, last := s.hear(body, 15)
		if s.included[body.ID()] == 0 {
			t.Fatal("the item was not included")
		}
		if last.State == core.StateExpired {
			t.Errorf("the item is in batch %d, and the story is %+v", s.included[body.ID()], last)
		}
	})
}

// Here the builder has every true head above the replaced one, and ends its trail with a false one that leads to that.
func TestNoTrailLeadsToABatchThatWasReplaced(t *testing.T) {
	s := newSaga(t)
	s.Kill(0)
	rival := s.rival(proof.Aggregate{Set: fixture.Must(set.Of(s.Segment(fixture.Tick, 0, 1))), Cutoff: s.Time()})
	s.blocks(int(chain.Horizon/time.Second) + 10)
	s.Records.Batches[rival.Notice.Height()-1] = rival
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindVerdict {
			m := send.Message.(*wire.Verdict)
			if m.Trail = childOf(rival.Notice.Head).Append(m.Trail); m.ForFates {
				m.Denials = nil // it stands for one liar among many, whose word makes no fate
			}
		}
		return e
	}
	s.Start(0)
	if said, _ := s.hear(s.Body(1), 15); slices.Contains(said, core.StateIncluded) {
		t.Errorf("the item is in no batch of the chain, and the relay said %q", said)
	}
}

// childOf returns a head that names another as its parent.
func childOf(parent chain.Head) chain.Head {
	return chain.Head{Height: parent.Height + 1, Parent: parent.Hash()}
}

func TestAStoryEndsByABatchThatIsSeveralTrailsAway(t *testing.T) {
	s := newSaga(t)
	accept(t, s.Stage, 0, s.Body(1))
	s.Ticks(4)
	s.Kill(0)
	s.blocks(420)
	s.Start(0)
	s.wantIncluded(s.Body(1), 15)
}

// cut keeps some pairs of nodes from dialling each other.
func (s *saga) cut(apart func(low, high int) bool) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && apart(min(from, dial.Peer), max(from, dial.Peer)) {
			s.Post(from, core.DialFailed{Peer: dial.Peer})
			return nil
		}
		return e
	}
}

func TestARelayWithNoBuilderEndsAStoryOnlyOnTheBuildersWord(t *testing.T) {
	s := withFourBuilders(t)
	s.Kill(0)
	s.cut(func(low, high int) bool { return low == 0 && high >= sagaBuilder })
	s.Start(0)
	s.blocks(12)
	s.unsaved = true
	cut, forging := s.Intercept, true
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && forging {
			tip := s.ledger.Tip()
			hash := tip.Hash()
			claim := wire.Mark{Height: tip.Height, Time: tip.Time, Hash: [wire.MarkBytes]byte(hash[:])}
			switch m := send.Message.(type) {
			case *wire.Beat:
				m.Witnessed = claim
			case *wire.Verdict:
				for i := range m.Denials {
					m.Denials[i].Witnessed = claim
				}
			}
		}
		return cut(from, e)
	}
	accept(t, s.Stage, 0, s.Body(1))
	s.blocks(6)
	s.Ticks(10)
	if story, _ := s.Relay(0).Story(s.Body(1).ID()); story.State != core.StateIncluded || story.Final || s.Relay(0).Tally().Witnessed().Height() >= story.Height {
		t.Fatalf("only its peers say that the batch is witnessed, and the story is %+v", story)
	}
	s.unsaved, forging = false, false
	s.blocks(8)
	if story, _ := s.Relay(0).Story(s.Body(1).ID()); !story.Final {
		t.Errorf("the batch is witnessed, and the story is %+v", story)
	}
}

func TestARelayWhosePeersHaveNoBuilderEitherHearsWhatIsWitnessed(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Ticks(8)
	s.Kill(0)
	s.Kill(1)
	s.cut(func(low, high int) bool { return low < 2 && high > low+1 }) // they are in a row
	s.Start(0)
	s.Start(1)
	s.Ticks(40)
	if got, want := s.Relay(0).Tally().Witnessed().Height(), s.Builder().Tally().Witnessed().Height(); got != want || want == 0 {
		t.Errorf("it takes height %d as witnessed, and a builder %d", got, want)
	}
}

func TestAPeerThatSitsOnASearchCutsNoRelayOffFromTheBuilders(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	s.Kill(0)
	s.Kill(1)
	mute := -1 // the middle relay finds a builder only once its peer has sat on the search
	s.cut(func(low, high int) bool { return low == 0 && high > 1 || low == 1 && high >= sagaBuilder && mute < 0 })
	cut := s.Intercept
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from == 1 && mute < 0 {
			if m, ok := send.Message.(*wire.Inquiry); ok && m.Asker == 0 {
				mute = send.Peer
				return nil
			}
		}
		return cut(from, e)
	}
	s.Start(0)
	s.Start(1)
	s.Ticks(40)
	s.blocks(4)
	s.Ticks(60)
	if got, want := s.Relay(0).Tally().Witnessed().Height(), s.Builder().Tally().Witnessed().Height(); got != want || mute < 0 {
		t.Errorf("relay %d never answered, and the asker takes height %d as witnessed, and a builder %d", mute, got, want)
	}
}
