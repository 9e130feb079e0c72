package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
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
}

// blocks returns how many honest blocks, after the one that shows the twin up, it takes to include the bundle, or most+1.
func (q queue) blocks(t *testing.T, most int) int {
	running := 2 * burstBuilders * min(q.shards, 2)
	network := fixture.NewChain(250*q.shards, burstBuilders, burstBlockTicks*set.DefaultTick)
	network.Genesis.Shards, network.Genesis.SegmentItems = q.shards, 2500
	s := &burstStage{first: len(network.Genesis.Relays), sent: map[int]int{}}
	s.Stage = stage.NewWith(network, func(n int) bool { return n < running || s.first <= n && n < s.first+burstHonest })
	s.Intercept = s.intercept
	if s.Ticks(16); q.cut {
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
	versions := func(items int, links ...set.Link) (segments []*set.Segment) {
		for i := range q.hostile {
			segments = append(segments, s.segment(s.name(row, running+1+i), items, links...))
		}
		return segments
	}
	s.export(s.first, append(versions(q.rivals), bundles[0]))
	visible := append(versions(1), s.segment(bundles[0].Name(), 1))
	for i := 1; i < burstHonest; i++ {
		s.export(s.first+i, visible)
	}
	s.Ticks(1)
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
	for range 28 {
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
	var ledger chain.Ledger
	for block := range most + 1 {
		proposer := s.first + 1 + block%(burstHonest-1)
		for _, node := range s.Nodes {
			node.Effects = nil
		}
		s.Post(proposer, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return ledger.Had(name, least, s.Genesis.Tick()) }})
		ticks(1)
		if holds(finalize(s.Stage, &ledger, stage.Effects[core.Proposed](s.Nodes[proposer])[0].Aggregate), bundles[0]) {
			return block
		}
		ticks(burstBlockTicks - 1)
	}
	return most + 1
}
