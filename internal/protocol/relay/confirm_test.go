package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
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
	s.RestoresCopies = true
	for n := range s.Nodes {
		s.Kill(n)
	}
	for n := 1; n < len(s.Nodes); n++ {
		s.Start(n)
	}
}

func TestAnAcknowledgedItemOutlivesItsRelaysDisk(t *testing.T) {
	for _, relays := range []int{1, 2, 3, 12} {
		for _, ticks := range []int{0, 1, 17, 40} { // the last two are after merges
			s := newStage(relays)
			confirm(t, s, 0, s.Body(1))
			s.Ticks(ticks)
			loseRelay0(s)
			s.Ticks(relays % 2 * 20)
			s.Nodes[0].Disk, s.Nodes[0].Copies = core.Recovered{}, nil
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
	s.Post(0, core.Submitted{Request: uint64(1000 + request), Sent: s.Time().Add(-age), Body: body, Proof: s.Part(body).Proof})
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

func TestAKeeperCarriesAnItemThroughManyRestartsWhateverItsClockSaid(t *testing.T) {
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

// lie has some nodes send receipts for whatever relay 0 asks, again and again.
func lie(s *stage.Stage, liars ...int) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from == 0 && slices.Contains(liars, send.Peer) {
			if keep, ok := send.Message.(*wire.Keep); ok {
				for range 3 {
					s.Post(0, core.Received{Peer: send.Peer, Message: &wire.Receipt{Segments: keep.Segments}})
				}
			}
		}
		return e
	}
}

func TestNoSuccessOnOneRelaysWordOrOnCopiesInMemory(t *testing.T) {
	s := newStage(3)
	failDisks(s)
	lie(s, 1)
	for range 2 { // sending it again changes nothing
		if code := told(t, s, 0, s.Body(1)); code != core.CodeUnconfirmed {
			t.Fatalf("with one receipt, the answer is %q", code)
		}
	}
	if !s.Covered(s.Body(1)) {
		t.Error("an unconfirmed item was not carried")
	}
	failDisks(s, 2)
	confirm(t, s, 0, s.Body(1))
	if logged := len(stage.Effects[core.Log](s.Nodes[0])); logged != 1 {
		t.Errorf("the item was logged %d times", logged)
	}
}

func TestTwoLiarsAreNotBelievedBeforeTheOtherKeepersHaveHadTheirTick(t *testing.T) {
	s := newStage(5)
	lie(s, 1, 2)
	lies, copies := s.Intercept, 0
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if _, answers := e.(core.Answer); answers {
			copies = len(s.Nodes[3].Copies) + len(s.Nodes[4].Copies)
		}
		return lies(from, e)
	}
	if confirm(t, s, 0, s.Body(1)); copies == 0 {
		t.Error("the item was acknowledged before any honest node had synced it")
	}
}

func TestASilentKeeperHoldsAnAnswerUpOnlyUntilTheNextTick(t *testing.T) {
	s := newStage(5)
	failDisks(s, 1, 2)
	sent := s.Time()
	if confirm(t, s, 0, s.Body(1)); s.Time().Sub(sent) > 2*set.DefaultTick {
		t.Errorf("the answer took %v", s.Time().Sub(sent))
	}
}

func TestTwoLiarsCannotHaveAnItemOnOneDiskAcknowledged(t *testing.T) {
	s := newStage(3)
	failDisks(s)
	lie(s, 1, 2)
	knownbug.Expect(t, 25, told(t, s, 0, s.Body(1)) == "", "no other node has synced the item, and it was acknowledged")
}

func TestAReceiptForAnotherVersionCountsForNothing(t *testing.T) {
	s := newStage(4)
	s.Nodes[4].DiskError = errFull // or the builder would vouch
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindReceipt {
			other := send.Message.(*wire.Receipt).Segments[0]
			other.Digest[0]++
			return core.Send{Peer: send.Peer, Message: &wire.Receipt{Segments: []wire.Version{other}}}
		}
		return e
	}
	if code := told(t, s, 0, s.Body(1)); code != core.CodeUnconfirmed {
		t.Errorf("the answer is %q", code)
	}
}

