package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A saga is three relays, and a builder whose proposals the real ledger finalizes.
type saga struct {
	*stage.Stage
	t        *testing.T
	ledger   chain.Ledger
	included map[item.ID]uint64
	unsaved  bool // only relay 0 can save notices

	unrecorded bool // the builder's records take no more batches
	deaf       int  // a builder that hears of no more batches, or 0
}

const sagaBuilder = 3

func newSaga(t *testing.T) *saga { return sagaOf(t, fixture.NewChain(3, 1, time.Second)) }

// sagaOf may have other builders, which never propose.
func sagaOf(t *testing.T, n *fixture.Network) *saga {
	s := &saga{Stage: stage.New(n), t: t, included: map[item.ID]uint64{}}
	s.blocks(2)
	return s
}

// blocks lets a second pass for each.
func (s *saga) blocks(n int) {
	for range n {
		s.Nodes[sagaBuilder].Effects = nil
		s.Post(sagaBuilder, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return s.ledger.Had(name, least, s.Genesis.Tick()) }})
		s.Ticks(1)
		if p := stage.Effects[core.Proposed](s.Nodes[sagaBuilder])[0]; p.Refusal == nil {
			s.finalize(p.Aggregate)
		}
		s.Ticks(1)
		s.noteSaved()
	}
}

func (s *saga) finalize(a proof.Aggregate) {
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
	for id := range d.Batch.Items() {
		s.included[id] = d.Head.Height
	}
	n := chaintest.Commits{}.Sign(&d.Block)
	if !s.unrecorded {
		s.Records.Add(n, d.Batch)
	}
	census := s.ledger.Apply(d.Head, d.Batch)
	for builder := sagaBuilder; builder < len(s.Nodes); builder++ {
		if builder != s.deaf {
			s.Post(builder, core.Finalized{Notice: n, Census: census})
		}
	}
}

func (s *saga) noteSaved() {
	for relay := range sagaBuilder { // as its node does
		if s.Nodes[relay].Machine != nil && (relay == 0 || !s.unsaved) {
			s.Relay(relay).Tally().NoteSaved(s.Relay(relay).Follower().Tip())
		}
	}
}

// Both sides of an edge of the fault model: no batch may include an item that has expired.
func TestAnItemIsIncludedIfItOutlivesAHaltAndOtherwiseExpires(t *testing.T) {
	const halt = 30 * time.Second
	s := newSaga(t)
	long, short := lasting(s.Stage, halt+3*time.Second), lasting(s.Stage, halt-time.Second)
	accept(t, s.Stage, 0, long)
	accept(t, s.Stage, 0, short)
	for end := short.Expiry().Add(time.Second); s.Time() < end; s.Ticks(1) {
		for _, body := range []item.Body{long, short} {
			if story, _, _ := s.Relay(0).Tell(body.ID()); story.Final || story.State == core.StateExpired || story.State == core.StateLost {
				t.Fatalf("in the halt it says %+v", story)
			}
		}
	}
	s.blocks(8)
	for id, want := range map[item.ID]core.State{long.ID(): core.StateIncluded, short.ID(): core.StateExpired} {
		if story, _, _ := s.Relay(0).Tell(id); story.State != want || !story.Final || story.Height != s.included[id] {
			t.Errorf("want %s at height %d, got %+v", want, s.included[id], story)
		}
	}
	if status := s.Relay(0).Status(); status.Included != 1 || status.Expired != 1 {
		t.Errorf("it counts %d items as included, and %d as expired", status.Included, status.Expired)
	}
}

func TestAnItemIsExpiredOnlyByTheChainsVerdict(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(40) // the chain stands still
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided || story.Final {
		t.Errorf("with no batch since its expiry, the story is %+v", story)
	}
	if code := answer(t)(s.Submit(0, body)); code != core.CodeExpiresSoon {
		t.Errorf("sent again before the verdict, it gets %q", code)
	}
	for range 12 {
		s.blocks(1)
		if story, _ := s.Relay(0).Story(body.ID()); story.Final != (story.State == core.StateExpired) {
			t.Fatalf("the story is %+v", story)
		}
	}
	if code := answer(t)(s.Submit(0, body)); code != core.CodeExpired {
		t.Errorf("sent again after the verdict, it gets %q", code)
	}
}

