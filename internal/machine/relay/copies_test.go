package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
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

func inTwoShards(t *testing.T) *saga {
	n := fixture.NewChain(3, 4, time.Second)
	n.Genesis.Shards = 2
	return sagaOf(t, n)
}

func TestTheDefaultAnswerToACopyFromAnotherShardIsItsEnding(t *testing.T) {
	for _, away := range []int{0, 2} { // with two, only evidence can tell
		s := inTwoShards(t)
		body := s.includedElsewhere()
		for builder := range away {
			s.Kill(sagaBuilder + builder)
		}
		s.Ticks(20)
		if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}}); !a.Story().Final || a.Story().Height != s.included[body.ID()] {
			t.Errorf("with %d builders away, to an item in batch %d the answer is %+v, %v", away, s.included[body.ID()], a.Story(), a.Refusal)
		}
	}
}

func TestACopyFromAnotherShardIsNotPendingThroughAHalt(t *testing.T) {
	s := inTwoShards(t)
	body, fresh := s.includedElsewhere(), lasting(s.Stage, 30*time.Second)
	rewrite(s.Stage, func(_, _ int, m *wire.Inquiry) wire.Message {
		if slices.Contains(m.Questions, about(fresh)) || slices.Contains(m.IDs, fresh.ID()) {
			t.Errorf("builders are asked about a new item: %+v", m)
		}
		return m
	})
	a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}, Ack: core.AckLogged})
	confirm(t, s.Stage, 0, fresh)
	s.Ticks(12)
	if story, _, _ := s.Relay(0).Tell(body.ID()); story.Height != s.included[body.ID()] {
		t.Errorf("of an item in batch %d it says %+v", s.included[body.ID()], story)
	}
	if story, _, _ := s.Relay(0).Tell(fresh.ID()); story.State != core.StateCovered {
		t.Errorf("of a new item it says %+v", story)
	}
	knownbug.Expect(t, 882, a.Story().State == core.StateAccepted, "its answer for logged is %+v", a.Story())
}

// The last batch takes another relay's copy, just after builders have vouched for this one as new.
func TestAnItemThatTheLastBatchHasFromAnotherRelayIsNotPendingThroughAHalt(t *testing.T) {
	for _, away := range []int{0, 2} {
		s := inTwoShards(t)
		s.blocks(10)
		body := lasting(s.Stage, time.Minute)
		confirm(t, s.Stage, 0, body)
		s.finalize(proof.Aggregate{Set: fixture.Must(set.Of(fixture.Must(set.NewSegment(set.Name{Tick: s.Genesis.Tick().At(s.Time()), Shard: 1}, 0, body)))), Cutoff: s.Time()})
		s.Ticks(2)
		s.noteSaved()
		s.Ticks(5)
		for builder := range away {
			s.Kill(sagaBuilder + builder)
		}
		s.Ticks(12)
		if story, _, refusal := s.Relay(0).Tell(body.ID()); story.Height == 0 || story.Height != s.included[body.ID()] {
			t.Errorf("with %d builders away, of an item in batch %d it says %+v, %v", away, s.included[body.ID()], story, refusal)
		}
	}
}

// askAboutNothing has a stranger ask relay 0 about items that nobody has sent, and that have expired.
func (s *saga) askAboutNothing(thousands int) {
	for call := range thousands {
		questions := make([]chain.Question, 1000)
		for i := range questions {
			questions[i] = chain.Question{ID: item.ID{byte(call), byte(i >> 8), byte(i)}, Expiry: fixture.Now}
		}
		s.Post(0, core.AskFates{Questions: questions})
		s.Ticks(1)
	}
}

func TestNoFloodOfFatesTakesBackTheEndingOfAnothersItem(t *testing.T) {
	for how, hear := range map[string]func(*saga, item.Body) core.Story{
		"asked for": func(s *saga, body item.Body) core.Story {
			_, story := s.hear(body, 2)
			return story
		},
		"sent again": func(s *saga, body item.Body) core.Story {
			s.wantFate(0, about(body), chain.Final, body.Expiry())
			return s.resend(body).Story()
		},
	} {
		s := inTwoShards(t)
		body := s.includedElsewhere()
		told := hear(s, body)
		s.askAboutNothing(40)
		if a, _ := send(t, s.Stage, core.Submitted{Bodies: []item.Body{body}, Ack: core.AckLogged}); !told.Final || a.Story() != told {
			t.Errorf("of an item that was %s it said %+v, and then %+v, %v", how, told, a.Story(), a.Refusal)
		}
	}
}

func TestARelayTellsNoMoreEndingsOfOthersLiveItemsThanItCanKeep(t *testing.T) {
	t.Parallel()
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.Shards, n.Genesis.RatedItemsPerS = 2, 20_000
	s := sagaOf(t, n)
	s.blocks(8)
	var ids []item.ID
	for it := lasting(s.Stage, item.MaxLifetime-time.Second).Decode(); len(ids) < 66_000; s.Ticks(1) {
		bodies := make([]item.Body, item.MaxBundle)
		for i := range bodies {
			it.Nonce++
			bodies[i] = fixture.Must(it.Encode())
		}
		ids = append(ids, item.IDs(bodies)...)
		s.Post(1, core.Submitted{Request: it.Nonce, Bodies: bodies, Proof: s.Prover.VouchAll(item.IDs(bodies)), Ack: core.AckLogged})
	}
	s.blocks(12)
	untold := func(ids []item.ID) (count int) {
		for some := range slices.Chunk(ids, chain.MaxQuestions) {
			for _, id := range some {
				_, _, _ = s.Relay(0).Tell(id)
			}
			s.Ticks(1)
			for _, id := range some {
				if story, _, refusal := s.Relay(0).Tell(id); refusal != nil {
					count++
				} else if !story.Final || story.Height != s.included[id] {
					t.Fatalf("of an item in batch %d it says %+v", s.included[id], story)
				}
			}
		}
		return count
	}
	if count := untold(ids); count != len(ids)-1<<16 {
		t.Errorf("it refuses %d of %d", count, len(ids))
	}
	s.blocks(60)
	later := s.includedElsewhere()
	if count := untold([]item.ID{ids[len(ids)-1], later.ID()}); count > 0 {
		t.Errorf("once those have expired, it refuses %d", count)
	}
}
