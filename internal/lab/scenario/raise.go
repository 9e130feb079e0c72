package scenario

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

// Raise is a higher rating. The builders' request is submitted At some time, and names the tick that has From.
type Raise struct {
	At             Duration `toml:"at"`
	From           Duration `toml:"from"`
	RatedItemsPerS int      `toml:"rated_items_per_s"`
}

func (c *checker) checkRaises(s *Scenario) {
	n := s.Network
	g := genesis.Genesis{RatedItemsPerS: n.RatedItemsPerS, BlockIntervalMs: n.BlockInterval.Milliseconds(), Relays: make([]genesis.Member, 1)}
	last := Raise{RatedItemsPerS: n.RatedItemsPerS}
	for i, raise := range s.Raises {
		key := tableKey("raise", i)
		c.require(n.HasChain(), key, "needs a chain to finalize it, and network.block_interval is 0")
		within(c, key+".at", raise.At.Duration, last.From.Duration, maxTime)
		within(c, key+".from", raise.From.Duration, raise.At.Duration+n.BlockInterval.Duration+s.Tick().Of(roster.LeadTicks), maxTime)
		within(c, key+".rated_items_per_s", raise.RatedItemsPerS, last.RatedItemsPerS+1, g.MostRating())
		last = raise
	}
}

// RatingAt is the items a second that the network is rated for at a time of the run.
func (s *Scenario) RatingAt(t time.Duration) int {
	rating := s.Network.RatedItemsPerS
	for _, raise := range s.Raises {
		if raise.From.Duration <= t {
			rating = raise.RatedItemsPerS
		}
	}
	return rating
}

// RequestRaise returns the builders' signed request, for a run that began at start.
func (o Operator) RequestRaise(r *roster.Roster, raise Raise, start item.Time) *roster.Request {
	q := &roster.Request{Network: o.Network, Since: r.Number(), Raise: roster.Raise{ItemsPerS: raise.RatedItemsPerS, From: o.Plan.Tick().At(start.Add(raise.From.Duration))}}
	return o.sign(r, q, o.quorum())
}