func TestARestartedRelayAcknowledgesAnItemAgainOnlyWithReceipts(t *testing.T) {
	s := newStage(3)
	failDisks(s)
	accept(t, s, 0, s.Body(1))
	s.Ticks(14)
	s.Kill(0)
	s.Start(0)
	s.Ticks(8)
	if code := told(t, s, 0, s.Body(1)); code != core.CodeUnconfirmed {
		t.Fatalf("with no copy anywhere, the answer is %q", code)
	}
	failDisks(s, 1, 2)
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

// feed gives an item with some life to each relay but the last, at each tick. It returns the most copies that the last had.
func feed(t *testing.T, s *stage.Stage, ticks int, life time.Duration) (most int) {
	keeper := len(s.Genesis.Relays) - 1
	for range ticks {
		for relay := range keeper {
			accept(t, s, relay, lasting(s, life+time.Duration(relay)*time.Millisecond))
		}
		s.Ticks(1)
		most = max(most, len(s.Nodes[keeper].Copies))
	}
	return most
}

func TestItemsThatExpireBetweenMergesLeaveNoPileOfProofsAndNoExtraFolds(t *testing.T) {
	const origins, ticks = 4, 96
	s := newStage(origins + 1)
	most, merges := feed(t, s, ticks, 3100*time.Millisecond), 0
	for _, c := range stage.Effects[core.Copy](s.Nodes[origins]) {
		if c.Through > 0 {
			merges++
		}
	}
	if most > 32*origins || merges > ticks/16+1 {
		t.Errorf("the keeper had up to %d proofs, and merged %d times", most, merges)
	}
}

func TestABuilderThatAllItsFeedsAskKeepsFewOfTheirProofs(t *testing.T) {
	const feeds = 40
	for name, c := range map[string]struct {
		merges bool
		most   int
	}{"it merges sooner": {true, 12 * feeds}, "its merges hang": {false, 1024}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := fixture.NewNetwork(feeds, "free")
			n.Genesis.Shards, n.Genesis.MaxProofBytes = feeds/2, 4<<10
			s := stage.New(n)
			s.Intercept = func(from int, e core.Effect) core.Effect {
				if written, ok := e.(core.Copy); ok && (from != feeds || written.Through > 0 && !c.merges) {
					return nil // so no relay gives a receipt
				}
				return e
			}
			most := 0
			for range 28 {
				for relay := range feeds {
					s.Nodes[relay].Effects = nil
					accept(t, s, relay, lasting(s, time.Minute+time.Duration(relay)*time.Millisecond))
				}
				s.Ticks(1)
				most = max(most, len(s.Nodes[feeds].Copies))
			}
			if most > c.most {
				t.Errorf("the builder had up to %d proofs", most)
			}
			if c.merges {
				confirm(t, s, 0, s.Body(1))
			}
		})
	}
}

