package builder

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/orphan"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// All of this is for a seal's task.

// unsealed returns, oldest first and each once, the items in reach that have not been sealed and are alive at some time.
func unsealed(live snapshot, sealedItems map[item.ID]sealing, reaches func(*set.Segment) bool, at item.Time) (candidates []candidate, sources []*source) {
	seen := map[item.ID]bool{}
	for _, r := range live {
		for _, s := range r.segments {
			if !reaches(s) {
				continue
			}
			from := &source{Segment: s, ids: s.IDs()}
			sources = append(sources, from)
			for i, body := range s.Items() {
				if _, sealed := sealedItems[from.ids[i]]; sealed || body.Expiry() <= at {
					continue
				}
				if from.left++; !seen[from.ids[i]] { // a copy is looked at again, in case the first is dropped unsealed
					seen[from.ids[i]], candidates = true, append(candidates, candidate{from, i, body})
				}
			}
		}
	}
	return candidates, sources
}

// listed returns exactly the items of a list, oldest first, if a batch of some time can have them all.
func listed(live snapshot, choice core.Choice, reaches func(*set.Segment) bool, at item.Time) (candidates []candidate, _ *core.Refusal) {
	const absent, outOfReach, found = 0, 1, 2
	ids := choice.IDs
	states := make(map[item.ID]int, len(ids))
	for _, id := range ids {
		states[id] = absent
	}
	for _, r := range live {
		for _, s := range r.segments {
			from := &source{Segment: s, ids: s.IDs()}
			for i, body := range s.Items() {
				switch state, wanted := states[from.ids[i]]; {
				case !wanted || state == found || body.Expiry() <= at:
				case reaches(s):
					states[from.ids[i]], candidates = found, append(candidates, candidate{from, i, body})
				default:
					states[from.ids[i]] = outOfReach
				}
			}
		}
	}
	for _, id := range ids {
		switch states[id] {
		case absent:
			return nil, core.Reject(core.CodeUnknownItem, "item %v is not in this builder's pool, or has expired; leave it out", id)
		case outOfReach:
			return nil, core.Refuse(core.CodeProverBusy, "item %v is under a proof that is not folded yet; try again", id)
		}
	}
	if fit := len(choose(candidates, choice, at)); fit < len(candidates) {
		return nil, core.Reject(core.CodeBadRequest, "only %d of the %d listed items are within max_items and max_bytes; list fewer, or leave the limits out", fit, len(candidates))
	}
	return candidates, nil
}

// choose takes items that are alive at the batch's time, in the order and up to the limits that were asked for.
func choose(candidates []candidate, choice core.Choice, at item.Time) []candidate {
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.body.Expiry() <= at })
	if choice.ByFee {
		slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.body.Fee(), a.body.Fee()) })
	}
	bytes := 0
	for n, c := range candidates {
		if bytes += len(c.body); choice.MaxItems > 0 && n == choice.MaxItems || choice.MaxBytes > 0 && bytes > choice.MaxBytes {
			return candidates[:n]
		}
	}
	return candidates
}

// spent returns those of some segments that have nothing left, once a batch has taken its items.
func spent(sources []*source, taken []candidate) (segments []*set.Segment) {
	for _, c := range taken {
		c.from.left--
	}
	for _, s := range sources {
		if s.left == 0 {
			segments = append(segments, s.Segment)
		}
	}
	return segments
}

// complete gives a batch its parts, and the one proof of exactly those.
func complete(b *batch.Batch, taken []candidate, inputs []proof.Input, orphans []orphan.Orphan, system proof.System) error {
	entries := make(map[*source][]batch.Entry)
	var segments []*set.Segment
	for _, c := range taken {
		if entries[c.from] == nil {
			s, list := c.from.Segment, make([]batch.Entry, len(c.from.ids))
			for i, id := range c.from.ids {
				list[i].ID = id
			}
			entries[c.from], segments = list, append(segments, s)
			b.Parts = append(b.Parts, batch.Part{Name: s.Name(), Title: s.Title(), Demand: s.Demand(), Links: s.Links(), Entries: list})
		}
		entries[c.from][c.position].Body = c.body
	}
	slices.SortFunc(b.Parts, func(p, q batch.Part) int { return p.Name.Compare(q.Name) })
	output, err := set.Of(segments...)
	if err == nil {
		b.Proof, err = system.Fold(proof.Fold{Inputs: slices.Concat(inputs, inputsOf(orphans, output)), Output: output, Cutoff: b.Time})
	}
	return err
}
