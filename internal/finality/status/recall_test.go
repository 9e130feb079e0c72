package status

import (
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality"
	"github.com/tidewater-chain/tidewater/item"
)

type atTick struct {
	boundary.Mempool
	ticks uint64
}

func (m *atTick) Ticks() uint64 { return m.ticks }

func TestRelaysThatStartTogetherTakeTurnsToSearchUnlessAClientAsks(t *testing.T) {
	g, id := &genesis.Genesis{Relays: make([]genesis.Member, 4000)}, item.ID{1}
	began := map[uint64]int{}
	for relay := range g.Relays {
		mempool := new(atTick)
		r := New(core.Config{Genesis: g, Self: relay}, &finality.Client{Mempool: mempool}, nil)
		story := r.stories.begin(id, 1)
		if story.inherited, story.asked = true, true; len(r.unrecalled(1)) == 0 {
			t.Fatalf("relay %d keeps a client waiting", relay)
		}
		for story.asked = false; len(r.unrecalled(1)) == 0 && mempool.ticks < mostTurns; {
			mempool.ticks++
		}
		if began[mempool.ticks]++; mempool.ticks == mostTurns || began[mempool.ticks] > turnRelays {
			t.Fatalf("%d relays begin in tick %d", began[mempool.ticks], mempool.ticks)
		}
	}
}
