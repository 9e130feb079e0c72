package hostile

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	censorAttacks  = []*attack{{name: "few-origins", compose: censor, rewrite: reassure, prompt: true}}
	censorVariants = []*attack{
		{name: "stale-censor", compose: censorLate, rewrite: reassure, prompt: true},
		{name: "no-word", compose: censor, rewrite: discourage, prompt: true},
		{name: "empty-set", compose: censorAll, rewrite: reassure, prompt: true},
		{name: "a-fifth", compose: censorMost, rewrite: reassure, prompt: true},
	}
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

// censorAll proves the empty set, in time. A relay that hears only such inputs holds nothing by which to find them behind.
func censorAll(a *author) []proof.Aggregate {
	return []proof.Aggregate{a.cfg.fold(set.Set{}, a.honest.Cutoff, nil)}
}

// censorMost proves the columns of one origin in five, and no victim's. The network then seems busy, but within its rating.
func censorMost(a *author) []proof.Aggregate {
	return []proof.Aggregate{a.cfg.without(a.honest, func(n set.Name) bool { return n.Origin%5 != 1 || a.victims.has(n) })}
}

// reassure tells each peer that its segments have come, and are being passed on.
var reassure = beating(func(t *traitor, _ *link, b *wire.Beat) { b.Passed = t.row() })

// discourage tells it nothing. If its builder gives no receipts either, it seems to be short of bandwidth.
var discourage = beating(func(_ *traitor, _ *link, b *wire.Beat) { b.Passed = 0 })

// A builder that censors is faultless towards its feeds, so that they stay.
var (
	builderCensorAttacks  = []*attack{censoring("all-feeds", func(t *traitor) grid { return t.feeds })}
	builderCensorVariants = []*attack{
		censoring("few-origins", func(t *traitor) grid { return t.victims }),
		declining(censoring("declining", func(t *traitor) grid { return t.feeds })),
	}
)

// declining has a censor tell its feeds that it takes no proofs, as a builder does that is short of time. They then fill the others' spare places.
func declining(censor *attack) *attack {
	towardsBuilders, towardsFeeds := censor.rewrite, beating(func(_ *traitor, _ *link, b *wire.Beat) { b.Subscribed = false })
	censor.towards, censor.rewrite = everyone, func(t *traitor, l *link, message wire.Message) wire.Message {
		if t.cfg.Plan.IsBuilder(l.peer) {
			return towardsBuilders(t, l, message)
		}
		return towardsFeeds(t, l, message)
	}
	return censor
}

// censoring keeps some columns out of all that a builder announces, proves and proposes.
func censoring(name string, columns func(*traitor) grid) *attack {
	return &attack{
		name: name, towards: builders,
		rewrite: recasting(func(t *traitor, _ *link, n set.Name) bool { return columns(t).has(n) }),
		propose: func(t *traitor, e core.Proposed) core.Effect {
			e.Aggregate = t.cfg.without(e.Aggregate, columns(t).has)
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
	rest := &wire.Have{Gone: have.Gone, Described: have.Described}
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
