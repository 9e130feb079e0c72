package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// seeker is one of 4,000 relays, and has none of the 40 builders.
type seeker struct {
	*node
	flying map[genesis.Node]time.Duration // its dials to builders, and when each was made
	most   int                            // of those at once
	links  int
}

func newSeeker() *seeker {
	g := &genesis.Genesis{Seed: 1, Shards: 16, Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40)}
	s := &seeker{node: &node{g: g}, flying: map[genesis.Node]time.Duration{}}
	s.Table = peers.NewTable(g, overlay.NewLayout(g), self, func(e core.Effect) {
		if d, ok := e.(core.Dial); ok && !g.IsRelay(d.Peer) {
			s.flying[d.Peer] = s.now
			s.most = max(s.most, len(s.flying))
		}
	}, func(*peers.Peer) {})
	return s
}

// seek ends each dial after some time. A builder that answers says so much in its beats.
func (s *seeker) seek(d, takes time.Duration, answer func(genesis.Node) *wire.Beat) {
	for end := s.now + d; s.now < end; s.pass(set.DefaultTick / 4) {
		for builder := len(s.g.Relays); builder < s.g.Nodes(); builder++ {
			if at, ok := s.flying[builder]; !ok || s.now-at < takes {
				continue
			}
			delete(s.flying, builder)
			if beat := answer(builder); beat == nil {
				s.DialFailed(builder)
			} else if s.links++; s.Connected(builder, false) != nil {
				s.beat(s.Find(builder), beat)
			}
		}
	}
}

func nobody(genesis.Node) *wire.Beat { return nil }

func TestARelayThatIsCutOffHasFewDialsToGetThroughAtTheHeal(t *testing.T) {
	s := newSeeker()
	if s.seek(30*time.Second, 1400*time.Millisecond, nobody); s.most > 5 {
		t.Errorf("%d dials were in flight as it first tried the builders", s.most)
	}
	s.most = 0
	if s.seek(30*time.Second, 1400*time.Millisecond, nobody); s.most > 3 {
		t.Errorf("%d dials were in flight when it had tried them all", s.most)
	}
}

func TestBuildersThatAreSlowToShakeHandsAreNotDialledTheMore(t *testing.T) {
	s := newSeeker()
	if s.seek(8*time.Second, 8*time.Second, nobody); s.most > 5 {
		t.Errorf("%d dials were in flight", s.most)
	}
}

func TestARelayThatNoBuilderServesMakesFewLinks(t *testing.T) {
	const seconds, nearest = 20, 2 * 2 // its first two may each be dialled every tick
	s := newSeeker()
	if s.seek(seconds*time.Second, set.DefaultTick/4, func(genesis.Node) *wire.Beat { return new(wire.Beat) }); s.links > 4+seconds*(1+nearest) {
		t.Errorf("%d links in %d s", s.links, seconds)
	}
}

func TestARelayThatBuildersHangUpOnMakesOneFarLinkASecond(t *testing.T) {
	const seconds = 20
	s, links := newSeeker(), make([]int, 40)
	for s.now < seconds*time.Second {
		s.seek(set.DefaultTick/2, set.DefaultTick/4, func(builder genesis.Node) *wire.Beat {
			links[builder-len(s.g.Relays)]++
			return &wire.Beat{Subscribed: true}
		})
		for _, p := range slices.Clone(s.Linked()) {
			s.Disconnected(core.Disconnected{Peer: p.Node})
		}
	}
	slices.Sort(links)
	far := s.links - links[38] - links[39] // all but the nearest two
	if far == 0 || far > 4+seconds {
		t.Errorf("%d links with far builders in %d s", far, seconds)
	}
}

func TestARelayFindsWhicheverBuilderComesBack(t *testing.T) {
	for back := 4000; back < 4040; back++ {
		s := newSeeker()
		s.seek(30*time.Second, 1400*time.Millisecond, nobody)
		s.seek(40*2*time.Second, 1400*time.Millisecond, func(builder genesis.Node) *wire.Beat {
			if builder == back {
				return &wire.Beat{Subscribed: true}
			}
			return nil
		})
		if s.Find(back) == nil {
			t.Errorf("it has no link with %d", back)
		}
	}
}

