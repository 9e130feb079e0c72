package relay_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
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

// inputCounter counts the aggregates that are folded.
type inputCounter struct {
	proof.System
	inputs *int
}

func (c inputCounter) Fold(f proof.Fold) (proof.Proof, error) {
	*c.inputs += len(f.Inputs)
	return c.System.Fold(f)
}

func TestARelayThatStaysCrowdedFoldsAPeerInEveryOtherTickUnlessOneNeedsTheMesh(t *testing.T) {
	const relays, ticks = 20, 10
	n := fixture.NewChain(relays, 2, 0)
	n.Genesis.Shards, n.Genesis.FanIn = 2, 4
	s := stage.New(n)
	nonce, slow, withheld := 0, false, false
	var folds []core.Task
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && slow && from == 0 && task.Lane == core.LaneTick {
			folds = append(folds, task)
			return nil
		}
		if send, ok := e.(core.Send); ok && withheld && send.Message.Kind() == wire.KindVouchers {
			return nil
		}
		return e
	}
	peersPerFold := func() float64 {
		inputs, folded := 0, 0
		for range ticks {
			for relay := range relays {
				nonce++
				s.Submit(relay, s.Body(nonce))
			}
			for range 4 {
				begun := folds
				folds = nil
				s.Pass(set.DefaultTick / 4)
				for _, task := range begun {
					s.Post(0, task.Run(inputCounter{s.Prover, &inputs}))
					folded++
				}
			}
		}
		return float64(inputs-folded) / float64(folded) // each has the last aggregate too
	}
	peersPerFold() // it learns its prover's price
	slow = true
	peersPerFold()
	if peers := peersPerFold(); peers != 0.5 {
		t.Errorf("it folded %.2f peers a tick, want 0.5", peers)
	}
	withheld = true
	peersPerFold()
	if peers := peersPerFold(); peers < 1 {
		t.Errorf("while its peers had no vouchers it folded %.2f of them a tick", peers)
	}
}
