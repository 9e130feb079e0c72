package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A plea is an ask for all the credit that some bundles need.
type plea struct {
	bundles      []*request
	items, bytes int
	answerBy     time.Duration
}

// unfunded lists the held bundles that a loan would let in. Those of addresses that have had their share come last.
func (in *Ingress) unfunded() []*request {
	var first, last []*request
	for _, q := range in.held {
		switch {
		case !q.isBundle() || q.obstacle != core.CodeNoCredit:
		case in.shares.AboveShare(q.Source):
			last = append(last, q)
		default:
			first = append(first, q)
		}
	}
	return append(first, last...)
}

// plead asks for the first of some bundles that nobody has been asked for.
func (b *borrower) plead(bundles []*request) {
	now := b.mesh.Steady()
	b.pleas = slices.DeleteFunc(b.pleas, func(p plea) bool { return now > p.answerBy })
	if len(bundles) == 0 {
		return
	} else if now < b.nextAsk {
		b.mesh.WakeBy(b.nextAsk)
		return
	}
	next := plea{answerBy: now + b.tick.Of(loanWithin)}
	for _, q := range bundles {
		asked := slices.ContainsFunc(b.pleas, func(p plea) bool { return slices.Contains(p.bundles, q) })
		if items, bytes := next.items+len(q.ids), next.bytes+q.bytes; !asked && items <= item.MaxBundle && b.gate.MayBorrowWhole(items, bytes) {
			next.bundles, next.items, next.bytes = append(next.bundles, q), items, bytes
		}
	}
	if next.items > 0 && b.ask(&wire.Ask{Items: next.items, Whole: true}) {
		b.pleas = append(b.pleas, next)
	}
}

// answered takes a builder's answer to a plea. Bundles that it turns down are asked for again, for as long as they wait.
func (b *borrower) answered(loan *wire.Loan) {
	i := slices.IndexFunc(b.pleas, func(p plea) bool { return p.items == loan.Asked })
	if i < 0 { // it is late, or was never asked for
		return
	}
	if loan.Lent >= loan.Asked && b.gate.BorrowWhole(loan.Asked, b.pleas[i].bytes) {
		for _, q := range b.pleas[i].bundles {
			q.lent = true
		}
	}
	b.pleas = slices.Delete(b.pleas, i, i+1)
}
