package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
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
// A block that was sealed before the segment left may be old news, from the relay's own side of a cut. It is a sign only if fresh news follows within the wait.
type lag struct {
	lateAt  time.Duration
	height  uint64
	signs   []time.Duration // the ticks that had one, while the oldest segment has waited
	freshAt time.Duration   // the last of those that was no old news
	until   time.Duration
}

// tip is the last block that the relay has heard of.
type tip struct {
	height uint64
	age    time.Duration
}

// note is for each tick. A relay that refuses has no segments to measure by, so a lag is remembered for a shortage's delivery.
func (l *lag) note(v Vouching, last tip, now time.Duration, tick set.Cadence) {
	voucher, block := v.LateAt != l.lateAt, last.height != l.height
	if voucher || block {
		l.lateAt, l.height, l.signs = v.LateAt, last.height, append(l.signs, now)
	}
	if voucher || block && last.age < v.Waited {
		l.freshAt = now
	}
	overdue := func(sign time.Duration) bool { return now-sign >= tick.Of(vouchedWithin) }
	l.signs = slices.DeleteFunc(l.signs, func(at time.Duration) bool {
		return at <= now-v.Waited+tick.Of(signOnItsWay) || at > l.freshAt && overdue(at)
	})
	if len(l.signs) > 0 && overdue(l.signs[0]) {
		l.until = now + tick.Of(shortageDelivery)
	}
}

func (in *Ingress) tip() tip {
	n := in.mesh.Chain().Tip()
	if n == nil {
		return tip{}
	}
	return tip{height: n.Height(), age: in.mesh.Time().Sub(n.Head.Date())}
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
