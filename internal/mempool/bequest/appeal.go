package bequest

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// appealRoom is what a builder has for appeals, first as calls and then as orphans.
	appealRoom = 128 << 20
	// besideSegments is what a call takes for its connection, its list and its heads.
	besideSegments = 64 << 10
)

// AppealShare is the largest appeal that a hostile tenth of the relays can't push out of a builder's room.
func AppealShare(g *genesis.Genesis) int { return 10 * appealRoom / len(g.Relays) }

// bytes is the most that an asset adds to a bequest: its bodies, and the stubs of its row.
func (a Asset) bytes() int {
	return len(a.Bodies()) + len(a.Under.Open.Row(a.Name().Row()).Segments())*stubBytes
}

// WithinShare fits an appeal to its relay's share, as far as each segment fits by itself.
// In a large shard most of a backlog's bytes are other relays' stubs. So a backlog goes under the proof of the relay's checkpoint, which has none.
func (o Offer) WithinShare(g *genesis.Genesis, checkpoint proof.Aggregate) Offer {
	most, bytes := AppealShare(g)-besideSegments-g.ProofSizes().Most, 0
	var saved []*set.Segment
	for _, a := range o.Assets {
		if s := checkpoint.Set.Segment(a.Name()); s != nil && s.Digest() == a.Digest() {
			saved = append(saved, s)
		}
		bytes += a.bytes()
	}
	if most <= 0 || bytes <= most {
		return o
	}
	if o.most = most; saved != nil { // the rest are in the next checkpoint
		o.Assets = Under(nil, checkpoint.Input(), saved)
	}
	return o
}
