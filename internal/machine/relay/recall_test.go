package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// hear asks relay 0 about an item at each block, and returns each new thing that it says.
func (s *saga) hear(body item.Body, blocks int) (said []core.State, last core.Story) {
	for range blocks {
		s.blocks(1)
		if story, known, unsure := s.Relay(0).Tell(body.ID()); unsure == nil && known {
			said, last = append(said, story.State), story
		} else if unsure == nil {
			said, last = append(said, "not found"), story
		}
	}
	return slices.Compact(said), last
}

func (s *saga) wantIncluded(body item.Body, blocks int) {
	s.t.Helper()
	said, last := s.hear(body, blocks)
	if height := s.included[body.ID()]; height == 0 || len(said) != 1 || last.Height != height || !last.Final {
		s.t.Errorf("the item is in batch %d. The relay said %q, and in the end %+v", height, said, last)
	}
}

func TestStoriesEndAfterALongAbsenceThoughTheBuilderHasRestarted(t *testing.T) {
	s := newSaga(t)
	passedOn, kept := lasting(s.Stage, 10*time.Second), lasting(s.Stage, 11*time.Second)
	accept(t, s.Stage, 0, passedOn)
	s.Ticks(2)
	accept(t, s.Stage, 0, kept)
	s.Kill(0)
	s.blocks(150)
	s.Kill(sagaBuilder)
	s.Start(sagaBuilder)
	s.blocks(5)
	s.Start(0)
	s.wantIncluded(passedOn, 15)
	if said, last := s.hear(kept, 1); last.State != core.StateExpired || s.included[kept.ID()] != 0 {
		t.Errorf("of the item that it never passed on, the relay says %q", said)
	}
}

func TestARelayOnAnOldOrEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		lifetime time.Duration
		disk     func(old core.Recovered) core.Recovered
	}{
		"old, while the item lives": {time.Minute, func(old core.Recovered) core.Recovered { return old }},
		"old, after its expiry":     {8 * time.Second, func(old core.Recovered) core.Recovered { return old }},
		"empty":                     {8 * time.Second, func(core.Recovered) core.Recovered { return core.Recovered{} }},
		"with only the story": {time.Minute, func(old core.Recovered) core.Recovered {
			body := old.Items[0].Bodies[0]
			return core.Recovered{Checkpoint: core.Checkpoint{Stories: []core.Story{{ID: body.ID(), State: core.StateAccepted, Expiry: body.Expiry()}}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t)
			body := lasting(s.Stage, c.lifetime)
			accept(t, s.Stage, 0, body)
			old := core.Recovered{Items: slices.Clone(s.Nodes[0].Disk.Items)}
			s.blocks(12)
			s.Kill(0)
			s.Nodes[0].Disk = c.disk(old)
			s.Start(0)
			s.wantIncluded(body, 15)
		})
	}
}

func TestAnInheritedStoryThatAClientAsksForIsAskedAboutFirst(t *testing.T) {
	s := newSaga(t)
	s.Kill(0)
	var last item.ID
	for i := range 100 * chain.MaxInquiry {
		last = item.ID{byte(i), byte(i >> 8)}
		s.Nodes[0].Disk.Stories = append(s.Nodes[0].Disk.Stories, core.Story{ID: last, State: core.StateUndecided, Expiry: s.Time().Add(time.Second)})
	}
	s.Ticks(4) // the chain stands still
	s.Start(0)
	s.Ticks(20)
	s.Relay(0).Tell(last)
	s.Ticks(2)
	if story, _, unsure := s.Relay(0).Tell(last); story.State != core.StateUndecided {
		t.Errorf("the story is %+v: %v", story, unsure)
	}
}

// inheritsInAHalt starts relay 0 with so many open stories while the chain stands still, and counts those that it can't tell after 25 s.
func (s *saga) inheritsInAHalt(stories int) (untold int) {
	s.Kill(0)
	disk := &s.Nodes[0].Disk
	for i := range stories {
		disk.Stories = append(disk.Stories, core.Story{ID: item.ID{byte(i), byte(i >> 8)}, State: core.StateUndecided, Expiry: s.Time().Add(time.Second)})
	}
	s.Ticks(4)
	s.Start(0)
	s.Ticks(50)
	for i := range stories {
		if _, known, _ := s.Relay(0).Tell(item.ID{byte(i), byte(i >> 8)}); !known {
			untold++
		}
	}
	return untold
}

// It has three links here, and eight or more in a network of any size.
func TestARelayThatRestartsInAHaltTellsItsStoriesInTime(t *testing.T) {
	t.Parallel()
	if untold := newSaga(t).inheritsInAHalt(6000); untold > 0 {
		t.Errorf("it can't tell %d stories", untold)
	}
}

