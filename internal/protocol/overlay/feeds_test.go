package overlay

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

func TestABuilderHasTwoFeedsIfThereIsRoomAndMoreWhenInNeed(t *testing.T) {
	const relays = 10
	l := layout(relays, relays)
	if feeds := l.Peers(relays); len(feeds) != 2 {
		t.Errorf("the builder's feeds are %v, want two", feeds)
	}
	o := Start(l.g, l, relays)
	o.Needy(0)
	first, _ := o.Plan(0, nil)
	if len(first) != 2 {
		t.Fatalf("with no feed it dials %v, want two", first)
	}
	if more, _ := o.Plan(0, []Link{{Peer: first[0]}}); len(first)+len(more) != needyFeeds {
		t.Errorf("in need it dials %v and then %v, want %d in all", first, more, needyFeeds)
	}
}

func TestAFullRelayGivesABuilderInNeedTheWeakestClaimsPlace(t *testing.T) {
	const first, second, newcomer, now = 4, 5, 6, time.Minute
	l := layout(4, 3)
	for name, c := range map[string]struct {
		need  wire.Need
		links [2]Link
		loser int
	}{
		"one with a spare feed":      {wire.NeedFeed, [2]Link{{}, {Spare: true, Since: now}}, second},
		"the longest fed":            {wire.NeedNews, [2]Link{{Since: time.Second}, {}}, second},
		"not within its turn":        {wire.NeedFeed, [2]Link{{Since: now}, {Since: now}}, newcomer},
		"not one with the same need": {wire.NeedNews, [2]Link{{Need: wire.NeedNews}, {Need: wire.NeedNews}}, newcomer},
		"no last feed without need":  {wire.NeedNone, [2]Link{}, newcomer},
	} {
		c.links[0].Peer, c.links[1].Peer = first, second
		if loser, _ := Start(l.g, l, 0).Admit(now, newcomer, c.need, c.links[:]); loser != c.loser {
			t.Errorf("%s: builder %d went, want %d", name, loser, c.loser)
		}
	}
}
