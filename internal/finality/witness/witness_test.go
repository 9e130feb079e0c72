package witness_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
)

// roundTicks is enough for pledges to go from relays to builders, and back.
const roundTicks = 8

// A node is a tally, and the chain as its follower would have it.
type node struct {
	*witness.Tally
	watch
	roster  *roster.Roster
	kept    map[uint64]*chain.Notice
	tip     *chain.Notice
	fork    string
	short   string
	refused *chain.Notice
	heads   bool // its builders have those of the chain of notice
	down    bool
	tamper  func(to genesis.Node, b *wire.Beat)
}

func (n *node) Roster() *roster.Roster           { return n.roster }
func (n *node) Tip() *chain.Notice               { return n.tip }
func (n *node) Kept(height uint64) *chain.Notice { return n.kept[height] }
func (n *node) Forked() string                   { return n.fork }
func (n *node) Fork() string                     { return n.fork }
func (n *node) Short() string                    { return n.short }

func (n *node) Disputes(head chain.Head) bool {
	return n.refused.Height() == head.Height+1 && n.refused.Head.Parent != head.Hash()
}

func (n *node) Descend(floor uint64) (top uint64, low chain.Head) {
	if n.heads {
		return n.tip.Height(), notice(floor + 1).Head
	}
	return n.tip.Height(), n.tip.Head
}

// A court is nodes whose Beats arrive at once. Each relay has links with the builders that it is dealt.
type court struct {
	g        *genesis.Genesis
	roster   *roster.Roster
	nodes    []*node
	links    [][]genesis.Node
	lives    byte
	elapsed  time.Duration
	timed    bool // Beats tell the time
	realKeys bool // simulated secrets don't depend on them
	relays   []genesis.Node
	builders []genesis.Node
}

func newCourt(relays, builders int) *court {
	return courtOf(fixture.NewChain(relays, builders, time.Second).Genesis)
}

func courtOf(g *genesis.Genesis) *court {
	c := &court{g: g, roster: roster.New(g), nodes: make([]*node, g.Nodes()), links: make([][]genesis.Node, g.Nodes())}
	layout := overlay.NewLayout(g)
	for n := range g.Nodes() {
		if c.start(n); g.IsRelay(n) {
			c.relays = append(c.relays, n)
			continue
		}
		c.builders = append(c.builders, n)
		for _, peer := range layout.Peers(n) {
			c.link(n, peer)
		}
	}
	return c
}

func (c *court) link(a, b genesis.Node) {
	if !slices.Contains(c.links[a], b) {
		c.links[a], c.links[b] = append(c.links[a], b), append(c.links[b], a)
	}
}

// start begins a node's next life, with no notice.
func (c *court) start(self genesis.Node, givenUp ...genesis.Node) *node {
	c.lives++
	cfg := core.Config{Genesis: c.g, Self: self, Keyring: vouch.Simulated{Self: self, Derives: true}, Random: [32]byte{c.lives, byte(self)}, GivenUp: givenUp}
	if c.realKeys {
		cfg.Keyring = vouch.Simulated{Self: self, Member: c.g.Member(self).MemberKey, Derives: true}
	}
	keys := vouch.NewKeys(cfg, 0, len(c.g.Relays))
	if c.g.IsRelay(self) {
		keys = vouch.NewKeys(cfg, len(c.g.Relays), c.g.Nodes())
	}
	derive, _ := keys.Refresh(c.roster, roster.Epoch{Relays: c.roster.Number(), Builders: c.roster.Number()})
	keys.Derived(derive.Run(nil).(vouch.Derived))
	n := &node{roster: c.roster, kept: map[uint64]*chain.Notice{}, watch: watch{elapsed: &c.elapsed, timed: &c.timed, startedAt: c.elapsed}}
	n.Tally, c.nodes[self] = witness.New(cfg, n, &n.watch, keys), n
	for _, peer := range c.links[self] {
		c.nodes[peer].Forget(self)
	}
	return n
}

func notice(height uint64) *chain.Notice {
	n := &chain.Notice{Head: chain.Head{Height: height, Time: item.Time(height)}}
	if height > 1 {
		n.Head.Parent = notice(height - 1).Head.Hash()
	}
	return n
}

func rival(height uint64) *chain.Notice {
	return &chain.Notice{Head: chain.Head{Height: height, Time: item.Time(height), Builder: 1}}
}

func markOf(n *chain.Notice) wire.Mark {
	hash := n.Head.Hash()
	return wire.Mark{Height: n.Height(), Time: n.Head.Time, Hash: [wire.MarkBytes]byte(hash[:])}
}

// give has some nodes keep a notice, and save it.
func (c *court) give(n *chain.Notice, to ...genesis.Node) {
	for _, self := range to {
		c.nodes[self].kept[n.Height()], c.nodes[self].tip = n, n
		c.nodes[self].NoteSaved(n)
	}
}

func (c *court) all() []genesis.Node { return slices.Concat(c.relays, c.builders) }

func (c *court) setDown(down bool, nodes ...genesis.Node) {
	for _, n := range nodes {
		c.nodes[n].down = down
		for _, peer := range c.links[n] {
			c.nodes[peer].Forget(n)
		}
	}
}

