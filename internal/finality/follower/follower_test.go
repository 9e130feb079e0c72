package follower_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	relays   = 4
	builder  = relays
	interval = 10 * time.Second
	window   = 14 // notices, at that interval
)

var (
	network = fixture.NewChain(relays, 1, interval)
	commits = chaintest.Commits{Secret: [32]byte{1}}
)

// A town is followers whose messages and tasks all finish within the tick.
type town struct {
	genesis *genesis.Genesis
	nodes   []*node
	links   [][2]genesis.Node
	queue   []func()
	ledger  chain.Ledger
	records chaintest.Records // the builder's
	now     item.Time         // if later than the last block
}

type node struct {
	*follower.Follower
	// tamper, if set, replaces what the node sends, or withholds it by returning nil.
	tamper   func(wire.Message) wire.Message
	doubts   []follower.Doubt
	notices  []uint64 // the heights that were new to it
	received int      // notices that were not empty
	fates    map[item.ID]uint64
	blamed   []genesis.Node
}

func newTown(links ...[2]genesis.Node) *town { return townOf(network.Genesis, links...) }

func townOf(g *genesis.Genesis, links ...[2]genesis.Node) *town {
	t := &town{genesis: g, links: links}
	for self := range relays + 1 {
		n := &node{fates: map[item.ID]uint64{}}
		cfg := core.Config{Genesis: g, Self: self, Commits: commits}
		if self == builder {
			cfg.Records = &t.records
		}
		n.Follower = follower.New(cfg, func(e core.Effect) {
			t.queue = append(t.queue, func() { t.perform(self, e) })
		})
		n.RelyOn(n.Tip)
		t.nodes = append(t.nodes, n)
	}
	return t
}

func (t *town) perform(self genesis.Node, effect core.Effect) {
	n := t.nodes[self]
	switch e := effect.(type) {
	case core.Send:
		if n.tamper != nil {
			e.Message = n.tamper(e.Message)
		}
		to := t.nodes[e.Peer]
		if m, ok := e.Message.(*wire.Notice); ok && len(m.Encoded) > 0 {
			to.received++
		}
		if e.Message != nil && to.Receive(self, e.Message) != nil {
			t.blame(e.Peer, self)
		}
	case core.Task:
		switch outcome := n.Checked(e.Run(nil).(follower.Checked)); {
		case outcome.Offence != nil:
			t.blame(self, outcome.Offender)
		case outcome.Notice != nil:
			n.notices = append(n.notices, outcome.Notice.Height())
		case outcome.Verdict != nil:
			n.doubts = slices.DeleteFunc(n.doubts, func(d follower.Doubt) bool {
				height, known := outcome.Verdict.Fate(d.ID, d.Expiry)
				if known {
					n.fates[d.ID] = height
				}
				return known
			})
		}
	}
}

func (t *town) blame(judge, offender genesis.Node) {
	t.nodes[judge].blamed = append(t.nodes[judge].blamed, offender)
	t.nodes[judge].Forget(offender)
	t.links = slices.DeleteFunc(t.links, func(l [2]genesis.Node) bool {
		return slices.Contains(l[:], judge) && slices.Contains(l[:], offender)
	})
}

func (t *town) tick(times int) {
	for range times {
		for _, l := range t.links {
			t.nodes[l[0]].Heard(l[1], t.nodes[l[1]].Shown(l[0]))
			t.nodes[l[1]].Heard(l[0], t.nodes[l[0]].Shown(l[1]))
		}
		for _, n := range t.nodes {
			n.Tick(max(t.now, t.ledger.Tip().Time))
			n.Asker().Inquire(func(tip chain.Head) []follower.Doubt {
				return slices.DeleteFunc(slices.Clone(n.doubts), func(d follower.Doubt) bool { return !tip.Closed(d.Expiry) })
			})
			n.Asker().AskFurther()
		}
		for ; len(t.queue) > 0; t.queue = t.queue[1:] {
			t.queue[0]()
		}
	}
}

func (t *town) draft(segments ...*set.Segment) *chain.Draft {
	at := max(fixture.Now, t.ledger.Tip().Time.Add(interval))
	return fixture.Must(t.ledger.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: at}))
}

