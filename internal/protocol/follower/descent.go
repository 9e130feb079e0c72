package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Notices are kept for a horizon, but builders prune no head until it is witnessed. So a relay that lacks the notices
// between its pledge and its tip has its builders send the heads.
//
// Invariant: it takes a head only by the hash in the one above, so it needs nobody's word for them.

const (
	// headsBytes leaves room in a peer's allowance for an answer in every tick.
	headsBytes = answerBytes / 2
	// fruitlessAnswers in a row show that its builders lack the next head, or withhold it. One may only mean that a builder is busy.
	fruitlessAnswers = 3 * lateTicks
)

// A descent is a relay's way down by heads.
type descent struct {
	floor     uint64
	top, low  chain.Head
	fruitless int
	turn      int
}

// Descend seeks the heads from the relay's notices down to just above a height. It is called once a tick, for as long as they are needed.
// Hashes lead from low up to the notice at top, which follows the tip while the notices link up, since the way may take longer than one is kept.
// It is stuck if its builders give it none lower.
func (h *Follower) Descend(floor uint64) (top uint64, low chain.Head, stuck bool) {
	d := h.descent
	switch from := h.linkedFrom(); {
	case d != nil && d.floor == floor && from <= d.top.Height && h.held(d.top.Height) != nil && h.held(d.top.Height).Head.Hash() == d.top.Hash():
		d.top = h.tip.Head
	case d == nil || d.floor != floor || from <= d.top.Height || d.low.Height == floor+1:
		d = &descent{floor: floor, top: h.tip.Head, low: h.held(from).Head}
		h.descent = d
	}
	relays, _ := h.find(len(h.genesis.Relays))
	idle := slices.DeleteFunc(slices.Clone(h.peers[relays:]), func(p *peer) bool { return p.inquiry != nil })
	if d.turn++; len(idle) > 0 && d.low.Height > floor+1 {
		p := idle[d.turn%len(idle)]
		p.inquiry = &inquiry{descent: d}
		h.send(p, &wire.Inquiry{Anchor: d.low.Height - 1, Floor: floor})
	}
	return d.top.Height, d.low, d.fruitless >= fruitlessAnswers
}

func (d *descent) take(trail []byte) {
	d.fruitless++
	heads, _ := chain.ParseTrail(trail)
	for _, head := range heads {
		if head.Height > d.floor && head.Hash() == d.low.Parent {
			d.low, d.fruitless = head, 0
		}
	}
}
