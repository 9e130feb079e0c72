package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

const (
	// minSurveyTicks lets a builder's other feeds connect, and lets relays that
	// have restarted with it hear from their own peers.
	minSurveyTicks = 4
	// maxSurveyTicks is how long a minority of its feeds can keep a builder
	// waiting, with claims of a height that they never back with a notice.
	maxSurveyTicks = 20
	// stallBlocks is how many intervals pass without a new tip before peers' tips are examined.
	stallBlocks = 3
)

// witness is a follower's part in keeping the chain from forking.
//
// The tip only ever rises, and every notice that a node holds was compared with
// every other. So any node that has once seen a height can tell builders that
// have forgotten it, and knows a second chain when it meets one.
type witness struct {
	tipAt      uint64 // the tick at which the tip last rose
	stallTicks uint64

	listened int // ticks for which a builder has had a relay
	surveyed bool
}

func newWitness(h *Follower) witness {
	return witness{stallTicks: lateTicks + stallBlocks*uint64(h.genesis.BlockInterval()/h.genesis.Tick().Length()+1)}
}

// Surveyed reports whether a builder has heard out the relays that it has links with, so that Tip is
// no lower than what they know. That finds a batch that is not witnessed yet, if anything does.
func (h *Follower) Surveyed() bool { return h.surveyed }

// Recall takes the newest notice on the node's own disk. It settles nothing by that.
func (h *Follower) Recall(n *chain.Notice) {
	if n != nil {
		h.admit(n)
	}
}

// admit raises the tip to a notice that is believed, and reports false if it is of another chain.
func (h *Follower) admit(n *chain.Notice) bool {
	if other := h.contradiction(n.Head); other != nil {
		h.tear(min(n.Height(), other.Height()), evidence(other.Head.Checkpoint(), n.Head.Checkpoint()), h.outranked(n.Head))
		return false
	}
	if n.Height() > h.tip.Height() {
		h.tip, h.tipAt, h.spurnedAt = n, h.ticks, 0
	}
	h.trust = h.trust.After(n).Dated(h.now)
	return true
}

// contradiction returns a notice that can't be in one chain with a head, or nil.
func (h *Follower) contradiction(head chain.Head) *chain.Notice {
	// Times rise with heights, so the nearest that are held on either side speak for the rest.
	var below, above *chain.Notice
	note := func(n *chain.Notice) {
		if n.Height() <= head.Height && n.Height() > below.Height() {
			below = n
		}
		if n.Height() > head.Height && (above == nil || n.Height() < above.Height()) {
			above = n
		}
	}
	note(h.tip)
	for _, n := range h.kept {
		note(n)
	}
	switch {
	case below != nil && !leadsTo(below.Head, head):
		return below
	case above != nil && !leadsTo(head, above.Head):
		return above
	}
	return nil
}

// leadsTo reports whether one chain can have a, and then b at the same height or above.
func leadsTo(a, b chain.Head) bool {
	switch b.Height - a.Height {
	case 0:
		return a == b
	case 1:
		return a.Hash() == b.Parent
	}
	return a.Time < b.Previous
}

// Chosen says whether the layout gave this node a peer.
func (h *Follower) Chosen(node genesis.Node, chosen bool) { h.peer(node).uninvited = !chosen }

// feeds lists the relays whose majority is heard out: those that the layout chose, if there are any.
func (h *Follower) feeds() []*peer {
	relays, _ := h.find(len(h.genesis.Relays))
	if chosen := slices.DeleteFunc(slices.Clone(h.peers[:relays]), func(p *peer) bool { return p.uninvited }); len(chosen) > 0 {
		return chosen
	}
	return h.peers[:relays]
}

// survey ends once no relay claims more than the builder has verified. A claim
// can be a lie, so in the end only a majority's is waited for.
func (h *Follower) survey() {
	relays, _ := h.find(len(h.genesis.Relays))
	if relays == 0 {
		return
	}
	ahead := func(p *peer) bool { return p.height > h.tip.Height() }
	switch h.listened++; {
	case h.surveyed:
	case h.listened > maxSurveyTicks:
		feeds := h.feeds()
		h.surveyed = 2*len(slices.DeleteFunc(slices.Clone(feeds), ahead)) >= len(feeds)
	case h.listened > minSurveyTicks:
		h.surveyed = !slices.ContainsFunc(h.peers[:relays], ahead)
	}
}

// examine asks one peer a tick for its tip, while this node's stands still. A
// chain that began again is behind this one, so nothing else would pull from it.
func (h *Follower) examine() {
	if h.ticks-h.tipAt < h.stallTicks {
		return
	}
	for i := range h.peers {
		p := h.peers[(i+int(h.ticks))%len(h.peers)]
		if h.idle(p) && 0 < p.height && p.height <= h.tip.Height() && p.height != p.seen && !p.served[p.height] && h.checkable(p.height) {
			h.ask(p, p.height)
			return
		}
	}
}
