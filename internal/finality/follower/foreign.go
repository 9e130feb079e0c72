package follower

import "github.com/tidewater-chain/tidewater/internal/format/chain"

// A chain with other amendments fits no roster that the relay has, so its heads never count as rivals. The relay only goes astray, and meets them again.
// It then traces such a head down to its own witnessed batch, by hashes, which need no roster.
//
// Invariant: it begins only from a head that a quorum of its own builders name as witnessed, so no peer can raise the alarm.

// noteForeign takes a head that the relay can't believe.
func (h *Follower) noteForeign(head chain.Head) {
	firmest := h.Firmest()
	if anchor, anchored := h.anchors[head.Height]; anchored && names(anchor, head) && h.beyond.foreign == nil && 0 < firmest.Height && firmest.Height < head.Height {
		h.beyond.foreign = h.beyond.foreign.next(firmest.Height, way{head, head})
	}
}

// tracesFork is for each tick. It reports whether a witnessed head has turned out not to descend from the relay's own.
func (h *Follower) tracesFork(firmest chain.Checkpoint) bool {
	switch d := h.beyond.foreign; {
	case d == nil:
	case d.floor != firmest.Height || h.tip.Height() >= d.top.Height: // it has caught up after all
		h.beyond.foreign = nil
	case d.ended():
		return d.low.Parent != firmest.Head
	default:
		h.askForHeads(d)
	}
	return false
}
