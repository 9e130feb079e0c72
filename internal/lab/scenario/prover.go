package scenario

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// ProverKills lists when a node's prover is killed, to be started again at once. It is
// no outage: the audit excuses nothing for it.
func (p *Plan) ProverKills(node genesis.Node) (kills []time.Duration) {
	random, mean := rand.New(rand.NewPCG(p.Seed, uint64(node))), float64(p.Network.ProverKilledEvery.Duration)
	for at := time.Duration(0); mean > 0; kills = append(kills, at) {
		if at += time.Duration(random.ExpFloat64() * mean); at >= p.End() {
			break
		}
	}
	return kills
}
