package relay_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestARelayOnACrowdedMachineTakesFewerProofsIfThereAreExports(t *testing.T) {
	for shards, whileCrowded := range map[int]int{1: 4, 2: 1} {
		n := fixture.NewChain(16*shards, 2, 0)
		n.Genesis.Shards, n.Genesis.FanIn = shards, 4
		s := stage.New(n)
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
			if inputsOf(s) != want {
				t.Fatalf("%d shards, slow folds: %v; the relay takes %d peers' proofs, want %d", shards, slow, inputsOf(s), want)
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

func inputsOf(s *stage.Stage) (count int) {
	for _, link := range s.Relay(0).Status().Links {
		if link.Use == "input" {
			count++
		}
	}
	return count
}

// meshWork is what relay 0 did in a tick, on average.
type meshWork struct {
	inputs               int
	folds, peersFolded   float64
	toRelays, toABuilder float64 // proofs, to each that takes them
	favoured             int     // relays that are given more
}

func TestARelayGivesUpTheMeshAsItsFoldsSlowUnlessTheMeshIsNeeded(t *testing.T) {
	const relays, ticks, step = 12, 8, 5 * time.Millisecond // a free fold's price counts as two steps
	for name, c := range map[string]struct {
		foldSteps    int
		strays       bool // by its builder's word
		busy, idle   meshWork
		inputsIfLate int
	}{
		"crowded, among strays":      {5, true, meshWork{2, 1, 0.5, 1, 1, 0}, meshWork{2, 0.5, 0.5, 0.5, 0.5, 0}, 2},
		"crowded, while all is calm": {5, false, meshWork{1, 1, 0.25, 0.25, 1, 2}, meshWork{1, 0.25, 0.25, 0.25, 0.25, 0}, 2},
		"starved":                    {25, false, meshWork{1, 1, 0.25, 0.25, 1, 2}, meshWork{1, 0.25, 0.25, 0.25, 0.25, 0}, 1},
	} {
		n := fixture.NewChain(relays, 2, 0)
		n.Genesis.Shards, n.Genesis.FanIn = 2, 4
		s := stage.New(n)
		nonce, now, slow, withheld := 0, 0, false, false
		ending, proofs := map[int]core.Task{}, map[int]float64{}
		var detoured map[int][]core.Received // relay 0's vouchers, by when they come
		s.Intercept = func(from int, e core.Effect) core.Effect {
			if task, ok := e.(core.Task); ok && slow && from == 0 && task.Lane == core.LaneTick {
				ending[now+c.foldSteps-1] = task
				return nil
			}
			send, ok := e.(core.Send)
			if beat, ok := send.Message.(*wire.Beat); ok && c.strays && send.Peer == 0 && beat.Report != nil {
				beat.Report = new(*beat.Report)
				beat.Report.Strays = true
			}
			if ok && from == 0 && send.Message.Kind() == wire.KindProof {
				proofs[send.Peer]++
			}
			if ok && detoured != nil && send.Peer == 0 && send.Message.Kind() == wire.KindVouchers {
				comes := now + int(2*set.DefaultTick/step)
				detoured[comes] = append(detoured[comes], core.Received{Peer: from, Message: send.Message})
				return nil
			}
			if ok && withheld && send.Message.Kind() == wire.KindVouchers {
				return nil
			}
			return e
		}
		play := func(firstBusy int) (w meshWork) {
			inputs, folds := 0, 0
			clear(proofs)
			for range ticks {
				for relay := firstBusy; relay < relays; relay++ {
					if nonce++; n.Genesis.Seat(relay).Shard == n.Genesis.Seat(0).Shard {
						s.Submit(relay, s.Body(nonce))
					}
				}
				for range set.DefaultTick / step {
					now++
					s.Pass(step)
					for _, vouchers := range detoured[now] {
						s.Post(0, vouchers)
					}
					if task, ends := ending[now]; ends {
						s.Post(0, task.Run(inputCounter{s.Prover, &inputs}))
						folds++
					}
				}
			}
			w = meshWork{inputs: inputsOf(s), folds: float64(folds) / ticks, peersFolded: float64(inputs-folds) / ticks} // each has the last aggregate too
			for peer, sent := range proofs {
				if peer < relays {
					w.toRelays = min(cmp.Or(w.toRelays, 1), sent/ticks)
				} else {
					w.toABuilder = max(w.toABuilder, sent/ticks)
				}
			}
			for peer, sent := range proofs {
				if peer < relays && sent/ticks > w.toRelays {
					w.favoured++
				}
			}
			return w
		}
		settled := func(firstBusy int) meshWork {
			play(firstBusy)
			return play(firstBusy)
		}
		play(0) // it learns its prover's price
		slow = true
		if w := settled(0); w != c.busy {
			t.Errorf("%s: %+v, want %+v", name, w, c.busy)
		}
		if w := settled(1); w != c.idle {
			t.Errorf("%s, with no items of its own: %+v, want %+v", name, w, c.idle)
		}
		detoured = map[int][]core.Received{} // as when its builder censors it, and the mesh brings each segment to others before it is overdue
		if w := settled(0); w.toRelays < 1 || w.inputs < c.inputsIfLate {
			t.Errorf("%s, while its own vouchers came late: %+v", name, w)
		}
		withheld = true
		if w := settled(1); w.peersFolded < 1 || w.toRelays < 1 {
			t.Errorf("%s, while its peers had no vouchers: %+v", name, w)
		}
	}
}