func (t *town) finalize(blocks int, segments ...*set.Segment) {
	for range blocks {
		d := t.draft(segments...)
		t.nodes[builder].Finalized(core.Finalized{Notice: commits.Sign(&d.Block), Census: t.ledger.Apply(d.Head, d.Batch)})
	}
}

func TestEachRelayPullsEachNoticeOnce(t *testing.T) {
	town := newTown([2]int{builder, 0}, [2]int{builder, 1}, [2]int{0, 1}, [2]int{0, 2}, [2]int{1, 2}, [2]int{2, 3})
	for range 3 {
		town.finalize(1)
		town.tick(3)
	}
	for i, n := range town.nodes[:relays] {
		if !slices.Equal(n.notices, []uint64{1, 2, 3}) || n.received != 3 {
			t.Errorf("relay %d has notices %v, and received %d", i, n.notices, n.received)
		}
	}
}

func TestARelayKeepsUpWithManyBlocksInATick(t *testing.T) {
	town := townOf(fixture.NewChain(relays, 1, 50*time.Millisecond).Genesis, [2]int{builder, 0})
	signers := chaintest.Commits{Secret: commits.Secret, Builders: 4}
	for range 40 {
		for range 10 {
			d := town.draft()
			town.nodes[builder].Finalized(core.Finalized{Notice: signers.Sign(&d.Block), Census: town.ledger.Apply(d.Head, d.Batch)})
		}
		town.tick(1)
	}
	if got := len(town.nodes[0].notices); got != 400 {
		t.Errorf("it has %d notices of 400", got)
	}
}

func TestARelayCatchesUpOnTheNoticesThatStillMatter(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.finalize(window + 5)
	town.tick(1)
	town.links = append(town.links, [2]int{0, 1})
	town.tick(2)
	if got := town.nodes[1].notices; len(got) != window || slices.Min(got) != 6 {
		t.Errorf("it has notices %v, want the last %d", got, window)
	}
}

// If the builders now lose their disks, the chain goes on from the relay's tip, and bars whatever a notice below that could have had.
func TestARelayWhoseBuilderStopsBetweenTwoPullsHasNoHoleBelowItsTip(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.finalize(1)
	town.tick(3)
	town.finalize(2)
	relay := town.nodes[0]
	town.nodes[builder].tamper = func(m wire.Message) wire.Message {
		if len(relay.notices) > 1 {
			return nil
		}
		return m
	}
	town.tick(3)
	if !slices.Equal(relay.notices, []uint64{1, 2}) {
		t.Errorf("it has notices %v, want the first two", relay.notices)
	}
}

func TestARelayPassesOverANoticeThatItsPeerLacks(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.finalize(1)
	town.tick(3)
	lost := town.draft()
	town.ledger.Apply(lost.Head, lost.Batch)
	town.finalize(1)
	if town.tick(10); !slices.Equal(town.nodes[0].notices, []uint64{1, 3}) {
		t.Errorf("it has notices %v, want all that there are", town.nodes[0].notices)
	}
}

