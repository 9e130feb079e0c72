package core

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/proof"
)

// Retrier starts the tasks that a machine can't do without, such as the fold of
// a set that it has offered. A task on which the prover fails is started again
// at each tick, so to its owner it is only slow, and the owner's bound on its
// tasks bounds those that wait here.
type Retrier struct {
	waiting []Task
	err     error
}

// ProverFailed is the event of such a task when the prover has failed. It is for Retrier.Failed.
type ProverFailed struct {
	task Task
	err  error
}

// Required returns a task for work that may be repeated, and all of whose
// inputs have been verified. If the prover finds it invalid all the same, the
// fault is the machine's own. That panics: going on would drop accepted items,
// and a restart proves them again from the log.
func Required(lane Lane, work func(proof.System) (Event, error)) Task {
	return Task{Lane: lane, Run: func(system proof.System) Event {
		event, err := work(system)
		switch {
		case proof.Failed(err):
			return ProverFailed{Required(lane, work), err}
		case err != nil:
			panic(fmt.Sprint("core: the prover turned down inputs that were verified: ", err))
		}
		return event
	}}
}

// Failed keeps a task for the next tick.
func (r *Retrier) Failed(e ProverFailed) { r.waiting, r.err = append(r.waiting, e.task), e.err }

// Tick starts again the tasks that have failed.
func (r *Retrier) Tick(emit func(Effect)) {
	if len(r.waiting) == 0 {
		r.err = nil
	}
	for _, task := range r.waiting {
		emit(task)
	}
	r.waiting = nil
}

// Err is the prover's last failure, until a whole tick has passed without one.
func (r *Retrier) Err() error { return r.err }

// RefuseForProver turns down a request on which the prover failed.
func RefuseForProver(err error) *Refusal {
	return Refuse(CodeNotReady, "this node's prover failed (%v); try again, or try another", err)
}
