package deposit

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestHostileBuildersAndRelaysTogetherCannotSpoilEveryDealOnDuty(t *testing.T) {
	for _, size := range []struct{ relays, builders, want int }{{4000, 40, 21}, {1000, 40, 21}, {4000, 100, 53}, {1000, 10, 8}, {64, 4, 4}} {
		g := &genesis.Genesis{Relays: make([]genesis.Member, size.relays), Builders: make([]genesis.Member, size.builders)}
		group := len(overlay.Group(g, size.relays, func(genesis.Node) bool { return true }))
		spoilt := size.relays / 10 / (group - half(group) + 1)
		if got := OnDuty(g, size.builders); got != size.want || got <= (size.builders-1)/3+spoilt {
			t.Errorf("%+v: %d are on duty, and hostile relays can spoil %d groups", size, got, spoilt)
		}
	}
}

func TestBuildersShareTheDutyAndStandByInTurn(t *testing.T) {
	const builders, heights = 13, 260
	r, duties := roster.New(fixture.NewChain(2, builders, time.Second).Genesis), make([]int, builders)
	for height := uint64(1); height <= heights; height++ {
		waits := map[time.Duration]int{}
		for builder := range builders {
			wait := Standby(r, builder, height)
			if waits[wait]++; wait == 0 {
				duties[builder]++
			}
		}
		if waits[0] != leastOnDuty || len(waits) != 1+builders-leastOnDuty {
			t.Fatalf("at height %d, so many builders wait so long: %v", height, waits)
		}
	}
	if 4*slices.Min(duties) < 3*slices.Max(duties) {
		t.Errorf("the builders were on duty %v times", duties)
	}
}

func TestALargeDealIsSpreadAndEndsOnlyWhenEveryPieceHasLeft(t *testing.T) {
	inBank(t, func(b *bank) {
		began, came := time.Now(), make(chan time.Duration, relays)
		for relay, serve := range b.handlers {
			b.handlers[relay] = func(peer genesis.Node, c net.Conn) {
				came <- time.Since(began)
				serve(peer, c)
			}
		}
		b.deal(b.dealer(dealerNode), 1, 8<<20)
		const group = relays / 2
		if len(came) != group {
			b.t.Fatalf("%d of %d pieces have left", len(came), group)
		}
		gap := network.Genesis.BlockInterval() / spreadParts / group
		for i := range time.Duration(group) {
			if at := <-came; at != i*gap {
				b.t.Errorf("piece %d left after %v, want %v", i, at, i*gap)
			}
		}
	})
}

func TestRelaysThatHaveTheirPiecesCostNoSecondCut(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, 1000)
		notice, file := contents(1, 1000)
		clear(file) // so a second cut would have other seals, and replace the pieces
		if !d.Mending()(b.t.Context(), 1, notice, file) || !b.returns(1, 1000) {
			b.t.Error("mending has failed")
		}
	})
}
