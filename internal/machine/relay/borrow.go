package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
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
	asked    int           // items, in asks that have not been answered
	answerBy time.Duration // for the oldest of those
	nextAsk  time.Duration
	asks     int
	near     bool // some builder was worth asking, at the last tick
	// aloneUntil is set when an ask goes unanswered. Until then the relay keeps all its part of the spare.
	aloneUntil time.Duration
}

// lenders lists the builders that are worth asking.
func (r *Relay) lenders() []*peers.Peer {
	return slices.DeleteFunc(r.reporting(), func(p *peers.Peer) bool {
		return p.Health() != peers.Healthy || p.RoundTrip > r.cfg.Genesis.Tick().Of(loanWithin)
	})
}

func (r *Relay) reviewLenders() {
	r.near = len(r.lenders()) > 0
	r.gate.Back(r.near && r.mesh.Steady() >= r.aloneUntil)
}

// borrow is for the end of each step.
func (r *Relay) borrow() {
	now, tick := r.mesh.Steady(), r.cfg.Genesis.Tick()
	if r.asked > 0 && now > r.answerBy {
		r.asked, r.aloneUntil = 0, now+tick.Of(shortageOver)
	}
	if len(r.held) == 0 || now < r.nextAsk {
		return
	}
	waiting := 0
	for _, q := range r.held {
		if q.obstacle == core.CodeNoCredit {
			waiting++
		}
	}
	wanted, lenders := min(waiting, r.gate.Borrowable())-r.asked, r.lenders()
	if wanted <= 0 || len(lenders) == 0 {
		return
	}
	if r.asked == 0 {
		r.answerBy = now + tick.Of(loanWithin)
	}
	r.asked, r.asks, r.nextAsk = r.asked+wanted, r.asks+1, now+tick.Length()/wire.AsksPerTick
	lenders[r.asks%len(lenders)].Send(&wire.Ask{Items: wanted})
}

// borrowed takes a builder's answer. After a short one it gives the builder time to have more.
func (r *Relay) borrowed(loan *wire.Loan) {
	if r.asked == 0 { // it is late, or was never asked for
		return
	}
	now, tick := r.mesh.Steady(), r.cfg.Genesis.Tick()
	r.gate.Borrow(min(loan.Lent, loan.Asked, r.asked))
	if r.asked, r.answerBy = max(0, r.asked-loan.Asked), now+tick.Of(loanWithin); loan.Lent < loan.Asked {
		r.nextAsk = now + 2*tick.Length()/wire.AsksPerTick
	}
}
