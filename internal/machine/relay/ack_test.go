package relay_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// send submits an item to relay 0, and returns the answer and how long it took.
func send(t *testing.T, s *stage.Stage, submission core.Submitted) (core.Answer, time.Duration) {
	t.Helper()
	sent := s.Time()
	submission.Request, submission.Proof = 1<<30+uint64(len(s.Nodes[0].Effects)), s.Part(submission.Bodies[0]).Proof
	s.Post(0, submission)
	a, answered := s.Await(0, submission.Request)
	if !answered {
		t.Fatal("no answer")
	}
	return a, s.Time().Sub(sent)
}

// failOtherDisks sets what every disk but relay 0's says to a write.
func failOtherDisks(s *stage.Stage, err error) {
	for _, n := range s.Nodes[1:] {
		n.DiskError = err
	}
}

var errFull = errors.New("full")

func replicated(s *stage.Stage, body item.Body) bool {
	story, _, _ := s.Relay(0).Tell(body.ID())
	return story.Replicated
}

func TestLoggedIsAnsweredAtTheRelaysOwnSyncAndNoSooner(t *testing.T) {
	s := newStage(3)
	failOtherDisks(s, errFull)
	a, took := send(t, s, core.Submitted{Ack: core.AckLogged, Bodies: []item.Body{s.Body(1)}})
	if a.Refusal != nil || a.Story().Replicated || took > 10*time.Millisecond || len(s.Nodes[0].Disk.Items) != 1 {
		t.Errorf("after %v the answer is %+v, %v", took, a.Story(), a.Refusal)
	}
	holdBack[core.Log](s, 0)
	if a, _ := send(t, s, core.Submitted{Ack: core.AckLogged, Bodies: []item.Body{s.Body(2)}}); a.Refusal == nil {
		t.Error("an item that is on no disk was acknowledged")
	}
}

func TestUnconfirmedComesInTimeAndTheStoryTellsOfReplicasLater(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newStage(3)
		failOtherDisks(s, errFull)
		a, took := send(t, s, core.Submitted{Bodies: []item.Body{s.Body(1)}})
		if a.Refusal != core.ErrUnconfirmed || took < 1850*time.Millisecond || took > 1925*time.Millisecond {
			t.Fatalf("after %v the answer is %v", took, a.Refusal)
		}
		if s.Ticks(4); restarts {
			s.Kill(0)
			s.Start(0)
			s.Ticks(8)
		}
		if replicated(s, s.Body(1)) {
			t.Fatal("an item on one disk is told as replicated")
		}
		failOtherDisks(s, nil)
		if s.Ticks(7); !replicated(s, s.Body(1)) {
			t.Errorf("restarts: %v; the story never says that the item is replicated", restarts)
		}
	}
}

func TestARestartedRelayTellsAgainThatAnItemIsReplicated(t *testing.T) {
	s := newStage(3)
	confirm(t, s, 0, s.Body(1))
	s.Kill(0)
	s.Start(0)
	if s.Ticks(8); !replicated(s, s.Body(1)) {
		t.Error("the story does not say so")
	}
}

func TestReplicatedIsGivenFourTicksIfTheyAreLong(t *testing.T) {
	n := fixture.NewNetwork(4, "rated")
	n.Genesis.TickMs = 3000
	s := stage.New(n)
	s.Ticks(60)
	for range 6 { // at each phase of the tick
		if a, took := send(t, s, core.Submitted{Bodies: []item.Body{lasting(s, time.Minute)}}); a.Refusal != nil {
			t.Errorf("a healthy network answered %v after %v", a.Refusal, took)
		}
		s.Ticks(1)
	}
	failOtherDisks(s, errFull)
	if a, took := send(t, s, core.Submitted{Bodies: []item.Body{lasting(s, time.Minute)}}); a.Refusal != core.ErrUnconfirmed || took < 11*time.Second || took > 12*time.Second {
		t.Errorf("with no replica the answer is %v after %v", a.Refusal, took)
	}
}

// work counts what a relay has asked of the world, but for answering its clients and waking it.
func work(n *stage.Node) map[reflect.Type]int {
	counts := map[reflect.Type]int{}
	for _, e := range n.Effects {
		switch e.(type) {
		case core.Answer, core.Taken, core.WakeAt:
		default:
			counts[reflect.TypeOf(e)]++
		}
	}
	return counts
}

func TestNeitherWaitingNorResendingCostsARelayAnyWork(t *testing.T) {
	play := func(ack core.Ack, resends int) map[reflect.Type]int {
		s := newStage(5)
		failOtherDisks(s, errFull)
		for request := range 20 {
			if request <= resends {
				s.Post(0, core.Submitted{Request: uint64(1000 + request), Ack: ack, Bodies: []item.Body{s.Body(1)}, Proof: s.Part(s.Body(1)).Proof})
			}
			s.Ticks(1)
		}
		return work(s.Nodes[0])
	}
	if once, often := play(core.AckLogged, 0), play(core.AckReplicated, 20); !reflect.DeepEqual(once, often) {
		t.Errorf("one logged item cost %v, and with a client that waits and resends %v", once, often)
	}
}

func TestAResendIsNotDeclinedWhileItsFirstCopyMayYetBeCarried(t *testing.T) {
	for name, holds := range map[string]func(core.Effect) bool{
		"waits for the disk":  func(e core.Effect) bool { _, is := e.(core.Log); return is },
		"waits for its check": func(e core.Effect) bool { task, is := e.(core.Task); return is && task.Lane == core.LaneItem },
	} {
		s := newStage(3)
		s.Intercept = func(_ int, e core.Effect) core.Effect {
			if holds(e) {
				return nil
			}
			return e
		}
		s.Submit(0, s.Body(1))
		a, _ := send(t, s, core.Submitted{Bodies: []item.Body{s.Body(1)}, Objection: core.Reject(core.CodeDeclined, "spent")})
		if a.Refusal == nil || a.Refusal.RetryAfter == 0 {
			t.Errorf("while the first copy %s, the answer is %v", name, a.Refusal)
		}
	}
}

func TestAResendsUncheckedProofIsNeverLogged(t *testing.T) {
	s := newStage(3)
	holdBack[core.Log](s, 0)
	s.Submit(0, s.Body(1))
	resent, _ := s.SubmitProven(0, s.Body(1), s.Part(s.Body(2)).Proof)
	s.Post(0, core.Logged{Seq: stage.Effects[core.Log](s.Nodes[0])[0].Seq, Err: errFull})
	if code := answer(t)(s.Await(0, resent.Request)); code != core.CodeDisk || len(stage.Effects[core.Log](s.Nodes[0])) != 1 {
		t.Errorf("the answer is %q, after %d writes", code, len(stage.Effects[core.Log](s.Nodes[0])))
	}
}
