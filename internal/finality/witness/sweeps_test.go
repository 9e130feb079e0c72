//go:build sweeps

package witness_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestAHostileThirdAndTenthCannotHoldUpABatchAtFullSize(t *testing.T) {
	g := *fixture.NewChain(4000, 40, time.Second).Genesis
	g.Shards = 16
	c := courtOf(&g)
	for _, n := range c.builders[:13] {
		c.nodes[n].tamper = withhold
	}
	free := slices.DeleteFunc(slices.Clone(c.relays), func(n genesis.Node) bool { return c.nodes[c.links[n][0]].tamper != nil })
	c.setDown(true, free[:400]...)
	c.give(notice(1), c.all()...)
	c.tick(5)
	c.wantSurveyed(t, true, c.builders[13:]...)
	c.wantWitnessed(t, 1, slices.Concat(free[400:], c.builders[13:])...)
}

func TestADeadThirdAndASilentTenthCannotHoldUpABatchAtFullSize(t *testing.T) {
	g := *fixture.NewChain(4000, 40, time.Second).Genesis
	g.Shards = 16
	c := courtOf(&g)
	relays := rand.New(rand.NewPCG(1, 0)).Perm(4000)
	c.setDown(true, relays[:1334]...)
	for _, n := range relays[1334:1734] {
		c.nodes[n].tamper = withhold
	}
	c.give(notice(1), c.all()...)
	c.tick(5)
	c.wantSurveyed(t, true, c.builders...)
	c.wantWitnessed(t, 1, slices.Concat(relays[1734:], c.builders)...)
}
