package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Expired is what a builder knows of the items that have expired by its clock. A block goes by its own date, which is earlier,
// so one that is being decided may have them, and need not have reached this builder.
//
// Invariant: a segment that leaves the pool by expiry is here until an applied batch closes that expiry, or else it is Unknown.
type Expired struct {
	Segments []*set.Segment
	// Unknown is the latest expiry of items that it may lack, since it was not ready or had no room. It is 0 once a batch is dated that late.
	Unknown item.Time
	Applied chain.Head

	items int
}

// Expired returns a copy.
func (b *Builder) Expired() Expired {
	e := b.expired
	e.Segments = slices.Clone(e.Segments)
	return e
}

func (b role) Dropped(segments []*set.Segment) {
	b.orphans.Dropped(segments)
	b.courier.Dropped(segments)
	b.will.Dropped(segments)
	b.noteExpired(segments)
}

// noteExpired keeps as many items as the rating brings in two block intervals and two ticks, so that a halt fills no memory.
func (b *Builder) noteExpired(segments []*set.Segment) {
	g, e := b.mesh.Rated(), &b.expired
	if g.BlockInterval() == 0 {
		return
	}
	room := int(2 * float64(g.RatedItemsPerS) * (g.BlockInterval() + g.Tick().Length()).Seconds())
	for _, s := range segments {
		switch {
		case s.Expiry() > b.mesh.Time() || s.Expiry() <= e.Applied.Cleared():
		case e.items+s.Len() > room:
			e.Unknown = max(e.Unknown, s.Expiry())
		default:
			e.Segments, e.items = append(e.Segments, s), e.items+s.Len()
		}
	}
}

// tick takes the builder's time, which may have been set back.
func (e *Expired) tick(now item.Time, ready bool) {
	if !ready || e.Unknown > now {
		e.Unknown = now
	}
}

func (e *Expired) apply(h chain.Head) {
	if e.Applied = h; e.Unknown <= h.Date() {
		e.Unknown = 0
	}
	e.Segments = slices.DeleteFunc(e.Segments, func(s *set.Segment) bool {
		for _, body := range s.Items() {
			if !h.Closed(body.Expiry()) {
				return false
			}
		}
		e.items -= s.Len()
		return true
	})
}
