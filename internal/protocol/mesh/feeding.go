package mesh

import (
	"cmp"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

// newsWithin is how long a builder goes without a young segment before it looks
// for other feeds. It leaves time to dial one, and to hear from it, in six ticks.
const newsWithin = 3 * set.TickLength

// feeding is how well a builder's feeds serve it. A relay's stays zero, but for newsAt.
type feeding struct {
	newsAt time.Duration // when a young segment last became live
	need   wire.Need
	spare  bool
	// mainstay is the nearest feed that delivers, or in an idle network the nearest. It is
	// never called spare, or all the relays could give this builder's places away in the same moment.
	mainstay *link
}

func (m *Mesh) reviewFeeds() {
	if m.isRelay(m.cfg.Self) {
		return
	}
	f := &m.feeding
	f.mainstay = nil
	live, delivering := 0, 0
	var nearest *link
	nearer := func(best, l *link) *link {
		if best == nil || m.shape.Distance(m.cfg.Self, l.peer) < m.shape.Distance(m.cfg.Self, best.peer) {
			return l
		}
		return best
	}
	for _, l := range m.links {
		if m.health(l) == overlay.Silent || l.lagging {
			continue
		}
		live, nearest = live+1, nearer(nearest, l)
		if m.now.Steady-l.newsAt <= newsWithin && l.strikes == 0 {
			delivering, f.mainstay = delivering+1, nearer(f.mainstay, l)
		}
	}
	f.mainstay = cmp.Or(f.mainstay, nearest)
	switch {
	case live == 0:
		f.need, f.spare = wire.NeedFeed, false
	case m.now.Steady-f.newsAt > newsWithin:
		f.need, f.spare = wire.NeedNews, live > 1
	default:
		f.need, f.spare = wire.NeedNone, delivering > 1
		return
	}
	m.overlay.Needy(m.now.Steady)
}