func (c *court) tick(times int) {
	for range times {
		c.elapsed += c.g.Tick().Length()
		for self, n := range c.nodes {
			if n.down {
				continue
			}
			n.Tick()
			up := slices.DeleteFunc(slices.Clone(c.links[self]), func(peer genesis.Node) bool { return c.nodes[peer].down })
			feeds := slices.DeleteFunc(slices.Clone(up), func(peer genesis.Node) bool { return !c.g.IsRelay(peer) })
			for _, peer := range up {
				b := &wire.Beat{Height: n.tip.Height()}
				if !c.g.IsRelay(self) && !c.g.IsRelay(peer) {
					b.Feeds = feeds
				}
				if c.timed {
					b.Time, b.Echo = n.Time(), c.nodes[peer].Time()
				}
				if n.Beat(peer, b); n.tamper != nil {
					n.tamper(peer, b)
				}
				c.nodes[peer].Chosen(self, true)
				c.nodes[peer].Heard(self, b)
			}
		}
	}
}

func (c *court) wantWitnessed(t *testing.T, height uint64, at ...genesis.Node) {
	t.Helper()
	for _, n := range at {
		if got := c.nodes[n].Witnessed().Height(); got != height {
			t.Fatalf("%s takes height %d as witnessed, want %d", c.g.Describe(n), got, height)
		}
	}
}

func (c *court) wantSurveyed(t *testing.T, want bool, at ...genesis.Node) {
	t.Helper()
	for _, n := range at {
		if why := c.nodes[n].Unsurveyed(); (why == "") != want {
			t.Fatalf("%s has surveyed the relays: %v, want %v (%s)", c.g.Describe(n), !want, want, why)
		}
	}
}

// amend gives a seat another entry, in a block that some nodes have.
func (c *court) amend(height uint64, seat genesis.Node, to genesis.Member) {
	c.roster = c.roster.With(&roster.Amendment{Number: c.roster.Number() + 1, Height: height, Grants: []roster.Grant{{Change: roster.Change{Node: seat, Member: to}}}})
	for _, n := range c.nodes {
		n.roster = c.roster
	}
}

func withhold(_ genesis.Node, b *wire.Beat) { b.Witnessed, b.Pledges = wire.Mark{}, nil }

func TestTwoQuorumsShareMoreThanATenthAndOutliveTheFaultsThatAreAllowed(t *testing.T) {
	for all := 1; all <= 16_000; all++ {
		q := witness.Quorum(all)
		if shared := 2*q - all; shared <= all/10 || q > all-all/3 || all > 100 && q > all-all/3-all/10 {
			t.Fatalf("a quorum of %d is %d", all, q)
		}
	}
}

func TestRelaysThatAreAwayCountAgainst(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {1, 4}, {4, 4}, {6, 4}, {7, 13}, {60, 13}} {
		for up := range size[0] + 1 {
			c := newCourt(size[0], size[1])
			c.give(notice(1), c.all()...)
			c.setDown(true, c.relays[up:]...)
			c.tick(roundTicks)
			enough := up >= witness.Quorum(size[0])
			c.wantSurveyed(t, enough, c.builders...) // those with no feed too
			c.wantWitnessed(t, map[bool]uint64{true: 1}[enough], slices.Concat(c.relays[:up], c.builders)...)
		}
	}
}

// wipe begins the next life of some nodes, on empty disks.
func (c *court) wipe(nodes ...genesis.Node) {
	for _, n := range nodes {
		c.start(n).NoteBlank(c.g.IsRelay(n))
		c.nodes[n].NoteForgetful(!c.g.IsRelay(n))
	}
}

// forgetful is a court whose relays 0 and 1 have witnessed batch 2, while relay 2 had only batch 1. Relay 0 is now away.
func forgetful(t *testing.T) *court {
	c := newCourt(3, 1)
	c.give(notice(1), c.all()...)
	c.give(notice(2), 0, 1, 3)
	c.tick(roundTicks)
	c.wantWitnessed(t, 2, 3)
	c.setDown(true, 0)
	return c
}

func TestASurveyCountsAWipedRelayOnlyOnceNobodyIsLeftToWaitFor(t *testing.T) {
	c := forgetful(t)
	c.wipe(1, 3)
	c.tick(roundTicks)
	c.wantSurveyed(t, false, 3)
	c.give(notice(1), 1, 3) // from relay 2
	c.tick(roundTicks)
	c.wantSurveyed(t, false, 3)

	c.start(3, 0) // its operator gives up on relay 0
	c.give(notice(1), 3)
	c.tick(roundTicks)
	c.wantSurveyed(t, true, 3)

	c.wipe(0, 3)
	c.give(notice(1), 3)
	c.tick(roundTicks)
	c.wantSurveyed(t, true, 3)
}

func TestNoBuilderCanPassABlankPledgeOffAsAnother(t *testing.T) {
	c := forgetful(t)
	c.wipe(1)
	c.start(3)
	c.nodes[1].tamper = func(_ genesis.Node, b *wire.Beat) {
		for i := range b.Pledges {
			b.Pledges[i].Blank = false
		}
	}
	c.give(notice(1), 1, 3)
	c.tick(roundTicks)
	c.wantSurveyed(t, false, 3)
}

