package custody

import (
	"maps"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Good items can be in a segment that the mesh will not carry: its key had been removed, a second process with that key has
// had its name, or its tick is yet to come. The items' own proofs are gone, so the aggregate that the segment is under stands for them.
//
// Invariant: a relay that has such a segment of its own puts the items in a new one. They
// stay on the disk in the old one meanwhile, so a restart only does it again. The ledger includes none twice.

// salvage lines up those items of a segment that a test picks. They go in no log.
func (c *Custody) salvage(s *set.Segment, under proof.Input, picks func(position int, id item.ID, body item.Body) bool) {
	if part, bodies := excerpt(s, under, picks); bodies != nil {
		c.outbox.Salvage(part, bodies)
	}
}

func excerpt(s *set.Segment, under proof.Input, picks func(position int, id item.ID, body item.Body) bool) (proof.Part, []item.Body) {
	part, bodies := under.Excerpt(s), []item.Body(nil)
	part.IDs = nil
	for position, body := range s.Items() {
		if id := part.From.IDs[position]; picks(position, id, body) {
			part.IDs, bodies = append(part.IDs, id), append(bodies, body)
		}
	}
	return part, bodies
}

// Repeat lines up so many saved items again, unless others wait, so that a gateway with no log has a segment in which to declare its load.
// They are the first of the oldest segment, which can overtake nothing.
func (c *Custody) Repeat(items int) {
	if items <= 0 || c.recovering != nil || !c.outbox.Empty() {
		return
	}
	for s := range c.saved.Column.Set.Segments() {
		part, bodies := excerpt(s, c.saved.Column.Input(), func(_ int, _ item.ID, body item.Body) bool {
			if body.Expiry() > c.mesh.Time() && s.Term() == c.cfg.Term {
				items--
				return items >= 0
			}
			return false
		})
		if bodies != nil {
			c.outbox.Requeue(part, bodies)
		}
		return
	}
}

// SalvageRivalled is for a notice that may have given the names of this relay's segments to a twin's. Their items have had their credit.
func (c *Custody) SalvageRivalled(n *chain.Notice) {
	for _, row := range n.Settlement.Rows() {
		if row.Shard != c.seat.Shard || !row.Origins.Has(c.seat.Origin) {
			continue
		}
		if s, under := c.ownSegment(row.Cell(c.seat.Origin), n.Settlement.HasRival); s != nil {
			c.rename(s, under)
		}
	}
}

// salvageShutOut is for each tick. It finds the segments whose names have gone to rivals that are in no notice.
func (c *Custody) salvageShutOut() {
	now := c.mesh.Time()
	maps.DeleteFunc(c.salvaged, func(_ item.Hash, expiry item.Time) bool { return expiry <= now })
	if c.mesh.TermIsOver() { // its heirs take them as orphans
		return
	}
	for _, a := range append([]proof.Aggregate{c.saved.Column, c.mesh.Aggregate()}, c.stranded...) {
		for s := range c.ownIn(a.Set) {
			if s.Expiry() > now.Add(c.cfg.Genesis.Tick().Length()) && c.shutOut(s) { // or it may be what has expired, by a builder's clock
				c.rename(s, a.Input())
			}
		}
	}
}

// shutOut reports whether another segment has had one's name, at this relay or at the builders.
func (c *Custody) shutOut(s *set.Segment) bool {
	live := c.mesh.Live(s.Name())
	if live == nil {
		return c.mesh.Pool().Expired(s.Name())
	}
	return live.Digest() != s.Digest() || c.refused(live)
}

// rename salvages a segment that has lost its name, once. No builder need vouch for it any more.
func (c *Custody) rename(s *set.Segment, under proof.Input) {
	if _, done := c.salvaged[s.Digest()]; done {
		return
	}
	if live := c.mesh.Live(s.Name()); live != nil && live.Digest() == s.Digest() {
		c.outbox.Abandon(s.Name())
	}
	c.salvaged[s.Digest()] = s.Expiry()
	c.salvage(s, under, func(_ int, id item.ID, _ item.Body) bool { return c.onlyIn(s, id) })
}

// onlyIn reports whether an item is pending, and in no later segment of the relay's than one. It takes up again the story of one that only a fast clock had expire.
func (c *Custody) onlyIn(s *set.Segment, id item.ID) bool {
	story, _ := c.status.Story(id)
	if story.State == core.StateUndecided && story.Segment == s.Name() {
		c.status.Resume(id)
		story, _ = c.status.Story(id)
	}
	return story.State == core.StateCovered && story.Segment == s.Name()
}

// ownSegment returns the version of a name that passes a test, from the checkpoint or the pool, and a proof that it is under; or nil.
func (c *Custody) ownSegment(name set.Name, passes func(*set.Segment) bool) (*set.Segment, proof.Input) {
	if s := c.saved.Column.Set.Segment(name); s != nil && passes(s) {
		return s, c.saved.Column.Input()
	}
	if s := c.mesh.Live(name); s != nil && passes(s) {
		if cover, ok := c.mesh.Folder().Coverage(s); ok {
			open, _ := set.FromRows([]*set.Row{cover.Row}) // one row is in order
			return s, proof.Input{Proof: cover.Proof, Cutoff: cover.Cutoff, Heads: cover.Heads, Open: open}
		}
	}
	return nil, proof.Input{}
}

// salvageAhead is for each tick. A segment that was named before the clock was set back waits for its row, and its items
// need not. Each gets another as soon as a row may have it. They have had their credit.
func (c *Custody) salvageAhead() {
	if c.notReady() != "" || !c.mesh.Clock().Trusted() || c.mesh.InDoubt() {
		return
	}
	_, newest := c.mesh.Pool().Young()
	horizon, moved := c.cfg.Genesis.Tick().Horizon(c.mesh.Row()), c.movedUp
	c.movedUp = nil
	for _, a := range append([]proof.Aggregate{c.saved.Column}, c.stranded...) {
		for s := range c.ownIn(a.Set) {
			if s.Name().Tick <= newest {
				continue
			}
			c.salvage(s, a.Input(), func(_ int, id item.ID, body item.Body) bool {
				if body.Expiry() > horizon || !c.onlyIn(s, id) || c.movedUp[id] {
					return false
				}
				if c.movedUp == nil {
					c.movedUp = map[item.ID]bool{}
				}
				c.movedUp[id] = true
				return !moved[id]
			})
		}
	}
}
