package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The answer to a submission is a story too, and the item may be one that an earlier life saw included. New items
// can't all wait for a search, so the tags in the notices pick out those that do. A tag alone ends no story.
//
// Where the relay lacks tags that it would need, it can't tell such an item from a new one. To refuse both would stop it
// whenever the builders are away. So it takes the item, answers that it is undecided, and has it searched for like an inherited one.

// hindsight is what a relay knows of the chain as it was at its start.
type hindsight struct {
	peak      uint64 // no higher batch was final then
	peakKnown bool
	released  map[set.Name]bool // its own segments that this life has had, and let go
}

func (h *hindsight) notePeak(height uint64) {
	if !h.peakKnown || height < h.peak {
		h.peak, h.peakKnown = height, true
	}
}

// looksBack reports whether an item that was included before the start may still be alive.
func (r *Relay) looksBack() bool {
	return r.cfg.Genesis.BlockInterval() > 0 && r.mesh.Steady()-r.startedAt <= chain.Horizon
}

// earlierNotices lists those that the relay has of the batches that could include an item, from before its start or up to the last that it missed.
// It is blind if they are not all of those, or have only its own shard's tags, or it doesn't know the time.
func (r *Relay) earlierNotices(body item.Body) (notices []*chain.Notice, blind bool) {
	if !r.unsure(body.ID()) {
		return nil, r.mayBeInLostBatch(body)
	}
	if blind = !r.mesh.Clock().Trusted(); !r.looksBack() {
		return nil, blind
	}
	f, expiry, past := r.finality.Follower, body.Expiry(), r.hindsight
	kept := f.AllKept()
	if i := slices.IndexFunc(kept, r.sealedSinceStart); i >= 0 {
		past.notePeak(kept[i].Height() - 1)
	}
	for _, n := range kept {
		if past.peakKnown && n.Height() > past.peak && r.missed(n) {
			past.peak = n.Height()
		}
	}
	for _, n := range kept {
		if (!past.peakKnown || n.Height() <= past.peak) && expiry <= n.Head.LastExpiry {
			notices, blind = append(notices, n), blind || !n.Settlement.Whole()
		}
	}
	lacked := past.peak
	for f.Kept(lacked) != nil {
		lacked--
	}
	above := f.Kept(lacked + 1)
	return notices, blind || !past.peakKnown || lacked > 0 && (above == nil || expiry <= above.Head.LossBelow().Until)
}

// mayBeInLostBatch reports whether the builders' last denial of an item left that open.
func (r *Relay) mayBeInLostBatch(body item.Body) bool {
	untold := r.absent[body.ID()].untold
	return untold != 0 && body.Expiry() <= untold
}

// missed reports whether a notice has a segment of the relay's that this life never had. One that starts
// cut off gets back only what is still live when it links, and a batch may have settled the rest since the start.
func (r *Relay) missed(n *chain.Notice) bool {
	return slices.ContainsFunc(n.Settlement.Rows(), func(row chain.SettledRow) bool {
		name := row.Cell(r.seat.Origin)
		return row.Shard == r.seat.Shard && row.Origins.Has(r.seat.Origin) && !r.released[name] && r.mesh.Live(name) == nil
	})
}

// seeksPeak reports whether only the builders can tell how high the chain was at the start.
func (r *Relay) seeksPeak() bool {
	return r.looksBack() && !r.peakKnown && !r.sealedSinceStart(r.finality.Follower.Tip())
}

func (r *Relay) sealedSinceStart(n *chain.Notice) bool {
	return n != nil && n.Head.SealedAfter(r.mesh.Clock().At(r.startedAt).Add(r.cfg.Genesis.Tick().Of(chain.MaxAge)))
}

// predates reports whether an earlier life began an item's story. It is then no new item, and can wait for a search.
func (ss *stories) predates(id item.ID) bool {
	s, ok := ss.byID[id]
	return ok && s.inherited && !s.doubted
}

// doubt has a search clear the story of an item that the relay took blind.
func (ss *stories) doubt(id item.ID) {
	if s, ok := ss.byID[id]; ok && s.pending() {
		s.inherited, s.doubted = true, true
	}
}

// noteSighted marks the items that it took blind, and that a commit shows to be no new ones. So those can wait for their endings.
func (r *Relay) noteSighted(unplaced []chain.Found) {
	for _, found := range unplaced {
		for _, body := range found.Bodies {
			if s := r.stories.byID[body.ID()]; s != nil && s.doubted && found.Head.Date() < r.mesh.Clock().At(r.startedAt) {
				s.sighted = true
			}
		}
	}
}

func (ss *stories) awaitsPlacing(id item.ID) bool {
	s := ss.byID[id]
	return s != nil && s.sighted && s.inherited && s.seemsPending()
}

// receipt is the story in the answer to a submission.
func (ss *stories) receipt(id item.ID) core.Story {
	if s := ss.byID[id]; s != nil && s.inherited && s.doubted && s.seemsPending() {
		return s.undecided()
	}
	story, _ := ss.retell(id)
	return story
}

func (s *story) undecided() core.Story {
	return core.Story{ID: s.ID, State: core.StateUndecided, Expiry: s.Expiry}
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
	return s.inherited && (s.State != core.StateIncluded || !s.Final && !s.doubted)
}
