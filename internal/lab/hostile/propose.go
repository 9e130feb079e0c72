package hostile

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var proposeAttacks = []*attack{{name: "wrong-blocks", propose: proposeWrongly}, forgedNotices, oldNotices}

// proposer is what a builder remembers of its turns.
type proposer struct {
	turns int             // since it turned
	first proof.Aggregate // the first that had anything in it
}

// propose returns the effect that is to go in place of the honest machine's proposal, or nil.
func (t *traitor) propose(e core.Proposed, turned bool) core.Effect {
	if len(t.first.Set.Rows()) == 0 {
		t.first = e.Aggregate
	}
	for _, a := range t.attacks {
		if turned && e.Refusal == nil && a.propose != nil {
			return a.propose(t, e)
		}
	}
	return e
}

// proposeNothing is what proposals that differ come to in a model of the chain: none has a quorum, and the round is lost.
func proposeNothing(t *traitor, e core.Proposed) core.Effect {
	if t.cfg.NoEngine {
		return nil
	}
	return e
}

// spoilers each make a proposal wrong in one way, or useless.
var spoilers = []func(*traitor, proof.Aggregate) proof.Aggregate{
	func(t *traitor, a proof.Aggregate) proof.Aggregate { return t.cfg.fold(set.Set{}, a.Cutoff, nil) },
	func(t *traitor, a proof.Aggregate) proof.Aggregate {
		a.Proof = slices.Clone(a.Proof)
		a.Proof[t.random.IntN(len(a.Proof))] ^= 1
		return a
	},
	func(t *traitor, a proof.Aggregate) proof.Aggregate {
		return t.cfg.fold(a.Set, a.Cutoff.Add(5*time.Second), nil, a)
	},
	func(t *traitor, a proof.Aggregate) proof.Aggregate {
		return t.cfg.fold(set.Set{}, a.Cutoff.Add(-5*time.Second), nil)
	},
	// Segments that may have been included long since, under a new time and a good proof.
	func(t *traitor, a proof.Aggregate) proof.Aggregate {
		return t.cfg.fold(t.first.Set, max(a.Cutoff, t.first.Cutoff), nil, t.first)
	},
	// Every other cell, so that the rest of each row has to be included apart.
	func(t *traitor, a proof.Aggregate) proof.Aggregate {
		return t.cfg.without(a, func(n set.Name) bool { return n.Origin%2 == 0 })
	},
}

// proposeWrongly goes through the spoilers, and then lets a turn pass. Colluders begin at different places.
func proposeWrongly(t *traitor, e core.Proposed) core.Effect {
	if !t.cfg.NoEngine {
		return e // the engine spoils it, field by field
	}
	t.turns++
	way := (int(t.cfg.Plan.Seed%64) + t.cfg.Node.Self + t.turns) % (len(spoilers) + 1)
	if way == len(spoilers) {
		return nil
	}
	e.Aggregate = spoilers[way](t, e.Aggregate)
	return e
}
