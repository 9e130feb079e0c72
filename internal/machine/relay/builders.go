package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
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
	keys           *vouch.Keys
	sent           []sent // oldest first
	builders       int    // that have seats
	fed            bool   // some builder has had them all in time
	undeliveredFor set.Ticks
	undelivered    bool // neither its builders nor its peers have
}

type sent struct {
	name   set.Name
	at     time.Duration
	folded bool
}

func (r *Relay) noteClosed(name set.Name) {
	r.sent = append(r.sent[max(0, len(r.sent)-sentKept+1):], sent{name: name, at: r.mesh.Steady()})
}

// current reports whether a peer that the relay's column has reached so far lacks nothing that it should have had by some time.
func (r *Relay) current(p *peers.Peer, reached set.Tick, by item.Time) bool {
	return !slices.ContainsFunc(r.sent, func(s sent) bool {
		return s.name.Tick > reached && s.at >= p.Since && r.mesh.Live(s.name) != nil &&
			r.mesh.Clock().At(s.at+r.cfg.Genesis.Tick().Of(ingress.ReceiptWithin)) < by
	})
}

// watchBuilders is for each tick. With no builder in reach, a relay can't tell
// a shortage from a partition, in which each side must go on accepting.
func (r *Relay) watchBuilders() {
	builders, overdue := r.mesh.Peers().Reporting(), r.overdue()
	r.builders = r.mesh.Roster().Builders()
	r.fed = slices.ContainsFunc(builders, func(p *peers.Peer) bool {
		return r.current(p, p.Beat.Report.Reached, p.Beat.Time) || !overdue && r.outrun(p)
	})
	if r.undelivered = len(builders) > 0 && !r.fed && !r.peersHave(); !r.undelivered {
		r.undeliveredFor = 0
	}
	r.undeliveredFor++
}

// outrun reports whether other builders have vouched for a segment that this one says it lacks. The fault is then not the relay's line.
func (r *Relay) outrun(p *peers.Peer) bool {
	return slices.ContainsFunc(r.sent, func(s sent) bool {
		return s.name.Tick > p.Beat.Report.Reached && r.enoughVouchers(r.mesh.Live(s.name))
	})
}

// noteFolded starts the wait for vouchers, if the fold had a new segment.
func (r *Relay) noteFolded() {
	if n := len(r.sent); n > 0 && !r.sent[n-1].folded {
		r.sent[n-1].folded = true
		r.noteUnvouched(r.sent[n-1].name, false)
	}
}

// peersHave reports whether at least half of those that take the relay's proofs have them in time, and are themselves fed.
func (r *Relay) peersHave() bool {
	subscribers, having := 0, 0
	for _, p := range r.mesh.Peers().Linked() {
		if p.IsRelay() && p.Heard() && p.Beat.Subscribed {
			if subscribers++; p.Live() && p.Beat.Passed != 0 && r.current(p, p.Beat.Passed, r.mesh.Time()) {
				having++
			}
		}
	}
	return having > 0 && 2*having >= subscribers
}

// Beat tells a peer what the builders say, and how far its column has come, if the relay can be counted on to pass that on.
func (r role) Beat(p *peers.Peer, beat *wire.Beat) {
	r.vouchers.beat(p, beat)
	if p.IsRelay() && r.cfg.Genesis.ShardCount() > 1 {
		beat.Hearsay = r.ingress.Hearsay()
	}
	if p.IsRelay() && r.fed {
		beat.Passed = r.mesh.Reached(r.cfg.Genesis.Seat(p.Node))
	}
}

func (r role) Account() {
	r.ingress.HeedBuilders()
	r.mesh.TickLedgers()
	r.vouchers.tick()
}
