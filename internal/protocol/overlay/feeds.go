package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay feeds two builders at most. That is plenty until most relays are gone,
// or in a network of a few; then builders compete for places, and these rules
// keep any from going without.
const (
	// A builder in need can't tell an idle network from feeds that keep it in the
	// dark, so it takes at least needyFeeds. It keeps them for needyFor, by when
	// their trials have shown which are of no use.
	needyFeeds = 8
	needyFor   = 24 * set.TickLength
	// turn is how long a builder keeps its last feed while another has none:
	// enough to catch up, and short enough to be back within six ticks.
	turn = set.TickLength
)

// Needy notes that this builder has no news or no feed. An idle network keeps it
// so for ever, so it backs off from full relays, but a new need starts afresh.
func (o *Overlay) Needy(now time.Duration) {
	if now >= o.needyUntil {
		for _, c := range o.peers {
			c.unsettled = 0
		}
	}
	o.needyUntil = now + needyFor
}

// displaceable filters, in place, a relay's links to builders down to those that
// may have to make room for one with the given need.
func displaceable(now time.Duration, need wire.Need, links []Link) []Link {
	return slices.DeleteFunc(links, func(l Link) bool {
		switch {
		case l.Health > New:
			return false
		case need == wire.NeedNone:
			return l.Need != wire.NeedNone || !l.Spare
		}
		return l.Need >= need || !l.Spare && now-l.Since < turn
	})
}

// byClaim puts first the builder that has the weakest claim to its place.
func byClaim(a, b Link) int {
	lastFeed := func(l Link) int {
		if l.Spare {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(b.Health, a.Health), lastFeed(a)-lastFeed(b), cmp.Compare(a.Need, b.Need), cmp.Compare(a.Since, b.Since))
}
