package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

var outages = []stage.Outage{{Checks: true}, {Folds: true}, {Checks: true, Folds: true}}

func nobodyIsConvicted(t *testing.T, s *stage.Stage) {
	t.Helper()
	for i, n := range s.Nodes {
		for _, h := range stage.Effects[core.Hangup](n) {
			if h.Guilty {
				t.Fatalf("node %d convicted %d: %s", i, h.Peer, h.Reason)
			}
		}
	}
}

func TestAProverThatFailsAtARestartDeletesNothing(t *testing.T) {
	for _, ticks := range []int{0, 14} { // the item is in the log, or in the checkpoint
		s := newStage(3)
		accept(t, s, 0, s.Body(1))
		s.Ticks(ticks)
		restartAll(s, func() { s.Nodes[0].Outage = stage.Outage{Checks: true} })
		s.Ticks(14)
		if s.Relay(0).Status().Ready {
			t.Error("the relay is ready, though it could not check its disk")
		}
		s.Nodes[0].Outage = stage.Outage{}
		s.Ticks(8)
		if !s.Covered(s.Body(1)) {
			t.Errorf("the item was lost to a restart %d ticks on", ticks)
		}
	}
}

func TestABuilderThatCanCheckNoProofIsNotReadyThoughItHasNothingToFold(t *testing.T) {
	s := newStage(3)
	builder := s.Nodes[len(s.Nodes)-1]
	builder.Outage = stage.Outage{Checks: true, Folds: true}
	accept(t, s, 0, s.Body(1))
	if s.Ticks(6); s.Builder().Status().Ready {
		t.Error("it is ready, and lacks an item of six ticks ago")
	}
	for n := range 3 { // what it could not check goes with these links
		s.Kill(n)
		s.Start(n)
	}
	for range 20 {
		if s.Ticks(1); s.Builder().Status().Ready {
			t.Fatal("it is ready again, and its prover is not")
		}
	}
	builder.Outage = stage.Outage{}
	if s.Ticks(3); !s.Builder().Status().Ready || !s.Covered(s.Body(1)) {
		t.Errorf("its prover is back, and %s", s.Builder().Status().NotReady)
	}
}

// Each of two relays feeds two builders. With one relay down, its builders get items only from the others.
func TestABuilderWithNoFeedIsNotReadyWhileItCanCheckNoProof(t *testing.T) {
	for builder := 2; builder < 6; builder++ {
		s := stage.New(fixture.NewChain(2, 4, 0))
		s.Kill(1)
		s.Ticks(8)
		n := s.Nodes[builder]
		n.Outage = stage.Outage{Checks: true, Folds: true}
		accept(t, s, 0, s.Body(1))
		s.Ticks(8)
		for range 20 {
			if s.Ticks(1); n.Status().Ready {
				t.Fatalf("node %d is ready, and its prover is not", builder)
			}
		}
		n.Outage = stage.Outage{}
		if s.Ticks(3); !n.Status().Ready {
			t.Errorf("node %d's prover is back, and %s", builder, n.Status().NotReady)
		}
		nobodyIsConvicted(t, s)
	}
}

func TestABuilderWhoseProverIsBackIsNotReadyUntilItHasWhatItMissed(t *testing.T) {
	t.Parallel()
	for builder := 2; builder < 6; builder++ {
		s := stage.New(fixture.NewChain(2, 4, 0))
		s.Kill(1)
		s.Ticks(8)
		n := s.Nodes[builder]
		n.Outage = stage.Outage{Checks: true, Folds: true}
		const missed = 60
		for range missed {
			accept(t, s, 0, lasting(s, 100*time.Second))
			s.Ticks(1)
		}
		s.Ticks(6)
		n.Outage = stage.Outage{}
		s.Intercept = func(_ int, e core.Effect) core.Effect {
			if status := n.Status(); status.Ready && status.Items < missed {
				t.Fatalf("node %d is ready with %d of %d items", builder, status.Items, missed)
			}
			return e
		}
		if s.Ticks(40); !n.Status().Ready {
			t.Errorf("node %d's prover has been back for 20 s, and %s", builder, n.Status().NotReady)
		}
	}
}