func TestAWipedRelayCountsAgainOnlyOnceItPledgesAFreshNotice(t *testing.T) {
	c := forgetful(t)
	c.wipe(1)
	c.start(3)
	c.give(notice(1), 1, 3)
	c.give(notice(3), 1)
	c.nodes[1].NoteBlank(false)
	c.tick(roundTicks) // in which it seeks notice 2, and still pledges the first
	c.wantSurveyed(t, false, 3)
	c.give(notice(3), 3)
	c.nodes[1].heads = true
	c.tick(4 * roundTicks)
	c.wantSurveyed(t, true, 3)
}

func TestALaunchWaitsForEveryNodeThatIsNotGivenUpAndNamesThem(t *testing.T) {
	const relay, builder = 19, 22
	for absent, named := range map[genesis.Node]string{relay: "--give-up-on-relays): [19]", builder: "--give-up-on): [2]"} {
		for _, hostile := range []bool{false, true} {
			c := newCourt(20, 4)
			for _, n := range c.relays { // as they do if their own is away
				c.link(n, c.builders[0])
			}
			c.wipe(c.all()...)
			if c.setDown(!hostile, absent); hostile {
				c.give(rival(9), absent)
			}
			c.tick(roundTicks)
			first := c.builders[0]
			if why := c.nodes[first].Unsurveyed(); !strings.HasSuffix(why, named) {
				t.Errorf("%s is away or hostile, and a builder says %q", c.g.Describe(absent), why)
			}
			c.start(first, absent).NoteForgetful(true)
			c.tick(roundTicks)
			c.wantSurveyed(t, true, first)

			c.give(notice(1), slices.DeleteFunc(c.all(), func(n genesis.Node) bool { return n == absent })...)
			c.tick(roundTicks)
			c.wantWitnessed(t, 1, first)
			c.wantWitnessed(t, 0, c.builders[1])
			if why := c.nodes[c.builders[1]].Unsure(); !strings.HasSuffix(why, named) {
				t.Errorf("nothing is final for want of %s, and a builder says %q", c.g.Describe(absent), why)
			}
		}
	}
}

// The edge of the fault model: with the builder on an old disk too, this is what a power cut looks like in which relay 0 has died.
func TestARelayOnAnOldDiskMisleadsOnlyABuilderOnAnOldDisk(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := forgetful(t)
		c.start(1)
		if c.start(3); wiped {
			c.wipe(3)
		}
		c.give(notice(1), 1, 3)
		c.tick(roundTicks)
		c.wantSurveyed(t, !wiped, 3)
	}
}

func TestNoSurveyTakesEmptyRelaysForALaunchWhileABuilderIsAway(t *testing.T) {
	c := newCourt(3, 4)
	knowing, rest := c.builders[3], c.builders[:3]
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.wipe(slices.Concat(c.relays, rest)...)
	for _, c.nodes[knowing].down = range []bool{true, false} {
		c.tick(roundTicks)
		c.wantSurveyed(t, false, rest...)
	}
	c.give(notice(1), rest...)
	c.tick(roundTicks)
	c.wantSurveyed(t, true, rest...)
}

func TestNoSurveyTakesAQuorumOfEmptyDisksForALaunch(t *testing.T) {
	c := forgetful(t)
	c.wipe(1, 2, 3)
	c.tick(roundTicks)
	c.wantSurveyed(t, false, 3)
}

func TestABuilderBelowItsCheckpointEndsNoSurveyAndTellsTheOthersSo(t *testing.T) {
	c := newCourt(4, 4)
	c.give(notice(1), c.all()...)
	builder := c.nodes[c.builders[0]]
	for _, builder.short = range []string{"it waits for batch 2", ""} {
		c.tick(roundTicks)
		c.wantWitnessed(t, 1, c.builders...)
		c.wantSurveyed(t, builder.short == "", c.builders[0])
		var b wire.Beat
		if builder.Beat(c.builders[1], &b); b.Surveying != (builder.short != "") {
			t.Errorf("while %q, its Beat says that it is surveying: %v", builder.short, b.Surveying)
		}
	}
}

func TestRelaysBelowTheirCheckpointsConfirmNoSurvey(t *testing.T) {
	c := newCourt(4, 4)
	c.give(notice(1), c.all()...)
	for _, short := range []string{"it waits for batch 2", ""} {
		for _, relay := range c.relays[:2] {
			c.nodes[relay].short = short
		}
		c.tick(roundTicks)
		c.wantSurveyed(t, short == "", c.builders...)
	}
}

func TestASurveyEndsOnlyOnceTheBuilderHasWhatTheRelaysName(t *testing.T) {
	c := newCourt(6, 4)
	c.give(notice(1), c.relays[:3]...)
	c.tick(roundTicks)
	c.wantSurveyed(t, false, c.builders...)
	c.give(notice(1), c.builders...)
	c.wantSurveyed(t, true, c.builders...)
}