func TestARelayWithOneLinkThatRestartsInAHaltTellsItsStoriesInTime(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	s.cut(func(low, high int) bool { return low == 0 && high != sagaBuilder })
	if untold := s.inheritsInAHalt(6000); untold > 0 {
		t.Errorf("it can't tell %d stories", untold)
	}
}

func TestAnEndingThatAWipedRelayFindsAgainIsFinalAtOnce(t *testing.T) {
	s := newSaga(t)
	accept(t, s.Stage, 0, s.Body(1))
	s.blocks(10)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.blocks(10)
	if said, last := s.hear(s.Body(1), 2); len(said) != 1 || !last.Final {
		t.Errorf("the relay said %q, and then %+v", said, last)
	}
}

func TestARelayThatHasLostAnEndingNeverRetellsItAsNotFinal(t *testing.T) {
	for _, resends := range []bool{false, true} {
		s := newSaga(t)
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		old := core.Recovered{Items: slices.Clone(s.Nodes[0].Disk.Items)}
		if _, last := s.hear(body, 12); !last.Final {
			t.Fatalf("the story is %+v", last)
		}
		s.Kill(0)
		s.Nodes[0].Disk, s.Nodes[0].Effects = old, nil
		s.Start(0)
		var told []core.Story
		for range 20 {
			if s.Ticks(1); resends {
				s.Submit(0, body)
			} else if story, known, _ := s.Relay(0).Tell(body.ID()); known {
				told = append(told, story)
			}
		}
		for _, a := range stage.Outcomes(s.Nodes[0]) {
			if a.Refusal == nil {
				told = append(told, a.Story())
			}
		}
		if len(told) == 0 || slices.ContainsFunc(told, func(story core.Story) bool { return !story.Final }) {
			t.Errorf("it had told the story as final, and then says %+v", slices.Compact(told))
		}
	}
}

func TestAfterALongOutageNoExpiredItemIsCalledCovered(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(14) // for a checkpoint
	tip := s.Relay(0).Follower().Tip()
	restartAll(s.Stage, func() { s.Ticks(280) })
	s.Post(sagaBuilder, core.Finalized{Notice: tip})
	if said, _ := s.hear(body, 10); slices.Contains(said, core.StateCovered) || slices.Contains(said, core.StateAccepted) {
		t.Errorf("%v after its expiry the relay says %q", s.Time().Sub(body.Expiry()), said)
	}
}

func TestOneInquiryBringsBackAllTheStoriesThatClientsAskAWipedRelayFor(t *testing.T) {
	const items = 20
	s := newSaga(t)
	for nonce := range items {
		accept(t, s.Stage, nonce%2, s.Body(nonce))
	}
	s.blocks(10)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.blocks(10)
	s.Nodes[0].Effects = nil
	for nonce := range items {
		_, _, _ = s.Relay(0).Tell(s.Body(nonce).ID())
	}
	if s.Ticks(1); len(sentBy[*wire.Inquiry](s.Nodes[0])) != 1 {
		t.Errorf("it sent %d inquiries", len(sentBy[*wire.Inquiry](s.Nodes[0])))
	}
	for nonce := range items {
		if story, _, refusal := s.Relay(0).Tell(s.Body(nonce).ID()); !story.Final || story.Height != s.included[story.ID] {
			t.Errorf("of item %d it says %+v, %v", nonce, story, refusal)
		}
	}
}

func TestARelayDeniesAnItemOnlyOnTheWordOfABuilderThatHasEveryBatch(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*saga)
		want  []core.State
	}{
		"it has":             {func(*saga) {}, []core.State{"not found"}},
		"it is catching up":  {func(s *saga) { s.Records.Stale = true }, nil},
		"it lacks the first": {func(s *saga) { s.Records.Batches = s.Records.Batches[1:] }, nil},
		"it is behind the relay": {func(s *saga) {
			s.Records.Batches, s.unrecorded = s.Records.Batches[:1], true
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t)
			s.blocks(3)
			c.spoil(s)
			if said, _ := s.hear(s.Body(1), 10); !slices.Equal(said, c.want) {
				t.Errorf("the relay said %q, want %q", said, c.want)
			}
		})
	}
}

