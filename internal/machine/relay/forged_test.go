package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// forgeTag stands in for 2^46 hashes. It writes a forged item's tag over an included one's, in every copy of the notice that has been checked.
func (s *saga) forgeTag(included, forged item.Body) {
	height := s.included[included.ID()]
	notices := []*chain.Notice{s.Records.Notice(height)}
	for relay := range sagaBuilder {
		notices = append(notices, s.Relay(relay).Follower().Kept(height))
	}
	for _, n := range notices {
		tag := func(id item.ID) []byte {
			sum := blake3.Sum256(slices.Concat(n.Head.Root[:], id[:]))
			return sum[:8]
		}
		encoded := n.Settlement.Bytes()
		if copy(encoded, bytes.Replace(encoded, tag(included.ID()), tag(forged.ID()), 1)); !n.Settlement.MayInclude(forged.ID()) {
			s.t.Fatal("the tag does not match")
		}
	}
}

func TestNoTagMakesAnItemIncluded(t *testing.T) {
	for name, play := range map[string]func(*saga, item.Body){
		"the builders lack the batch": func(s *saga, _ item.Body) {
			last := len(s.Records.Batches) - 1
			for _, r := range s.Records.Batches[:last] {
				s.Records.Tags = append(s.Records.Tags, r.Notice)
			}
			s.Records.Batches = s.Records.Batches[last:]
		},
		"the chain has given it up": func(s *saga, _ item.Body) { s.lose(true) },
		"the item expired at a relay": func(s *saga, forged item.Body) {
			accept(s.t, s.Stage, 0, forged)
			s.Ticks(50)
			s.lose(true)
		},
		"a later batch takes the item for a repeat": func(s *saga, forged item.Body) {
			accept(s.t, s.Stage, 0, forged)
			s.lose(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withFourBuilders(t)
			s.blocks(6)
			included := lasting(s.Stage, 100*time.Second)
			accept(t, s.Stage, 1, included)
			s.blocks(8)
			forged := lasting(s.Stage, 20*time.Second)
			s.forgeTag(included, forged)
			play(s, forged)
			if said, _ := s.hear(forged, 40); slices.Contains(said, core.StateIncluded) {
				t.Errorf("its story was %q", said)
			}
			if fate := s.fate(1, about(forged)); fate.Outcome == chain.Final {
				t.Errorf("its fate is %+v", fate)
			}
		})
	}
}
