package export

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Ride says that another feed's next proof should have a feed's new segment too. Until then
// neither is folded. A carrier that fails costs an input, and never makes either miss its export.
type Ride struct {
	Carrier genesis.Node
	Until   item.Time // no later than the export that the carrier's own segment would go in
}

// Awaits reports whether a segment of a row is waiting for a feed's proof.
func (x *Exporter) Awaits(carrier genesis.Node, id set.RowID) bool {
	return slices.Contains(x.awaited[carrier], id)
}

// board makes a claim the input of the pieces that are waiting for it, and that it has.
func (x *Exporter) board(c fold.Claim) {
	if x.awaited[c.Peer()] == nil {
		return
	}
	lacks := func(s *set.Segment) bool {
		theirs := c.Open(s.Name().Row()).Segment(s.Name().Origin)
		return theirs == nil || theirs.Digest() != s.Digest()
	}
	for i := range x.waiting {
		if p := &x.waiting[i]; p.ride != nil && p.ride.Carrier == c.Peer() && !slices.ContainsFunc(p.segments, lacks) {
			p.input, p.ride, p.others = c, nil, slices.DeleteFunc(p.others, lacks)
		}
	}
}

// endRides gives up on the carriers that are late, and lists the others.
func (x *Exporter) endRides() {
	clear(x.awaited)
	now := x.owner.Time()
	for i := range x.waiting {
		if p := &x.waiting[i]; p.ride != nil && p.ride.Until <= now {
			p.ride, p.since = nil, x.ticks
		} else if p.ride != nil {
			x.awaited[p.ride.Carrier] = append(x.awaited[p.ride.Carrier], p.segments[0].Name().Row())
		}
	}
}

// held reports whether a piece is waiting for its carrier, for the rest of what would let it carry another, or for the lighter ones.
func (x *Exporter) held(p piece) bool {
	return p.ride != nil || x.stage != closing && (x.awaited[p.input.Peer()] != nil || x.heavy(p))
}
