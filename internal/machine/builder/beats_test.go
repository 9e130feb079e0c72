package builder_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
)

// A link's budget of set encoding runs from beat to beat.
func TestATicksBeatGoesToABuilderBeforeItsAnnouncement(t *testing.T) {
	const relays, builders = 48, 4
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	s, beatAt, haves := stage.New(n), map[int]item.Time{}, 0
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if send, ok := effect.(core.Send); ok && from == relays && send.Message.Kind() == wire.KindBeat {
			beatAt[send.Peer] = s.Time()
		} else if ok && from == relays && send.Message.Kind() == wire.KindHave {
			if haves++; beatAt[send.Peer] != s.Time() {
				t.Errorf("node %d gets an announcement before its beat", send.Peer)
			}
		}
		return effect
	}
	s.Submit(0, s.Body(0))
	if s.Ticks(6); haves == 0 {
		t.Error("nothing was announced")
	}
}

func TestAnAlignedBuilderSendsEachPeerOneBeatATickButNotAllAtOnce(t *testing.T) {
	const relays, builders, ticks = 48, 4, 4
	n := fixture.NewChain(relays, builders, 0)
	n.Genesis.Shards = 2
	s, byPeer, byTime := stage.New(n), map[int]int{}, map[item.Time]int{}
	s.Intercept = func(from int, effect core.Effect) core.Effect {
		if send, ok := effect.(core.Send); ok && from == relays && send.Message.Kind() == wire.KindBeat {
			byPeer[send.Peer]++
			byTime[s.Time()]++
		}
		return effect
	}
	s.Ticks(ticks)
	for _, link := range s.Nodes[relays].Machine.Status().Links {
		if byPeer[link.Peer] != ticks {
			t.Errorf("node %d has had %d beats in %d ticks", link.Peer, byPeer[link.Peer], ticks)
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(byTime))); most > len(byPeer)/2 {
		t.Errorf("%d of %d beats went at once", most, len(byPeer))
	}
}
