package builder

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// The newest segments are under no proofs but their exports, of which 40 builders make 80 in a second. One fold of those
// would take most of that second. So a proposer folds them in parts, on several cores at once, and then joins the parts.

// sparedCores are left to the loop and to the builder's own export.
const sparedCores = 2

// mostParts is how many parts a proposal may have. With no exports it has few inputs, or a prover that is too slow for two folds in a row.
func (b *Builder) mostParts() int {
	if !b.exports() {
		return 1
	}
	return max(1, b.cfg.Cores-sparedCores)
}

// gatherParts chooses a proposal's inputs. Rows that the last block owed can't wait for another, so they may have as many as half of a first round
// has time for. It is no more, since hostile relays can put a cell of their own under every export.
func (b *Builder) gatherParts(live snapshot) *fold.Gathering {
	folder, parts := b.mesh.Folder(), b.mostParts()
	g, most := b.gather(live, parts), parts*folder.Within(chain.ProposeTimeout(b.cfg.Genesis, 0)/2)
	folder.Insist(g, b.lastOwed(), b.mesh.Claims(), max(most, (parts+parts/2)*b.mesh.InputBudget()))
	return g
}

// partsFor is the number of parts that would be quickest for so many inputs.
func (b *Builder) partsFor(inputs int) int {
	parts, price := min(b.mostParts(), int(math.Ceil(math.Sqrt(float64(inputs))))), b.mesh.Folder().Price
	if parts < 2 || price((inputs+parts-1)/parts)+price(parts) >= price(inputs) {
		return 1
	}
	return parts
}

// divide shares out the inputs that some chosen segments need. It returns apart those that go straight into the last fold:
// an input that has over a part's share of the segments, as the builder's aggregate does, would have its rows hashed twice.
func divide(inputs []proof.Input, chosen set.Set, count int) (parts []fold.Extract, rest []proof.Input) {
	if count < 2 {
		return nil, inputs
	}
	lacking := map[*set.Segment]bool{}
	for s := range chosen.Segments() {
		lacking[s] = true
	}
	share, next := len(lacking)/count, 0
	parts = make([]fold.Extract, count)
	for _, in := range inputs {
		e := fold.Extract{Inputs: []proof.Input{in}}
		for theirs := range in.Open.Segments() {
			if s := chosen.Segment(theirs.Name()); lacking[s] && (s == theirs || s.Digest() == theirs.Digest()) {
				e.Segments, lacking[s] = append(e.Segments, s), false
			}
		}
		if len(e.Segments) > share {
			rest = append(rest, in)
		} else if len(e.Segments) > 0 {
			parts[next], next = parts[next].Join(e), (next+1)%count
		}
	}
	for _, part := range parts {
		if len(part.Inputs) == 1 {
			rest = append(rest, part.Inputs[0])
		}
	}
	return slices.DeleteFunc(parts, func(part fold.Extract) bool { return len(part.Inputs) < 2 }), rest
}

// partProven is one part of a proposal, from a task.
type partProven struct {
	of *selected
	proof.Aggregate
	err error
}

func (b *Builder) proveParts(e *selected) {
	if e.awaited = len(e.parts); e.awaited == 0 {
		b.proveProposal(e)
	}
	now := b.mesh.Time()
	for _, part := range e.parts {
		b.mesh.Emit(core.Task{Lane: core.LaneTick, Run: func(system proof.System) core.Event {
			result := partProven{of: e, Aggregate: proof.Aggregate{Cutoff: now}}
			result.Set, _ = set.Of(part.Segments...) // they come from a set
			result.Proof, result.err = system.Fold(proof.Fold{Inputs: part.Inputs, Output: result.Set, Cutoff: now})
			return result
		}})
	}
}

func (b *Builder) partProven(part partProven) {
	e := part.of
	if part.err != nil {
		e.err = part.err
	} else {
		e.inputs = append(e.inputs, part.Input())
	}
	switch e.awaited--; {
	case e.awaited > 0:
	case e.err != nil:
		b.proposed(proposed{Proposed: core.Proposed{Request: e.request}, err: e.err})
	default:
		b.proveProposal(e)
	}
}
