package fleet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// A node belongs to the one goroutine that follows it, so a slow step, such as
// copying its disk, delays no other node's.
type node struct {
	Member
	Run
	command []string
	life    *life // nil while it is down
	paused  bool
	thefts  int // that now stop its machine
}

// An action is something to do to a node at a time of the plan.
type action struct {
	at time.Duration
	do func(context.Context) error
}

func (n *node) follow(ctx context.Context) {
	told := n.Spec.Start != 0
	if n.Spec.Start = n.Clock.Start(); n.life != nil {
		if !told {
			n.life.tell(n.Spec.Start)
		}
		n.watch(ctx)
	}
	for _, a := range n.actions() {
		if !n.await(ctx, a.at) {
			break
		}
		if err := a.do(ctx); err != nil {
			n.Recorder.Problem(fmt.Sprintf("%s, at %v: %v", n.Name, a.at, err))
		}
	}
	n.await(ctx, scenario.Never)
	if n.life != nil {
		n.life.unwatch()
	}
}

// await waits for a time of the plan, and reports whether it came before ctx ended.
// It records a crash meanwhile. A node that crashed stays down until a fault's
// undoing starts it.
func (n *node) await(ctx context.Context, t time.Duration) bool {
	due := time.After(min(t, scenario.Never/2) - n.Clock.Elapsed())
	for {
		var crashed <-chan struct{}
		if n.life != nil {
			crashed = n.life.process.Done()
		}
		select {
		case <-crashed:
			n.end(n.lastWords())
		case <-due:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
}

// actions lists what is still to happen to the node. What was over before its
// process started, on a machine that came back mid-run, is left out.
func (n *node) actions() []action {
	var actions []action
	for i, step := range n.Plan.Steps() {
		o := step.Outage
		if !o.Hits(n.Spec.Node) || !o.Kind.Stops() && o.Kind != scenario.Starve || n.life != nil && n.Clock.Of(n.life.started).Duration() > o.Until {
			continue
		}
		if o.Change != nil && !step.Undo {
			actions = append(actions, action{o.Change.At, func(ctx context.Context) error { return n.change(ctx, o.Change) }})
			continue
		}
		copyDir := fmt.Sprintf("%s.copy-%d", n.Spec.Dir, i)
		if o.Kind == scenario.Rollback && !step.Undo {
			actions = append(actions, action{step.At - scenario.RollbackAge, func(context.Context) error { return n.copyDisk(copyDir) }})
		}
		actions = append(actions, action{step.At, func(ctx context.Context) error { return n.apply(ctx, step, copyDir) }})
	}
	for _, theft := range n.Thefts {
		actions = append(actions, action{theft.From, n.countTheft(1)}, action{theft.Until, n.countTheft(-1)})
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	return actions
}

func (n *node) countTheft(change int) func(context.Context) error {
	return func(context.Context) error {
		n.thefts += change
		n.freezeOrThaw()
		return nil
	}
}

func (n *node) freezeOrThaw() {
	switch {
	case n.life == nil:
	case n.paused || n.thefts > 0:
		n.life.process.Pause()
	default:
		n.life.process.Resume()
	}
}

// apply brings the node into the condition that all faults together ask for, since
// they may overlap.
func (n *node) apply(ctx context.Context, step scenario.Step, copyDir string) (err error) {
	want, kind := n.Plan.Condition(n.Spec.Node, step.At), step.Outage.Kind
	if want.Killed && n.life != nil {
		n.end("")
	}
	if !step.Undo && kind == scenario.Wipe {
		err = os.RemoveAll(n.Spec.Dir)
	}
	if !step.Undo && kind == scenario.Rollback {
		err = moveBack(n.Spec.Dir, copyDir)
	}
	if err != nil || want.Killed {
		return err
	}
	if n.life == nil && kind == scenario.Starve {
		return nil // it has crashed
	}
	if n.life == nil {
		if n.life, err = start(n.command, n.Member); err != nil {
			return err
		}
		n.watch(ctx)
	}
	n.paused = want.Paused
	n.freezeOrThaw()
	if n.Rations != nil {
		return n.life.process.Confine(n.Rations[n.Plan.Starving(n.Spec.Node, step.At)])
	}
	return nil
}

// change stops the node, and holds up its later actions until its seat has changed.
func (n *node) change(ctx context.Context, change *scenario.PlannedChange) (err error) {
	if n.life != nil {
		if change.Kind != scenario.Remove {
			if n.thefts > 0 && !n.paused { // or the theft would last until it is killed
				n.life.process.Resume()
			}
			n.life.process.Stop(n.Plan.Tick().Of(scenario.StopTicks))
		}
		n.end("")
	}
	if n.Spec, err = n.Change(ctx, change, n.Spec); err == nil && change.Kind == scenario.Replace {
		err = os.RemoveAll(n.Spec.Dir)
	}
	return err
}

// end kills the node's process, if it has not crashed, and closes its life in the record.
func (n *node) end(crash string) {
	at := n.Clock.Now()
	n.life.process.Kill()
	n.life.unwatch()
	n.Recorder.Ended(n.Spec.Node, at, crash)
	n.life = nil
}
