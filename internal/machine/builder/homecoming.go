package builder

import "github.com/tidewater-chain/tidewater/set"

// A builder that comes back has the whole pool to take in, and then the batches that it missed. Its feeds' new items must not wait behind that.
// So it asks all of its feeds to leave, as a slow builder does, which keeps most of them where they have been meanwhile. See journal/a-gentle-return.md.
//
// Invariant: only proven segments begin or prolong that, and only while the builder is catching up.
const (
	// An old segment costs the loop about 25 µs in all, so largeBacklog of them take as long as a stall.
	largeBacklog = 4000
	// The batches, and the folds of the backlog, take up to settleFor longer.
	settleFor set.Ticks = 12
	// Its feeds then come back so many in a tick.
	returnAtOnce = 8
)

// homecoming is a builder's way back to its feeds.
type homecoming struct {
	backlog   int    // old segments that have come while it has been catching up
	settledAt uint64 // the tick from which its feeds may come back, or 0 once they have
}

// noteBacklog is for segments that have become live.
func (b *Builder) noteBacklog(segments []*set.Segment) {
	if _, behind := b.mesh.Behind(); !behind || !b.schedule.aligned {
		return
	}
	for _, s := range segments {
		if !b.mesh.Pool().Fresh(s.Name().Row()) {
			b.schedule.backlog++
		}
	}
	if b.schedule.backlog >= largeBacklog {
		b.schedule.settledAt = b.mesh.Ticks() + uint64(settleFor)
	}
}

// settling is for each tick. It reports whether the builder is still too busy with its return for any feed.
func (b *Builder) settling() bool {
	if _, behind := b.mesh.Behind(); !behind {
		b.schedule.backlog = 0
	}
	return b.mesh.Ticks() < b.schedule.settledAt
}
