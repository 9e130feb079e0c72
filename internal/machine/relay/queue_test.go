package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A queue is an attack on a twin's bundle that one honest builder of 40 has vouched for. That builder gets no turn. In the same tick it vouches
// for a segment of each hostile relay, and the hostile builders then leave no other builder any room for those. So all wait for its pace.
// They also bequeath the twin's other bundles, which they have held back.
type queue struct {
	shards          int
	hostile, rivals int    // relays, and the items in each one's segment
	excess          []bool // of each of the twin's bundles. The builder has the first.
	cut             bool   // it reaches only the hostile builders until a block shows the twin up
	included        int    // bundles that the twin has had in blocks before: see drain
	unrivalled      bool   // those had no rivals, and were only slow to reach 13 builders
}

// blocks returns how many honest blocks, after the one that shows the twin up, it takes to include the bundle, or most+1.
func (q queue) blocks(t *testing.T, most int) int {
	running := 2 * burstBuilders * min(q.shards, 2)
	network := fixture.NewChain(250*q.shards, burstBuilders, burstBlockTicks*set.DefaultTick)
	network.Genesis.Shards, network.Genesis.SegmentItems = q.shards, 2500
	s := &burstStage{first: len(network.Genesis.Relays), sent: map[int]int{}}
	s.Stage = stage.NewWith(network, func(n int) bool { return n < running || s.first <= n && n < s.first+burstHonest })
	s.Intercept = s.intercept
	s.Ticks(16)
	var ledger chain.Ledger
	if q.included > 0 {
		q.drain(t, s, &ledger, running)
	}
	if q.cut {
		s.setCut(true)
		s.Ticks(8)
	}
	row := s.Genesis.Tick().At(s.Time())
	var bundles []*set.Segment
	for i, excess := range q.excess {
		usual := s.segment(s.name(row-set.Tick(i), running), item.MaxBundle+1)
		if bundles = append(bundles, usual); excess {
			bundles[i] = asExcess(usual)
		}
	}
	versions := func(items int, links ...set.Link) []*set.Segment { return q.versions(s, running, row, items, links...) }
	if q.included > 0 { // the builder passes known rivals on at once, so their room must be gone by then
		s.bequeath(11, versions(1, set.Link{100, 0xff}))
		s.bequeath(12, versions(1, set.Link{100, 0xff}))
	}
	s.Nodes[s.first].Effects = nil
	s.export(s.first, append(versions(q.rivals), bundles[0]))
	visible := append(versions(1), s.segment(bundles[0].Name(), 1))
	for i := 1; i < burstHonest; i++ {
		if q.included > 0 && sharesBundles(i) { // it has room for the bundle, so it gets a queue too
			s.export(s.first+i, append(versions(q.rivals), visible[q.hostile]))
		} else {
			s.export(s.first+i, visible)
		}
	}
	if s.Ticks(1); q.included > 0 {
		q.fill(s, running, 150)
	}
	vouched := 0
	for _, r := range stage.Effects[core.Replica](s.Nodes[s.first]) {
		vouched += len(r.Segments)
	}
	if vouched != q.hostile+1 {
		t.Fatalf("the builder has vouched for %d segments of %d", vouched, q.hostile+1)
	}
	// Two versions that no block can take leave no room for a third. Excess segments then keep the common room full.
	gifts := [][]*set.Segment{versions(1, set.Link{100, 0xff}), versions(1, set.Link{100, 0xff})}
	for _, bundle := range bundles[1:] {
		gifts = append(gifts, []*set.Segment{bundle})
	}
	fillers := 0
	filler := func(items int) []*set.Segment {
		fillers++
		return []*set.Segment{asExcess(s.segment(s.name(row-1-set.Tick(fillers/q.hostile), running+1+fillers%q.hostile), items))}
	}
	for i := 0; i < 28 && q.included == 0; i++ {
		gifts = append(gifts, filler(item.MaxBundle))
	}
	for turn, gift := range gifts {
		if s.bequeath(turn, gift); (turn+1)%(2*(burstBuilders-burstHonest)) == 0 {
			s.Ticks(1)
		}
	}
	ticks := func(n int) {
		for range n {
			for range 3 {
				s.bequeath(fillers, filler(150))
			}
			s.Ticks(1)
		}
	}
	if ticks(2); q.cut {
		s.setCut(false)
	}
	for block := range most + 1 {
		if holds(s.decide(&ledger, s.first+1+block%(burstHonest-1), ticks), bundles[0]) {
			return block
		}
		ticks(burstBlockTicks - 1)
	}
	return most + 1
}