func TestALiarIsBlamedOrPassedOver(t *testing.T) {
	notice := func(replace func(*town) wire.Message) func(*town) func(wire.Message) wire.Message {
		return func(town *town) func(wire.Message) wire.Message {
			return func(m wire.Message) wire.Message {
				if m.Kind() == wire.KindNotice {
					return replace(town)
				}
				return m
			}
		}
	}
	for name, c := range map[string]struct {
		tamper func(*town) func(wire.Message) wire.Message
		blamed bool
	}{
		"an unsigned notice": {notice(func(*town) wire.Message {
			d := new(town).draft(network.Segment(fixture.Tick, 1, 1))
			return &wire.Notice{Encoded: chaintest.Commits{}.Sign(&d.Block).Part(0)}
		}), true},
		"a true commit on another settlement": {notice(func(honest *town) wire.Message {
			tip, d := honest.nodes[builder].Tip(), new(town).draft(network.Segment(fixture.Tick, 1, 1))
			return &wire.Notice{Encoded: chain.NewNotice(&chain.Block{Head: tip.Head, Settlement: d.Settlement}, tip.Commit).Part(0)}
		}), true},
		"a notice of another height": {notice(func(honest *town) wire.Message {
			return &wire.Notice{Encoded: commits.Sign(&honest.draft().Block).Part(0)}
		}), true},
		"an unasked verdict": {notice(func(*town) wire.Message { return new(wire.Verdict) }), true},
		"nothing":            {notice(func(*town) wire.Message { return new(wire.Notice) }), false},
		"silence":            {notice(func(*town) wire.Message { return nil }), false},
	} {
		town := newTown([2]int{builder, 0}, [2]int{0, 1})
		liar, victim := town.nodes[0], town.nodes[1]
		liar.tamper = c.tamper(town)
		town.finalize(1)
		town.tick(2)
		if len(victim.notices) > 0 || (len(victim.blamed) > 0) != c.blamed {
			t.Errorf("%s: the victim took notices %v, and blamed %v", name, victim.notices, victim.blamed)
		}
		town.links = append(town.links, [2]int{builder, 1})
		if town.tick(4); victim.Tip().Height() != 1 {
			t.Errorf("%s: it never got the notice from an honest peer", name)
		}
	}
}

func TestANoticeIsServedOnceOnALink(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.finalize(1)
	town.tick(1)
	for range 10 {
		if err := town.nodes[builder].Receive(0, &wire.NoticePull{Height: 1}); err != nil {
			t.Fatal(err)
		}
	}
	if town.tick(1); town.nodes[0].received != 1 {
		t.Errorf("it was sent %d times", town.nodes[0].received)
	}
}

func TestWhatABuilderSendsOnePeerIsBoundedHoweverItRedials(t *testing.T) {
	const ticks, commitBytes = 20, 100 << 10
	town, sent := newTown(), 0
	b := town.nodes[builder]
	finalize := func() {
		d := town.draft()
		b.Finalized(core.Finalized{Notice: chain.NewNotice(&d.Block, make([]byte, commitBytes)), Census: town.ledger.Apply(d.Head, d.Batch)})
	}
	for range window {
		finalize()
	}
	b.tamper = func(m wire.Message) wire.Message { sent += wire.Size(m); return nil }
	for range ticks {
		b.Forget(0)
		_ = b.Receive(0, &wire.Inquiry{Expiry: fixture.Now + 1, IDs: make([]item.ID, 1)})
		for height := range uint64(window) {
			_ = b.Receive(0, &wire.NoticePull{Height: height + 1})
		}
		town.tick(1)
	}
	if sent > ticks*commitBytes {
		t.Errorf("it was sent %d bytes in %d ticks", sent, ticks)
	}
	sent = 0
	finalize()
	_ = b.Receive(0, &wire.NoticePull{Height: b.Tip().Height()})
	_ = b.Receive(1, &wire.NoticePull{Height: b.Tip().Height() - 1})
	if town.tick(1); sent < 2*commitBytes {
		t.Error("it was not sent a new notice, or another peer an old one")
	}
}

func TestWhatARelaySendsOnePeerIsBoundedHoweverItRedials(t *testing.T) {
	const ticks, commitBytes = 100, 200 << 10
	town, sent := newTown(), 0
	r := town.nodes[0]
	for range window {
		d := town.draft()
		r.Finalized(core.Finalized{Notice: chain.NewNotice(&d.Block, make([]byte, commitBytes)), Census: town.ledger.Apply(d.Head, d.Batch)})
	}
	r.tamper = func(m wire.Message) wire.Message { sent += wire.Size(m); return nil }
	for tick := range ticks {
		r.Forget(1)
		for height := range uint64(window) {
			_ = r.Receive(1, &wire.NoticePull{Height: height + 1})
		}
		if town.tick(1); tick == 0 && sent < window*commitBytes {
			t.Fatalf("it was sent only %d bytes to catch up with", sent)
		}
	}
	if sent > ticks*commitBytes {
		t.Errorf("it was sent %d bytes in %d ticks", sent, ticks)
	}
}

