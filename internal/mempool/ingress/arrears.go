package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A segment that has lacked vouchers for undeliveredAt is too late for its clients, and the next would be later.
	undeliveredAt set.Ticks = 3.5
	// drainFor, after the relay's own segments have come through, lets the other relays' do so too.
	drainFor set.Ticks = 2
	// wordFor is how long word of a shortage counts. Builders that are far behind lose their links, and are slow to make new ones.
	wordFor set.Ticks = 8
)

// arrears has a relay take nothing while the builders are short of cores or bandwidth, and its segments are not being delivered.
// Late vouchers alone could be a cut, in which it must go on accepting. And builders that are short often deliver in time all the same.
// See journal/refusing-by-delivery.md.
//
// Invariant: no single builder or peer can shut the relay, and no number of them can while over a third of the builders vouch in time.
type arrears struct {
	layout *overlay.Layout

	ownUntil   time.Duration // a builder of its own has said that it is short
	shortUntil time.Duration // and so have most of those that the relay hears of
	lateUntil  time.Duration
}

// rumours is what a relay's links have lately said of the builders. A peer speaks for its home.
type rumours struct {
	short, others set.Bitmap    // by node
	ownAt         time.Duration // when a builder last said that it is short, or 0
	denied        bool          // a builder that is prompt says that it is not
}

func (a *arrears) gather(links []*peers.Peer, since time.Duration) (r rumours) {
	for _, p := range links {
		switch {
		case p.Beat == nil || p.BeatAt < since:
		case p.IsRelay() && !p.Chosen(): // strangers could outnumber the rest
		case p.IsRelay() && p.Beat.Shedding:
			r.short.Add(a.layout.Home(p.Node))
		case p.IsRelay():
			r.others.Add(a.layout.Home(p.Node))
		case p.Beat.Shedding:
			r.short.Add(p.Node)
			r.ownAt = max(r.ownAt, p.BeatAt)
		case p.Live():
			r.denied = true
		}
	}
	return r
}

// note asks for two thirds of the builders that it hears of, since any third that were not short would have vouched.
func (a *arrears) note(r rumours, v Vouching, now time.Duration, tick set.Cadence) {
	if r.ownAt != 0 {
		a.ownUntil = max(a.ownUntil, r.ownAt+tick.Of(wordFor))
	}
	if r.denied {
		a.ownUntil, a.shortUntil = 0, 0
	} else if r.short.Len() >= 2*max(1, r.others.Minus(r.short).Len()) {
		a.shortUntil = now + tick.Of(wordFor)
	}
	if now < a.shortUntil && (v.Waited >= tick.Of(undeliveredAt) || v.Lacking && now < a.lateUntil) {
		a.lateUntil = now + tick.Of(drainFor)
	}
}

func (a *arrears) shut(now time.Duration) bool { return now < min(a.shortUntil, a.lateUntil) }

// noteArrears is for each wake. In a healthy network it only looks at some flags.
func (in *Ingress) noteArrears() {
	a, links := &in.arrears, in.mesh.Peers().Linked()
	now, tick := in.mesh.Steady(), in.cfg.Genesis.Tick()
	if now < max(a.ownUntil, a.shortUntil) || slices.ContainsFunc(links, func(p *peers.Peer) bool { return p.Beat != nil && p.Beat.Shedding }) {
		a.note(a.gather(links, now-tick.Of(wordFor)), in.outbox.Vouching(), now, tick)
	}
}

// BuilderShort reports whether the relay's own builders have lately said that they are, which it tells its peers.
func (in *Ingress) BuilderShort() bool { return in.mesh.Steady() < in.arrears.ownUntil }