// Each hoarder saves its segments up, and then asks for them one by one, so that each takes a copy. The first expires just after it is copied.
func TestPeersThatFillAKeepersCopiesCostNobodyItsReceipt(t *testing.T) {
	const relays, honest, builder, ticks = 30, 0, 30, 38 // a link may bring 40 Keeps at once
	n := fixture.NewNetwork(relays, "rated")
	n.Genesis.Shards, n.Genesis.MaxProofBytes = relays/2, 4<<10 // so each needs the builder's receipt
	s := stage.New(n)
	hoards, asking := make([][]wire.Version, relays), false
	askForNext := func(hoarder int) {
		if hoard := hoards[hoarder]; len(hoard) > 0 {
			s.Post(builder, core.Received{Peer: hoarder, Message: &wire.Keep{Segments: hoard[:1]}})
			hoards[hoarder] = hoard[1:]
		}
	}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		switch m := send.Message.(type) {
		case *wire.Keep:
			if from != honest {
				if !asking && !slices.Contains(hoards[from], m.Segments[0]) {
					hoards[from] = append(hoards[from], m.Segments[0])
				}
				return nil
			}
		case *wire.Receipt:
			if from == builder && asking {
				askForNext(send.Peer)
			}
		}
		return e
	}
	for tick, life := 0, (ticks-2)*set.DefaultTick; tick < ticks; tick, life = tick+1, time.Minute {
		for hoarder := 1; hoarder < relays; hoarder++ {
			s.Nodes[hoarder].Effects = nil
			accept(t, s, hoarder, lasting(s, life+time.Duration(hoarder)*time.Millisecond))
		}
		switch s.Ticks(1); tick {
		case ticks - 8:
			s.Submit(honest, lasting(s, time.Minute)) // so the builder's period begins
		case ticks - 4:
			for hoarder := range relays {
				askForNext(hoarder)
			}
		}
	}
	asking = true
	for hoarder := range relays {
		askForNext(hoarder)
	}
	body := lasting(s, time.Minute)
	s.Submit(honest, body)
	if copies := len(s.Nodes[builder].Copies); copies < 1024 {
		t.Fatalf("the builder has only %d copies", copies)
	}
	confirm(t, s, honest, body)
}

func TestCopiesThatExpiredWhileTheirKeeperWasDownHoldUpNoMerge(t *testing.T) {
	const origins = 4
	s := newStage(origins + 1)
	for tick := 0; len(s.Nodes[origins].Copies) < 12*origins; tick++ {
		if feed(t, s, 1, 10*time.Second); tick == 40 {
			t.Fatal("the keeper is asked for too few copies")
		}
	}
	s.Kill(origins)
	s.Ticks(24)
	s.RestoresCopies = true
	s.Start(origins)
	s.Ticks(8)
	feed(t, s, 64, time.Minute)
	if copies := len(s.Nodes[origins].Copies); copies > 32*origins {
		t.Errorf("the keeper has %d proofs", copies)
	}
}

func TestAskingAgainDoesNotProlongACopyThatHasExpired(t *testing.T) {
	s := newStage(3)
	confirm(t, s, 0, lasting(s, 4*time.Second))
	again := &wire.Keep{Segments: []wire.Version{wire.VersionOf(s.Nodes[1].Copies[0].Segments[0])}}
	for range 28 {
		s.Post(1, core.Received{Peer: 0, Message: again})
		s.Ticks(10)
	}
	if copies := s.Nodes[1].Copies; len(copies) != 1 || len(copies[0].Segments) > 0 {
		t.Error("it is still kept after the longest lifetime")
	}
}

func TestCopiesAreMergedAndThenDeleted(t *testing.T) {
	s := newStage(3)
	for nonce := range 60 {
		accept(t, s, 0, s.Body(nonce))
		if s.Ticks(1); len(s.Nodes[1].Copies) > 20 {
			t.Fatalf("after %d segments a keeper has %d proofs", nonce, len(s.Nodes[1].Copies))
		}
	}
	s.Ticks(260)
	if copies := s.Nodes[1].Copies; len(copies) != 1 || len(copies[0].Segments) > 0 {
		t.Errorf("after the longest lifetime it has %d copies", len(copies))
	}
}

func TestAKeeperThatKeepsRestartingStillMergesItsCopies(t *testing.T) {
	s := newStage(3)
	s.RestoresCopies = true
	for nonce := range 120 {
		if nonce%12 == 0 { // sooner than a merge is due
			s.Kill(1)
			s.Start(1)
		}
		accept(t, s, 0, lasting(s, time.Minute))
		if s.Ticks(1); len(s.Nodes[1].Copies) > 32 {
			t.Fatalf("after %d segments a keeper has %d proofs", nonce, len(s.Nodes[1].Copies))
		}
	}
}