func TestTwoBuildersThatDeclineARelayDoNotKeepItFromTheOthers(t *testing.T) {
	s := newSeeker()
	var declining []genesis.Node // the first two that it reaches
	answer := func(builder genesis.Node) *wire.Beat {
		if len(declining) < overlay.MaxBuilderLinks && !slices.Contains(declining, builder) {
			declining = append(declining, builder)
		}
		return &wire.Beat{Wanted: true, Subscribed: !slices.Contains(declining, builder)}
	}
	served := false
	for s.now < 30*time.Second {
		s.Try(patience) // as it does when the mesh brings it no vouchers
		s.seek(set.DefaultTick/4, set.DefaultTick/4, answer)
		for _, p := range s.Linked() {
			s.beat(p, answer(p.Node))
			served = served || p.Serves()
		}
	}
	if !served {
		t.Errorf("no builder took its proofs, though it made %d links", s.links)
	}
}

func TestABuilderThatNobodyDialledDoesNotPushOutOneThatDeclines(t *testing.T) {
	n := newNode()
	for builder := relays; builder < n.g.Nodes(); builder++ {
		if p := n.Find(builder); p != nil {
			n.beat(p, &wire.Beat{Wanted: true})
		}
	}
	for builder := relays; builder < n.g.Nodes(); builder++ {
		if n.Find(builder) == nil && n.Connected(builder, false) != nil {
			t.Errorf("%d took a place", builder)
		}
	}
}

// The other builders are alive, and so are homes. But they may decline all their feeds, which then fill this one's places.
func TestARelayWhoseHomeDeclinesItFindsAPlaceElsewhere(t *testing.T) {
	g, _ := crowded()
	builder, layout := len(g.Relays), overlay.NewLayout(g)
	n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
	for other := builder + 1; other < g.Nodes(); other++ {
		n.connect(other)
	}
	for origin := range g.ShardSize(0) {
		n.connect(g.RelayAt(genesis.Seat{Origin: origin}))
	}
	for origin := range g.ShardSize(0) {
		relay := g.RelayAt(genesis.Seat{Origin: origin})
		if layout.Lanes(relay)[genesis.Rings].Candidate(0) == builder || n.Find(relay) != nil {
			continue
		}
		for n.now < 30*time.Second && n.Connected(relay, true) == nil {
			n.pass(set.DefaultTick)
		}
		if n.Find(relay) == nil {
			t.Errorf("%d was turned away for %v, though the builder lacked its segments", relay, n.now)
		}
		return
	}
	t.Fatal("every relay had a place, so this shows nothing")
}

// A builder has one or two places to spare in a shard. A tenth of its relays say that they are in need, and each comes as the last one's time ends.
func TestLiarsCannotKeepASparePlaceFromARelayInNeed(t *testing.T) {
	g := newSeeker().g
	builder, layout := len(g.Relays), overlay.NewLayout(g)
	n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
	for other := builder + 1; other < g.Nodes(); other++ {
		n.connect(other)
	}
	for origin := range g.ShardSize(0) {
		n.connect(g.RelayAt(genesis.Seat{Origin: origin}))
	}
	var strangers []genesis.Node
	for origin := range g.ShardSize(0) {
		if relay := g.RelayAt(genesis.Seat{Origin: origin}); n.Find(relay) == nil {
			strangers = append(strangers, relay)
		}
	}
	honest, liars := strangers[0], strangers[1:][:g.ShardSize(0)/10]
	for ; n.now < 40*time.Second; n.pass(set.DefaultTick) {
		if n.Connected(liars[0], true) != nil {
			n.beat(n.Find(liars[0]), &wire.Beat{Wanted: true})
			liars = liars[1:]
		}
		if n.pass(time.Millisecond); n.Connected(honest, true) != nil {
			break
		}
	}
	knownbug.Expect(t, 118, n.Find(honest) == nil, "it was turned away for %v", n.now)
}
