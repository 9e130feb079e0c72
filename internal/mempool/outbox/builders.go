package outbox

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No builder's word alone throttles a relay, or satisfies it.
//
//   - If its receipts are late, but another builder has the relay's segments, or peers whose own are arriving do, those are on their way all the same.
//   - If its receipts are on time, but too few builders vouch for a segment, the relay tries another (pursue.go).
const (
	// sentKept is how many segments are remembered: more than can be late before the window has shut.
	sentKept = 16
)

// delivery is what a relay knows of how its segments arrive.
type delivery struct {
	sent           []sent // oldest first
	fed            bool   // some builder has had them all in time
	undeliveredFor set.Ticks
	undelivered    bool // neither its builders nor its peers have
}

type sent struct {
	name   set.Name
	at     time.Duration // when it was closed
	left   time.Duration // and when its fold ended
	folded bool
}

func (o *Outbox) noteClosed(name set.Name) {
	o.sent = append(o.sent[max(0, len(o.sent)-sentKept+1):], sent{name: name, at: o.mesh.Steady()})
}

// current reports whether a peer that the relay's column has reached so far lacks nothing that it should have had by some time.
func (o *Outbox) current(p *peers.Peer, reached set.Tick, by item.Time) bool {
	return !slices.ContainsFunc(o.sent, func(s sent) bool {
		return s.name.Tick > reached && s.at >= p.Since && o.mesh.Live(s.name) != nil &&
			o.mesh.Clock().At(s.at+o.cfg.Genesis.Tick().Of(ingress.ReceiptWithin)) < by
	})
}

// WatchBuilders is for each tick, and reports whether the relay's segments are failing to arrive. With no builder in reach, a relay can't tell
// a shortage from a partition, in which each side must go on accepting.
func (o *Outbox) WatchBuilders() (undelivered bool) {
	builders, overdue := o.mesh.Peers().Reporting(), o.overdue()
	o.fed = slices.ContainsFunc(builders, func(p *peers.Peer) bool {
		return o.current(p, p.Beat.Report.Reached, p.Beat.Time) || !overdue && o.outrun(p)
	})
	if o.undelivered = len(builders) > 0 && !o.fed && !o.peersHave() || o.mesh.Peers().Choked(); !o.undelivered {
		o.undeliveredFor = 0
	}
	o.undeliveredFor++
	return o.undelivered
}

// outrun reports whether other builders have vouched for a segment that this one says it lacks. The fault is then not the relay's line.
func (o *Outbox) outrun(p *peers.Peer) bool {
	return slices.ContainsFunc(o.sent, func(s sent) bool {
		return s.name.Tick > p.Beat.Report.Reached && o.owner.Replicated(o.mesh.Live(s.name))
	})
}

// noteFolded starts the wait for vouchers, if the fold had a new segment.
func (o *Outbox) noteFolded() {
	if n := len(o.sent); n > 0 && !o.sent[n-1].folded {
		o.sent[n-1].folded, o.sent[n-1].left = true, o.mesh.Steady()
		o.noteUnvouched(o.sent[n-1].name, false)
	}
}

// peersHave reports whether at least half of those that take the relay's proofs have them in time, and are themselves fed.
func (o *Outbox) peersHave() bool {
	subscribers, having := 0, 0
	for _, p := range o.mesh.Peers().Linked() {
		if p.IsRelay() && p.Heard() && p.Beat.Subscribed {
			if subscribers++; p.Live() && p.Beat.Passed != 0 && o.current(p, p.Beat.Passed, o.mesh.Time()) {
				having++
			}
		}
	}
	return having > 0 && 2*having >= subscribers
}

// Beat tells a peer how far its column has come, if the relay can be counted on to pass that on; and whether the mesh is needed.
func (o *Outbox) Beat(p *peers.Peer, beat *wire.Beat) {
	if p.IsRelay() {
		beat.Hurry = o.hurry()
	}
	if p.IsRelay() && o.fed {
		beat.Passed = o.mesh.Reached(o.cfg.Genesis.Seat(p.Node))
	}
}
