package hostile

import (
	"time"

	"github.com/tidewater-chain/tidewater/proof"
)

var equivocateAttacks = []*attack{
	{name: "rival-segments", compose: equivocate},
}

func equivocate(a *author) []proof.Aggregate {
	return a.columns(3, shape{items: 2, payload: 100, lifetime: 10 * time.Second, demand: 2})
}