func TestNoRelayTellsAClientToSignAnIncludedItemAgain(t *testing.T) {
	s := newSaga(t)
	body := lasting(s.Stage, 8*time.Second)
	accept(t, s.Stage, 0, body)
	if s.blocks(5); s.included[body.ID()] == 0 {
		t.Fatal("the item was not included")
	}
	for range 6 { // from just before its expiry until after
		s.blocks(1)
		if a, _ := s.Submit(1, body); a.Refusal.Code != core.CodeExpiresSoon || !strings.Contains(a.Refusal.Detail, "may be included") {
			t.Fatalf("another relay answers %v", a.Refusal)
		}
	}
}

func TestWithNoChainASealedItemIsNeverToldAsExpired(t *testing.T) {
	s := newStage(3)
	body := lasting(s, 6*time.Second)
	accept(t, s, 0, body)
	s.Ticks(30)
	if sealed := stage.Effects[core.Sealed](s.Nodes[3]); len(sealed) == 0 || sealed[0].Batch.Len() != 1 {
		t.Fatal("the item was not sealed")
	}
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided || !story.Final {
		t.Errorf("the story is %+v", story)
	}
}

func TestARelayHasHandedOnOnlyWhatNoRestartOfTheOthersCanLose(t *testing.T) {
	s := newSaga(t)
	s.blocks(int(item.MaxLifetime / time.Second)) // no relay hands on sooner
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.Relay(0).Drain()
	if s.Ticks(12); !s.Covered(body) || s.Relay(0).HandedOn() {
		t.Errorf("no batch has the item. The builder has it in memory: %v; it is handed on: %v", s.Covered(body), s.Relay(0).HandedOn())
	}
	if s.blocks(3); !s.Relay(0).HandedOn() || !strings.Contains(s.Relay(0).Status().NotReady, "handed on") {
		t.Errorf("the item is in batch %d, and the relay says: %s", s.included[body.ID()], s.Relay(0).Status().NotReady)
	}
}

func TestAStoryIsFinalOnlyOnceItsBatchIsWitnessed(t *testing.T) {
	s := newSaga(t)
	s.unsaved = true
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	s.blocks(10)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateIncluded || story.Final {
		t.Errorf("one relay of three has saved the notice, and the story is %+v", story)
	}
	s.unsaved = false
	s.blocks(8)
	if story, _ := s.Relay(0).Story(body.ID()); story.Height != s.included[body.ID()] || !story.Final {
		t.Errorf("all have saved the notice, and the story is %+v", story)
	}
}

func TestAClientHearsOfNoInclusionUntilItIsFinal(t *testing.T) {
	s := newSaga(t)
	s.unsaved = true
	long, short := lasting(s.Stage, time.Minute), lasting(s.Stage, 8*time.Second)
	accept(t, s.Stage, 0, long)
	accept(t, s.Stage, 0, short)
	s.blocks(12)
	resent, _ := s.Submit(0, long)
	for id, want := range map[item.ID]core.State{long.ID(): core.StateCovered, short.ID(): core.StateUndecided} {
		if story, _, _ := s.Relay(0).Tell(id); s.included[id] == 0 || story.State != want || story.Height != 0 {
			t.Errorf("batch %d has the item and is not witnessed; want %s, got %+v", s.included[id], want, story)
		}
	}
	if resent.Refusal != nil || resent.Story().State != core.StateCovered || resent.Story().Height != 0 {
		t.Errorf("the answer to a resend is %+v", resent)
	}
	s.unsaved = false
	var story core.Story
	for range 8 {
		s.blocks(1)
		if story, _, _ = s.Relay(0).Tell(long.ID()); story.Final != (story.State == core.StateIncluded) || story.Final != (story.Height != 0) {
			t.Fatalf("the story is %+v", story)
		}
	}
	if story.Height != s.included[long.ID()] {
		t.Errorf("all have saved the notice, and the story is %+v", story)
	}
}

