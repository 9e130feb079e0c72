package builder

import (
	"github.com/tidewater-chain/tidewater/internal/protocol/keep"
	"github.com/tidewater-chain/tidewater/set"
)

// Estate is what a builder has to bequeath: the segments of former keys that it has given receipts for, and can't put in a batch.
func (b *Builder) Estate() []keep.Lot {
	seats := b.mesh.Roster()
	if seats.Number() == 0 {
		return nil
	}
	removed := seats.Latest(b.cfg.Self).Follows(b.cfg.Term)
	return b.mesh.Keeper().Lots(func(s *set.Segment) bool { return (removed || seats.Void(s)) && b.mesh.Orphaned(s) })
}
