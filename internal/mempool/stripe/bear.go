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
// Invariant: beyond what it may owe, no builder gets more of another's line than earnedTimes what it has brought. All together get a part of that line.
const (
	// Bearing may take lineShare of each tick, after a burst of burstShare. At 1 Gbit/s that is enough for all of 100,000 items a second.
	lineShare, burstShare set.Ticks = 0.4, 0.6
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
	var to []*peers.Peer
	for index := range stripe.For.All() {
		if p := s.mesh.Peers().Find(len(s.g.Relays) + index); p != nil && p.Node != dealer && p.Heard() && p.Pause() == 0 {
			to = append(to, p)
		}
	}
	m, cost := s.member(dealer), max(len(stripe.Data)*len(to), s.lineBytes(lineShare)/mostStripes)
	spend := func(bytes, depth int) bool {
		return s.borne.Spend(s.g.Tick(), s.mesh.Steady(), bytes, float64(s.lineBytes(lineShare)), float64(depth))
	}
	if to == nil || m.owes+cost > s.lineBytes(owedShare) || !spend(0, s.lineBytes(burstShare)-cost) {
		return
	}
	m.owes += cost
	spend(cost, 0)
	passed := &wire.Stripe{Data: stripe.Data, Hash: stripe.Hash}
	for _, p := range to {
		p.Send(passed)
	}
}