func TestDoubtsAreAnsweredThroughARelayThatFeedsABuilder(t *testing.T) {
	town := newTown([2]int{builder, 0}, [2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3})
	town.nodes[3].tamper = func(wire.Message) wire.Message { return nil }
	asker := town.nodes[1]
	const items = 3 * chain.MaxInquiry
	for i := range items {
		body := network.Body(100 * i) // they expire over three blocks
		asker.doubts = append(asker.doubts, follower.Doubt{ID: body.ID(), Expiry: body.Expiry()})
	}
	town.finalize(1)
	town.finalize(1, network.Segment(fixture.Tick, 3, 500))
	if town.tick(10); len(asker.fates) > 0 {
		t.Fatalf("%d items have a fate before any has expired", len(asker.fates))
	}
	town.finalize(8)
	town.tick(60)
	if len(asker.fates) != items {
		t.Fatalf("%d of %d items have a fate", len(asker.fates), items)
	}
	for id, height := range asker.fates {
		if included := id == network.Body(500).ID(); included != (height == 2) || !included && height != 0 {
			t.Errorf("item %v is said to be at height %d", id, height)
		}
	}
}

// Builders keep censuses in memory, so after their restarts nobody can answer a relay's oldest doubts.
func TestADoubtThatNobodyCanAnswerBlocksNoLaterOne(t *testing.T) {
	town := newTown([2]int{builder, 0})
	asker := town.nodes[0]
	old := follower.Doubt{ID: item.ID{1}, Expiry: fixture.Now}
	later := follower.Doubt{ID: item.ID{2}, Expiry: fixture.Now.Add(2 * interval)}
	asker.doubts = []follower.Doubt{old, later}
	d := town.draft()
	town.ledger.Apply(d.Head, d.Batch)
	town.nodes[builder].Finalized(core.Finalized{Notice: commits.Sign(&d.Block)})
	town.finalize(2)
	if town.tick(20); !slices.Equal(asker.doubts, []follower.Doubt{old}) {
		t.Errorf("in doubt: %v, want only the first", asker.doubts)
	}
}

// Such a doubt stays for good, so what is passed over with it would be passed over every time.
func TestADoubtThatALossLeavesOpenHidesNoneInTheNextCensus(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.finalize(1, network.Segment(fixture.Tick, 0, 0))
	lost := town.ledger.Tip()
	town.ledger.Skip(lost)
	open := follower.Doubt{ID: item.ID{1}, Expiry: lost.LastExpiry}
	town.nodes[0].doubts = []follower.Doubt{open, {ID: item.ID{2}, Expiry: open.Expiry + 1}}
	town.finalize(8) // one of which has the first doubt's expiry as its time
	if town.tick(40); !slices.Equal(town.nodes[0].doubts, []follower.Doubt{open}) {
		t.Errorf("in doubt: %v, want only the first", town.nodes[0].doubts)
	}
}

func TestAPeerThatDolesOutVerdictsIsNotTheOnlyOneAsked(t *testing.T) {
	const miser = 3
	town := newTown([2]int{builder, 0}, [2]int{builder, miser}, [2]int{0, 1}, [2]int{1, miser})
	town.nodes[miser].tamper = func(m wire.Message) wire.Message {
		if q, ok := m.(*wire.Inquiry); ok {
			return &wire.Inquiry{Expiry: q.Expiry, IDs: q.IDs[:1]}
		}
		return m
	}
	asker := town.nodes[1]
	town.doubt(asker, chain.MaxInquiry, 64*chain.MaxInquiry) // about one in each leaf
	if town.tick(12); len(asker.doubts) > 0 {
		t.Errorf("%d of %d doubts are left", len(asker.doubts), chain.MaxInquiry)
	}
}