func TestInquiriesTakeTurnsAtABuildersDisk(t *testing.T) {
	s := newSaga(t)
	var held []core.Task
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == sagaBuilder && task.Lane == core.LaneItem {
			held = append(held, task)
			return nil
		}
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindVerdict {
			return nil // nobody's follower asked
		}
		return e
	}
	for range 10 {
		for relay := range 2 {
			s.Post(sagaBuilder, core.Received{Peer: relay, Message: &wire.Inquiry{About: wire.Evidence, IDs: []item.ID{{byte(relay)}}}})
		}
		s.Ticks(1)
	}
	s.Nodes[sagaBuilder].Effects = nil
	for done := 0; done < len(held); done++ {
		if len(held) != done+1 {
			t.Fatalf("%d inquiries are under way", len(held)-done)
		}
		s.Post(sagaBuilder, held[done].Run(nil))
		s.Ticks(1)
	}
	var answered []int
	for _, send := range stage.Effects[core.Send](s.Nodes[sagaBuilder]) {
		if send.Message.Kind() == wire.KindVerdict {
			answered = append(answered, send.Peer)
		}
	}
	if !slices.Equal(answered, []int{0, 1}) {
		t.Errorf("the disk answered relays %v, want each once", answered)
	}
}

// loseUnwitnessed stops relay 0 with an item on its disk as included, but not as witnessed. Then the chain loses every batch.
func (s *saga) loseUnwitnessed(body item.Body) (gone []chaintest.Record) {
	s.unsaved = true
	accept(s.t, s.Stage, 0, body)
	s.blocks(8)
	s.Kill(0)
	var notices []*chain.Notice
	for height := s.ledger.Tip().Height; height > 0; height-- {
		notices = append(notices, s.Records.Notice(height))
	}
	s.ledger.Skip(s.ledger.Tip(), notices...)
	gone, s.Records.Batches, s.unsaved = s.Records.Batches, nil, false
	s.blocks(2)
	return gone
}

func TestAStoryThatARestartInterruptsEndsThoughItsBatchIsLost(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.loseUnwitnessed(body)
	s.Start(0)
	s.wantIncluded(body, 15)
}

func TestARelayThatHearsOfALossLateCallsNothingLostAndEndsItsStories(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"the item lives": time.Minute, "it expires meanwhile": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t)
			body := lasting(s.Stage, lifetime)
			s.loseUnwitnessed(body)
			s.Intercept = func(from int, e core.Effect) core.Effect {
				if send, ok := e.(core.Send); ok && from == 0 && send.Message.Kind() == wire.KindNoticePull {
					return core.Send{Peer: send.Peer, Message: &wire.NoticePull{Height: 1 << 30}}
				}
				return e
			}
			s.Start(0)
			if said, _ := s.hear(body, 10); slices.Contains(said, core.StateLost) {
				t.Errorf("before it had the notices the relay said %q", said)
			}
			s.Intercept = nil
			if said, last := s.hear(body, 25); last.Height != s.included[body.ID()] || !last.Final {
				t.Errorf("the item is in batch %d. The relay said %q, and in the end %+v", s.included[body.ID()], said, last)
			}
		})
	}
}

func TestAStoryEndsThoughOnlyTheLogHadItsItemAndItsBatchIsLost(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, 8*time.Second)
	accept(t, s.Stage, 0, body)
	crashed := core.Recovered{Items: slices.Clone(s.Nodes[0].Disk.Items)}
	gone := s.loseUnwitnessed(s.Body(2))
	s.Nodes[0].Disk = crashed
	s.Start(0)
	s.wantIncludedOnceBack(body, gone)
}

// The relay is given a copy that no block settles, of an item in a batch that builders have. The chain gives up a later one.
func TestAStoryEndsByABatchThatSurvivesBelowALostOne(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, 20*time.Second)
	s.Intercept = func(from int, e core.Effect) core.Effect { // or the item's tag would tell, as it does within one shard
		if send, ok := e.(core.Send); ok && from == 0 {
			if pull, ok := send.Message.(*wire.NoticePull); ok && pull.Height == s.included[body.ID()] {
				return core.Send{Peer: send.Peer, Message: &wire.NoticePull{Height: 1 << 30}}
			}
		}
		return e
	}
	accept(t, s.Stage, 1, body)
	s.blocks(14)
	accept(t, s.Stage, 0, body)
	s.ledger.Skip(s.ledger.Tip())
	s.Ticks(20) // the chain stands still
	if said, last := s.hear(body, 25); last.Height == 0 || last.Height != s.included[body.ID()] || !last.Final {
		t.Errorf("the item is in batch %d. The relay said %q, and in the end %+v", s.included[body.ID()], said, last)
	}
}

func TestARelayNeitherAcceptsNorDeniesBelowItsCheckpoint(t *testing.T) {
	s := newSaga(t)
	s.blocks(3)
	f := s.Relay(0).Follower()
	height := f.Tip().Height() + 12
	f.Rely(chain.Checkpoint{Height: height, Time: s.Time().Add(time.Hour)})
	if said, _ := s.hear(s.Body(1), 10); said != nil || s.Relay(0).Status().Ready {
		t.Errorf("at height %d of %d the relay said %q, and is ready: %v", f.Tip().Height(), height, said, s.Relay(0).Status().Ready)
	}
}
