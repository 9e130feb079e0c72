package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// A backlog is what a removed relay accepts before it hears of its removal, where the rating is 50 items a tick.
type backlog struct {
	ticks, perTick int
	declined       func(position int) bool // by the other relays' applications
	change         roster.Change
}

// uncoveredAfter returns the positions of the backlog's items that the builder lacks some ticks after the news.
func (b backlog) uncoveredAfter(t *testing.T, ticks int) (positions []int) {
	network := fixture.NewChain(3, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.AcceptsBehind = 100, true
	s, amended := changedUnawares(t, network, b.change)
	s.Declined = map[item.ID]bool{}
	var ids []item.ID
	for range b.ticks {
		for range b.perTick {
			it := lasting(s, item.MaxLifetime).Decode()
			it.Nonce = uint64(len(ids))
			body := fixture.Must(it.Encode())
			accept(t, s, 0, body)
			s.Declined[body.ID()], ids = b.declined(len(ids)), append(ids, body.ID())
		}
		s.Ticks(1)
	}
	for relay := range s.Genesis.Relays {
		s.Relay(relay).Follower().Adopt(chain.TrustIn(amended))
	}
	s.Ticks(ticks)
	for position, id := range ids {
		if _, covered := s.Builder().Coverage(id); !covered {
			positions = append(positions, position)
		}
	}
	return positions
}

func TestARemovedRelayHandsOnABacklogAsFastAsItTookIt(t *testing.T) {
	t.Parallel()
	b := backlog{ticks: 30, perTick: 40, declined: func(int) bool { return false }}
	if left := b.uncoveredAfter(t, b.ticks); left != nil {
		t.Errorf("the builder lacks %d items", len(left))
	}
}

func TestDeclinedItemsDoNotKeepTheRestOfABacklogOut(t *testing.T) {
	t.Parallel()
	b := backlog{ticks: 30, perTick: 10, declined: func(position int) bool { return position%3 == 0 }}
	if left := slices.DeleteFunc(b.uncoveredAfter(t, 2*b.ticks), b.declined); len(left) > 0 {
		t.Errorf("the builder lacks %d items that nobody declines", len(left))
	}
}

// TestAFormerKeyGetsNothingCarriedThatIsDeclined asks the opposite for a thief, whom no node can tell from this relay.
func TestWhatARemovedRelayAcceptedIsNotJudgedAgain(t *testing.T) {
	left := backlog{ticks: 1, perTick: 1, declined: func(int) bool { return true }}.uncoveredAfter(t, 24)
	knownbug.Expect(t, 648, left != nil, "the other relays decline an item that was logged")
}

func TestWhatARetiredRelayAcceptedIsNotJudgedAgain(t *testing.T) {
	t.Parallel()
	for _, next := range []genesis.Member{{}, fixture.Key(99).Relay("next:1")} {
		b := backlog{ticks: 10, perTick: 10, declined: func(int) bool { return true }, change: roster.Change{Member: next, OldKey: roster.Retired}}
		if left := b.uncoveredAfter(t, 6); left != nil {
			t.Errorf("the builder lacks %d items; the seat is vacant: %v", len(left), next.Vacant())
		}
	}
}
