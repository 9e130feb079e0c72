package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// vouchedWithin is promise 3's six ticks, and one for the vouchers' way back.
	vouchedWithin = genesis.Delivery + 1
	// signOnItsWay is how long after a cut begins a notice or a voucher may still come through the mesh.
	signOnItsWay set.Ticks = 3
	// shortageDelivery is how long an item may take in a shortage, in place of the six ticks.
	shortageDelivery set.Ticks = 20
)

// Vouching is how the builders keep up with a relay's segments.
type Vouching struct {
	Waited time.Duration // by the oldest that too few builders have vouched for, apart from the backlog of a cut or a start
	LateAt time.Duration // when one that had waited long last got its vouchers, or 0
}

// lag tells whether the builders are behind: blocks or vouchers show that they are in reach, and yet a segment waits longer than promise 3 allows.
//
// Invariant: a network that keeps promise 3 shows no lag, and builders short of two thirds can't feign one, however slow or hostile.
// Nor is a cut one, since each side must go on accepting. So a segment's wait counts only from the first sign of the builders after it left.
type lag struct {
	lateAt time.Duration
	height uint64
	signs  []time.Duration // the ticks that had one, while the oldest segment has waited
	until  time.Duration
}

// note is for each tick, and is told the chain's height. A relay that refuses has no segments to measure by, so a lag is remembered for a shortage's delivery.
func (l *lag) note(v Vouching, height uint64, now time.Duration, tick set.Cadence) {
	if (v.LateAt != l.lateAt || height != l.height) && v.Waited > tick.Of(signOnItsWay) {
		l.signs = append(l.signs, now)
	}
	l.lateAt, l.height = v.LateAt, height
	// A sign that came too late to be from before a cut stays one, though a block takes the segment that showed that.
	l.signs = slices.DeleteFunc(l.signs, func(at time.Duration) bool { return at <= now-v.Waited })
	if len(l.signs) > 0 && now-l.signs[0] >= tick.Of(vouchedWithin) {
		l.until = now + tick.Of(shortageDelivery)
	}
}

// noteLag takes no notice for a sign while no peer hears the relay. One that was asked for long before can come into a cut that goes one way.
func (in *Ingress) noteLag() {
	height := in.mesh.Chain().Tip().Height()
	if !slices.ContainsFunc(in.mesh.Peers().Linked(), (*peers.Peer).Live) {
		in.lag.height = height
	}
	in.lag.note(in.outbox.Vouching(), height, in.mesh.Steady(), in.cfg.Genesis.Tick())
}

// judgeLag refuses, while the builders are behind, an item that would not outlive a shortage's delivery and the two blocks in which it is then owed.
func (in *Ingress) judgeLag(expiry item.Time) *core.Refusal {
	g := in.cfg.Genesis
	least := g.Tick().Of(shortageDelivery) + 2*g.BlockInterval()
	if in.mesh.Steady() >= in.lag.until || expiry >= in.mesh.Time().Add(least) {
		return nil
	}
	return core.Refuse(core.CodeRelayBusy, "this relay's items are reaching the builders late, and one with under %v to live could expire; try again, or try another. %s", least, core.MayBeIncluded)
}
