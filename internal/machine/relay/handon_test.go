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
	"github.com/tidewater-chain/tidewater/item"
)

func TestAFastClockHandsNothingOn(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	s.Kill(2)
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	s.Ticks(14)
	for relay := range 2 {
		s.Kill(relay)
		s.Nodes[relay].Skew = 70 * time.Second
	}
	s.Start(0)
	s.Start(1)
	s.Relay(0).Drain()
	for range 80 {
		if s.Ticks(1); s.Relay(0).HandedOn() {
			t.Fatal("no builder has its item, which is alive")
		}
	}
}

// handsOnOnlyAfter fails unless relay 0 says so once an item has expired, and no sooner.
func handsOnOnlyAfter(t *testing.T, s *stage.Stage, body item.Body) {
	t.Helper()
	s.Relay(0).Drain()
	for limit := s.Time().Add(2 * item.MaxLifetime); !s.Relay(0).HandedOn(); s.Ticks(1) {
		if s.Time() > limit {
			t.Fatal("it never hands on")
		}
	}
	if s.Time() < body.Expiry() {
		t.Errorf("it has handed on, and an item that nobody else has lives for %v more", body.Expiry().Sub(s.Time()))
	}
}

func TestARelayWhoseTermIsOverHasNotHandedOnWhatNoHeirHas(t *testing.T) {
	s, body := removedAndHeard(t, false)
	handsOnOnlyAfter(t, s, body)
}

func TestARelayHasNotHandedOnWhatItCouldNotRead(t *testing.T) {
	s := newSaga(t)
	s.Kill(0)
	unread := lasting(s.Stage, item.MaxLifetime)
	s.Nodes[0].Disk.Damage = 1
	s.Start(0)
	handsOnOnlyAfter(t, s.Stage, unread)
}

// It hears of no more batches, so no story ends, and no builder bears out its clock.
func TestARelayWhoseTermIsOverHandsOnThoughItsStoriesStayOpen(t *testing.T) {
	var body item.Body
	s, amended := unawaresIn(t, fixture.NewChain(3, 1, time.Second), genesis.Member{}, func(s *stage.Stage) {
		body = lasting(s, time.Minute)
		accept(t, s, 0, body)
		s.Ticks(14)
	})
	for _, n := range s.Nodes {
		n.Roster = amended
	}
	restartAll(s, func() {})
	handsOnOnlyAfter(t, s, body)
}

func TestAFastClockHandsNothingOnAtARelayWhoseTermIsOver(t *testing.T) {
	s, body := removedAndHeard(t, false)
	for node := range s.Nodes {
		s.Kill(node)
	}
	s.Nodes[0].Skew = item.MaxLifetime
	s.Start(0)
	handsOnOnlyAfter(t, s, body)
}

func TestARelayWhoseTermIsOverHasNotHandedOnWhatIsOnlyReplicated(t *testing.T) {
	var body item.Body
	s, amended := unawaresIn(t, fixture.NewChain(3, 1, time.Second), genesis.Member{}, func(s *stage.Stage) {
		body = lasting(s, time.Minute)
		accept(t, s, 0, body)
		s.Ticks(14)
	})
	s.Relay(0).Follower().Adopt(chain.TrustIn(amended))
	handsOnOnlyAfter(t, s, body)
}

func TestARelayOnAnEmptyFolderHasNotHandedOnWhatItsOwnHas(t *testing.T) {
	s := newSaga(t)
	s.Kill(sagaBuilder)
	s.Kill(2)
	elsewhere := lasting(s.Stage, time.Minute)
	accept(t, s.Stage, 0, elsewhere)
	s.Kill(0)
	s.Kill(1)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	handsOnOnlyAfter(t, s.Stage, elsewhere)
}

func TestARelayOnAnOldCopyHasNotHandedOnWhatItsOwnFolderHas(t *testing.T) {
	s := newSaga(t)
	accept(t, s.Stage, 0, s.Body(1))
	s.Ticks(12)
	s.blocks(3)
	old := s.Nodes[0].Disk
	old.Items = slices.Clone(old.Items)
	s.Kill(sagaBuilder)
	s.Kill(2)
	elsewhere := lasting(s.Stage, item.MaxLifetime)
	accept(t, s.Stage, 0, elsewhere)
	s.Kill(0)
	s.Kill(1)
	s.Nodes[0].Disk = old
	for node := range s.Nodes {
		s.Start(node)
	}
	s.Ticks(12)
	s.blocks(3)
	handsOnOnlyAfter(t, s.Stage, elsewhere)
}

func TestARelayHasNotHandedOnWhatAnEarlierStartCouldNotRead(t *testing.T) {
	s := newSaga(t)
	s.Kill(0)
	unread := lasting(s.Stage, item.MaxLifetime)
	s.Nodes[0].Disk.Used = 1 << 40
	s.Start(0)
	handsOnOnlyAfter(t, s.Stage, unread)
}
