package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// All three have announced the cell, and none delivers it.
func TestBuildersThatLagAreAskedLastAndOneAtATime(t *testing.T) {
	us := newBuilder(0)
	far, near := []*peers.Peer{us.link(1), us.link(2)}, []*peers.Peer{us.link(3)}
	for _, p := range far {
		p.HearBeat(&wire.Beat{Sure: true, Echo: fixture.Now}, fixture.Now.Add(2*time.Second))
	}
	for _, p := range us.table.Linked() {
		us.Have(p, have(set.Name{Tick: fixture.Tick - 20}))
	}
	var asked []int
	var at []time.Duration
	for us.now < 8*time.Second {
		us.wake()
		us.AskFar(far, backfill.Pace{})
		us.Ask(near, backfill.Pace{})
		for _, want := range take[*wire.Want](us) {
			if !slices.Contains(asked, want.Peer-relays) {
				asked, at = append(asked, want.Peer-relays), append(at, us.now)
			}
		}
	}
	if !slices.Equal(asked, []int{3, 1, 2}) || at[1]-at[0] < time.Second || at[2]-at[1] < 2*time.Second {
		t.Errorf("builders %v were first asked at %v", asked, at)
	}
}
