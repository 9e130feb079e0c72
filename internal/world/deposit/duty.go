package deposit

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// One honest builder's pieces are enough, so builders take turns. At each height some are on duty, and deal at once.
// The rest stand by, and deal one after another only while the batch is not final.
//
// Invariant: those on duty outnumber the hostile builders together with the groups that hostile relays can spoil.
// Who is on duty has no bearing on when a batch may be final: that still takes an honest builder's deal.

const (
	// leastOnDuty leaves a small network enough dealers that some may be down.
	leastOnDuty = 8
	// graceTicks are for the last pieces to be synced, relays to pledge, and builders to tell each other.
	graceTicks set.Ticks = 6
	// spreadParts of a block interval is the longest that a deal is spread over, since `final` waits for it.
	spreadParts = 5
	// leastBytesPerS keeps a small batch from being spread at all.
	leastBytesPerS = 32 << 20
)

// OnDuty is how many of so many seated builders deal each batch at once.
func OnDuty(g *genesis.Genesis, builders int) int {
	hostile := (builders - 1) / 3
	spoilt := len(g.Relays) / 10 / (len(g.Relays)/len(g.Builders)/2 + 1)
	return min(builders, max(leastOnDuty, hostile+spoilt+1))
}

// Standby returns 0 if a builder is on duty at a height. Otherwise it returns how long that builder gives the batch to become final.
func Standby(r *roster.Roster, builder int, height uint64) time.Duration {
	g, turns := r.Genesis(), chain.Turns(r, height)
	place := slices.Index(turns, builder) - OnDuty(g, len(turns))
	if place < 0 {
		return 0
	}
	return g.BlockInterval()/spreadParts + g.Tick().Of(graceTicks+set.Ticks(place))
}

// Spread is the time over which a builder sends pieces of so many bytes in all. A rated batch takes the longest.
func Spread(g *genesis.Genesis, bytes int) time.Duration {
	perS := max(leastBytesPerS, 2*spreadParts*g.RatedItemsPerS*item.TypicalSize)
	return min(g.BlockInterval()/spreadParts, time.Duration(bytes)*time.Second/time.Duration(perS))
}

// TakeTurns has a new dealer go by a roster. Otherwise it is always on duty.
func (d *Dealer) TakeTurns(current func() *roster.Roster) *Dealer {
	d.roster = current
	return d
}

// Standby is that of this dealer's builder.
func (d *Dealer) Standby(height uint64) time.Duration {
	if d.roster == nil {
		return 0
	}
	return Standby(d.roster(), d.self-len(d.g.Relays), height)
}

// passesOver reports whether the builder was on duty at some height between two.
func (d *Dealer) passesOver(last, next uint64) bool {
	for height := last + 1; height < next; height++ {
		if d.Standby(height) == 0 {
			return true
		}
	}
	return false
}
