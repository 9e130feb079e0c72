//go:build sweeps

package witness_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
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

// A tenth of the relays and under a third of the builders say whatever helps a fork, and every builder loses its disk.
func TestNoSurveyMissesAWitnessedBatch(t *testing.T) {
	witnessed := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCourt(1+random.IntN(24), 1+random.IntN(7))
		relays := random.Perm(len(c.relays))
		hostile, honest := relays[:len(relays)/10], relays[len(relays)/10:]
		traitors, builders := c.builders[:(len(c.builders)-1)/3], c.builders[(len(c.builders)-1)/3:]
		var overheard []wire.Pledge
		for _, n := range c.relays {
			c.nodes[n].tamper = func(_ genesis.Node, b *wire.Beat) { overheard = append(overheard, b.Pledges...) }
		}
		c.tick(roundTicks)
		lie := func(m wire.Mark) {
			for _, n := range traitors {
				old := slices.Clone(overheard)
				c.nodes[n].tamper = func(to genesis.Node, b *wire.Beat) {
					b.Witnessed, b.Pledges = m, append(b.Pledges, old...)
					for _, p := range old {
						p.Mark, p.Life = m, b.Pledges[0].Life
						b.Pledges = append(b.Pledges, p)
					}
				}
			}
		}
		hash := notice(1).Head.Hash()
		lie(wire.Mark{Height: 1, Time: 1, Hash: [wire.MarkBytes]byte(hash[:])})
		knowing := honest[:random.IntN(len(honest)+1)]
		c.give(notice(1), slices.Concat(hostile, knowing, c.builders)...)
		c.tick(roundTicks)
		if !slices.ContainsFunc(slices.Concat(knowing, builders), func(n genesis.Node) bool { return c.nodes[n].Witnessed() != nil }) {
			continue
		}
		witnessed++
		c.setDown(true, knowing...)
		for _, n := range slices.Concat(hostile, c.builders) {
			c.start(n)
		}
		lie(wire.Mark{})
		c.tick(roundTicks)
		c.wantSurveyed(t, false, builders...)
	}
	if witnessed < 20 {
		t.Errorf("only %d seeds had a witnessed batch", witnessed)
	}
}
