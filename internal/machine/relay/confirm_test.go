package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// told returns the code of the answer that a client gets, which must come within 2 s: "" for success.
func told(t *testing.T, s *stage.Stage, relay int, body item.Body) core.Code {
	t.Helper()
	sent, _ := s.Submit(relay, body)
	return answer(t)(s.Await(relay, sent.Request))
}

func confirm(t *testing.T, s *stage.Stage, relay int, body item.Body) {
	t.Helper()
	if code := told(t, s, relay, body); code != "" {
		t.Fatalf("relay %d answered %s", relay, code)
	}
}

// loseRelay0 cuts every node's power, and starts all again but relay 0.
func loseRelay0(s *stage.Stage) {
	s.RestoresReplicas = true
	for n := range s.Nodes {
		s.Kill(n)
	}
	for n := 1; n < len(s.Nodes); n++ {
		s.Start(n)
	}
}

func TestAnAcknowledgedItemOutlivesItsRelaysDisk(t *testing.T) {
	for _, relays := range []int{1, 2, 3, 12} {
		for _, ticks := range []int{0, 1, 17, 40} {
			s := newStage(relays)
			confirm(t, s, 0, s.Body(1))
			s.Ticks(ticks)
			loseRelay0(s)
			s.Ticks(relays % 2 * 20)
			s.Nodes[0].Disk = core.Recovered{}
			s.Start(0)
			if s.Ticks(20); !s.Covered(s.Body(1)) {
				t.Errorf("of %d relays, the item went with its relay's disk %d ticks after the answer", relays, ticks)
			}
		}
	}
}

// submitAged is for a client whose clock is behind, or whose upload was slow, by an age.
func submitAged(t *testing.T, s *stage.Stage, request int, age time.Duration) core.Code {
	t.Helper()
	body := s.Body(request)
	s.Post(0, core.Submitted{Request: uint64(1000 + request), Sent: s.Time().Add(-age), Bodies: []item.Body{body}, Proof: s.Part(body).Proof})
	return answer(t)(s.Await(0, uint64(1000+request)))
}

func TestARelayThatHasKeptTimeGivesEveryClientItsWholeWait(t *testing.T) {
	s := newStage(3)
	for request, age := range []time.Duration{1300 * time.Millisecond, 1600 * time.Millisecond, 1900 * time.Millisecond} {
		if code := submitAged(t, s, request, age); code != "" {
			t.Errorf("an item that seemed to be %v old was answered with %s", age, code)
		}
	}
}

func TestARelayThatWasLateAnswersWithinWhatIsLeftOfAClientsPatience(t *testing.T) {
	s := newStage(3)
	pause(s, 3)
	resumed := s.Time()
	if submitAged(t, s, 0, 1500*time.Millisecond); s.Time().Sub(resumed) > 500*time.Millisecond {
		t.Errorf("an item that had waited 1.5 s was answered %v later", s.Time().Sub(resumed))
	}
}

func TestABuilderCarriesAnItemThroughManyRestartsWhateverItsClockSaid(t *testing.T) {
	s := newStage(4)
	body := lasting(s, 100*time.Second)
	confirm(t, s, 0, body)
	for _, skew := range []time.Duration{0, time.Hour, 0} {
		for _, n := range s.Nodes {
			n.Skew = skew
		}
		loseRelay0(s)
		s.Ticks(40)
	}
	if !s.Covered(body) {
		t.Error("the item is gone")
	}
}

// failDisks leaves working only the disks of relay 0 and some others.
func failDisks(s *stage.Stage, but ...int) {
	for n := 1; n < len(s.Nodes); n++ {
		if s.Nodes[n].DiskError = nil; !slices.Contains(but, n) {
			s.Nodes[n].DiskError = errors.New("full")
		}
	}
}

// One of four builders may be a liar, and so may any relay's peers.
func TestNoSuccessUntilOverAThirdOfTheBuildersHaveSyncedAnItem(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
	failDisks(s, 1, 2, 3)
	body := lasting(s, time.Minute)
	for range 2 { // sending it again changes nothing
		if code := told(t, s, 0, body); code != core.CodeUnconfirmed {
			t.Fatalf("with the item on one builder's disk, the answer is %q", code)
		}
	}
	if !s.Covered(body) {
		t.Error("an unconfirmed item was not carried")
	}
	failDisks(s, 3, 4)
	confirm(t, s, 0, body)
	if logged := len(stage.Effects[core.Log](s.Nodes[0])); logged != 1 {
		t.Errorf("the item was logged %d times", logged)
	}
}

