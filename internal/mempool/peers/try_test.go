package peers_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const patience set.Ticks = 3

func serving(genesis.Node) *wire.Beat { return &wire.Beat{Subscribed: true} }

// settled returns a relay at full size, and its one builder.
func settled() (*seeker, *peers.Peer) {
	s := newSeeker()
	s.seek(time.Second, 0, serving)
	s.links = 0
	return s, s.Linked()[0]
}

// late has the relay's vouchers be overdue for some time.
func (s *seeker) late(d time.Duration, answer func(genesis.Node) *wire.Beat) {
	for end := s.now + d; s.now < end; {
		s.Try(patience)
		s.seek(set.DefaultTick/4, 0, answer)
	}
}

func TestLatenessCostsFewLinksAndNeverTheFirstBuilder(t *testing.T) {
	s, home := settled()
	since := home.Since
	if s.late(time.Minute, serving); s.links == 0 || s.links > 4+60/4 {
		t.Errorf("%d new links in a minute", s.links)
	}
	if s.seek(5*time.Second, 0, serving); len(s.Linked()) != 1 || home.Link == nil || home.Since != since {
		t.Errorf("5 s later it has %d builders; its first link is %+v", len(s.Linked()), home.Link)
	}
}

// Its home may be hostile, and so may any third. The others have no place for it, and the lane's wait has grown to 16 s.
func TestARelayWhoseSegmentsAreNotVouchedForTriesEveryBuilderInTurn(t *testing.T) {
	s, _ := settled()
	tried := map[genesis.Node]bool{}
	for end := s.now + 39*4*time.Second; s.now < end; s.pass(set.DefaultTick / 4) {
		s.Try(patience)
		for builder := range s.flying {
			delete(s.flying, builder)
			tried[builder] = true
			s.Connected(builder, false)
			s.Disconnected(core.Disconnected{Peer: builder})
		}
	}
	if len(tried) != 39 {
		t.Errorf("it tried %d of the 39 other builders", len(tried))
	}
}

func TestASecondBuilderIsKeptWhileItSaysThatTheSegmentsNeedIt(t *testing.T) {
	s, home := settled()
	needing := func(genesis.Node) *wire.Beat { return &wire.Beat{Subscribed: true, Wanted: true} }
	s.late(set.DefaultTick, needing)
	s.seek(time.Minute, 0, needing)
	i := slices.IndexFunc(s.Linked(), func(p *peers.Peer) bool { return p != home })
	if i < 0 || s.links != 1 {
		t.Fatalf("it made %d links, and has %d", s.links, len(s.Linked()))
	}
	second := s.Linked()[i]
	s.beat(second, serving(second.Node))
	if s.seek(set.DefaultTick, 0, serving); second.Link != nil {
		t.Error("it keeps a link that neither end needs")
	}
	if s.late(set.DefaultTick, needing); second.Link == nil {
		t.Error("when it was late again, it did not begin with the builder that had served it")
	}
}

func TestABuilderThatDeclinesSendsItsRelayToNoOther(t *testing.T) {
	s, home := settled()
	s.beat(home, &wire.Beat{})
	if s.seek(time.Minute, 0, serving); s.links > 0 {
		t.Errorf("it made %d links, though no segment was late", s.links)
	}
}

func TestAShortBuilderDeclinesStrangersThatHaveAnotherWay(t *testing.T) {
	g := newSeeker().g
	builder, layout := len(g.Relays), overlay.NewLayout(g)
	n := &node{g: g, Table: peers.NewTable(g, layout, builder, func(core.Effect) {}, func(*peers.Peer) {})}
	for other := builder + 1; other < g.Nodes(); other++ {
		n.connect(other)
	}
	own, needy, idle := overlay.Peers(g, builder)[0], genesis.Node(-1), genesis.Node(-1)
	for relay := 0; needy < 0; relay++ {
		if rank, _ := layout.Rank(builder, relay); rank.Detour > 0 {
			needy, idle = idle, relay
		}
	}
	for _, relay := range []genesis.Node{own, needy, idle} {
		n.beat(n.Connected(relay, relay == needy), &wire.Beat{Wanted: true})
	}
	if n.pass(0); len(n.inputs()) != 3 {
		t.Fatalf("with time to spare it takes the proofs of %v", n.inputs())
	}
	n.Short = true
	if n.pass(0); !n.Find(own).Subscribed || !n.Find(needy).Subscribed || n.Find(idle).Subscribed {
		t.Errorf("of its own %d, the needy %d and the idle %d, it takes %v", own, needy, idle, n.inputs())
	}
}

// Its first builder is dead, and liars have the places at the next.
func TestALateRelayWithNoBuilderDialsItsHomeAsOftenAsItIsBelieved(t *testing.T) {
	s := newSeeker()
	lane := overlay.NewLayout(s.g).Lanes(self)[genesis.Rings]
	dead, home := lane.Candidate(0), lane.Candidate(1)
	dialsIn := func(ticks int, late bool) (dials int) {
		for range 4 * ticks {
			if s.pass(set.DefaultTick / 4); late {
				s.Try(patience)
			}
			for _, builder := range slices.Sorted(maps.Keys(s.flying)) {
				if delete(s.flying, builder); builder == dead {
					s.DialFailed(builder)
					continue
				}
				if builder == home {
					dials++
				}
				s.Connected(builder, false)
				s.Disconnected(core.Disconnected{Peer: builder})
			}
		}
		return dials
	}
	dialsIn(100, false)
	if late, served := dialsIn(40, true), dialsIn(40, false); late < 10 || late > 12 || served > 2 {
		t.Errorf("in 40 ticks it dialled %d times while it was late, and %d while the mesh served it", late, served)
	}
}
