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

func newStage(relays int) *stage.Stage { return stage.New(fixture.NewNetwork(relays, "rated")) }

// answer returns the code of an answer that must come at once: "" for success.
func answer(t *testing.T) func(core.Answer, bool) core.Code {
	return func(a core.Answer, answered bool) core.Code {
		t.Helper()
		if !answered {
			t.Fatal("no answer")
		}
		if a.Refusal != nil {
			return a.Refusal.Code
		}
		return ""
	}
}

func accept(t *testing.T, s *stage.Stage, relay int, body item.Body) {
	t.Helper()
	if code := answer(t)(s.Submit(relay, body)); code != "" {
		t.Fatalf("relay %d answered %s", relay, code)
	}
}

func lasting(s *stage.Stage, lifetime time.Duration) item.Body {
	it := s.Body(0).Decode()
	it.Expiry = s.Time().Add(lifetime)
	return fixture.Must(it.Encode())
}

// holdBack drops a relay's effects of one type.
func holdBack[T core.Effect](s *stage.Stage, relay int) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if _, held := e.(T); held && from == relay {
			return nil
		}
		return e
	}
}

func TestBadInputLeavesNoTrace(t *testing.T) {
	s := newStage(3)
	body := s.Body(1)
	foreign := fixture.NewNetwork(1, "free").Body(1)
	for _, c := range []struct {
		want core.Code
		bad  item.Body
	}{
		{core.CodeBadProof, body},
		{core.CodeWrongNetwork, foreign},
		{core.CodeExpiresSoon, lasting(s, -time.Second)},
		{core.CodeExpiresSoon, lasting(s, 2*time.Second)},
		{core.CodeExpiresLate, lasting(s, 121*time.Second)},
	} {
		want, bad := c.want, c.bad
		if got := verdict(s, func() core.Code { return answer(t)(s.SubmitProven(0, bad, s.Part(s.Body(2)).Proof)) }); got != want {
			t.Errorf("got %q, want %s", got, want)
		}
		if _, known := s.Relay(0).Story(bad.ID()); known {
			t.Errorf("%s left a story", want)
		}
	}
	accept(t, s, 0, body)
	accept(t, s, 0, body)
	if logged := len(s.Nodes[0].Disk.Items); logged != 1 {
		t.Errorf("%d items were logged, want 1", logged)
	}
}

func TestNoSuccessBeforeTheSync(t *testing.T) {
	s := newStage(3)
	holdBack[core.Log](s, 0)
	for range 2 {
		if _, answered := s.Submit(0, s.Body(1)); answered {
			t.Fatal("answered while the disk had not")
		}
	}
	s.Ticks(3)
	answers := stage.Effects[core.Answer](s.Nodes[0])
	if len(answers) != 2 || answers[0].Refusal == nil || answers[1].Refusal == nil {
		t.Fatalf("after 1.5 s the answers are %+v, want two refusals", answers)
	}
}

func TestAFailingDiskRefusesUntilItRecovers(t *testing.T) {
	s := newStage(3)
	s.Nodes[0].DiskError = errors.New("full")
	if got := answer(t)(s.Submit(0, s.Body(1))); got != core.CodeDisk {
		t.Fatalf("got %q", got)
	}
	s.Nodes[0].DiskError = nil
	s.Ticks(1)
	accept(t, s, 0, s.Body(1))
}

func TestAnItemSurvivesACrashAtAnyTick(t *testing.T) {
	for ticks := range 14 { // from before its segment is closed until after its checkpoint
		s := newStage(3)
		accept(t, s, 0, s.Body(1))
		s.Ticks(ticks)
		for n := range s.Nodes {
			s.Kill(n)
		}
		for n := range s.Nodes {
			s.Start(n)
		}
		s.Ticks(8)
		if story, _ := s.Relay(0).Story(s.Body(1).ID()); !s.Covered(s.Body(1)) || story.State != core.StateCovered {
			t.Errorf("after a crash %d ticks on, the item is not covered; its story is %+v", ticks, story)
		}
	}
}

func TestTheLogShrinksAndTheEndingIsKept(t *testing.T) {
	s := newStage(3)
	body := lasting(s, 10*time.Second)
	accept(t, s, 0, body)
	s.Ticks(14)
	if disk := s.Nodes[0].Disk; len(disk.Items) > 0 || disk.Column.Proof == nil {
		t.Fatalf("the disk has %d item proofs, want a checkpoint in their place", len(disk.Items))
	}
	s.Ticks(20)
	if s.Relay(0).Status().Items > 0 || s.Relay(1).Status().Items > 0 {
		t.Error("the expired item is still carried")
	}
	if s.Ticks(ticksIn(item.MaxLifetime)); s.Nodes[0].Disk.Column.Proof != nil {
		t.Error("the expired item is still on the disk, after the longest lifetime")
	}
	s.Kill(0)
	s.Start(0)
	s.Ticks(1)
	if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided || !story.Final {
		t.Errorf("after a restart the story is %+v", story)
	}
}