func TestASurveyDoesNotConfirmALongerBranchThatWasReplaced(t *testing.T) {
	c := newCourt(6, 4)
	c.give(&chain.Notice{Head: chain.Head{Height: 5, Time: 100}}, c.relays[1:]...)
	c.give(notice(9), slices.Concat(c.relays[:1], c.builders)...)
	c.tick(roundTicks)
	c.wantSurveyed(t, false, c.builders...)
}

func TestRelaysForWhichNoBuilderHasRoomAreNotWaitedFor(t *testing.T) {
	c := newCourt(300, 1)
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, c.builders...)
}

func TestPledgesForARivalWitnessNothing(t *testing.T) {
	c := newCourt(4, 4)
	c.give(rival(1), c.all()[:7]...)
	c.give(notice(1), 7)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, 6)
	c.wantWitnessed(t, 0, 7)

	c.nodes[7].fork = "it has met the rival"
	c.give(rival(2), c.all()...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, 7)
}

func TestItTakesAnHonestBuilderToAttestABatchOfAnotherBranch(t *testing.T) {
	for attesters, want := range []bool{false, false, false, true} {
		c := newCourt(6, 4)
		c.give(rival(1), slices.Concat(c.relays[1:], c.builders[1:1+attesters])...)
		c.give(notice(1), 0, c.builders[0])
		c.tick(2 * roundTicks)
		for _, n := range []genesis.Node{0, c.builders[0]} {
			if got := c.nodes[n].Attest(func(m wire.Mark) bool { return m.Height == 1 }); got != want || c.nodes[n].Firm(c.nodes[n].tip) {
				t.Errorf("on the word of %d builders of 4, %s takes the rival as witnessed: %v", attesters, c.g.Describe(n), got)
			}
		}
	}
}

func TestARelayThatIsAlwaysBehindThePledgesStillCountsThem(t *testing.T) {
	c := newCourt(3, 1)
	for height := range uint64(30) {
		c.give(notice(height+1), c.all()[1:]...)
		if height > 6 {
			c.give(notice(height-6), 0)
		}
		c.tick(1)
	}
	if c.nodes[0].Witnessed() == nil {
		t.Error("it takes nothing as witnessed")
	}
}

func TestARelayLooksForTheLinksBetweenItsPledges(t *testing.T) {
	c := newCourt(1, 1)
	c.give(notice(1), c.all()...)
	c.give(notice(3), c.all()...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, c.builders...)
	c.nodes[0].kept[2] = notice(2)
	c.tick(roundTicks)
	c.wantWitnessed(t, 3, c.builders...)

	c.give(notice(5), c.all()...) // and nobody has 4
	c.tick(10 * roundTicks)
	c.wantWitnessed(t, 3, c.builders...)
	c.nodes[0].heads = true
	c.tick(roundTicks)
	c.wantWitnessed(t, 5, c.builders...)
}

func TestARelayHelpsToWitnessNoRivalOfWhatItHasPledged(t *testing.T) {
	c := newCourt(3, 1)
	c.nodes[0].NoteSaved(rival(1)) // from its disk, so that the follower no longer has it to compare
	c.give(notice(2), 0, 1, 3)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, c.builders...)

	c.give(notice(2), 2)
	c.tick(roundTicks)
	c.give(notice(3), 0, 1, 3)
	c.tick(roundTicks)
	c.wantWitnessed(t, 3, c.builders...)
}

// leapt is a court whose relay 0 has pledged another batch 1, and then taken batch 3 by its time alone. The chain needs its pledge.
func leapt(refused *chain.Notice) *court {
	c := newCourt(3, 1)
	c.give(rival(1), 0)
	c.tick(1)
	c.nodes[0].refused = refused
	c.give(notice(3), 0, 1, 3)
	c.tick(roundTicks)
	c.nodes[0].refused = nil // the follower remembers only a few
	c.tick(4 * roundTicks)
	return c
}

func TestARelayThatHasRefusedTheLinkToItsTipDoesNotTakeItForLost(t *testing.T) {
	c := leapt(notice(2))
	if c.wantWitnessed(t, 0, 3); c.nodes[0].MayPledge(notice(3)) || c.nodes[0].Disputed() == nil {
		t.Error("it would save the rival for its next life, or raise no alarm")
	}
	c.give(notice(3), 2)
	c.tick(roundTicks)
	c.give(notice(4), 0, 1, 3)
	c.tick(roundTicks)
	c.wantWitnessed(t, 4, 3)
}

func TestARelayThatStartsAgainStillRefusesARivalWhoseLinkIsTooOldToPull(t *testing.T) {
	c := leapt(notice(2))
	height := c.nodes[0].DisputedAt()
	c.start(0).RecallDispute(height)
	c.give(rival(1), 0)
	c.nodes[1].heads = true
	c.give(notice(99), 0, 1, 3)
	c.tick(4 * roundTicks)
	if c.wantWitnessed(t, 0, 3); c.nodes[0].Disputed() == nil {
		t.Error("it would raise no alarm")
	}
	c.give(notice(99), 2)
	c.tick(roundTicks)
	c.give(notice(100), 0, 1, 3)
	c.tick(roundTicks)
	c.wantWitnessed(t, 100, 3)
}

