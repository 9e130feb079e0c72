package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// startInTurn starts some of four relays and four builders, and later others.
func startInTurn(first, later, fast []genesis.Node) *stage.Stage {
	s := stage.New(fixture.NewChain(4, 4, time.Second))
	for n := range s.Nodes {
		s.Kill(n)
	}
	for _, n := range fast {
		s.Nodes[n].Skew = 100 * time.Second
	}
	for _, n := range first {
		s.Start(n)
	}
	s.Ticks(16)
	for _, n := range later {
		s.Start(n)
	}
	return s
}

func quorumIsMisled(fast, right []genesis.Node) bool {
	s := startInTurn(fast, right, fast)
	for range 60 {
		s.Ticks(1)
		misled := slices.DeleteFunc(slices.Clone(s.Nodes[4:]), func(n *stage.Node) bool {
			return n.Machine == nil || n.Status().Time.Sub(s.Time()) < time.Minute
		})
		if len(misled) >= 3 {
			return true
		}
	}
	return false
}

func TestAWrongClockDoesNotSpreadForHavingStartedFirst(t *testing.T) {
	if quorumIsMisled([]genesis.Node{4, 5}, []genesis.Node{0, 1, 2, 3, 6, 7}) {
		t.Error("two builders have misled a third")
	}
	if quorumIsMisled([]genesis.Node{0, 4}, []genesis.Node{1, 2, 3, 5, 6}) {
		t.Error("one machine has misled two builders")
	}
	if quorumIsMisled([]genesis.Node{0, 1, 2, 3, 4, 5}, []genesis.Node{6}) {
		t.Error("two builders and all the relays have misled a third")
	}
}

// running has four relays, and every node has been through batches by the true time.
func running(builders int) *timed {
	s := newTimed(4, builders)
	s.seconds(4)
	return s
}

func (s *timed) restart(skew time.Duration, nodes ...genesis.Node) {
	for _, n := range nodes {
		s.Kill(n)
	}
	for _, n := range nodes {
		s.Nodes[n].Skew = skew
		if s.Start(n); !s.Genesis.IsRelay(n) {
			s.Post(n, s.last)
		}
	}
	s.Ticks(30)
}

func (s *timed) isRight(n genesis.Node) bool {
	return s.Nodes[n].Status().Time.Sub(s.Time()).Abs() <= time.Second
}

// The slow clocks start just before the last batch's date, as on machines that resume from the time that they last saved.
func TestNoBuilderTakesATimeThatNoQuorumHasHad(t *testing.T) {
	for _, builders := range []int{1, 2, 3, 4, 7} {
		for _, skew := range []time.Duration{100 * time.Second, -23 * time.Second} {
			s := running(builders)
			for n := range s.Nodes {
				s.Kill(n)
			}
			s.Pass(20 * time.Second)
			wrong := []genesis.Node{0, 1, 2, 3, 4, 5, 6, 7}[:4+chain.Quorum(builders)-1]
			s.restart(skew, wrong...)
			right := len(wrong)
			if s.restart(0, right); !s.isRight(right) {
				t.Errorf("of %d builders, one has taken a time that is off by %v", builders, skew)
			}
			skewAll(s.Stage, 0)
			s.Ticks(40)
			for n := range right + 1 {
				if status := s.Nodes[n].Status(); !s.isRight(n) || status.Clock != "ok" {
					t.Errorf("%d builders, %v: once the clocks are mended, node %d's is %q", builders, skew, n, status.Clock)
				}
			}
		}
	}
}

func TestAGuessMakesNoQuorumOnceItsBuilderComesNear(t *testing.T) {
	const far = 6
	fast := []genesis.Node{0, 1, 2, 3, 4, 5}
	s := startInTurn(fast, nil, fast)
	way := time.Second / 2
	delay(s, func(from, to genesis.Node) time.Duration {
		if from == far || to == far {
			return way
		}
		return 0
	})
	s.Start(far)
	if s.Ticks(40); s.Nodes[far].Status().Time.Sub(s.Time()) < time.Minute {
		t.Fatal("it has made no guess")
	}
	way = 0
	if s.Ticks(40); s.Nodes[far].Status().Ready {
		t.Error("it is ready by a time that only two builders of four have had")
	}
	if code := answer(t)(s.Submit(0, lasting(s, time.Minute))); code != core.CodeNotReady {
		t.Errorf("a relay answers %q for an item with a minute to live", code)
	}
}

func TestABuilderLearnsTheTimeFromAQuorum(t *testing.T) {
	s := running(4)
	s.restart(100*time.Second, 6)
	offBy(t, s.Stage, 0)
}

func TestAQuorumOverrulesAClockThatWasConfirmedFirst(t *testing.T) {
	fast := []genesis.Node{0, 4}
	s := startInTurn(fast, []genesis.Node{1, 2, 3, 5, 6, 7}, fast)
	s.Ticks(60)
	offBy(t, s, 0)
}

// Both clocks of a suspended machine can stand still. To the nodes, that is the same as if the other machines' wall clocks were fast.
// So one run is both cases, and the builder must fail one of them.
func TestMachinesThatStoodStillMisleadNoBuilder(t *testing.T) {
	s := running(4)
	s.Kill(7)
	s.restart(100*time.Second, 6)
	if s.isRight(6) {
		t.Error("if the other machines have stood still for 100 s, they have misled it")
	}
	knownbug.Expect(t, 898, !s.isRight(6), "if its clock is 100 s fast, it keeps that, and the fourth builder is down")
}

func TestAQuorumComesToTheRightTime(t *testing.T) {
	fast := []genesis.Node{4, 5}
	s := startInTurn([]genesis.Node{0, 1, 2, 3, 6}, fast, fast)
	s.Ticks(60)
	wrong := slices.ContainsFunc(s.Nodes[4:7], func(n *stage.Node) bool { return n.Status().Time.Sub(s.Time()) > time.Minute })
	knownbug.Expect(t, 898, wrong, "two builders keep their clocks against all others, and the fourth is down")
}

// No more than two builders' wall clocks are ever wrong at once.
func TestMendedClocksMakeNoQuorumForTheTimeThatTheyLeft(t *testing.T) {
	for _, fast := range [][]genesis.Node{{4, 5}, {0, 1, 2, 3, 4, 5}} {
		s := running(4)
		for n := range s.Nodes {
			s.Kill(n)
		}
		if s.restart(100*time.Second, fast...); !slices.Contains(fast, 0) {
			s.restart(0, 0, 1, 2, 3)
		}
		skewAll(s.Stage, 0)
		s.Ticks(30)
		s.restart(100*time.Second, 6)
		if !s.isRight(4) || !s.isRight(5) {
			t.Errorf("%v were fast: a builder keeps a time that its clock has left", fast)
		}
		s.restart(0, 7)
		offBy(t, s.Stage, 0)
	}
}

func TestABuilderDoesNotActOnAJumpThatCameBeforeAnyQuorum(t *testing.T) {
	for _, skew := range []time.Duration{100 * time.Second, -100 * time.Second} {
		s := startInTurn([]genesis.Node{0, 1, 2, 3, 4, 5}, nil, nil)
		s.Nodes[4].Skew = skew
		for range 20 {
			if s.Ticks(1); s.Nodes[4].Status().Time.Sub(s.Time()).Abs() > time.Second && s.Nodes[4].Status().Clock != "disputed" {
				t.Fatalf("it trusts a time that is off by %v", skew)
			}
		}
		s.Start(6)
		s.Start(7)
		s.Ticks(30)
		offBy(t, s, 0)
	}
}
