package stripe

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// A bearer sends a stripe to every builder before anybody knows what is in it. So it does that only on credit,
// which a dealer earns by the segments that it is the first to export. The rating bounds those, whoever lies.
//
// Invariant: beyond what it may owe, no builder gets more of another's line than earnedTimes what it has brought. All together get a part of that line,
// of which each link has an equal part. So bearers can fill neither one builder's line, nor their own links to it.
const (
	// Bearing may take lineShare of each tick, and save that up for burstTicks. At 1 Gbit/s that is enough for all of 100,000 items a second.
	lineShare set.Ticks = 0.4

	burstTicks = 1.5
	// A dealer may owe owedShare of the line. At 1 Gbit/s that is an export of 8 MB.
	owedShare set.Ticks = 0.2
	// The code takes 1.5 times an export's bytes, and half of those may have been in other exports.
	earnedTimes = 3
	// However small they are, mostStripes fill a tick's share. Peers read only so many messages.
	mostStripes = 40
)

// Earn credits a builder with the bytes of the segments that it was the first to export.
func (s *Striper) Earn(builder genesis.Node, bytes int) {
	m := s.member(builder)
	m.owes = max(0, m.owes-earnedTimes*bytes)
}

// bear passes a stripe on, if it is asked to and the dealer has the credit. A full line would get it too late, and is left to ask.
func (s *Striper) bear(dealer genesis.Node, stripe *wire.Stripe) {
	part := min(s.lineBytes(lineShare)/max(1, len(s.g.Builders)-1), wire.MaxSegmentsBytes(s.g)/2) // which is what a peer reads beside an export
	bytes := max(len(stripe.Data), part/mostStripes)
	spend := func(p *peers.Peer, bytes, depth int) bool {
		return s.member(p.Node).borne.Spend(s.g.Tick(), s.mesh.Steady(), bytes, float64(part), float64(depth))
	}
	var to []*peers.Peer
	for index := range stripe.For.All() {
		if p := s.mesh.Peers().Find(len(s.g.Relays) + index); p != nil && p.Node != dealer && p.Heard() && p.Pause() == 0 && spend(p, 0, int(burstTicks*float64(part))-bytes) {
			to = append(to, p)
		}
	}
	m, cost := s.member(dealer), max(bytes*len(to), s.lineBytes(lineShare)/mostStripes)
	if to == nil || m.owes+cost > s.lineBytes(owedShare) {
		return
	}
	m.owes += cost
	passed := &wire.Stripe{Data: stripe.Data, Hash: stripe.Hash}
	for _, p := range to {
		spend(p, bytes, 0)
		p.Send(passed)
	}
}
