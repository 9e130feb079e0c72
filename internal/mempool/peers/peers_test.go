package peers_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

const self, relays, builders = 0, 128, 4

// node is relay 0's table, in one of two shards, with a fan-in of four.
type node struct {
	*peers.Table
	g       *genesis.Genesis
	now     time.Duration
	hangups []core.Hangup
	dials   []genesis.Node
}

func newNode() *node {
	n := &node{g: &genesis.Genesis{
		Seed: 1, Shards: 2, FanIn: genesis.Rings, Relays: make([]genesis.Member, relays), Builders: make([]genesis.Member, builders),
	}}
	n.Table = peers.NewTable(n.g, overlay.NewLayout(n.g), self, func(e core.Effect) {
		switch e := e.(type) {
		case core.Hangup:
			n.hangups = append(n.hangups, e)
		case core.Dial:
			n.dials = append(n.dials, e.Peer)
		}
	}, func(*peers.Peer) {})
	for _, peer := range overlay.Peers(n.g, self) {
		n.connect(peer)
	}
	n.pass(0)
	return n
}

// connect replaces any link with a peer, which then sends a beat.
func (n *node) connect(peer genesis.Node) {
	n.Disconnected(core.Disconnected{Peer: peer})
	if p := n.Connected(peer, false); p != nil {
		n.beat(p, &wire.Beat{Wanted: true, Subscribed: !p.IsRelay()})
	}
}

func (n *node) beat(p *peers.Peer, b *wire.Beat) {
	_ = p.Hear(b) // no test sends too many
	p.HearBeat(b, fixture.Now.Add(n.now))
}

// pass lets up to a tick go by, in which every peer but the quiet ones repeats its beat.
func (n *node) pass(d time.Duration, quiet ...genesis.Node) {
	ticked := (n.now+d)/set.DefaultTick > n.now/set.DefaultTick
	n.now += d
	n.Advance(n.now, 0)
	for _, p := range n.Linked() {
		if !slices.Contains(quiet, p.Node) {
			n.beat(p, p.Beat)
		}
	}
	if ticked {
		n.Tick()
	}
	n.Plan()
	n.Subscribe(4)
}

func (n *node) inputs() (inputs []genesis.Node) {
	for _, p := range n.Linked() {
		if p.Subscribed {
			inputs = append(inputs, p.Node)
		}
	}
	return inputs
}

// Anybody in the roster connects as often as it likes, and says what it likes. The peers that
// the layout chose never fall silent or decline, but they too may connect again, lag, or be judged slow.
func TestWhatAPeerMayDoDependsOnlyOnWhoItIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newNode()
		chosen, banned, offers := overlay.Peers(n.g, self), map[genesis.Node]bool{}, map[genesis.Node]int{}
		sent, sentIn := map[genesis.Node]int{}, time.Duration(0) // set encoding, in one tick
		linked := func(t *rapid.T) *peers.Peer {
			if len(n.Linked()) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(n.Linked()).Draw(t, "peer")
		}
		t.Repeat(map[string]func(*rapid.T){
			"strangers connect": func(t *rapid.T) {
				for _, peer := range rapid.SliceOf(rapid.IntRange(1, n.g.Nodes()-1)).Draw(t, "peers") {
					n.connect(peer)
				}
			},
			"connect again": func(t *rapid.T) { n.connect(linked(t).Node) },
			"say": func(t *rapid.T) {
				p := linked(t)
				needed := slices.Contains(chosen, p.Node)
				n.beat(p, &wire.Beat{Wanted: needed || rapid.Bool().Draw(t, "wanted"), Subscribed: needed && !p.IsRelay()})
			},
			"be slow": func(t *rapid.T) { linked(t).Judge(rapid.Bool().Draw(t, "behind"), true) },
			"offer": func(t *rapid.T) {
				for p := n.Linked()[0]; p.Hear(new(wire.Offer)) == nil; {
					if offers[p.Node]++; offers[p.Node] > 4*wire.MaxUnheardOffers+2*int(1+n.now/set.DefaultTick) {
						t.Fatalf("%d offers were taken from %d in %v", offers[p.Node], p.Node, n.now)
					}
				}
			},
			"be sent": func(t *rapid.T) {
				p, pull := linked(t), &wire.Pull{Rows: make([]wire.RowPull, 50)}
				p.Send(pull)
				sent[p.Node] += wire.Size(pull)
			},
			"offend": func(t *rapid.T) {
				if p := linked(t); !slices.Contains(chosen, p.Node) {
					banned[p.Node] = true
					n.Convict(p.Node, errors.New("an offence"))
				}
			},
			"wait": func(t *rapid.T) {
				n.pass(time.Duration(rapid.Int64Range(0, int64(set.DefaultTick)).Draw(t, "time")))
				if n.now/set.DefaultTick != sentIn {
					sent, sentIn = map[genesis.Node]int{}, n.now/set.DefaultTick
				}
				if inputs := n.inputs(); len(inputs) < n.g.Inputs() || len(inputs) > n.g.Inputs()+2 {
					t.Fatalf("the inputs are %v", inputs)
				}
			},
			"": func(t *rapid.T) {
				n.checkLinks(t, chosen)
				for _, p := range n.Linked() {
					if banned[p.Node] || p.Room() != wire.SetBudget(n.g)-sent[p.Node] {
						t.Fatalf("%d: banned is %v, and it has room for %d bytes after %d", p.Node, banned[p.Node], p.Room(), sent[p.Node])
					}
				}
			},
		})
	})
}

