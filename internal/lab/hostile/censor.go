package hostile

import (
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	censorAttacks  = []*attack{{name: "few-origins", compose: censor, prompt: true}}
	censorVariants = []*attack{{name: "stale-censor", compose: censorLate, prompt: true}}
)

// censor proves all that the honest machine holds, but for the victims' columns.
// Nothing that it sends is false, and an honest relay that had not heard from them would send the same.
func censor(a *author) []proof.Aggregate {
	return []proof.Aggregate{a.cfg.without(a.honest, a.victims.has)}
}

// censorLate is two ticks behind as well, which is not late enough to be judged.
func censorLate(a *author) []proof.Aggregate {
	a.honest = a.remembered(2)
	return censor(a)
}

// A builder that censors is faultless towards its feeds, so that they stay.
var (
	builderCensorAttacks  = []*attack{censoring("all-feeds", func(feeds, _ grid) grid { return feeds })}
	builderCensorVariants = []*attack{censoring("few-origins", func(_, victims grid) grid { return victims })}
)

// censoring keeps some columns out of all that a builder announces, proves and proposes. Of the
// rest it proves only its feeds', which is enough to seem at work, and gives nobody a second way to a cell.
func censoring(name string, columns func(feeds, victims grid) grid) *attack {
	return &attack{
		name: name, towards: builders, prompt: true,
		compose: func(a *author) []proof.Aggregate {
			hidden := columns(a.feeds, a.victims)
			return []proof.Aggregate{a.cfg.without(a.honest, func(n set.Name) bool { return hidden.has(n) || !a.feeds.has(n) })}
		},
		rewrite: func(t *traitor, _ *link, message wire.Message) wire.Message {
			if _, ok := message.(*wire.Have); ok {
				return hiding(message, columns(t.feeds(), t.victims).has)
			}
			return message
		},
		propose: func(t *traitor, e core.Proposed) core.Effect {
			e.Aggregate = t.cfg.without(e.Aggregate, columns(t.feeds(), t.victims).has)
			return e
		},
	}
}

// hiding takes some cells out of a Have, and leaves any other message as it is.
func hiding(message wire.Message, hidden func(set.Name) bool) wire.Message {
	have, ok := message.(*wire.Have)
	if !ok {
		return message
	}
	rest := new(wire.Have)
	for _, row := range have.Rows {
		var shown set.Bitmap
		for origin := range row.Origins.All() {
			if !hidden(row.Cell(origin)) {
				shown.Add(origin)
			}
		}
		if !shown.Empty() {
			rest.Rows = append(rest.Rows, wire.Cells{RowID: row.RowID, Origins: shown})
		}
	}
	return rest
}