func TestABusyRelayBundlesAndStillSendsOneProofATick(t *testing.T) {
	s := newStage(3)
	before := s.Relay(0).Status().Links[0].ProofsOut
	const items = 100
	for i := range items {
		accept(t, s, 0, s.Body(i))
	}
	s.Ticks(1)
	if sent := s.Relay(0).Status().Links[0].ProofsOut - before; sent != 1 {
		t.Errorf("%d proofs went out on a link in a tick", sent)
	}
	for i := range items {
		if !s.Covered(s.Body(i)) {
			t.Fatalf("item %d missed the tick", i)
		}
	}
}

func TestAStuckProverRefusesAndNeverQueues(t *testing.T) {
	s := newStage(3)
	folds := 0
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && (task.Lane == core.LaneTick || task.Lane == core.LaneSpare) {
			if task.Lane == core.LaneTick {
				folds++
			}
			return nil
		}
		return e
	}
	var code core.Code
	sent := 0
	for ; (code == "" || code == held) && sent < 1000; sent++ {
		code = answerOrHeld(t)(s.Submit(0, s.Body(sent)))
		s.Ticks(sent % 20 / 19)
	}
	s.Ticks(2)
	if codes := answers(s); codes[""]+codes[core.CodeProverBusy] != sent {
		t.Errorf("two ticks after the last of %d items, the answers are %v", sent, codes)
	}
	if code != core.CodeProverBusy || folds != 1 {
		t.Errorf("the relay ended on %q, having started %d folds; want prover_busy and 1", code, folds)
	}
}

func TestARelayStartedWithAWrongClockDoesNothingByIt(t *testing.T) {
	s := newStage(4)
	body := lasting(s, 30*time.Second)
	accept(t, s, 0, body)
	s.Kill(0)
	s.Nodes[0].Skew, s.Intercept = time.Minute, unsurePeers
	s.Start(0)
	s.Ticks(10)
	if got := answer(t)(s.Submit(0, s.Body(1))); got != core.CodeNotReady {
		t.Errorf("got %q", got)
	}
	s.Nodes[0].Skew = 0
	s.Ticks(10)
	if !s.Covered(body) {
		t.Error("the item was lost to the wrong clock")
	}
}

func TestAClockThatJumpsIsReportedAndIgnored(t *testing.T) {
	s := newStage(3)
	s.Nodes[0].Skew = 10 * time.Minute
	s.Ticks(2)
	accept(t, s, 0, s.Body(1))
	s.Ticks(2)
	if clock := s.Relay(0).Status().Clock; clock != "jumped" || !s.Covered(s.Body(1)) {
		t.Errorf("the clock is %q, and covered is %v", clock, s.Covered(s.Body(1)))
	}
}

// With a prover this slow, a bundle is always in the making when a tick comes.
func TestNoItemIsBundledAgainAndAgain(t *testing.T) {
	s := stage.New(fixture.NewNetwork(3, "laptop"))
	var bundling []core.Task
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && task.Lane == core.LaneSpare {
			bundling = append(bundling, task)
			return nil
		}
		return e
	}
	accept(t, s, 0, s.Body(0))
	accept(t, s, 0, s.Body(1))
	for i := 2; i < 6; i++ {
		s.Ticks(1)
		accept(t, s, 0, s.Body(i))
		for _, task := range slices.Clone(bundling) {
			bundling = bundling[1:]
			s.Post(0, task.Run(s.Prover))
		}
	}
	if !s.Covered(s.Body(0)) {
		t.Error("the first item has missed four ticks in a row")
	}
}

func TestARelayThatHasYetToReadItsCheckpointHasNotHandedOn(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(1))
	s.Ticks(14)
	restartAll(s, func() { s.Nodes[0].Outage = stage.Outage{Checks: true} })
	if s.Ticks(1); s.Relay(0).HandedOn() {
		t.Error("nobody else has its item")
	}
	if s.Pass(item.MaxLifetime + time.Second); s.Relay(0).HandedOn() {
		t.Error("it has waited as after any start, and still does not know what its checkpoint has")
	}
}

func TestAnItemMustLiveThroughItsDeliveryAndALongBlockInterval(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 1, 12*time.Second))
	s.Ticks(4)
	if code := answer(t)(s.Submit(0, lasting(s, 14*time.Second))); code != core.CodeNotReady {
		t.Errorf("an item that may expire between two blocks got %q", code)
	}
	accept(t, s, 0, lasting(s, 16*time.Second))
}
