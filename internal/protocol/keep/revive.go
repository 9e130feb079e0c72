package keep

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Checked is for Keeper.Checked.
type Checked struct{ valid []core.Copy }

// Tick checks what a start found on the disk, and later merges the copies.
func (k *Keeper) Tick() {
	switch found := k.unchecked; {
	case found == nil:
		k.merge()
	case !k.checking:
		k.checking = true
		k.owner.Emit(core.Required(core.LaneSpare, func(system proof.System) (core.Event, error) { return check(found, system) }))
	}
}

// check verifies the disk's proofs like anyone else's, so that no fold can fail on them.
func check(found []core.Copy, system proof.System) (e Checked, _ error) {
	for _, c := range found {
		if len(c.Segments) > 0 {
			if err := system.Verify(c.Statement(), c.Proof); proof.Failed(err) {
				return e, err
			} else if err != nil || !opens(c) {
				continue
			}
		}
		e.valid = append(e.valid, c)
	}
	return e, nil
}

// opens reports whether a copy's segments are under its statement.
func opens(c core.Copy) bool {
	return !slices.ContainsFunc(c.Open.Rows(), func(r *set.Row) bool { return !slices.Contains(c.Heads, r.Head()) }) &&
		!slices.ContainsFunc(c.Segments, func(s *set.Segment) bool {
			cell := c.Open.Segment(s.Name())
			return cell == nil || s.IsStub() || cell.Digest() != s.Digest()
		})
}

// Checked takes the copies that have verified. If earlier lives were too short for a merge, this one may be too, so it waits for no period.
func (k *Keeper) Checked(e Checked) {
	k.unchecked, k.mergedAt, k.behind = nil, k.owner.Steady(), k.overdue(e.valid)
	for _, c := range e.valid {
		h := &held{Copy: c, synced: true, at: k.owner.Steady()}
		k.copies = append(k.copies, h)
		k.hold(h, func(*set.Segment) time.Duration { return item.MaxLifetime })
		k.resumeAges(h)
		if k.behind {
			h.at -= k.period()
		}
	}
	k.Serve()
}

// overdue reports whether the copies that were never merged are of more ticks than a period has.
func (k *Keeper) overdue(copies []core.Copy) bool {
	ticks := map[set.Tick]bool{}
	for _, c := range copies {
		if c.Through == 0 && len(c.Segments) > 0 {
			ticks[c.Segments[0].Name().Tick] = true
		}
	}
	return k.cfg.Genesis.Tick().Of(set.Ticks(len(ticks))) > k.period()
}

// Revive makes live the kept segments whose cells are unknown. It is for a node that has caught up: by then its peers have brought nearly all.
func (k *Keeper) Revive() {
	for _, h := range k.copies {
		var revived []*set.Segment
		for _, s := range slices.Backward(h.Segments) {
			id := s.Name().Row()
			if k.pool.Current(id) && !k.pool.Find(id).Known.Has(s.Name().Origin) && k.owner.Admits(s) {
				k.pool.Row(id).Prove(s)
				revived = append(revived, s)
			}
		}
		if revived != nil {
			k.owner.Revived(fold.Opened(h.Input, k.cfg.Self), revived)
		}
	}
}

// Promise is a kept segment, with the proof that it is under now.
type Promise struct {
	*set.Segment
	Under proof.Input
	// Salvaged counts the items that the owner has put in segments of its own, or passed over, in this life. The owner raises it.
	Salvaged *int
}

// Promises yields the kept segments that have items left to salvage, from the oldest copy.
func (k *Keeper) Promises(yield func(Promise) bool) {
	for _, h := range k.copies {
		for _, s := range h.Segments {
			if have := k.byName[s.Name()]; have != nil && have.in == h && have.salvaged < have.Len() && !yield(Promise{have.Segment, h.Input, &have.salvaged}) {
				return
			}
		}
	}
}

// Keeps reports whether a copy has that version of a segment.
func (k *Keeper) Keeps(s *set.Segment) bool {
	have := k.byName[s.Name()]
	return have != nil && have.Digest() == s.Digest()
}

// Items returns the IDs in all the copies, those that are yet to be checked too.
func (k *Keeper) Items() map[item.ID]bool {
	ids := map[item.ID]bool{}
	copies := slices.Clone(k.unchecked)
	for _, h := range k.copies {
		copies = append(copies, h.Copy)
	}
	for _, c := range copies {
		for _, s := range c.Segments {
			for _, id := range s.EachID() {
				ids[id] = true
			}
		}
	}
	return ids
}
