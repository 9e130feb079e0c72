package builder

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestCopiesLeaveFarthestFirstAndALiarCostsTheOthersOneTurn(t *testing.T) {
	leaves := func(uplink float64, claimed time.Duration) map[genesis.Node]time.Duration {
		to := []*peers.Peer{{Node: 0, Link: &peers.Link{RoundTrip: claimed}}}
		for n := 1; n < 39; n++ {
			to = append(to, &peers.Peer{Node: n, Link: &peers.Link{RoundTrip: time.Duration(5*n) * time.Millisecond}})
		}
		l, at := line{tick: set.Cadence(set.DefaultTick), uplink: uplink}, map[genesis.Node]time.Duration{}
		l.add(0, to, proof.Aggregate{Proof: make(proof.Proof, proof.Size)})
		for _, turn := range l.turns {
			at[turn.to.Node] = turn.at
		}
		return at
	}
	honest, lied, thin := leaves(usualUplink, 0), leaves(usualUplink, time.Hour), leaves(1e6, 0)
	if honest[38] != 0 || honest[1] < 30*time.Millisecond {
		t.Errorf("the farthest builder's copy leaves after %v, and a near one's after %v", honest[38], honest[1])
	}
	for n := 1; n < 39; n++ {
		if lied[n]-honest[n] > 1100*time.Microsecond || thin[n] > 80*time.Millisecond {
			t.Errorf("builder %d's copy leaves after %v, with a liar after %v, and on a thin line after %v", n, honest[n], lied[n], thin[n])
		}
	}
}
