package follower

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// A replaced notice has as good a commit as the chain's, so a peer that has kept one could send a relay astray in every life.
//
// Invariant: after one that went astray, and for as long as those notices could be of use, a relay takes only what
// hashes link to a batch that builders name as witnessed, or to a tip that is beyond the parting.

type wariness struct {
	waryUntil uint64               // in ticks
	parted    uint64               // a tip below this height may have a replaced child
	anchors   map[uint64]wire.Mark // each was named by so many builders that one is honest
	beyond    beyond
}

// beyond is what a relay has of the anchors that its roster does not bear out.
type beyond struct {
	unchecked chain.Head // the highest that has come before the amendments that it counts
	foreign   *descent   // see noteForeign; or nil
}

// Parted is for Beware, in the next life of a node that is astray. The branches may have parted anywhere up to the last batch that it believed.
func (h *Follower) Parted() uint64 {
	if h.keepsTip {
		return h.tip.Height()
	}
	return max(h.Firmest().Height+1, h.tip.Height(), h.trust.Height)
}

// Beware is for the life after one that went astray.
func (h *Follower) Beware(parted uint64) {
	h.wariness = wariness{waryUntil: h.ticks + uint64(chain.Horizon/h.genesis.Tick().Length()), parted: parted, anchors: map[uint64]wire.Mark{}}
}

// Wary reports whether a good commit is not enough for an amendment, however it comes.
func (h *Follower) Wary() bool { return h.wary() }

func (h *Follower) wary() bool { return h.relay && h.ticks < h.waryUntil }

// noteAnchors is for each tick. They are kept, since the builders may name a later one before the notice is here.
func (h *Follower) noteAnchors() {
	if !h.wary() || h.jury == nil {
		return
	}
	named := map[wire.Mark]int{}
	h.jury.Attest(func(m wire.Mark) bool {
		if named[m]++; named[m] == chain.Quorum(h.Roster().Builders()) {
			h.anchors[m.Height] = m
		}
		return false
	})
}

// shuns reports whether nothing would show a notice of some height to be the chain's.
func (h *Follower) shuns(height uint64) bool {
	_, anchored := h.anchors[height]
	extends := height == h.tip.Height()+1 && h.tip.Height() >= h.parted
	return h.wary() && !anchored && !extends && h.held(height) == nil && h.held(height+1) == nil
}

// distrusts is shuns for a head that has come, and contradicts no notice that is here.
func (h *Follower) distrusts(head chain.Head) bool {
	anchor, anchored := h.anchors[head.Height]
	return h.shuns(head.Height) || anchored && !names(anchor, head)
}

// noteUnread takes a head whose commit can't be checked yet. If it is an anchor, it needs none.
func (h *Follower) noteUnread(head chain.Head) {
	h.noteForeign(head)
	if anchor, anchored := h.anchors[head.Height]; anchored && names(anchor, head) && head.Height > h.beyond.unchecked.Height {
		h.beyond.unchecked = head
	}
}

// basis is the roster that a peer's next amendment goes on from.
func (h *Follower) basis(p *peer) *roster.Roster {
	if p.theirs != nil {
		return p.theirs
	}
	if h.wary() && p.offered != nil && p.offered.Number() > h.Roster().Number() {
		return p.offered
	}
	return h.Roster()
}

// amendWarily takes a peer's amendments all at once, when they reach the last that a head of the chain's names. Each names the one before.
func (h *Follower) amendWarily(p *peer, r *roster.Roster) {
	c := h.beyond.unchecked.Checkpoint()
	if h.tip.Height() > c.Height {
		c = h.tip.Head.Checkpoint()
	}
	switch p.offered = nil; {
	case r.Number() < c.Amendments:
		p.offered = r
	case chain.TrustIn(r).Amendment == c.Amendment:
		h.Adopt(chain.TrustIn(r))
	default:
		p.unread = nil
		h.rest(p, p.pulledAt)
	}
	h.pullAmendment()
}
