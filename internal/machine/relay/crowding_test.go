package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
)

func TestARelayOnACrowdedMachineTakesFewerProofsIfThereAreExports(t *testing.T) {
	for shards, whileCrowded := range map[int]int{1: 4, 2: 2} {
		n := fixture.NewChain(16*shards, 2, 0)
		n.Genesis.Shards, n.Genesis.FanIn = shards, 4
		s := stage.New(n)
		inputs := func() (count int) {
			for _, link := range s.Relay(0).Status().Links {
				if link.Use == "input" {
					count++
				}
			}
			return count
		}
		nonce, slow := 0, false
		var folds []core.Task
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if task, ok := e.(core.Task); ok && slow && from == 0 && task.Lane == core.LaneTick {
				folds = append(folds, task)
				return nil
			}
			return e
		}
		play := func(ticks, want int) {
			t.Helper()
			for range ticks {
				nonce++
				s.Submit(0, s.Body(nonce))
				s.Ticks(1)
				for ; len(folds) > 0; folds = folds[1:] {
					s.Post(0, folds[0].Run(s.Prover))
				}
			}
			if inputs() != want {
				t.Fatalf("%d shards, slow folds: %v; the relay takes %d peers' proofs, want %d", shards, slow, inputs(), want)
			}
		}
		play(10, 4)
		slow = true
		play(10, whileCrowded)
		slow = false
		play(32, 4)
	}
}
