package builder

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// ripeTicks is how old a row must be for a block. By then nearly all of it has
// reached every builder, so few ask the proposer for bodies before they vote.
const ripeTicks = 3

type proposed struct {
	core.Proposed
	err error
}

// propose folds the oldest segments, whole, for the chain. Which of their items
// the batch includes is for the chain's ledger to say.
func (b *Builder) propose(e core.Propose) {
	why := b.mesh.NotReady()
	if b.proposing {
		why = "its last proposal is still being proven"
	}
	if why != "" {
		b.mesh.Emit(core.Proposed{Request: e.Request, Refusal: core.Refuse(core.CodeNotReady, "this builder is not ready: %s", why)})
		return
	}
	b.proposing = true
	gathering := b.mesh.Gather(min(sealInputs, b.mesh.InputBudget()-1))
	limits := chain.LimitsOf(b.cfg.Genesis)
	waiting := b.mesh.Page(set.Name{}, limits.Items)
	ripe := set.TickAt(b.mesh.Time()) - ripeTicks
	drafting := time.Duration(min(b.mesh.Pending(), limits.Items)) * chain.DraftTime
	at := b.mesh.Time().Add(b.mesh.FoldTime(len(gathering.Inputs)) + drafting) // when the block should go out
	b.mesh.Emit(core.Task{Lane: core.LaneSpare, Run: func(system proof.System) core.Event {
		segments, items := 0, 0
		waiting = slices.DeleteFunc(waiting, func(s *set.Segment) bool {
			if s.Name().Tick > ripe || !gathering.Reaches(s.Name()) || !chain.Fits(s, at) {
				return true
			}
			segments, items = segments+1, items+s.Len()
			return segments > limits.Segments || items > limits.Items
		})
		result := proposed{Proposed: core.Proposed{Request: e.Request, Aggregate: proof.Aggregate{Cutoff: at}}}
		a := &result.Aggregate
		if a.Set, result.err = set.Of(waiting...); result.err == nil {
			a.Proof, result.err = system.Fold(proof.Fold{Inputs: gathering.Inputs, Output: a.Set, Cutoff: at})
		}
		return result
	}})
}

func (b *Builder) proposed(e proposed) {
	if proof.Failed(e.err) {
		e.Proposed = core.Proposed{Request: e.Request, Refusal: core.RefuseForProver(e.err)}
	} else if e.err != nil { // the inputs were verified, and reach every segment
		panic(fmt.Sprint("builder: proving a proposal failed: ", e.err))
	}
	b.proposing = false
	b.mesh.Emit(e.Proposed)
}
