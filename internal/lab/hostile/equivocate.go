package hostile

import (
	"time"

	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var equivocateAttacks = []*attack{
	{name: "rival-segments", compose: equivocate},
}

var builderEquivocateAttacks = []*attack{{name: "split-sets", towards: builders, rewrite: recasting(notTheirs), propose: proposeNothing}}

// A builder can't make rival segments. It tells each of so many factions of another part of what it holds.
const factions = 3

// notTheirs deals the cells out anew in each row, so no builder learns which origins to look for elsewhere.
func notTheirs(_ *traitor, l *link, n set.Name) bool {
	return (n.Origin+int(n.Tick)+l.peer)%factions != 0
}

func equivocate(a *author) []proof.Aggregate {
	return a.columns(3, shape{items: 2, payload: 100, lifetime: 10 * time.Second, demand: 2})
}
