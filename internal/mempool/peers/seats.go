package peers

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

// Reseat takes the overlay of a roster that has changed. It ends the links
// of the seats that have new keys or none: a new holder starts with no record.
func (t *Table) Reseat(shape overlay.Shape, newKeys []genesis.Node) {
	t.shape, t.lanes, t.feeds = shape, shape.Lanes(t.self), 0
	for _, node := range newKeys {
		p := t.known[node]
		if p == nil {
			continue
		}
		if p.Link != nil {
			t.HangUp(p, "its key has left the roster")
		}
		*p = Peer{Node: node, table: t}
	}
	for node, p := range t.known {
		p.Rank, _ = shape.Rank(t.self, node)
	}
}

// UsualFeeds is how many relays link to this builder when all are well.
func (t *Table) UsualFeeds() int {
	if t.feeds == 0 {
		for relay := range t.g.Relays {
			if rank, ok := t.shape.Rank(t.self, relay); ok && rank.Detour == 0 {
				t.feeds++
			}
		}
	}
	return t.feeds
}