// fedAfterCuts cuts a builder off with its relays, some times. It reports whether the builder has a relay 20 s after the last heal.
func fedAfterCuts(cuts int) bool {
	const relays, builder = 6, 6
	s := stage.New(fixture.NewChain(relays, 4, 0))
	load := func(ticks int) {
		for range ticks {
			for r := range relays {
				s.Submit(r, lasting(s, time.Minute+time.Duration(r)*time.Millisecond))
			}
			s.Ticks(1)
		}
	}
	load(20)
	cutOff := func(n int) bool { return 0 < n && n <= builder }
	for range cuts {
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if send, ok := e.(core.Send); ok && cutOff(from) != cutOff(send.Peer) {
				return nil
			} else if dial, ok := e.(core.Dial); ok && cutOff(from) != cutOff(dial.Peer) {
				s.Post(from, core.DialFailed{Peer: dial.Peer})
				return nil
			}
			return e
		}
		load(48)
		s.Intercept = nil
		load(40)
	}
	return slices.ContainsFunc(s.Nodes[builder].Status().Links, func(l core.LinkStatus) bool { return l.Peer < relays })
}

func TestABuilderThatWasCutOffWithItsRelaysGetsThemBack(t *testing.T) {
	t.Parallel()
	if !fedAfterCuts(1) {
		t.Error("20 s after the heal it has no relay, and gets every item from other builders")
	}
}

func restartAll(s *stage.Stage, meanwhile func()) {
	for n := range s.Nodes {
		s.Kill(n)
	}
	meanwhile()
	for n := range s.Nodes {
		s.Start(n)
	}
}

// The outage begins at each tick of a checkpoint's period, with items waiting to be bundled.
func TestEveryNodeResumesAfterItsProverFails(t *testing.T) {
	const burst = 20
	for _, outage := range outages {
		for _, node := range []int{0, 1, 3} { // the items' relay, its peer, and the builder
			for before := range 7 {
				t.Run(fmt.Sprintf("%+v at %d after %d", outage, node, before), func(t *testing.T) {
					s := newStage(3)
					accept(t, s, 0, s.Body(0))
					s.Ticks(before)
					s.Nodes[node].Outage.Folds = outage.Folds
					accepted := 1
					for ; accepted < burst; accepted++ {
						if a, _ := s.Submit(0, s.Body(accepted)); a.Refusal != nil {
							break
						}
					}
					s.Nodes[node].Outage = outage
					s.Ticks(24)
					s.Nodes[node].Outage = stage.Outage{}
					s.Ticks(6)
					nobodyIsConvicted(t, s)
					for i := range accepted {
						if !s.Covered(s.Body(i)) {
							t.Fatalf("item %d is not covered", i)
						}
					}
					if status := s.Nodes[node].Status(); !status.Ready {
						t.Errorf("not ready: %s", status.NotReady)
					}
				})
			}
		}
	}
}

func TestAFailingProverGivesClientsARefusalToRetry(t *testing.T) {
	for _, outage := range outages {
		s := newStage(3)
		accept(t, s, 0, s.Body(0))
		s.Nodes[0].Outage = outage
		for range 4 {
			s.Ticks(1)
			if a, _ := s.Submit(0, s.Body(1)); a.Refusal == nil || a.Refusal.RetryAfter == 0 {
				t.Fatalf("%+v: the answer is %v", outage, a.Refusal)
			}
		}
		s.Nodes[0].Outage = stage.Outage{}
		s.Ticks(2)
		accept(t, s, 0, s.Body(1))
	}
}

func TestAFailingProverRefusesSealsAndProposals(t *testing.T) {
	s := newStage(3)
	accept(t, s, 0, s.Body(0))
	s.Ticks(3)
	builder := s.Nodes[3]
	builder.Outage.Folds, builder.Effects = true, nil
	s.Post(3, core.Seal{Request: 1})
	s.Post(3, core.Propose{Request: 2})
	s.Ticks(1)
	sealed, proposed := stage.Effects[core.Sealed](builder), stage.Effects[core.Proposed](builder)
	if len(sealed) != 1 || len(proposed) != 1 {
		t.Fatalf("the answers are %+v and %+v", sealed, proposed)
	}
	for _, refusal := range []*core.Refusal{sealed[0].Refusal, proposed[0].Refusal} {
		if refusal == nil || refusal.RetryAfter == 0 {
			t.Errorf("the answer is %v", refusal)
		}
	}
}
