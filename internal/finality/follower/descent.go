package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Notices are kept for a horizon, but builders prune no head. So a relay that lacks the notices
// between its pledge and its tip has its builders send the heads.
//
// Invariant: it takes a head only by the hash in the one above, so it needs nobody's word for them. It never gives up on them.

const (
	// headsBytes leaves room in a peer's allowance for an answer in every tick.
	headsBytes = answerBytes / 2
	// fruitlessAnswers in a row show that a builder lacks the next head, or withholds it. One may only mean that it is busy.
	fruitlessAnswers = 3 * lateTicks
	// silentTicks with no answer show nothing, but are reason enough to try another builder first.
	silentTicks = 3 * lateTicks
)

// A descent is a relay's way down by heads.
type descent struct {
	floor uint64
	way
	behind way // an earlier one that came all the way down, before a hole opened above it; or the zero value

	// These are by builder, since the last head came.
	fruitless, silent map[genesis.Node]int

	traced   []chain.Head // see TakeTraced
	turn     int
	soughtAt uint64 // in ticks
}

// A way is two heads, of which top descends from low.
type way struct{ top, low chain.Head }

// Descend seeks the heads from the relay's notices down to just above a height. It is called once a tick, for as long as they are needed.
// Hashes lead from low up to the notice at top, which follows the tip while the notices link up, since the way may take longer than one is kept.
func (h *Follower) Descend(floor uint64) (top uint64, low chain.Head) {
	d := h.descent
	switch from := h.linkedFrom(); {
	case d != nil && d.floor == floor && from <= d.top.Height && h.held(d.top.Height) != nil && h.held(d.top.Height).Head.Hash() == d.top.Hash():
		d.top = h.tip.Head
	case d == nil || d.floor != floor || from <= d.top.Height || d.ended():
		d = d.next(floor, way{h.tip.Head, h.held(from).Head})
		h.descent = d
	}
	if d.soughtAt = h.ticks; !d.ended() {
		h.askForHeads(d)
	}
	return d.top.Height, d.low
}

// next begins again from the notices, and keeps what the last descent, if any, has shown.
func (d *descent) next(floor uint64, notices way) *descent {
	next := &descent{floor: floor, way: notices, fruitless: map[genesis.Node]int{}, silent: map[genesis.Node]int{}}
	if d != nil && d.floor == floor {
		if next.behind = d.behind; d.ended() {
			next.behind = d.way
		}
	}
	next.join()
	return next
}

func (d *descent) ended() bool { return d.low.Height <= d.floor+1 }

func (d *descent) lacks(builder genesis.Node) bool { return d.fruitless[builder] >= fruitlessAnswers }

// join skips the heads that the relay has been through before.
func (d *descent) join() {
	if d.behind.top.Height > 0 && d.low.Parent == d.behind.top.Hash() {
		d.low = d.behind.low
	}
}

func (h *Follower) askForHeads(d *descent) {
	// The silent may only have been slow, and the rest may have had the head since. They have another turn once there has been time to try all.
	if d.turn++; d.turn%(2*silentTicks*len(h.genesis.Builders)) == 0 {
		clear(d.silent)
		clear(d.fruitless)
	}
	relays, _ := h.find(len(h.genesis.Relays))
	var idle []*peer
	for _, p := range h.peers[relays:] {
		if p.inquiry == nil {
			idle = append(idle, p)
		} else {
			d.silent[p.node]++
		}
	}
	if untried := slices.DeleteFunc(slices.Clone(idle), func(p *peer) bool { return d.lacks(p.node) }); len(untried) > 0 {
		idle = untried
	}
	if len(idle) > 0 {
		p := idle[d.turn%len(idle)]
		p.inquiry = &inquiry{descent: d}
		h.send(p, &wire.Inquiry{About: wire.Heads, Anchor: d.low.Height - 1, Floor: d.floor})
	}
}

// Headless lists the builders, linked or not, that have failed to give the head that a relay is seeking. It must link to others.
func (h *Follower) Headless() (builders []genesis.Node) {
	d := h.descent
	if d == nil || d.ended() || d.soughtAt+1 < h.ticks {
		return nil
	}
	for builder := len(h.genesis.Relays); builder < h.genesis.Nodes(); builder++ {
		if d.lacks(builder) || d.silent[builder] >= silentTicks {
			builders = append(builders, builder)
		}
	}
	return builders
}

// TakeTraced returns, once, the heads that the relay has come down by. It has no notices of those, and its owner keeps them for builders that lose theirs.
func (h *Follower) TakeTraced() (heads []chain.Head) {
	if d := h.descent; d != nil {
		heads, d.traced = d.traced, nil
	}
	return heads
}

func (d *descent) take(from genesis.Node, trail []byte) {
	d.fruitless[from]++
	delete(d.silent, from)
	heads, _ := chain.ParseTrail(trail)
	for _, head := range heads {
		if head.Height > d.floor && head.Hash() == d.low.Parent {
			d.low, d.traced = head, append(d.traced[max(0, len(d.traced)+1-maxKept):], head)
			d.join()
			clear(d.fruitless)
			clear(d.silent)
		}
	}
}