func TestAPeerThatLinksAgainAndNeverAnswersIsNotTheOnlyOneAsked(t *testing.T) {
	for _, evidence := range []bool{false, true} {
		town := newTown([2]int{builder, 0}, [2]int{0, 1})
		asker, toAnother := town.nodes[0], false
		town.doubt(asker, 1, 1)
		if evidence {
			asker.doubts = nil
		}
		town.nodes[builder].tamper = func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.Verdict); ok {
				return nil
			}
			return m
		}
		town.nodes[1].tamper = func(m wire.Message) wire.Message {
			_, answer := m.(*wire.Verdict)
			toAnother = toAnother || answer
			return m
		}
		for range 20 {
			if town.tick(1); evidence {
				asker.Asker().AskEvidence(make([]item.ID, 1))
			}
			town.tick(1)
			asker.Forget(builder)
		}
		if !toAnother {
			t.Errorf("it asks only the builder; for evidence: %v", evidence)
		}
	}
}

// doubt gives a node doubts that all fall in one census, which has so many other items.
func (t *town) doubt(asker *node, doubts, included int) {
	it := network.Body(0).Decode()
	var segments []*set.Segment
	for first := 0; first < included; first += 512 {
		var bodies []byte
		for nonce := first; nonce < min(included, first+512); nonce++ {
			it.Nonce = uint64(nonce)
			bodies = append(bodies, fixture.Must(it.Encode())...)
		}
		name := set.Name{Tick: fixture.Tick - set.Tick(len(segments)/relays), Origin: len(segments) % relays}
		segments = append(segments, fixture.Must(set.NewSegment(name, 0, bodies)))
	}
	t.finalize(1, segments...)
	t.finalize(8)
	for i := range doubts {
		asker.doubts = append(asker.doubts, follower.Doubt{ID: sha256.Sum256(fmt.Append(nil, i)), Expiry: it.Expiry})
	}
}

// A halt of a minute leaves so many at a relay that takes 150 items a second. They are to be final in 25 s.
const haltDoubts, haltTicks = 10_000, 50

func TestTheDoubtsThatAHaltLeavesEndTogether(t *testing.T) {
	town := newTown([2]int{builder, 0})
	town.doubt(town.nodes[0], haltDoubts, 1500)
	if town.tick(haltTicks / 5); len(town.nodes[0].doubts) > 0 {
		t.Errorf("%d doubts are left", len(town.nodes[0].doubts))
	}
}

// meshed is a town in which each relay feeds the builder, and relay 0 has the others as its peers.
func meshed() *town {
	return newTown([2]int{builder, 0}, [2]int{builder, 1}, [2]int{builder, 2}, [2]int{builder, 3}, [2]int{0, 1}, [2]int{0, 2}, [2]int{0, 3})
}

func TestARelayWithPeersEndsTheDoubtsOfAHaltInTimeInABusyNetwork(t *testing.T) {
	town := meshed()
	town.doubt(town.nodes[0], haltDoubts, 60_000)
	if town.tick(haltTicks); len(town.nodes[0].doubts) > 0 {
		t.Errorf("%d doubts are left", len(town.nodes[0].doubts))
	}
}

func TestDoubtsInManyCensusesEndSeveralInATick(t *testing.T) {
	const censuses, each = 120, 20
	town := meshed()
	asker := town.nodes[0]
	var doubts []follower.Doubt
	for i := range censuses * each {
		doubts = append(doubts, follower.Doubt{ID: sha256.Sum256(fmt.Append(nil, i)), Expiry: fixture.Now.Add(time.Duration(i) * interval / each)})
	}
	for range censuses + 1 {
		town.finalize(1)
		town.tick(2)
	}
	asker.doubts = doubts
	if town.tick(haltTicks); len(asker.doubts) > 0 {
		t.Errorf("%d doubts are left", len(asker.doubts))
	}
}

func TestOneRelaysBacklogHoldsUpNoneOfItsPeers(t *testing.T) {
	town := meshed()
	town.doubt(town.nodes[0], haltDoubts, 60_000)
	for range 4 {
		town.tick(5)
		peer := town.nodes[1]
		peer.doubts = []follower.Doubt{{ID: item.ID{1}, Expiry: network.Body(0).Expiry()}}
		if town.tick(1); len(peer.doubts) > 0 {
			town.tick(4) // it was resting, with nothing to ask
		}
		if len(peer.doubts) > 0 {
			t.Fatal("the peer's own doubt is left")
		}
	}
}