func (n *node) checkLinks(t *rapid.T, chosen []genesis.Node) {
	for _, h := range n.hangups {
		if slices.Contains(chosen, h.Peer) {
			t.Fatalf("%d, which the layout chose, was hung up on: %s", h.Peer, h.Reason)
		}
	}
	relays := 0
	for _, p := range n.Linked() {
		if p.IsRelay() {
			if relays++; n.g.Seat(p.Node).Shard != n.g.Seat(self).Shard {
				t.Fatalf("%d is of another shard", p.Node)
			}
		}
	}
	if relays > overlay.MaxRelayLinks || len(n.Linked())-relays > overlay.MaxBuilderLinks {
		t.Fatalf("%d links, of which %d are to relays", len(n.Linked()), relays)
	}
}

func TestAStandbyIsWokenWhileAnInputIsQuiet(t *testing.T) {
	n := newNode()
	usual := n.inputs()
	for range 2 {
		n.pass(set.DefaultTick, usual[0])
	}
	if now := n.inputs(); len(now) != len(usual)+1 || len(n.hangups) > 0 {
		t.Fatalf("the inputs were %v, and are %v with the first quiet; the hangups are %v", usual, now, n.hangups)
	}
	if n.pass(set.DefaultTick); !slices.Equal(n.inputs(), usual) {
		t.Errorf("the inputs were %v, and are %v now that all are heard again", usual, n.inputs())
	}
}

// An input is judged only after a few ticks on one link.
func TestInputsThatKeepDiallingAgainGiveWayToStandbys(t *testing.T) {
	n := newNode()
	usual := n.inputs()
	for range 3 {
		for _, peer := range usual {
			n.connect(peer)
		}
		n.pass(set.DefaultTick)
	}
	if now := n.inputs(); slices.ContainsFunc(now, func(peer genesis.Node) bool { return slices.Contains(usual, peer) }) {
		t.Fatalf("the inputs are %v, though %v keep dialling again", now, usual)
	}
	for range 20 {
		n.pass(set.DefaultTick)
	}
	if !slices.Equal(n.inputs(), usual) {
		t.Errorf("the inputs were %v, and are %v now that the links last", usual, n.inputs())
	}
}

// Each change is a beat. Three hostile peers, within their quotas of dials, can have a relay choose its inputs 18 times in a tick.
func TestInputsThatComeAndGoCannotHaveAStandbyBanTheNode(t *testing.T) {
	const perTick, ticks = 18, 300
	n, standby := newNode(), newNode()
	liar, judge := n.Find(n.inputs()[0]), standby.Linked()[0]
	for i := range perTick * ticks {
		n.beat(liar, &wire.Beat{Wanted: true, Held: time.Duration(i%2) * time.Minute})
		before := n.inputs()
		n.pass(set.DefaultTick / perTick)
		if standby.Advance(n.now, 0); !slices.Equal(before, n.inputs()) && judge.Hear(new(wire.Beat)) != nil {
			t.Fatalf("it was banned after %d ticks", i/perTick)
		}
	}
}