func TestAStoryIsKeptUntilClientsHaveHadTimeToHearItsEnding(t *testing.T) {
	t.Parallel()
	const retention = int(core.StoryRetention / time.Second) // in blocks
	s := newSaga(t)
	s.unsaved = true
	body := lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, body)
	s.blocks(retention + 150)
	if story, known := s.Relay(0).Story(body.ID()); !known || story.Final {
		t.Fatalf("no batch has been witnessed, and the story is %+v", story)
	}
	if by := s.Nodes[0].Disk.Now; by > body.Expiry().Add(core.StoryRetention) {
		t.Errorf("the disk was told to forget it")
	}
	s.unsaved = false
	s.blocks(retention - 10)
	if story, _ := s.Relay(0).Story(body.ID()); story.Height != s.included[body.ID()] || !story.Final {
		t.Errorf("its batch has been witnessed, and the story is %+v", story)
	}
	s.blocks(60)
	if story, known := s.Relay(0).Story(body.ID()); known {
		t.Errorf("it still has %+v", story)
	}
}

func TestAWipedRelayFindsAStoryWhoseBatchWasWitnessedLate(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	s.unsaved = true
	body := lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, body)
	s.blocks(int(core.StoryRetention/time.Second) + 150)
	s.unsaved = false
	s.blocks(10)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.wantIncluded(body, 30)
}

func TestAWipedRelayDeniesNoItemUnaskedWhileNothingIsWitnessed(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	s.unsaved = true
	body := lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, body)
	s.blocks(10)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	s.blocks(int((item.MaxLifetime+core.StoryRetention)/time.Second) + 10)
	if said, _ := s.hear(body, 5); len(said) > 0 {
		t.Errorf("its batch is not witnessed yet, and the relay says %q", said)
	}
	s.unsaved = false
	s.wantIncluded(body, 30)
}

// A question that its peer has made shallower must not count.
func TestNoPeerCutsASearchForAnUnknownItemShort(t *testing.T) {
	s := newSaga(t)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Inquiry); ok {
			shallow := *m
			shallow.Questions = slices.Clone(m.Questions)
			for i := range shallow.Questions {
				shallow.Questions[i].Expiry = s.Time()
			}
			return core.Send{Peer: send.Peer, Message: &shallow}
		}
		return e
	}
	if said, _ := s.hear(s.Body(1), 15); len(said) > 0 {
		t.Errorf("the relay said %q", said)
	}
}

func TestAStoryThatNoBuilderDecidesIsKeptUntilOneDoes(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if m, ok := send.Message.(*wire.Verdict); ok {
			return core.Send{Peer: send.Peer, Message: &wire.Verdict{ForFates: m.ForFates}}
		}
		return e
	}
	body := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(40) // the chain stands still
	s.blocks(int(core.StoryRetention/time.Second) - 30)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided || story.Final {
		t.Fatalf("with no verdict, the story is %+v", story)
	}
	s.blocks(150)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided || story.Final {
		t.Fatalf("after its retention, the story is %+v", story)
	}
	disk := s.Nodes[0].Disk
	if !slices.ContainsFunc(disk.Stories, func(w core.Story) bool { return w.Renewed.Add(core.StoryRetention) > disk.Now }) {
		t.Errorf("the disk may forget by %d, and has %+v", disk.Now, disk.Stories)
	}
	s.Intercept = nil
	if said, last := s.hear(body, 25); last.State != core.StateExpired || slices.Contains(said, "not found") {
		t.Errorf("the builder answers again, and the relay says %q", said)
	}
}

