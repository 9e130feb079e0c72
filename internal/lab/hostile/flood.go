package hostile

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

var floodAttacks = []*attack{
	{name: "full-segments", compose: flood},
	{name: "full-rivals", compose: floodRivals},
}

// A builder has no items of its own to inject. Each tick it sends anew the most of other people's that it has had under one proof.
var builderFloodAttacks = []*attack{{name: "all-again", towards: builders, compose: func(a *author) []proof.Aggregate {
	if a.past == nil || weight(a.honest.Set) >= weight(a.past[0].Set) {
		a.past = []proof.Aggregate{a.honest}
	}
	return a.past
}}}

// flood fills every segment to the ceiling with the largest, longest-lived
// items. Half of the flooders overstate their demand, and the others hide it.
func flood(a *author) []proof.Aggregate { return a.fullColumns(1) }

// floodRivals gives its peers different versions. Each must then be told from the others, and may be fetched whole before that.
func floodRivals(a *author) []proof.Aggregate { return a.fullColumns(3) }

func (a *author) fullColumns(versions int) []proof.Aggregate {
	return a.columns(versions, shape{
		items: a.allowed().items, payload: item.MaxPayload, lifetime: item.MaxLifetime - time.Second,
		demand: uint16(a.cfg.Node.Self%2) * math.MaxUint16,
	})
}