func TestAStandbyIsTakenAsAnInputWhileItIsStranded(t *testing.T) {
	n := newNode()
	usual := n.inputs()
	for _, stranded := range []bool{true, false} {
		for _, p := range n.Linked() {
			n.beat(p, &wire.Beat{Wanted: true, Stranded: stranded})
		}
		n.pass(set.DefaultTick)
		if more := len(n.inputs()) - len(usual); stranded && more != genesis.Rings || !stranded && more != 0 {
			t.Errorf("with all stranded (%v), the inputs are %v, and not %v", stranded, n.inputs(), usual)
		}
	}
}

func TestPeersThatAlwaysSayTheyAreStrandedLeaveRoomForOneThatIs(t *testing.T) {
	n := newNode()
	standbys := slices.DeleteFunc(slices.Clone(n.Linked()), func(p *peers.Peer) bool { return p.Subscribed || !p.IsRelay() })
	slices.SortFunc(standbys, func(a, b *peers.Peer) int { return a.Rank.Compare(b.Rank) })
	for _, p := range standbys[:3] { // two liars, and in the end an honest one
		n.beat(p, &wire.Beat{Wanted: true, Stranded: true})
		for range 10 {
			n.pass(set.DefaultTick)
		}
	}
	if !standbys[2].Subscribed {
		t.Errorf("the inputs are %v, and relay %d is stranded", n.inputs(), standbys[2].Node)
	}
}

func TestARelayIsStrandedWhenThoseThatTookItsProofsAreQuiet(t *testing.T) {
	n := newNode()
	var takers []genesis.Node
	for i, p := range n.Linked() {
		if i%2 == 0 || !p.IsRelay() {
			n.beat(p, &wire.Beat{Wanted: true, Subscribed: true})
			takers = append(takers, p.Node)
		}
	}
	if n.Stranded() {
		t.Fatal("it is stranded while all is well")
	}
	n.pass(set.DefaultTick, takers...)
	if n.pass(set.DefaultTick, takers...); !n.Stranded() {
		t.Error("it hears only standbys, and is not stranded")
	}
}

func TestSubstitutesAreKeptWhileTheLinksThatTheyStandInForAreSilent(t *testing.T) {
	n := newNode()
	silent := overlay.Peers(n.g, self)
	for range 3 {
		n.pass(set.DefaultTick, silent...)
	}
	var substitutes []genesis.Node
	for _, peer := range n.dials {
		if n.g.IsRelay(peer) && !slices.Contains(silent, peer) && len(substitutes) < 4 {
			n.beat(n.Connected(peer, false), new(wire.Beat))
			substitutes = append(substitutes, peer)
		}
	}
	n.pass(set.DefaultTick/4, silent...)
	if len(substitutes) < 4 || slices.ContainsFunc(substitutes, func(peer genesis.Node) bool { return n.Find(peer) == nil }) {
		t.Errorf("it linked to %v, and then hung up: %v", substitutes, n.hangups)
	}
}

func TestALongerRouteIsNotTakenForAQueueForEver(t *testing.T) {
	n := newNode()
	p := n.Linked()[0]
	beatAfter := func(way time.Duration) time.Duration {
		n.now += set.DefaultTick
		n.Advance(n.now, 0)
		n.beat(p, &wire.Beat{Time: fixture.Now.Add(n.now - way), Sure: true})
		return p.In.Wait
	}
	if beatAfter(0); beatAfter(200*time.Millisecond) < 190*time.Millisecond {
		t.Errorf("a beat that was 200 ms late seems to have waited %v", p.In.Wait)
	}
	for range 600 {
		beatAfter(200 * time.Millisecond)
	}
	if p.In.Wait > 0 {
		t.Errorf("five minutes later, beats seem to wait %v", p.In.Wait)
	}
}

