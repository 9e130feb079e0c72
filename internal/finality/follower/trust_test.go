package follower_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// The builder's first key signed up to block 4, and the tip is block 8. The stand-in's secret is a past quorum's, for those heights.
const lastOfTheOld, tip = 4, 8

const victim, liar = 0, 1

func handedOver(g *genesis.Genesis, links ...[2]genesis.Node) (*town, *chaintest.History) {
	t := townOf(g, links...)
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	for h.Height < tip {
		h.Add(map[uint64][]roster.Change{lastOfTheOld - 1: {{Node: builder, Member: fixture.Key(100).Builder("new:1")}}}[h.Height+1]...)
		t.nodes[builder].Finalized(core.Finalized{Notice: h.Notices[h.Height]})
	}
	t.now = h.Time
	return t, h
}

// lie makes the liar a peer of the victim, which claims a height and gives answers of its own.
func (t *town) lie(claim uint64, answer func(asked wire.Message) wire.Message) {
	t.nodes[victim].Heard(liar, claim)
	t.nodes[victim].tamper = func(m wire.Message) wire.Message {
		if reply := answer(m); reply != nil {
			t.queue = append(t.queue, func() { _ = t.nodes[victim].Receive(liar, reply) })
			return nil
		}
		return m
	}
}

func TestAPastQuorumCannotAmendTheRosterOfANodeThatIsUpToDate(t *testing.T) {
	for _, height := range []uint64{1, lastOfTheOld} {
		town, h := handedOver(network.Genesis, [2]int{builder, victim})
		town.tick(2)
		town.links = nil
		town.nodes[victim].Forget(builder)
		coup, _ := h.Draft(lastOfTheOld, roster.Change{Node: 3})
		coup.Head.Height, coup.Head.Time = height, h.Time+1
		town.lie(100, func(m wire.Message) wire.Message {
			if pull, ok := m.(*wire.NoticePull); ok {
				bait, _ := h.Draft(tip + 1)
				bait.Head.Height, bait.Head.Roster = pull.Height, 2
				return &wire.Notice{Encoded: commits.Sign(bait).Part(0)}
			}
			return &wire.Amendment{Certificate: commits.Sign(coup).Certificate()}
		})
		town.tick(2)
		if n := town.nodes[victim]; n.Trust().Checkpoint != h.Checkpoint || n.NotReady() != "" || !slices.Equal(n.blamed, []int{liar}) {
			t.Errorf("at height %d: it has %d amendments, says %q, and blamed %v", height, n.Roster().Number(), n.NotReady(), n.blamed)
		}
	}
}

func TestAPastQuorumCanNeitherFillAGapNorRaiseTheAlarm(t *testing.T) {
	for name, alter := range map[string]func(*chain.Head){
		"a plausible one": func(h *chain.Head) { h.Items++ },
		"one of today":    func(h *chain.Head) { h.Time = h.Time.Add(time.Minute) },
	} {
		town, h := handedOver(network.Genesis)
		n := town.nodes[victim]
		n.Adopt(h.Trust)
		town.lie(tip, func(m wire.Message) wire.Message {
			block, _ := h.Draft(m.(*wire.NoticePull).Height)
			if block.Head.Height <= lastOfTheOld {
				alter(&block.Head)
			}
			return &wire.Notice{Encoded: commits.Sign(block).Part(0)}
		})
		if town.tick(stallTicks); !slices.Equal(n.notices, []uint64{8, 7, 6, 5}) || n.NotReady() != "" {
			t.Errorf("%s: it took %v, and says %q", name, n.notices, n.NotReady())
		}
		n.Forget(liar)
		n.tamper, town.links = nil, [][2]int{{builder, victim}}
		if town.tick(1); len(n.notices) != tip {
			t.Errorf("%s: from an honest peer it has %v", name, n.notices)
		}
	}
}

func TestAVerdictOfFormerBuildersCountsOnlyByItsHash(t *testing.T) {
	for _, forged := range []bool{false, true} {
		town, h := handedOver(network.Genesis, [2]int{builder, victim})
		town.tick(2)
		block, census := h.Draft(2)
		if forged {
			block.Head.Items++
		}
		n := town.nodes[victim]
		n.doubts, town.links = []follower.Doubt{{ID: item.ID{1}, Expiry: block.Head.Time}}, nil
		n.Forget(builder)
		town.lie(0, func(m wire.Message) wire.Message {
			return &wire.Verdict{Encoded: census.Verdict(commits.Sign(block), m.(*wire.Inquiry).IDs)}
		})
		if town.tick(10); (len(n.fates) == 0) != forged {
			t.Errorf("forged is %v, and the fates are %v", forged, n.fates)
		}
	}
}

// The victim has no notice of their time, so only a trail can show it that block 2 is the chain's.
func TestAVerdictOfFormerBuildersComesWithATrailOfHashes(t *testing.T) {
	for name, forge := range map[string]func(notices []*chain.Notice){
		"true": nil,
		"another head": func(notices []*chain.Notice) {
			notices[2] = resigned(notices[2], func(h *chain.Head) { h.Items++ })
		},
		"and a trail to it": func(notices []*chain.Notice) {
			notices[2] = resigned(notices[2], func(h *chain.Head) { h.Items++ })
			for height := 3; height <= lastOfTheOld; height++ {
				notices[height] = resigned(notices[height], func(h *chain.Head) { h.Parent = notices[height-1].Head.Hash() })
			}
		},
	} {
		town, h := handedOver(network.Genesis, [2]int{builder, victim})
		notices := slices.Clone(h.Notices)
		if forge != nil {
			forge(notices)
		}
		for _, n := range notices[1:] {
			town.records.Add(n, new(batch.Batch))
		}
		town.nodes[builder].tamper = func(m wire.Message) wire.Message {
			if m.Kind() == wire.KindNotice {
				return new(wire.Notice)
			}
			return m
		}
		n := town.nodes[victim]
		n.Adopt(h.Trust)
		n.Recall(h.Notices[tip])
		n.doubts = []follower.Doubt{{ID: item.ID{1}, Expiry: h.Notices[2].Head.Time}}
		if town.tick(10); (len(n.fates) == 0) != (forge != nil) {
			t.Errorf("%s: the fates are %v", name, n.fates)
		}
	}
}

func resigned(n *chain.Notice, alter func(*chain.Head)) *chain.Notice {
	b := &chain.Block{Head: n.Head, Settlement: n.Settlement}
	alter(&b.Head)
	return commits.Sign(b)
}

func TestANodeThatIsTooFarBehindBelievesNobodyUntilItHasACheckpoint(t *testing.T) {
	g := *network.Genesis
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now.Add(-time.Hour)), time.Hour.Milliseconds()
	town, h := handedOver(&g, [2]int{builder, victim})
	n := town.nodes[victim]
	if town.tick(stallTicks); n.Tip() != nil || n.Roster().Number() > 0 || len(n.blamed) > 0 || !strings.Contains(n.NotReady(), "checkpoint") {
		t.Errorf("it is at height %d, blamed %v, and says %q", n.Tip().Height(), n.blamed, n.NotReady())
	}
	n.Adopt(h.At(tip - 1))
	if town.tick(1); n.Tip().Height() != tip || n.NotReady() != "" {
		t.Errorf("it is at height %d, and says %q", n.Tip().Height(), n.NotReady())
	}
}
