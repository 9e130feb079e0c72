package hostile

import (
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var censorAttacks = []*attack{
	{name: "few-origins", compose: censor, prompt: true},
}

// censor proves all that the honest machine holds, but for the victims' columns.
// Nothing that it sends is false, and an honest relay that had not heard from them would send the same.
func censor(a *author) []proof.Aggregate {
	if a.victims == nil {
		a.victims = a.cfg.Plan.Victims(seat(a.cfg.Node).Shard)
	}
	rest := a.honest.Set
	for _, victim := range a.victims {
		rest = withCells(rest, a.cfg.Node.Genesis.Seat(victim).Origin, func(set.Name) bool { return false }, nil)
	}
	return []proof.Aggregate{a.fold(rest, a.honest.Cutoff, nil, a.honest)}
}
