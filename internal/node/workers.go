package node

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// workers runs the machine's tasks, each on a goroutine of its own. The machine
// bounds how many there are, and keeps its folds within the node's cores.
type workers struct {
	prover  proof.System
	post    func(core.Event)
	observe func(core.Lane, time.Duration)
	// checks has a slot for each client's proof that is being checked. Anybody
	// can ask for a check, so checks get half of the cores and no more.
	checks  chan struct{}
	running sync.WaitGroup
}

func newWorkers(prover proof.System, cores int, post func(core.Event), observe func(core.Lane, time.Duration)) *workers {
	return &workers{prover: prover, post: post, observe: observe, checks: make(chan struct{}, max(1, cores/2))}
}

func (w *workers) start(task core.Task) {
	asked := time.Now()
	w.running.Go(func() {
		if task.Lane == core.LaneItem {
			w.checks <- struct{}{}
			defer func() { <-w.checks }()
		}
		began := time.Now()
		result := task.Run(w.prover)
		took := time.Since(began)
		w.observe(task.Lane, time.Since(asked))
		w.post(result)
		if check, ok := result.(core.Check); ok && check.Wasted() {
			time.Sleep(took)
		}
	})
}
