package status

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The answer to a submission is a story too, and the item may be one that an earlier life, or another relay, has got included.
// New items can't all wait for their fates, so the tags in the notices pick out those that do. A tag alone ends no story.
//
// Where the relay lacks tags that it would need, it can't tell such an item from a new one. To refuse both would stop it
// whenever the builders are away. So it takes the item blind, and answers that it is undecided until builders have told.

// hindsight is what a relay knows of the chain as it was at its start.
type hindsight struct {
	peak      uint64 // no higher batch was final then
	peakKnown bool
	earlier   map[set.Name]bool // its segments that earlier lives made
}

func (h *hindsight) notePeak(height uint64) {
	if !h.peakKnown || height < h.peak {
		h.peak, h.peakKnown = height, true
	}
}

// looksBack reports whether an item that was included before the start may still be alive.
func (t *Tracker) looksBack() bool {
	return t.mempool.Steady()-t.startedAt <= chain.Horizon
}

// peakAtStart returns the relay's tip if neither builders nor a notice have told it.
func (t *Tracker) peakAtStart() (height uint64, known bool) {
	past, kept, started := t.hindsight, t.follower.AllKept(), t.tally.Latest(t.startedAt)
	sealedSince := func(n *chain.Notice) bool { return n.Head.SealedAfter(started.Add(t.cadence.Of(chain.MaxAge))) }
	if i := slices.IndexFunc(kept, sealedSince); i >= 0 && started != 0 {
		past.notePeak(kept[i].Height() - 1)
	}
	if !past.peakKnown {
		return t.follower.Tip().Height(), false
	}
	return past.peak, true
}

// hasTags reports whether the relay has a notice of each batch up to a height that could include an item with some expiry, with the tags of all shards.
func (t *Tracker) hasTags(height uint64, expiry item.Time) bool {
	if slices.ContainsFunc(t.follower.Reaching(expiry, height), func(n *chain.Notice) bool { return !n.Settlement.Whole() }) {
		return false
	}
	for t.follower.Kept(height) != nil {
		height--
	}
	above := t.follower.Kept(height + 1)
	return height == 0 || above != nil && expiry > above.Head.LossBelow().Until
}

// A vetting is a boundary.Vetting.
type vetting struct {
	t         *Tracker
	questions []chain.Question
	objected  bool

	doubtful, blind bool
	through         uint64 // the relay has every tag up to this height
	// The notices that could include some item: those from before the start, and the later ones that are witnessed.
	earlier, later []*chain.Notice
	resent, copied map[item.ID]bool // the items whose tags those have
	found          map[item.ID]follower.Finding
}

// Vet implements boundary.Standings. It goes by the item that expires first, since any batch that could have another could have that one.
func (t *Tracker) Vet(ids []item.ID, bodies []item.Body, objected bool) boundary.Vetting {
	v := &vetting{t: t, questions: make([]chain.Question, len(ids)), objected: objected}
	soonest, unsure := bodies[0].Expiry(), false
	for i, id := range ids {
		v.questions[i] = chain.Question{ID: id, Expiry: bodies[i].Expiry()}
		soonest, unsure = min(soonest, bodies[i].Expiry()), unsure || t.judge.unsure(id)
		v.doubtful = v.doubtful || t.lately(id).Finding == follower.Untraced
	}
	var peak uint64
	if v.blind = unsure && !t.mempool.ClockTrusted(); unsure && t.looksBack() {
		var known bool
		peak, known = t.peakAtStart()
		whole := !v.blind && t.hasTags(peak, soonest)
		if v.earlier, v.blind = t.follower.Reaching(soonest, peak), !whole || !known; whole {
			v.through = peak
		}
	}
	v.later = slices.DeleteFunc(t.follower.Reaching(soonest, t.tally.Witnessed().Height()), func(n *chain.Notice) bool { return n.Height() <= peak })
	v.doubtful = v.doubtful || v.blind || len(v.earlier) > 0 || !t.remembers
	return v
}

func (v *vetting) Doubtful() bool { return v.doubtful }

// Look is for a task, since a horizon has 20 MB of tags at rated load.
func (v *vetting) Look() {
	v.resent, v.copied = tagged(v.earlier, v.questions), tagged(v.later, v.questions)
}

// tagged looks in each notice only for the items that its batch could have, by their expiries.
func tagged(notices []*chain.Notice, questions []chain.Question) map[item.ID]bool {
	found, ids := make(map[item.ID]bool), make([]item.ID, 0, len(questions))
	for _, n := range notices {
		ids = ids[:0]
		for _, q := range questions {
			if q.Expiry <= n.Head.LastExpiry {
				ids = append(ids, q.ID)
			}
		}
		for _, id := range n.Settlement.MayIncludeAmong(ids) {
			found[id] = true
		}
	}
	return found
}

// Waits holds an item that has a tag from before the start. Where the relay is blind, it holds those that are no new ones, or that it would turn down.
func (v *vetting) Waits() (waits bool) {
	if !v.doubtful {
		return false
	}
	if v.found == nil {
		v.found = make(map[item.ID]follower.Finding)
	}
	for _, q := range v.questions {
		v.t.endByFate(q.ID)
		switch s := v.t.stories.byID[q.ID]; {
		case v.found[q.ID] != follower.Inconclusive:
		case !v.t.judge.unsure(q.ID):
			v.found[q.ID] = cmp.Or(v.t.lately(q.ID).Finding, follower.Absent)
		case v.resent[q.ID] || !v.t.remembers || v.blind && (v.objected || s != nil && s.doubt == inherited):
			v.t.pursuit.awaited.add(q)
			waits = true
		}
	}
	return waits
}

// Took leaves a copy undecided until its fate is told, since a tag can be forged.
func (v *vetting) Took(ids []item.ID) {
	for _, id := range ids {
		switch s, found := v.t.stories.byID[id], v.found[id]; {
		case s == nil || !s.pending():
		case found == follower.Untraced || v.blind && found == follower.Inconclusive:
			s.doubt, s.through = blind, v.through
			s.stir()
		case v.copied[id]:
			s.doubt, s.suspect = unlikely, true
			s.stir()
			v.t.pursuit.awaited.add(s.question())
		}
	}
}
