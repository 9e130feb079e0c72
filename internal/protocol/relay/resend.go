package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
)

// The answer to a submission is a story too, and the item may be one that an earlier life saw included. New items
// can't all wait for a search, so the tags in the notices pick out those that do. A tag alone ends no story.

// earlierNotices lists those that the relay has of the batches from before its start that could include an item.
func (r *Relay) earlierNotices(body item.Body) []*chain.Notice {
	if r.mesh.Steady()-r.startedAt > chain.Horizon || !r.unsure(body.ID()) {
		return nil
	}
	start, expiry := r.mesh.Clock().At(r.startedAt), body.Expiry()
	return slices.DeleteFunc(r.mesh.Follower().AllKept(), func(n *chain.Notice) bool {
		return n.Head.Time > start || expiry > n.Head.LastExpiry
	})
}

// tagged is for a task, since a horizon has 20 MB of tags at rated load.
func tagged(notices []*chain.Notice, id item.ID) bool {
	return slices.ContainsFunc(notices, func(n *chain.Notice) bool { return n.Settlement.MayInclude(id) })
}

// unsure reports whether a search could tell the relay of an inclusion that it has forgotten.
func (r *Relay) unsure(id item.ID) bool {
	s, known := r.stories.byID[id]
	switch {
	case r.cfg.Genesis.BlockInterval() == 0:
		return false
	case !known || s.State == core.StateLost:
		return !r.lately(id)
	}
	return s.inherited && s.State != core.StateIncluded
}

// tendResent goes on with the submissions that need wait no more, and puts the others first for the next search.
func (r *Relay) tendResent() {
	for _, q := range slices.Clone(r.requests) {
		if !q.resent || q.answered {
			continue
		}
		if q.resent = r.unsure(q.id); q.resent && !slices.Contains(r.sought, q.id) {
			r.sought = slices.Insert(r.sought[:min(len(r.sought), maxSought-1)], 0, q.id)
		} else if !q.resent && !r.joins(q) {
			r.admit(q)
		}
	}
}