func TestARelayThatIsStillPullingItsWayDownDoesNotTakeTheLinkForLost(t *testing.T) {
	c := newCourt(3, 1)
	c.give(rival(1), 0)
	c.give(notice(30), 0, 1, 3)
	for height := uint64(29); height > 2; height-- {
		c.tick(2)
		c.nodes[0].kept[height] = notice(height)
	}
	c.nodes[0].refused = notice(2)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, 3)
}

func TestAReplacedNoticeHoldsUpNoRelayThatGetsTheChains(t *testing.T) {
	c := newCourt(1, 1)
	c.give(notice(1), c.all()...)
	c.nodes[0].refused = rival(2)
	c.give(notice(3), c.all()...)
	c.tick(roundTicks)
	c.nodes[0].kept[2] = notice(2)
	c.tick(roundTicks)
	c.wantWitnessed(t, 3, c.builders...)
}

func TestARelayHelpsToWitnessNoRivalThoughNobodyHasTheLink(t *testing.T) {
	leapt(nil).wantWitnessed(t, 0, 3)
}

func TestHeadsShowARelayWhetherItsTipIsARival(t *testing.T) {
	for pledged, want := range map[*chain.Notice]uint64{notice(1): 99, rival(1): 0} {
		c := newCourt(3, 1)
		c.setDown(true, 2)
		c.give(pledged, 0)
		c.nodes[0].heads = true
		c.give(notice(99), 0, 1, 3)
		c.tick(4 * roundTicks)
		if c.wantWitnessed(t, want, 3); (c.nodes[0].Disputed() != nil) != (want == 0) {
			t.Errorf("with height %d witnessed, it disputes %v", want, c.nodes[0].Disputed())
		}
	}
}

func TestNoRivalIsWitnessedThoughNoWitnessOfTheFirstGetsTheHeads(t *testing.T) {
	c := newCourt(3, 1)
	c.give(rival(1), 0, 1)
	c.give(notice(99), c.all()...)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 0, 3)
}

func TestABatchIsWitnessedThoughMostRelaysAreAway(t *testing.T) {
	const builder = 3
	c := newCourt(3, 1)
	c.setDown(true, 1, 2)
	c.give(notice(1), c.all()...)
	c.tick(4 * roundTicks)
	knownbug.Expect(t, 100, c.nodes[builder].Witnessed() == nil, "every builder is up, and none may serve the batch")

	c.setDown(false, 1)
	c.tick(4 * roundTicks)
	c.wantWitnessed(t, 1, builder) // so the relays were what it waited for
}

func TestDeadRelaysCanBeRemoved(t *testing.T) {
	c := newCourt(5, 4)
	dead := c.relays[1:]
	c.setDown(true, dead...)
	for _, n := range c.builders {
		c.start(n, dead...)
	}
	c.tick(roundTicks)
	c.wantSurveyed(t, true, c.builders...) // so the chain goes on
	for i, relay := range dead {
		c.wantWitnessed(t, 0, c.builders...)
		c.give(notice(uint64(i+1)), c.all()...)
		c.amend(uint64(i+1), relay, genesis.Member{})
		c.tick(roundTicks)
	}
	c.wantWitnessed(t, 4, c.builders...)
}

func TestNewRelaysCountOnlyOnceTheOldCouldTellOfThem(t *testing.T) {
	c := newCourt(9, 1)
	g, full := *c.g, c.g
	g.Relays = slices.Concat(g.Relays[:3], make([]genesis.Member, 6))
	c.g, c.roster = &g, roster.New(&g)
	for seat := 3; seat < 9; seat++ {
		c.amend(uint64(seat-2), seat, full.Relays[seat])
	}
	for _, n := range c.all() {
		c.start(n)
	}
	for height := range uint64(7) {
		c.give(notice(height+1), c.all()[2:]...)
	}
	c.tick(roundTicks)
	c.wantWitnessed(t, 0, c.builders...) // a builder with only genesis would be content with relays 0 and 1
	c.give(notice(7), 1)
	c.tick(roundTicks)
	c.wantWitnessed(t, 7, c.builders...)
}

func TestARelayTakesNoOneBuildersWord(t *testing.T) {
	c := newCourt(6, 4)
	c.give(notice(1), c.all()...)
	own := c.links[0][0]
	for _, n := range c.builders {
		if n != own {
			c.nodes[n].kept = nil
		}
	}
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, own)
	c.wantWitnessed(t, 0, 0)
}

func TestARelayWhosePeersKnowMoreSuspectsItsBuildersOrAsksForSome(t *testing.T) {
	c := newCourt(12, 7)
	own := c.links[0]
	for _, n := range own {
		c.nodes[n].tamper = withhold
	}
	for _, peer := range c.relays[1:] {
		c.link(0, peer)
	}
	c.give(notice(1), c.all()...)
	c.tick(3 * roundTicks)
	if c.wantWitnessed(t, 0, 0); !c.nodes[0].Withheld() {
		t.Error("it doesn't suspect its builders")
	}
	c.setDown(true, own...)
	if c.tick(2 * roundTicks); !c.nodes[0].Unfed() {
		t.Error("it doesn't ask")
	}
	for said, builder := range c.builders[:5] {
		c.wantWitnessed(t, 0, 0)
		c.nodes[0].Told(builder, markOf(notice(1)), 0)
		if c.tick(1); c.nodes[0].Unfed() != (said < 4) {
			t.Errorf("with the word of %d builders of 7, it asks: %v", said+1, said >= 4)
		}
	}
	c.wantWitnessed(t, 1, 0)
}

