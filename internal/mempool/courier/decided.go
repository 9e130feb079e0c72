package courier

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A batch may take a segment before its relay has the vouchers. The commit can't stand in for those, since the batch may yet be replaced.
//
// Invariant: until the batch is witnessed, the relay goes on asking, and a builder repeats the voucher that it would have given while the segment was live.
// Its replica stays on the disk for as long (package replica).

// maxDecided digests take 13 MB. They are the segments of 16 s among 4,000 relays.
const maxDecided = 1 << 17

// decided is the segments that a builder vouched for when a batch took them.
type decided []decidedBatch // oldest first

type decidedBatch struct {
	height  uint64
	digests map[set.Name]item.Hash
}

// Dropped is for segments that have ceased to be live.
func (c *Courier) Dropped(segments []*set.Segment) {
	is, tip := c.issuer, c.mesh.Chain().Tip()
	if tip == nil {
		return
	}
	digests := make(map[set.Name]item.Hash)
	for _, s := range segments {
		if name := s.Name(); is.synced[name.Row()].Has(name.Origin) && tip.Settlement.Settles(s) {
			digests[name] = s.Digest()
		}
	}
	if len(digests) > 0 {
		is.decided = append(is.decided, decidedBatch{tip.Height(), digests})
	}
}

func (d decided) digest(name set.Name) (item.Hash, bool) {
	for _, b := range d {
		if digest, ok := b.digests[name]; ok {
			return digest, true
		}
	}
	return item.Hash{}, false
}

// forget lets go of the batches up to a witnessed height, and then of the oldest for which there is no room.
func (d *decided) forget(witnessed uint64) {
	left := 0
	for _, b := range *d {
		left += len(b.digests)
	}
	for len(*d) > 0 && ((*d)[0].height <= witnessed || left > maxDecided) {
		left -= len((*d)[0].digests)
		*d = slices.Delete(*d, 0, 1)
	}
}

// Dropped is for one of the relay's segments that has ceased to be live.
func (c *Collector) Dropped(s *set.Segment) {
	if c.stillAwaits(s) {
		c.decided[s.Name().Tick] = s
	}
}

// stillAwaits is for a segment that is not live.
func (c *Collector) stillAwaits(s *set.Segment) bool {
	if c.tally(s).told || c.mesh.Roster().Void(s) || s.Expiry() <= c.mesh.Time() {
		return false
	}
	n := c.mesh.Chain().Settling(s)
	return n != nil && !c.mesh.Chain().Firm(n)
}

// segments lists those for which vouchers count, from the youngest.
func (c *Collector) segments() []*set.Segment {
	maps.DeleteFunc(c.decided, func(_ set.Tick, s *set.Segment) bool { return c.mesh.Live(s.Name()) != nil || !c.stillAwaits(s) })
	segments := slices.Collect(maps.Values(c.decided))
	for _, cells := range c.mesh.Pool().Column(c.cfg.Genesis.Seat(c.cfg.Self)) {
		segments = append(segments, c.own(cells.Tick))
	}
	slices.SortFunc(segments, func(a, b *set.Segment) int { return cmp.Compare(b.Name().Tick, a.Name().Tick) })
	return segments
}
