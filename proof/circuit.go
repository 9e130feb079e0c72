package proof

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// circuit checks the relation of one fold, and counts the hashes that a real
// circuit would do. Package set computed them already, but a circuit can't take
// anybody's word: each row that is opened or built is charged in full, every time.
type circuit struct {
	*StandIn
	Fold
	hashes int
}

func (c *circuit) inputs() int {
	if c.Own == nil {
		return len(c.Inputs)
	}
	titles := min(int(c.Own.Segment.Term()), 1) // see Titles
	if c.Own.Segment.Len() > c.genesis.SegmentCeiling() {
		titles++ // see Ceilings
	}
	return len(c.Inputs) + len(c.Own.Parts) + titles
}

func (c *circuit) run() error {
	for i, in := range c.Inputs {
		if err := c.checkInput(in); err != nil {
			return fmt.Errorf("input %d: %w", i, err)
		}
	}
	if c.Own != nil {
		if err := c.checkOwn(); err != nil {
			return fmt.Errorf("own segment: %w", err)
		}
	}
	return c.checkOutput()
}

// SetHashes counts the hashes that a circuit does to open the fold's inputs and to
// build its output. It checks no proof, and fails if a segment has no source.
func (f Fold) SetHashes() (int, error) {
	c := circuit{Fold: f}
	err := c.checkOutput()
	return c.hashes, err
}

func (c *circuit) checkOutput() error {
	whole := c.whole()
	for _, in := range c.Inputs {
		c.hashes += set.RootHashes(len(in.Heads))
	}
	c.hashes += set.RootHashes(len(c.Output.Rows()) + len(c.Copied))
	for i, h := range c.Copied {
		if !whole[h] || c.Output.Row(h.RowID) != nil || i > 0 && c.Copied[i-1].Compare(h.RowID) >= 0 {
			return fmt.Errorf("%w: row %v is in none as it is, or is repeated", ErrUnproven, h.RowID)
		}
	}
	for _, row := range c.Output.Rows() {
		if whole[row.Head()] {
			continue
		}
		if err := c.checkRow(row); err != nil {
			return err
		}
	}
	return nil
}

func (c *circuit) checkInput(in Input) error {
	for _, row := range in.Open.Rows() {
		i, found := slices.BinarySearchFunc(in.Heads, row.ID(), func(h set.Head, id set.RowID) int { return h.Compare(id) })
		if !found || in.Heads[i] != row.Head() {
			return fmt.Errorf("%w: row %v is not the one in its statement", ErrInvalid, row.ID())
		}
	}
	return c.check(c.setKey(in.Statement()), in.Proof)
}

func (c *circuit) checkOwn() error {
	segment := c.Own.Segment
	ids, hashes, err := c.checkParts(c.Own.Parts)
	c.hashes += hashes + bodyHashes(segment) + min(1, len(segment.Links())) + SignatureHashes
	name := segment.Name()
	origin := c.genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
	switch {
	case err != nil:
		return err
	case len(ids) > c.ceiling(name.Tick):
		return fmt.Errorf("%w: %d items, at most %d", ErrCeiling, len(ids), c.ceiling(name.Tick))
	case name.Shard >= c.genesis.ShardCount() || !c.genesis.IsRelay(origin):
		return fmt.Errorf("%w: %v", ErrNotOrigin, segment.Name())
	case segment.IsStub() || set.Digest(name, segment.Title(), segment.Demand(), ids, segment.Links()...) != segment.Digest():
		return fmt.Errorf("%w: %v holds other items than were proven", ErrUnproven, name)
	case segment.Expiry() > c.genesis.Tick().Horizon(name.Tick):
		return fmt.Errorf("%w: %v expires at %d, at most %d", ErrHorizon, name, segment.Expiry(), c.genesis.Tick().Horizon(name.Tick))
	case !c.signedBy(origin, c.Own):
		return fmt.Errorf("%w: %v is not signed by relay %d", ErrNotOrigin, name, origin)
	}
	return nil
}

// bodyHashes is SHA-256's work on each item of a segment, whose ID must be opened for its expiry.
func bodyHashes(s *set.Segment) (hashes int) {
	for _, body := range s.Items() {
		hashes += (len(body) + 9 + 63) / 64
	}
	return hashes
}

// checkRow finds a source for each segment of an output row, opening the
// inputs' rows in turn until none is left over.
func (c *circuit) checkRow(row *set.Row) error {
	c.hashes += row.Hashes()
	left := slices.Clone(row.Segments())
	if c.Own != nil {
		left = slices.DeleteFunc(left, func(s *set.Segment) bool { return same(s, c.Own.Segment) })
	}
	for _, in := range c.Inputs {
		source := in.Open.Row(row.ID())
		if source == nil || len(left) == 0 {
			continue
		}
		before := len(left)
		if left = without(left, source.Segments()); len(left) < before {
			c.hashes += source.Hashes()
		}
	}
	if len(left) > 0 {
		return fmt.Errorf("%w: %v", ErrUnproven, left[0].Name())
	}
	return nil
}

// without removes from left the segments that are in source. Both are in order of origin.
func without(left, source []*set.Segment) []*set.Segment {
	kept := left[:0]
	for _, s := range left {
		for len(source) > 0 && source[0] != s && source[0].Name().Origin < s.Name().Origin {
			source = source[1:]
		}
		if len(source) > 0 && same(source[0], s) {
			source = source[1:]
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

func same(a, b *set.Segment) bool {
	return a == b || a.Name() == b.Name() && a.Digest() == b.Digest()
}
