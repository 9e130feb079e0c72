package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const defaultLife = 110 * time.Second

// offer sends a relay a new item, a moment after any other.
func (s *saga) offer(relay int, life time.Duration) *core.Refusal {
	s.t.Helper()
	s.Pass(time.Millisecond)
	a, answered := s.Submit(relay, lasting(s.Stage, life))
	if !answered {
		s.t.Fatal("no answer")
	}
	return a.Refusal
}

func (s *saga) wantTaken(relay int, life time.Duration, when string) {
	s.t.Helper()
	if refusal := s.offer(relay, life); refusal != nil {
		s.t.Fatalf("%s, relay %d says %v", when, relay, refusal)
	}
}

func (s *saga) wantBehind(relay int, when string) {
	s.t.Helper()
	if r := s.offer(relay, defaultLife); r == nil || r.Code != core.CodePoolFull || r.RetryAfter == 0 || !strings.Contains(r.Detail, "behind a backlog") {
		s.t.Fatalf("%s, relay %d says %v", when, relay, r)
	}
}

// blocksOf lets a second pass for each of some blocks, which take a relay's oldest segments only until they have so many items.
func (s *saga) blocksOf(n, relay, items int) {
	for range n {
		s.Nodes[sagaBuilder].Effects = nil
		s.Post(sagaBuilder, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return s.ledger.Had(name, least, s.Genesis.Tick()) }})
		s.Ticks(1)
		a, left := stage.Effects[core.Proposed](s.Nodes[sagaBuilder])[0].Aggregate, items
		var taken []*set.Segment
		for segment := range a.Set.Segments() {
			if segment.Name().Origin == s.Genesis.Seat(relay).Origin {
				if left <= 0 {
					continue
				}
				left -= segment.Len()
			}
			taken = append(taken, segment)
		}
		a.Set = fixture.Must(set.Of(taken...))
		s.finalize(a)
		s.Ticks(1)
		s.noteSaved()
	}
}

func TestARelayIsBehindAfterAHaltOf30SecondsAndTwoIntervals(t *testing.T) {
	s := newSaga(t)
	first := lasting(s.Stage, defaultLife)
	accept(t, s.Stage, 0, first)
	s.Pass(31 * time.Second)
	s.wantTaken(0, 5*time.Second, "after 31 s")
	s.Pass(3 * time.Second)
	s.wantBehind(0, "after 34 s")
	s.wantBehind(1, "with no item of its own")
	accept(t, s.Stage, 0, first)
	s.blocks(3)
	s.wantTaken(0, 5*time.Second, "once the chain goes on")
	s.wantTaken(1, 5*time.Second, "once the chain goes on")
}

func TestARelayIsBehindWhileBlocksLeaveItsItemPending(t *testing.T) {
	s := newSaga(t)
	s.wantTaken(0, defaultLife, "at first")
	s.blocksOf(34, 0, 0)
	s.wantBehind(0, "after 34 s")
	s.wantTaken(1, defaultLife, "with nothing pending")
	s.blocks(2)
	s.wantTaken(0, 5*time.Second, "once a block has the item")
}

// After a long outage, builders wait for a live item before they date a block: see bugs 13 and 212.
func TestRefusingNeverKeepsTheChainFromRestarting(t *testing.T) {
	s := newSaga(t)
	s.wantTaken(0, time.Minute, "at first")
	s.Kill(sagaBuilder)
	s.Pass(40 * time.Second)
	s.wantBehind(0, "in the halt")
	s.Pass(2 * time.Minute)
	s.Start(sagaBuilder)
	s.Ticks(20)
	body := lasting(s.Stage, defaultLife)
	accept(t, s.Stage, 0, body)
	if s.blocks(4); s.included[body.ID()] == 0 {
		t.Fatal("the item was not included")
	}
}

func TestNeitherAnIdleNetworkNorAFreshStartIsBehind(t *testing.T) {
	s := newSaga(t)
	s.blocks(40)
	s.wantTaken(0, defaultLife, "after empty blocks")
	s.Pass(40 * time.Second)
	restart(s.Stage, 1)
	s.Ticks(20)
	s.wantBehind(0, "in a halt")
	s.wantTaken(1, defaultLife, "after its start")
}

// outrun offers relay 0 so many items for each of some blocks, which take about four. It counts those that it accepted, and those that no block ever took.
func (s *saga) outrun(blocks, perBlock int, life time.Duration) (accepted, expired int) {
	var ids []item.ID
	offer := func() {
		for range perBlock / 2 {
			s.Pass(time.Millisecond)
			body := lasting(s.Stage, life)
			if a, _ := s.Submit(0, body); a.Refusal == nil {
				ids = append(ids, body.ID())
			}
		}
	}
	for range blocks {
		offer()
		s.Ticks(1)
		offer()
		s.blocksOf(1, 0, 4)
	}
	s.blocksOf(int(life/time.Second), 0, 4)
	for _, id := range ids {
		if s.included[id] == 0 {
			expired++
		}
	}
	return len(ids), expired
}

// Bug 2121.
func TestARelayTakesOnlyWhatSlowBlocksCanInclude(t *testing.T) {
	const blocks = 60
	if accepted, expired := newSaga(t).outrun(blocks, 8, 20*time.Second); expired > 0 || accepted < 4*blocks {
		t.Errorf("blocks had room for %d items; %d were accepted, and %d expired", 4*blocks, accepted, expired)
	}
}

func TestNoShortLifeIsAcceptedBeforeTheWaitShows(t *testing.T) {
	accepted, expired := newSaga(t).outrun(20, 8, 4*time.Second)
	knownbug.Expect(t, 2233, expired > 0, "%d of %d accepted items expired amid honest blocks", expired, accepted)
}

func TestARestartedRelayIsStillBehindWhileBlocksLeaveItsItemPending(t *testing.T) {
	s := newSaga(t)
	s.wantTaken(0, defaultLife, "at first")
	s.blocksOf(34, 0, 0)
	s.wantBehind(0, "before its restart")
	restart(s.Stage, 0)
	s.Ticks(20)
	s.blocksOf(3, 0, 0)
	refusal := s.offer(0, defaultLife)
	knownbug.Expect(t, 2322, refusal == nil, "it accepts an item behind one that over 30 blocks have left out")
	if refusal != nil && refusal.Code != core.CodePoolFull {
		t.Errorf("it says %v", refusal)
	}
}

func TestOnlyTwoLateBlocksInARowRefuseALifeThatTheirGapWouldOutlast(t *testing.T) {
	s := newSaga(t)
	for _, refuses := range []bool{false, true} {
		s.Pass(12 * time.Second)
		s.blocks(1)
		s.wantTaken(0, 30*time.Second, "with blocks 13 s apart")
		s.Ticks(2)
		if refusal := s.offer(0, 10*time.Second); (refusal != nil) != refuses {
			t.Fatalf("want a refusal: %v; got %v", refuses, refusal)
		}
	}
	s.blocks(2)
	s.wantTaken(0, 5*time.Second, "after a block in time")
}

func TestABacklogThatDrainsInTimeRefusesNothing(t *testing.T) {
	s := newSaga(t)
	for range 40 {
		s.wantTaken(0, time.Minute, "in the halt")
		s.Ticks(1)
	}
	for range 12 {
		s.wantTaken(0, 15*time.Second, "as the backlog drains")
		s.blocksOf(1, 0, 5)
	}
}