func TestARestartedRelayAcknowledgesAnItemAgainOnlyWithVouchers(t *testing.T) {
	s := newStage(3)
	failDisks(s)
	accept(t, s, 0, s.Body(1))
	s.Ticks(14)
	s.Kill(0)
	s.Start(0)
	s.Ticks(8)
	if code := told(t, s, 0, s.Body(1)); code != core.CodeUnconfirmed {
		t.Fatalf("with no replica anywhere, the answer is %q", code)
	}
	failDisks(s, 3)
	confirm(t, s, 0, s.Body(1))
}

// A story is final only once it is on the disk.
func TestAtALongTickNoStoryWaitsLongForTheDisk(t *testing.T) {
	n := fixture.NewNetwork(4, "rated")
	n.Genesis.TickMs = 3000
	s := stage.New(n)
	s.Ticks(60)
	var bodies []item.Body
	var waited []int // in ticks, by the stories that have ended
	for range 40 {
		body := lasting(s, 30*time.Second)
		told(t, s, 0, body)
		bodies = append(bodies, body)
		s.Ticks(1)
		waited = append(waited, 0)
		for i, body := range bodies {
			if story, _ := s.Relay(0).Story(body.ID()); story.State == core.StateUndecided && !story.Final {
				waited[i]++
			}
		}
	}
	if story, _ := s.Relay(0).Story(bodies[0].ID()); !story.Final || slices.Max(waited) > 2 {
		t.Errorf("the first story is %+v, and they waited for %v ticks of 3 s", story, waited)
	}
}

// A builder deletes a batch that is replaced, so a vote for one is no replica.
func TestABatchThatMayBeReplacedMakesNoItemReplicated(t *testing.T) {
	s := newSaga(t)
	s.unsaved, s.Nodes[sagaBuilder].DiskError = true, errors.New("full")
	body := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, body)
	if s.blocks(6); s.included[body.ID()] == 0 {
		t.Fatal("no batch has the item")
	}
	code := told(t, s.Stage, 0, body)
	s.Nodes[sagaBuilder].DiskError = nil
	loseRelay0(s.Stage) // and the batch, as when it has been replaced
	if s.Ticks(20); code == "" && !s.Covered(body) {
		t.Error("the item was told as replicated, and its relay's disk was the only one that was lost")
	}
}

// Two builders of four are no quorum, and are enough to vouch.
func TestWhatFastClocksVouchedForIsKeptUntilItsRowComes(t *testing.T) {
	keptThroughFastClocks(t, 0, 150*time.Second, 70*time.Second)
}

func TestItIsKeptThoughThoseClocksHaveTakenItForExpired(t *testing.T) {
	keptThroughFastClocks(t, 130*time.Second, 20*time.Second, 70*time.Second)
}

// keptThroughFastClocks mends the clocks some time after the answer. Then the relay loses its disk before each of some lives.
func keptThroughFastClocks(t *testing.T, mendedAfter time.Duration, lives ...time.Duration) {
	t.Parallel()
	const relays, fast, ahead = 3, 2, 200 * time.Second
	network := fixture.NewChain(relays, 4, time.Second)
	network.Genesis.MaxProofBytes, network.Genesis.TimeMs = 4<<10, int64(fixture.Now.Add(ahead))
	s := stage.New(network)
	for n := range s.Nodes {
		s.Kill(n)
	}
	for n := range relays + fast {
		s.Nodes[n].Skew = ahead
		s.Start(n)
	}
	s.Ticks(30)
	body := lasting(s, ahead+time.Minute)
	confirm(t, s, 0, body)
	s.Ticks(ticksIn(mendedAfter))
	for _, node := range s.Nodes {
		node.Skew = 0
	}
	for _, life := range lives {
		loseRelay0(s)
		s.Ticks(ticksIn(life))
	}
	if !s.Covered(body) {
		t.Error("it was told as replicated, and has not expired, and no builder has it")
	}
}