func TestARelaySuspectsABuilderThatDolesOutOldPledges(t *testing.T) {
	const slower = 8 // than the chain
	c := newCourt(12, 7)
	for _, builder := range c.links[0] {
		var held [][]wire.Pledge
		c.nodes[builder].tamper = func(to genesis.Node, b *wire.Beat) {
			if to == 0 {
				held = append(held, b.Pledges)
				b.Pledges = held[len(held)/slower]
			}
		}
	}
	for _, peer := range c.relays[1:] {
		c.link(0, peer)
	}
	c.tick(1)
	suspects := false
	for height := range uint64(120) {
		c.give(notice(height+1), c.all()...)
		c.tick(1)
		suspects = suspects || c.nodes[0].Witnessed() != nil && c.nodes[0].Withheld() && height > 80
		if c.nodes[1].Withheld() && !slices.Contains(c.links[0], c.links[1][0]) {
			t.Fatal("a relay suspects an honest builder")
		}
	}
	if !suspects {
		t.Errorf("it takes height %d as witnessed and its peers %d, and it suspects nothing", c.nodes[0].Witnessed().Height(), c.nodes[1].Witnessed().Height())
	}
}

func TestHostileBuildersAndDeadRelaysTogetherCannotHoldUpEveryBatch(t *testing.T) {
	c := newCourt(400, 4)
	for _, n := range c.builders[:1] {
		c.nodes[n].tamper = withhold
	}
	free := slices.DeleteFunc(slices.Clone(c.relays), func(n genesis.Node) bool {
		return !slices.ContainsFunc(c.links[n], func(builder genesis.Node) bool { return c.nodes[builder].tamper == nil })
	})
	c.setDown(true, free[:100]...)
	for height := range uint64(4) {
		c.give(notice(height+1), c.all()...)
		c.tick(roundTicks)
	}
	c.wantWitnessed(t, 0, c.builders[1:]...)
	for _, n := range c.relays {
		if !c.nodes[n].down && c.nodes[n].Withheld() { // it takes one more builder, who may be the hostile one
			c.link(n, c.builders[(c.links[n][0]-c.builders[0]+1)%len(c.builders)])
		}
	}
	c.tick(roundTicks)
	c.wantWitnessed(t, 4, c.builders[1:]...)
	if c.tick(roundTicks); c.nodes[free[100]].Withheld() {
		t.Error("a relay goes on seeking builders")
	}
}

func TestAHaltSendsNoRelayToAnotherBuilder(t *testing.T) {
	c := newCourt(6, 4)
	c.setDown(true, c.relays[1:]...)
	for height := range uint64(4) {
		c.give(notice(height+1), c.all()...)
		c.tick(1)
	}
	for range 10 * roundTicks {
		if c.tick(1); c.nodes[0].Withheld() {
			t.Fatal("it suspects its builder")
		}
	}
}

func TestPeersCannotMakeARelayWithNoBuilderTakeABatchAsWitnessed(t *testing.T) {
	c := newCourt(20, 4)
	c.setDown(true, c.builders...)
	hash := notice(1).Head.Hash()
	for _, peer := range c.relays[1:6] {
		c.link(0, peer)
	}
	for _, hostile := range c.relays[1:3] {
		c.nodes[hostile].tamper = func(_ genesis.Node, b *wire.Beat) {
			b.Witnessed = wire.Mark{Height: 1, Time: 1, Hash: [wire.MarkBytes]byte(hash[:])}
		}
	}
	c.give(notice(1), 0)
	c.tick(2 * roundTicks)
	c.wantWitnessed(t, 0, 0)
}

func TestABranchThatReturnsBeforeItsRivalIsWitnessedHoldsUpNeither(t *testing.T) {
	c := newCourt(6, 4)
	c.give(rival(1), c.relays[:3]...)
	c.give(notice(1), slices.Concat(c.relays[3:], c.builders)...)
	c.tick(roundTicks)
	for height := range uint64(4) {
		c.give(notice(height+2), c.all()...)
		c.tick(roundTicks)
	}
	knownbug.Expect(t, 94, c.nodes[c.builders[0]].Witnessed() == nil, "every node is up, and half of the relays are pledged to each branch")
}

