package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

func layout(relays, builders int) *Layout {
	return NewLayout(&genesis.Genesis{Seed: 1, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders)})
}

func TestLinksAreMutualAndBounded(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 4}, {6, 1}, {64, 4}, {50, 40}, {4000, 40}} {
		l := layout(size[0], size[1])
		for n := range l.g.Nodes() {
			var relays, builders int
			for _, p := range l.Peers(n) {
				if !slices.Contains(l.Peers(p), n) {
					t.Fatalf("%v: %d links to %d, and not the other way", size, n, p)
				}
				if l.g.IsRelay(p) {
					relays++
				} else {
					builders++
				}
			}
			if l.g.IsRelay(n) && (relays > 8 || builders > MaxBuilderLinks) || !l.g.IsRelay(n) && (relays == 0 || relays > maxFeeds) {
				t.Fatalf("%v: node %d has %d relay and %d builder links", size, n, relays, builders)
			}
		}
	}
}

func TestARelayHasEightPeersOfTheOtherPhase(t *testing.T) {
	for _, relays := range []int{64, 4000} {
		l, links := layout(relays, 1), 0
		for n := range relays {
			for _, p := range l.Peers(n) {
				if l.g.IsRelay(p) && (Phase(l.g, p)-Phase(l.g, n)).Abs() == 250*time.Millisecond {
					links++
				}
			}
		}
		if mean := float64(links) / float64(relays); mean < 7.95 {
			t.Errorf("among %d relays, each has %.2f", relays, mean)
		}
	}
}

func TestAFullRelayMakesRoomForANearerPeerAndNotAFartherOne(t *testing.T) {
	l := layout(200, 1)
	byDistance := make([]genesis.Node, 199)
	for i := range byDistance {
		byDistance[i] = i + 1
	}
	slices.SortFunc(byDistance, func(a, b genesis.Node) int { return l.Distance(a, 0) - l.Distance(b, 0) })
	var links []Link
	for _, p := range byDistance[50 : 50+MaxRelayLinks] {
		links = append(links, Link{Peer: p, Wanted: true})
	}
	o := Start(l.g, l, 0)
	if loser, full := o.Admit(0, byDistance[0], wire.NeedNone, links); !full || loser == byDistance[0] {
		t.Error("a neighbour was turned away")
	}
	if loser, _ := o.Admit(0, byDistance[198], wire.NeedNone, links); loser != byDistance[198] {
		t.Error("a stranger pushed out a healthy link")
	}
	links[0].Health = Silent
	if loser, _ := o.Admit(0, byDistance[198], wire.NeedNone, links); loser != links[0].Peer {
		t.Error("a silent link was kept over a new one")
	}
}

func TestAUselessLinkIsKeptUntilThereIsABetterOne(t *testing.T) {
	l := layout(200, 1)
	o := Start(l.g, l, 0)
	first, _ := o.Plan(0, nil)
	var links []Link
	for _, p := range first {
		o.Admit(0, p, wire.NeedNone, links)
		links = append(links, Link{Peer: p, Wanted: true})
	}
	links[0].Health = Useless
	dial, hangUp := o.Plan(time.Second, links)
	if len(dial) != 1 || len(hangUp) != 0 {
		t.Fatalf("dial %v and hang up %v; want one substitute", dial, hangUp)
	}
	o.Admit(time.Second, dial[0], wire.NeedNone, links)
	if _, hangUp = o.Plan(2*time.Second, append(links, Link{Peer: dial[0]})); !slices.Equal(hangUp, first[:1]) {
		t.Errorf("hang up %v, want %v", hangUp, first[:1])
	}
}

// A relay that is turned away everywhere once dialled so fast, and pushed out so
// many other links, that their relays did the same.
func TestARelayWithPeersEnoughDialsCalmly(t *testing.T) {
	dialsInAMinute := func(healthy int) (dials int) {
		l := layout(40, 1)
		o := Start(l.g, l, 0)
		var links []Link
		for _, p := range l.Peers(0)[:healthy] {
			links = append(links, Link{Peer: p, Wanted: true})
		}
		for now := time.Duration(0); now < time.Minute; now += 125 * time.Millisecond {
			dial, _ := o.Plan(now, links)
			for _, peer := range dial {
				o.Admit(now, peer, wire.NeedNone, links)
				o.Lost(peer)
			}
			dials += len(dial)
		}
		return dials
	}
	if calm, needy := dialsInAMinute(calmLinks), dialsInAMinute(0); 5*calm > needy {
		t.Errorf("%d dials with peers enough, and %d with none", calm, needy)
	}
}

func TestNearlyEveryRelayIsWithinTwoHopsOfEachBuildersFeeds(t *testing.T) {
	l := layout(4000, 40)
	near, least := l.withinTwoHops(), 4000
	for b := 4000; b < 4040; b++ {
		covered := make(map[uint16]bool)
		for _, feed := range l.Peers(b) {
			for _, r := range near[feed] {
				covered[r] = true
			}
		}
		least = min(least, len(covered))
		t.Log(len(covered))
	}
	if least < 3720 { // at random, about 3,350
		t.Errorf("one builder's feeds are within two hops of only %d relays", least)
	}
}
