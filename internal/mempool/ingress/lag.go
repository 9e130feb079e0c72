package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// vouchedWithin is promise 3's six ticks, and one for the vouchers' way back.
	vouchedWithin = genesis.Delivery + 1
	// signOnItsWay is how long after a cut begins a notice or a voucher may still come through the mesh.
	signOnItsWay set.Ticks = 3
	// shortageDelivery is how long an item may take in a shortage, in place of the six ticks.
	shortageDelivery set.Ticks = 20
	// lagMargin is for a lag that has outgrown that. A new segment waits longer than the oldest has.
	lagMargin = 2
)

// Vouching is how the builders keep up with a relay's segments.
type Vouching struct {
	Waited  time.Duration // by the oldest that too few builders have vouched for, apart from the backlog of a cut or a start
	LateAt  time.Duration // when one that had waited long last got its vouchers, or 0
	Lacking bool          // some segment has too few vouchers, whatever its age
}

// reach is what a tick shows of the way to the builders.
type reach struct {
	height  uint64 // the chain's
	builder bool   // one is heard
	broken  bool   // a link to another relay has stopped working, as some do in most cuts
}

// lag tells whether the builders are behind: blocks or vouchers show that they are in reach, and yet a segment waits longer than promise 3 allows.
//
// Invariant: a network that keeps promise 3 shows no lag, and builders short of two thirds can't feign one, however slow or hostile.
// Nor is a cut one, since each side must go on accepting. So there must be a sign of the builders after a segment left,
// and the wait before that sign counts only as far back as nothing suggests a cut.
type lag struct {
	lateAt time.Duration
	height uint64
	signs  []time.Duration // the ticks that had one, while the oldest segment has waited
	signAt time.Duration   // the last that had one
	uncut  time.Duration   // since when no link has broken, and no sign has been longer in coming than a segment may wait
	fedAt  time.Duration   // the last tick at which a builder was heard
	until  time.Duration

	longest time.Duration // wait that this lag has shown at a sign. What follows the last sign may be a cut
}

// note is for each tick. A relay that refuses has no segments to measure by, so a lag is remembered for a shortage's delivery.
func (l *lag) note(v Vouching, r reach, now time.Duration, tick set.Cadence) {
	if r.broken || now-l.signAt > tick.Of(vouchedWithin) {
		l.uncut = now
	}
	if v.LateAt != l.lateAt || r.height != l.height {
		if l.lateAt, l.height, l.signAt = v.LateAt, r.height, now; v.Waited > tick.Of(signOnItsWay) {
			l.signs = append(l.signs, now)
		}
	}
	// A sign that came too late to be from before a cut stays one, though a block takes the segment that showed that.
	l.signs = slices.DeleteFunc(l.signs, func(at time.Duration) bool { return at <= now-v.Waited })
	if r.builder {
		l.fedAt = now
	} else if now-l.fedAt > tick.Of(peers.SilentAfter) { // longer than between two tries
		l.signs, l.uncut = nil, now
	}
	if r.builder && len(l.signs) > 0 && min(v.Waited, now-min(l.signs[0], l.uncut)) >= tick.Of(vouchedWithin) {
		l.until = now + tick.Of(shortageDelivery)
		l.longest = max(l.longest, min(v.Waited-(now-l.signAt), l.signAt-min(l.signs[0], l.uncut)))
	} else if now >= l.until {
		l.longest = 0
	}
}

// noteLag takes no notice for a sign while no peer hears the relay. One that was asked for long before can come into a cut that goes one way.
func (in *Ingress) noteLag() {
	links := in.mesh.Peers().Linked()
	r := reach{
		height:  in.mesh.Chain().Tip().Height(),
		builder: slices.ContainsFunc(links, func(p *peers.Peer) bool { return !p.IsRelay() && p.Heard() }),
		broken:  slices.ContainsFunc(links, func(p *peers.Peer) bool { return p.IsRelay() && p.Beat != nil && !p.Live() }),
	}
	if !slices.ContainsFunc(links, (*peers.Peer).Live) {
		in.lag.height = r.height
	}
	in.lag.note(in.outbox.Vouching(), r, in.mesh.Steady(), in.cfg.Genesis.Tick())
}

// wait is, while the builders are behind, how long an item may need for its delivery and the two blocks in which it is then owed. Otherwise it is 0.
func (l *lag) wait(now time.Duration, g *genesis.Genesis) time.Duration {
	if now >= l.until {
		return 0
	}
	return max(g.Tick().Of(shortageDelivery), lagMargin*l.longest) + 2*g.BlockInterval()
}