// shelve restarts relay 0 with stories that have outlasted their retention, and that the builder can no longer decide.
func (s *saga) shelve(stories int) (first item.ID) {
	s.Kill(0)
	s.blocks(int(2 * chain.Horizon / time.Second))
	s.Records.Batches = s.Records.Batches[2:]
	disk := &s.Nodes[0].Disk
	for i := range stories {
		id := item.ID{1, byte(i), byte(i >> 8), byte(i >> 16)}
		disk.Stories = append(disk.Stories, core.Story{ID: id, State: core.StateUndecided, Expiry: s.Time().Add(-time.Hour), Renewed: s.Time()})
	}
	s.Start(0)
	return item.ID{1}
}

func TestStoriesThatNobodyCanDecideHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	old, body := s.shelve(4*chain.MaxInquiry), s.Body(1)
	s.Kill(0)
	disk := &s.Nodes[0].Disk
	disk.Stories = append(disk.Stories, core.Story{ID: body.ID(), State: core.StateUndecided, Expiry: s.Time().Add(time.Minute)})
	s.Start(0)
	for range 15 {
		if _, known, unsure := s.Relay(0).Tell(old); !known && unsure == nil {
			t.Fatal("an old one is not found")
		}
		s.blocks(1)
	}
	if _, known, unsure := s.Relay(0).Tell(body.ID()); !known {
		t.Errorf("the builder could deny the new one, and the relay says: %v", unsure)
	}
}

func TestARelayWithTooManyUndecidedStoriesDeniesNoneAndTakesNewItems(t *testing.T) {
	t.Parallel()
	s := newSaga(t)
	dropped := s.shelve(1<<16 + 1)
	for range 10 {
		s.blocks(1)
		if _, _, unsure := s.Relay(0).Tell(dropped); unsure == nil {
			t.Fatal("it answers for a story that it has dropped")
		}
	}
	if _, kept := s.Relay(0).Story(dropped); kept {
		t.Error("it keeps them all")
	}
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
}

func TestAVerdictCountsOnlyOnceItsBatchIsWitnessed(t *testing.T) {
	s := newSaga(t)
	s.unsaved = true
	body := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(40)
	s.blocks(12)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided {
		t.Errorf("the batch that is too late for it may be replaced, and the story is %+v", story)
	}
}

// A segment stays until its last item expires. A batch that this builder has yet to hear of may have the others.
func TestABuilderNeverSaysExpired(t *testing.T) {
	s := newSaga(t)
	brief := lasting(s.Stage, 4*time.Second)
	accept(t, s.Stage, 0, brief)
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	s.Ticks(12)
	if story, _ := s.Builder().Story(brief.ID()); story.State != core.StateUndecided {
		t.Errorf("the builder says %+v", story)
	}
}

// A client behind a balancer can't tell which relay accepted its item.
func TestARelayDeniesNoItemThatAnotherHasAccepted(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 14 * time.Minute} {
		s := newSaga(t)
		s.blocks(int(age / time.Second))
		body := lasting(s.Stage, time.Minute)
		accept(t, s.Stage, 0, body)
		ask := func(id item.ID, pass func(int)) (story core.Story, denied bool) {
			for range 8 {
				told, known, refusal := s.Relay(1).Tell(id)
				story, denied = told, denied || !known && refusal == nil
				pass(1)
			}
			return story, denied
		}
		s.Ticks(2)
		if _, denied := ask(body.ID(), s.Ticks); denied {
			t.Errorf("after %v, it denies an item that the builder has pending", age)
		}
		if story, denied := ask(body.ID(), s.blocks); denied || !story.Final || story.Height != s.included[body.ID()] {
			t.Errorf("after %v, of an item of batch %d it says %+v, and has denied it: %v", age, s.included[body.ID()], story, denied)
		}
		if _, denied := ask(item.ID{1}, s.blocks); !denied {
			t.Errorf("after %v, it does not deny an item that nobody has", age)
		}
	}
}