func TestABuilderIsCurrentOnlyAsOfWhatAQuorumHasSaid(t *testing.T) {
	const now = 1000
	ahead := wire.Mark{Height: 2}
	for name, c := range map[string]struct {
		beats []wire.Beat
		want  item.Time
	}{
		"all are level":            {[]wire.Beat{{Echo: 700}, {Echo: 800, Held: 100 * time.Millisecond}, {Echo: 990}}, 900},
		"one says that it is more": {[]wire.Beat{{Echo: 700}, {Echo: 900}, {Echo: 990, Witnessed: ahead}}, 700},
		"two do":                   {[]wire.Beat{{Echo: 700}, {Echo: 900, Witnessed: ahead}, {Echo: 990, Witnessed: ahead}}, 0},
		"two are away":             {[]wire.Beat{{Echo: 990}}, 0},
		"they waited out a pause":  {[]wire.Beat{{Time: now, Echo: 100}, {Time: now, Echo: 100}, {Time: now, Echo: 990}}, 100},
	} {
		builder := newCourt(1, 4).nodes[1]
		for i, b := range c.beats {
			builder.Heard(2+i, &b)
		}
		if got := builder.CurrentAsOf(now); got != c.want {
			t.Errorf("%s: it is current as of %d, want %d", name, got, c.want)
		}
	}
}

func TestABuilderIsCurrentOnlyOnTheWordOfThoseWhoVoteOnTheNextBlock(t *testing.T) {
	const now = 1000
	for name, c := range map[string]struct {
		builders, changed int
		to                genesis.Member
		tip               uint64
		current           bool
	}{
		"the only one, still to vote":  {1, 0, fixture.Key(100).Builder("new:1"), 1, true},
		"the only one, replaced":       {1, 0, fixture.Key(100).Builder("new:1"), 2, false},
		"one of two, which has left":   {2, 0, genesis.Member{}, 2, false},
		"the other has a vote to give": {2, 1, genesis.Member{}, 1, false},
		"the other has left":           {2, 1, genesis.Member{}, 2, true},
	} {
		court := newCourt(1, c.builders)
		self := court.builders[0]
		court.amend(1, court.builders[c.changed], c.to)
		court.give(notice(c.tip), self)
		if got := court.nodes[self].CurrentAsOf(now); (got == now) != c.current {
			t.Errorf("%s: with no word from another, it is current as of %d", name, got)
		}
	}
}

func TestABuilderIsNotCurrentWhileAnotherHasCountedMoreWitnesses(t *testing.T) {
	const now = 1000
	c := newCourt(6, 4)
	lucky, other := c.builders[0], c.nodes[c.builders[1]]
	for _, n := range c.nodes { // a cut is about to take the relays, and one builder has their last pledges first
		n.tamper = func(_ genesis.Node, b *wire.Beat) {
			b.Echo, b.Pledges = now, slices.DeleteFunc(b.Pledges, func(p wire.Pledge) bool { return p.To != lucky })
		}
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, lucky)
	c.setDown(true, append(c.relays, lucky)...)
	c.tick(2 * roundTicks)
	if other.Witnessed() == nil && other.CurrentAsOf(now) > now-2500 {
		t.Error("batch 1 has been served, and another builder would give a list without it")
	}
}