// versions has a segment of each hostile relay. Their seats follow the twin's.
func (q queue) versions(s *burstStage, twin int, row set.Tick, items int, links ...set.Link) (segments []*set.Segment) {
	for i := range q.hostile {
		segments = append(segments, s.segment(s.name(row, twin+1+i), items, links...))
	}
	return segments
}

// fill has each hostile builder bequeath an excess segment, which draws on the common room.
func (q queue) fill(s *burstStage, twin, items int) {
	for turn := range burstBuilders - burstHonest {
		name := s.name(s.Genesis.Tick().At(s.Time())-60, twin+1+turn)
		s.bequeath(turn, []*set.Segment{asExcess(s.segment(name, items))})
	}
}

// drain spends the twin's allowance at 13 honest builders, with bundles that a quorum vouches for. Its relay has its claim back after each.
// The hostile relays meanwhile share what is repaid, become known for rivals as the twin does, and fill the common room.
func (q queue) drain(t *testing.T, s *burstStage, ledger *chain.Ledger, twin int) {
	for turn := range q.included {
		row := s.Genesis.Tick().At(s.Time())
		live := q.versions(s, twin, row, 1)
		for i := range burstHonest {
			s.export(s.first+i, live)
		}
		s.bequeath(1+turn, q.versions(s, twin, row, max(30, 2250/q.hostile)))
		s.Ticks(1)
		s.include(t, ledger, twin, q.unrivalled)
	}
	for range 3 {
		q.fill(s, twin, item.MaxBundle)
		s.Ticks(1)
	}
	q.fill(s, twin, 150)
}

// sharesBundles is true of the first builder, and of 13 other honest ones.
func sharesBundles(builder int) bool { return builder == 0 || builder > burstHonest/2 }

// include has a block take a bundle that 14 honest builders vouch for. The other 13 have a rival, or ask for the bundle in vain.
// A hostile builder has them reserve room for it.
func (s *burstStage) include(t *testing.T, ledger *chain.Ledger, twin int, unrivalled bool) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, sends := e.(core.Send); sends && unrivalled && send.Message.Kind() == wire.KindWant {
			return nil
		}
		return s.intercept(from, e)
	}
	defer func() { s.Intercept = s.intercept }()
	name := s.name(s.Genesis.Tick().At(s.Time()), twin)
	bundle, rival := []*set.Segment{s.segment(name, item.MaxBundle+1)}, []*set.Segment{s.segment(name, 1)}
	for i := range burstHonest {
		if s.Nodes[s.first+i].Effects = nil; sharesBundles(i) {
			s.export(s.first+i, bundle)
		} else if !unrivalled {
			s.export(s.first+i, rival)
		}
	}
	s.Ticks(1)
	for i := range burstHonest {
		if sharesBundles(i) && len(stage.Effects[core.Replica](s.Nodes[s.first+i])) == 0 {
			t.Fatalf("builder %d has not vouched", i)
		}
	}
	s.bequeath(0, bundle)
	if s.Ticks(3); !holds(s.decide(ledger, s.first+burstHonest-1, s.Ticks), bundle[0]) {
		t.Fatal("the block lacks the bundle")
	}
	s.Ticks(3)
}

// decide has a builder propose a block, which takes a tick.
func (s *burstStage) decide(ledger *chain.Ledger, proposer int, ticks func(int)) set.Set {
	for _, node := range s.Nodes {
		node.Effects = nil
	}
	s.Post(proposer, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return ledger.Had(name, least, s.Genesis.Tick()) }})
	ticks(1)
	return finalize(s.Stage, ledger, stage.Effects[core.Proposed](s.Nodes[proposer])[0].Aggregate)
}
