//go:build sweeps

package relay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Bundles share items, their relay crashes, the chain halts, and the builder says anything of its schedule.
func TestOverlappingBundlesEndAsTheChainSaysWhateverHappens(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playBundles(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func lieAboutTheSchedule(chance *rand.Rand) func(int, core.Effect) core.Effect {
	anyTime := func() time.Duration { return wire.MaxLanded >> chance.IntN(14) }
	return func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if beat, ok := send.Message.(*wire.Beat); ok && from == sagaBuilder {
			if beat.Aligns = chance.IntN(4) > 0; beat.Report != nil {
				beat.Report.Slot, beat.Report.Landed = anyTime(), anyTime()
			}
		}
		return e
	}
}

func playBundles(t *testing.T, chance *rand.Rand) {
	network := fixture.NewChain(3, 1, time.Second)
	network.Genesis.MaxProofBytes, network.AcceptsBehind = 4<<10, true
	s := sagaOf(t, network)
	s.Intercept = lieAboutTheSchedule(chance)
	var logged []item.Body
	owed, ended := map[item.ID]bool{}, map[item.ID]bool{}
	check := func() {
		for _, id := range item.IDs(logged) {
			story, known, refusal := s.Relay(0).Tell(id)
			if refusal == nil && (!known || story.State == core.StateLost || ended[id] && !story.Final || story.Final && story.Height != s.included[id]) {
				t.Fatalf("the item is in batch %d, and was final: %v; the relay says %+v", s.included[id], ended[id], story)
			}
			ended[id] = ended[id] || story.Final
		}
	}
	for step := range 60 {
		switch chance.IntN(8) {
		case 0:
			restart(s.Stage, 0)
			s.Settle() // a node answers no client before its first step
		case 1:
			s.Ticks(chance.IntN(8))
		case 2, 3, 4:
			s.blocks(1)
		default:
			long, short := lasting(s.Stage, 100*time.Second+time.Duration(step)*time.Millisecond), lasting(s.Stage, 5*time.Second+time.Duration(step)*time.Millisecond)
			bodies := slices.DeleteFunc(slices.Clone(logged), func(b item.Body) bool { return b.Expiry() < s.Time().Add(3*time.Second) || chance.IntN(2) == 0 })
			bundle := bundleOf(s.Stage, append(bodies, long, short)...)
			if bundle.Ack = core.AckLogged; sendBundle(t, s.Stage, bundle) == "" {
				logged, owed[long.ID()] = append(logged, long, short), true
			}
		}
		check()
	}
	s.blocks(25)
	check()
	for _, id := range item.IDs(logged) {
		if !ended[id] || owed[id] && s.included[id] == 0 {
			t.Errorf("an item is in batch %d, and final: %v", s.included[id], ended[id])
		}
	}
	if len(logged) == 0 {
		t.Error("no bundle was taken")
	}
}