func TestABatchThatNobodyHasCountedLeavesBuildersCurrent(t *testing.T) {
	const now = 100_000
	c := newCourt(6, 4)
	for _, n := range c.nodes {
		n.tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.tick(roundTicks) // the survey
	c.setDown(true, c.relays...)
	c.give(notice(1), c.all()...)
	if c.tick(2 * roundTicks); c.nodes[c.builders[0]].CurrentAsOf(now) != now {
		t.Error("every builder has said that it has served nothing, and one is not current")
	}
}

func TestBuildersThatHaveForgottenMakeNoOtherCurrent(t *testing.T) {
	const now = 100_000
	c := newCourt(6, 4)
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	paused := c.nodes[c.builders[0]]
	for name, b := range map[string]wire.Beat{"nothing": {}, "the next batch, but not its witnesses": {Height: 2, Witnessed: wire.Mark{Height: 1}}} {
		for _, restarted := range c.builders[1:] {
			b.Echo = now
			paused.Heard(restarted, &b)
		}
		if paused.CurrentAsOf(now) != 0 {
			t.Errorf("it goes by builders that know %s", name)
		}
	}
}

func TestABuilderThatSleptThroughTheWholeChainGoesByNoneThatHasForgottenIt(t *testing.T) {
	const now = 100_000
	c := newCourt(6, 4)
	paused, others := c.builders[0], c.builders[1:]
	c.tick(roundTicks)
	c.setDown(true, paused)
	c.give(notice(1), slices.Concat(c.relays, others)...)
	for _, relay := range c.relays {
		c.link(relay, others[0])
	}
	c.tick(roundTicks)
	c.wantWitnessed(t, 1, others...)

	c.setDown(true, c.relays...)
	for _, wiped := range others {
		c.start(wiped).tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.setDown(false, paused)
	if c.tick(roundTicks); c.nodes[paused].CurrentAsOf(now) != 0 {
		t.Error("batch 1 has been served, and it would say that there is none")
	}
}

func TestBuildersOnOldDisksAreNotCurrentOnceTheyHaveLostTheJury(t *testing.T) {
	const now, tick = 100_000, 500
	c := newCourt(3, 4)
	ahead, restored := c.builders[3], c.builders[:3]
	for _, builder := range restored {
		for _, relay := range c.relays {
			c.link(relay, builder)
		}
		c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.setDown(true, ahead, c.relays[0]) // those two have a batch that the rest have forgotten, or never had
	for range 4 * roundTicks {
		if c.tick(1); c.nodes[restored[0]].CurrentAsOf(now) < now-tick {
			t.Fatal("it hears a quorum of builders and one of relays, and is not current")
		}
	}
	c.setDown(true, c.relays[1]) // this one joins them, and is the batch's second witness
	if c.tick(10); c.nodes[restored[0]].CurrentAsOf(now) > now-5*tick {
		t.Error("batch 2 may have been served, and it would say that there is none")
	}
}

// A builder answers for five ticks from when it was current, and may deny nothing that was final six ticks before.
func TestBuildersOnOldDisksNoticeWithinSixTicksThatTheyHaveLostTheJury(t *testing.T) {
	const now, tick = 100_000, 500
	late := false
	for phase := range 4 { // of the pledges
		c := newCourt(3, 4)
		ahead, restored := c.builders[3], c.builders[:3]
		for _, builder := range restored {
			for _, relay := range c.relays {
				c.link(relay, builder)
			}
			c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
		}
		c.give(notice(1), c.all()...)
		c.tick(roundTicks)
		c.setDown(true, ahead, c.relays[0])
		c.tick(roundTicks + phase)
		c.setDown(true, c.relays[1])
		c.tick(6) // that relay may witness the batch at once
		late = late || c.nodes[restored[0]].CurrentAsOf(now) > now-5*tick
	}
	if late {
		t.Error("batch 2 may have been served six ticks ago, and it would say that there is none")
	}
}

func TestAPledgeThatWasLongOnItsWayMakesNoBuilderCurrent(t *testing.T) {
	const now, tick = 100_000, 500
	c := newCourt(3, 4)
	restored, leaving := c.builders[:3], c.relays[1]
	for _, builder := range restored {
		for _, relay := range c.relays {
			c.link(relay, builder)
		}
		c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.setDown(true, c.builders[3], c.relays[0])
	var held []wire.Beat
	c.nodes[leaving].tamper = func(to genesis.Node, b *wire.Beat) {
		if to == restored[0] {
			held = append(held, *b)
		}
		b.Pledges = nil
	}
	c.tick(2 * roundTicks)
	c.setDown(true, leaving)
	c.tick(8) // that relay may witness batch 2 at once
	for _, b := range held {
		c.nodes[restored[0]].Heard(leaving, &b)
	}
	c.tick(1)
	if c.nodes[restored[0]].CurrentAsOf(now) > now-5*tick {
		t.Error("batch 2 may have been served nine ticks ago, and it would say that there is none")
	}
}

func TestABuilderThatWasPausedGoesByNoWordOfTheJuryFromBeforeThat(t *testing.T) {
	const now, tick = 100_000, 500
	c := newCourt(1, 4)
	for _, builder := range c.builders {
		c.link(0, builder)
		c.nodes[builder].tamper = func(_ genesis.Node, b *wire.Beat) { b.Echo = now }
	}
	c.give(notice(1), c.all()...)
	c.tick(roundTicks)
	c.setDown(true, c.builders[3])
	paused := c.nodes[c.builders[0]]
	paused.Missed(20)
	if c.tick(2); paused.CurrentAsOf(now) > now-5*tick {
		t.Error("the relay may have left ten seconds ago")
	}
	if c.tick(roundTicks); paused.CurrentAsOf(now) != now {
		t.Error("it has heard the relay since, and is not current")
	}
}

func TestARelayHearsOfTheWitnessedBranchThoughTheReplacedOneChangedItsBuilders(t *testing.T) {
	c := newCourt(3, 1)
	agreed := c.roster
	c.realKeys = true
	c.amend(1, c.builders[0], fixture.Key(100).Builder("new:1"))
	c.start(0)
	c.give(rival(1), 0)
	c.roster = agreed
	for _, n := range c.all()[1:] {
		c.start(n)
	}
	c.give(notice(1), c.all()[1:]...)
	c.tick(2 * roundTicks)
	c.wantWitnessed(t, 1, c.builders...)
	knownbug.Expect(t, 94, !c.nodes[0].Attest(func(wire.Mark) bool { return true }), "it takes no pledge from the builder that the chain has")
}

// Or each relay that tries a builder would have all the others pledge again for a hundred feeds.
func TestABuilderPledgesAtOnceOnlyToAnothersNewFeed(t *testing.T) {
	c := newCourt(8, 2)
	self, other := c.nodes[c.builders[0]], c.builders[1]
	pledgedTo := func(feeds ...genesis.Node) (to []genesis.Node) {
		self.Heard(other, &wire.Beat{Feeds: feeds})
		beat := new(wire.Beat)
		self.Beat(other, beat)
		for _, p := range beat.Pledges {
			to = append(to, p.To)
		}
		return to
	}
	if first, next := pledgedTo(1, 5), pledgedTo(1, 3, 5); !slices.Equal(first, []genesis.Node{1, 5}) || !slices.Equal(next, []genesis.Node{3}) {
		t.Errorf("it pledged to %v, and when 3 came, to %v", first, next)
	}
}
