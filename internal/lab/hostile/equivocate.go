package hostile

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var equivocateAttacks = []*attack{
	{name: "rival-segments", compose: equivocate},
}

var builderEquivocateAttacks = []*attack{
	{name: "split-sets", towards: builders, compose: splitSets, rewrite: splitHaves, propose: proposeNothing},
}

// A builder can't make rival segments. It tells each of so many factions of another part of what it holds.
const factions = 3

// splitSets deals the cells out anew each tick, so each faction sees proven what it is never given again.
func splitSets(a *author) (versions []proof.Aggregate) {
	for faction := range factions {
		versions = append(versions, a.cfg.without(a.honest, func(n set.Name) bool {
			return (n.Origin+int(a.cfg.tick().At(a.now)))%factions != faction
		}))
	}
	return versions
}

func splitHaves(_ *traitor, l *link, message wire.Message) wire.Message {
	return hiding(message, func(n set.Name) bool { return (n.Origin+l.peer)%factions != 0 })
}

func equivocate(a *author) []proof.Aggregate {
	return a.columns(3, shape{items: 2, payload: 100, lifetime: 10 * time.Second, demand: 2})
}
