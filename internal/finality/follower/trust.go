package follower

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// A task checks a commit's signatures, under a roster with every amendment that its head counts. Whether
// to believe the head is decided here, on the loop, so by all that the node knows when it acts.

// Trust is what the node believes.
func (h *Follower) Trust() chain.Trust { return h.trust }

// Adopt takes what another part of the node believes: its disk, its operator or its engine.
func (h *Follower) Adopt(t chain.Trust) {
	merged, err := h.trust.Merge(t)
	if h.trust = merged.After(h.tip).Dated(h.now); err != nil {
		h.tear(max(1, min(t.Height, h.trust.Height)), err.Error(), false)
	}
}

// NotReady says why the node can't tell what is final, or returns "".
func (h *Follower) NotReady() string {
	if h.torn() {
		return cmp.Or(h.astray, "it has batches of two branches, and waits to hear which is witnessed")
	}
	return cmp.Or(h.astray, h.Fork(), h.split(), h.TooFarBehind(), h.tooEarly(), h.Short())
}

// Short says which batch the node has been told of and has yet to reach, or returns "". Until then it votes for nothing and denies nothing,
// whatever its peers say: they may all have forgotten. Any notice as high ends that, since telling branches apart is not its job.
func (h *Follower) Short() string {
	if h.tip.Height() >= h.relied.Height {
		return ""
	}
	return fmt.Sprintf("its --checkpoint or its disk says that the chain has reached batch %d, and it waits for a node that has the notice of that or a later one", h.relied.Height)
}

// TooFarBehind says why the node needs a checkpoint, or returns "".
func (h *Follower) TooFarBehind() string {
	if err := h.trust.Expired(h.now); err != nil {
		return "it needs a --checkpoint, since " + err.Error()
	}
	return ""
}

// checkable reports whether the true notice of a height would be believed. Former builders' come one by one, from the top.
func (h *Follower) checkable(height uint64) bool {
	return h.TooFarBehind() == "" && !h.shuns(height) && (!h.trust.Former(height) || height == h.trust.Height || h.held(height+1) != nil)
}

// believe says why not, or returns nil.
func (h *Follower) believe(head chain.Head) error {
	same, child := h.held(head.Height), h.held(head.Height+1)
	if same != nil && same.Head == head || child != nil && child.Head.Parent == head.Hash() {
		return nil
	}
	err := h.trust.Check(head, h.now)
	if err != nil {
		h.noteForeign(head)
	}
	return err
}

// disbelieved blames a peer only for what is known to be false: it may be further behind, or on the other side of a fork.
func (h *Follower) disbelieved(c Checked, askedAt uint64) Outcome {
	if errors.Is(c.err, chain.ErrForged) {
		return h.convict(c, askedAt)
	}
	if errors.Is(c.err, chain.ErrForked) {
		h.spurn()
		h.suspect(c.from)
	}
	h.rest(c.from, askedAt)
	return Outcome{}
}
