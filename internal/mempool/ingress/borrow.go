package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// loanWithin is promise 5's tick for an answer. A builder that takes longer is not worth a client's wait.
const loanWithin set.Ticks = 1

// borrower asks the relay's builders, in turn, for credit for the items in its lobby.
//
// Invariant: a relay asks only for items that are waiting, so load within its lease costs no message. A builder
// can't shut it, since the lease doesn't depend on the answer, nor open it, since the gate limits what it takes.
type borrower struct {
	mesh *mesh.Mesh
	tick set.Cadence
	gate *credit.Gate

	asked    int           // items, in asks that have not been answered
	answerBy time.Duration // for the oldest of those
	pleas    []plea        // for bundles, likewise
	nextAsk  time.Duration
	asks     int
	near     bool // some builder was worth asking, at the last tick
	// aloneUntil is set when an ask goes unanswered. Until then the relay keeps all its part of the spare.
	aloneUntil time.Duration
}

// lenders lists the builders that are worth asking.
func (b *borrower) lenders() []*peers.Peer {
	return slices.DeleteFunc(b.mesh.Peers().Reporting(), func(p *peers.Peer) bool {
		return p.Health() != peers.Healthy || p.RoundTrip > b.tick.Of(loanWithin)
	})
}

func (b *borrower) reviewLenders() {
	b.near = len(b.lenders()) > 0
	b.gate.Back(b.near && b.mesh.Steady() >= b.aloneUntil)
}

// borrow asks for credit for the items that are waiting.
func (b *borrower) borrow(waiting int) {
	now, tick := b.mesh.Steady(), b.tick
	if b.asked > 0 && now > b.answerBy {
		b.asked, b.aloneUntil = 0, now+tick.Of(ShortageOver)
	}
	if waiting == 0 || now < b.nextAsk {
		return
	}
	wanted := min(min(waiting, b.gate.Borrowable())-b.asked, wire.MaxAsked)
	if wanted <= 0 || !b.ask(&wire.Ask{Items: wanted}) {
		return
	}
	if b.asked == 0 {
		b.answerBy = now + tick.Of(loanWithin)
	}
	b.asked += wanted
}

// ask reports whether there was a builder to ask.
func (b *borrower) ask(ask *wire.Ask) bool {
	lenders := b.lenders()
	if len(lenders) > 0 {
		b.asks, b.nextAsk = b.asks+1, b.mesh.Steady()+b.tick.Length()/wire.AsksPerTick
		lenders[b.asks%len(lenders)].Send(ask)
	}
	return len(lenders) > 0
}

// borrowed takes a builder's answer. After a short one it gives the builder time to have more.
func (b *borrower) borrowed(loan *wire.Loan) {
	if b.asked == 0 { // it is late, or was never asked for
		return
	}
	now, tick := b.mesh.Steady(), b.tick
	b.gate.Borrow(min(loan.Lent, loan.Asked, b.asked))
	if b.asked, b.answerBy = max(0, b.asked-loan.Asked), now+tick.Of(loanWithin); loan.Lent < loan.Asked {
		b.nextAsk = now + 2*tick.Length()/wire.AsksPerTick
	}
}