func TestARelayThatTakesFewerInputsGivesUpTheOneThatFeedsItsOwnBuilder(t *testing.T) {
	n := newNode()
	layout := overlay.NewLayout(n.g)
	if first := n.Find(layout.Lanes(self)[0].Candidate(0)); !first.Subscribed || layout.Home(first.Node) != layout.Home(self) {
		t.Fatalf("relay %d, the next on the first ring, is no input or has another builder", first.Node)
	} else if n.Subscribe(genesis.Rings - 1); first.Subscribed || len(n.inputs()) != genesis.Rings-1 {
		t.Errorf("its inputs are %v, and relay %d has the same builder", n.inputs(), first.Node)
	}
}

// A relay in shards has room under its bound for about 13 more proofs in 10 s.
func TestInputsThatAreBehindCostFewProofsBeyondTheFanInUnlessTheyAreInNeed(t *testing.T) {
	const window, judgedAfter, room = 20, 4, 10
	n := newNode()
	usual := n.inputs()
	slow := []*peers.Peer{n.Find(usual[0]), n.Find(usual[1])}
	extra := func(behind bool) (proofs int) {
		for range window {
			for _, p := range slow {
				if p.Subscribed && n.now-p.SubscribedAt >= judgedAfter*set.DefaultTick {
					p.Judge(behind, false)
				}
			}
			n.Subscribe(len(usual))
			proofs += len(n.inputs()) - len(usual)
			n.pass(set.DefaultTick)
		}
		return proofs
	}
	for range 5 {
		if proofs := extra(true); proofs > room {
			t.Errorf("it took %d proofs beyond its fan-in in %d ticks", proofs, window)
		}
	}
	for _, need := range []*wire.Beat{{Wanted: true, Stranded: true}, {Wanted: true, Unvouched: make([]wire.Unvouched, 1)}, {Wanted: true, Hurry: 1}} {
		n.beat(slow[0], need)
		for range 2 {
			if extra(true); !slow[0].Subscribed {
				t.Errorf("a peer that says %+v is no input", need)
			}
		}
	}
	n.beat(slow[0], &wire.Beat{Wanted: true})
	if extra(false); extra(false) > 0 || !slices.Equal(n.inputs(), usual) {
		t.Errorf("the inputs were %v, and are %v now that all keep up", usual, n.inputs())
	}
}

func TestAilingInputsCostFewProofsBeyondTheFanInWhateverTheySay(t *testing.T) {
	const window, room = 20, 10
	for name, c := range map[string]struct {
		ailing, kept int
		behind       bool
		beat         wire.Beat
	}{
		"one in a hurry":           {1, 1, true, wire.Beat{Wanted: true, Hurry: 1}},
		"all in a hurry":           {4, 2, true, wire.Beat{Wanted: true, Hurry: wire.MaxHurry}},
		"two without vouchers":     {2, 2, true, wire.Beat{Wanted: true, Unvouched: make([]wire.Unvouched, 1)}},
		"two that answer late":     {2, 0, false, wire.Beat{Wanted: true}},
		"two late, and in a hurry": {2, 2, false, wire.Beat{Wanted: true, Hurry: 1}},
	} {
		n := newNode()
		usual := n.inputs()
		for range 5 {
			extra := 0
			for range window {
				for _, node := range usual[:c.ailing] {
					n.beat(n.Find(node), new(c.beat))
					n.Find(node).Judge(c.behind, !c.behind)
				}
				n.Subscribe(len(usual))
				sound := slices.DeleteFunc(n.inputs(), func(node genesis.Node) bool { return slices.Contains(usual[:c.ailing], node) })
				if len(sound) < 2 || len(n.inputs())-len(sound) < c.kept {
					t.Fatalf("%s: its inputs are %v, of which %v are sound", name, n.inputs(), sound)
				}
				extra += len(n.inputs()) - len(usual)
				n.pass(set.DefaultTick)
			}
			if extra > room {
				t.Errorf("%s: it took %d proofs beyond its fan-in in %d ticks", name, extra, window)
			}
		}
	}
}
