package node

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/proof"
)

// maxRest is well within the time that a client's check may wait. A check that took longer has waited for a prover or a disk that hung, which is no work.
const maxRest = 500 * time.Millisecond

// workers runs the machine's tasks, each on a goroutine of its own. The machine
// bounds how many there are, and keeps its folds within the node's cores.
type workers struct {
	prover  proof.System
	post    func(core.Event)
	observe func(core.Lane, time.Duration)
	slots   map[core.Lane]chan struct{} // of the lanes that have a width
	running sync.WaitGroup
}

func newWorkers(prover proof.System, cores int, post func(core.Event), observe func(core.Lane, time.Duration)) *workers {
	w := &workers{prover: prover, post: post, observe: observe, slots: make(map[core.Lane]chan struct{})}
	for lane, width := range core.Widths(cores) {
		w.slots[lane] = make(chan struct{}, width)
	}
	return w
}

func (w *workers) start(task core.Task) {
	asked := time.Now()
	w.running.Go(func() {
		if slots := w.slots[task.Lane]; slots != nil {
			slots <- struct{}{}
			defer func() { <-slots }()
		}
		began := time.Now()
		var result core.Event
		parallel.Urgently(func() { result = task.Run(w.prover) })
		took := time.Since(began)
		w.observe(task.Lane, time.Since(asked))
		w.post(result)
		if check, ok := result.(core.Check); ok && check.Wasted() {
			time.Sleep(min(took, maxRest))
		}
	})
}
