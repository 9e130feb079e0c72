package deposit

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestALargeDealIsSpreadAndEndsOnlyWhenEveryPieceHasLeft(t *testing.T) {
	inBank(t, func(b *bank) {
		began, came := time.Now(), make(chan time.Duration, relays)
		for relay, serve := range b.handlers {
			b.handlers[relay] = func(peer genesis.Node, c net.Conn) {
				came <- time.Since(began)
				serve(peer, c)
			}
		}
		b.deal(b.dealer(dealerNode), 1, 10<<20)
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

func TestPiecesOfAMillionItemsLeaveMostOfTheLineFree(t *testing.T) {
	g := &genesis.Genesis{RatedItemsPerS: 100_000, BlockIntervalMs: 10_000}
	if usual, huge := Spread(g, 500e6), Spread(g, 2e9); usual != 4*time.Second || huge != 5*time.Second {
		t.Errorf("500 MB take %v, and 2 GB %v", usual, huge)
	}
}

// farAway delays each of a relay's answers.
type farAway struct {
	net.Conn
	roundTrip time.Duration
}

func (c farAway) Write(p []byte) (int, error) {
	time.Sleep(c.roundTrip)
	return c.Conn.Write(p)
}

func TestADealTakesNoLongerThanTheRoundTripToTheNearerHalf(t *testing.T) {
	inBank(t, func(b *bank) {
		roundTrip := func(relay int) time.Duration { return time.Duration(220-15*relay) * time.Millisecond }
		for relay, serve := range b.handlers {
			b.handlers[relay] = func(peer genesis.Node, c net.Conn) { serve(peer, farAway{c, roundTrip(relay)}) }
		}
		d := b.dealer(dealerNode)
		var took time.Duration
		for height := range uint64(2) { // the first shows how far each relay is
			began := time.Now()
			b.deal(d, 1+height, 4<<20)
			took = time.Since(began)
			time.Sleep(time.Second)
		}
		if want := roundTrip(6); took != want || !b.returns(2, 4<<20) {
			t.Errorf("the deal took %v, and the fourth nearest relay of seven is %v away", took, want)
		}
	})
}

func TestADealGivesWayToAnExportButNotForEver(t *testing.T) {
	for busyFor, want := range map[time.Duration]time.Duration{60 * time.Millisecond: 60 * time.Millisecond, time.Hour: 125 * time.Millisecond} {
		inBank(t, func(b *bank) {
			d, began := b.dealer(dealerNode), time.Now()
			d.Busy = func() time.Duration { return busyFor - time.Since(began) }
			b.deal(d, 1, 1000)
			if took := time.Since(began).Round(time.Millisecond); took != want {
				t.Errorf("the line was busy for %v, and the deal took %v; want %v", busyFor, took, want)
			}
		})
	}
}
