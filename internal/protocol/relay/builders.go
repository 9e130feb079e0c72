package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/backfill"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No builder's word alone throttles a relay, or satisfies it.
//
//   - If its receipts are late, but another builder has the relay's segments, or peers whose own are arriving do, those are on their way all the same.
//   - If its receipts are on time, but too few other builders vouch for a segment, it is keeping that back.
//
// The first makes the relay link to another builder too, for a while. The second makes it move.
const (
	// receiptWithin is how long a segment may take over one link. Any longer, and all builders could not have it in time.
	receiptWithin set.Ticks = 2.5
	// vouchedWithin is from when a row is closed: until it is due, a tick for its vouchers to leave, one for them to be passed on, and two links.
	vouchedWithin = backfill.DueAge + 2.4
	// expectedWithin is when they have usually come, since an honest builder passes them on as soon as it has them all.
	expectedWithin = backfill.DueAge + 1.7
	// haltedAfter, beyond two block intervals, is longer than a hostile third of the builders can keep a block waiting.
	haltedAfter set.Ticks = 30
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
	name     set.Name
	at       time.Duration
	prompt   bool        // its fold ended within its tick
	expected bool        // its vouchers have been
	doubted  *peers.Peer // its builder, for want of them
	judged   bool
}

func (r *Relay) noteClosed(name set.Name) {
	r.sent = append(r.sent[max(0, len(r.sent)-sentKept+1):], sent{name: name, at: r.mesh.Steady()})
}

func (r *Relay) noteFolded() {
	if n := len(r.sent); n > 0 && r.mesh.Steady()-r.sent[n-1].at < r.cfg.Genesis.Tick().Length() {
		r.sent[n-1].prompt = true
	}
}

// reporting lists the live builders whose last beats had reports.
func (r *Relay) reporting() (builders []*peers.Peer) {
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Live() && p.Beat.Report != nil {
			builders = append(builders, p)
		}
	}
	return builders
}

// current reports whether a peer that the relay's column has reached so far lacks nothing that it should have had by some time.
func (r *Relay) current(p *peers.Peer, reached set.Tick, by item.Time) bool {
	return !slices.ContainsFunc(r.sent, func(s sent) bool {
		return s.name.Tick > reached && s.at >= p.Since && r.mesh.Live(s.name) != nil &&
			r.mesh.Clock().At(s.at+r.cfg.Genesis.Tick().Of(receiptWithin)) < by
	})
}

// watchBuilders is for each tick. With no builder in reach, a relay can't tell
// a shortage from a partition, in which each side must go on accepting.
func (r *Relay) watchBuilders() {
	builders, passed := r.reporting(), r.peersHave()
	late := slices.DeleteFunc(slices.Clone(builders), func(p *peers.Peer) bool { return r.current(p, p.Beat.Report.Reached, p.Beat.Time) })
	r.fed, r.builders = len(late) < len(builders), r.mesh.Roster().Builders()
	for _, p := range late {
		// After so long a shortage would have shut the window. And without one, its peers are lying too.
		if passed || r.fed || r.undeliveredFor >= shortageOver || r.sentInTime(p) {
			p.Doubt()
		}
	}
	if r.undelivered = len(builders) > 0 && !r.fed && !passed; !r.undelivered {
		r.undeliveredFor = 0
	}
	r.undeliveredFor++
	for i := range r.sent {
		if s := &r.sent[i]; !s.judged && r.older(s, vouchedWithin) {
			s.judged = true
			if r.judge(s); !r.vouchedFor(s) {
				r.noteUnvouched(s.name)
			} else {
				r.mesh.Peers().Vouched(s.at)
			}
		}
	}
	r.pursue()
	r.forgiveInAHalt()
}

func (r *Relay) older(s *sent, age set.Ticks) bool {
	return overlay.Closed(r.cfg.Genesis, s.name.Row()).Add(r.cfg.Genesis.Tick().Of(age)) <= r.mesh.Time()
}

// expectVouchers seeks a second builder as soon as they are overdue, since a new link and an export need all the time that is left.
// With a place to spare that costs little if it is wrong, so it is done after a stall too, once the relay has read what came meanwhile.
// Under a delay vouchers are always overdue, and a new link would be too late.
func (r *Relay) expectVouchers() {
	tick := r.cfg.Genesis.Tick().Length()
	if r.mesh.StalledSince(r.mesh.Steady() - tick/2) {
		return
	}
	for i := range r.sent {
		s := &r.sent[i]
		if s.expected || !r.older(s, expectedWithin) {
			continue
		}
		s.expected = true
		if suspects := r.suspects(s); len(suspects) == 1 && suspects[0].RoundTrip < tick && r.builderLinks() == 1 {
			s.doubted = suspects[0]
			suspects[0].Doubt()
			r.mesh.Peers().Plan()
		}
	}
}

func (r *Relay) builderLinks() (n int) {
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() {
			n++
		}
	}
	return n
}

// suspects lists the builders that had a segment from the start, if too few others did. It is no evidence
// if the segment left here late, and in a shortage new links would only add to it.
func (r *Relay) suspects(s *sent) (builders []*peers.Peer) {
	if !s.prompt || r.undelivered || r.vouchedFor(s) {
		return nil
	}
	if s.doubted != nil && s.doubted.Link == nil { // or a censor could escape the verdict by hanging up
		builders = append(builders, s.doubted)
	}
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Live() && p.Beat.Subscribed && p.Met <= s.at-r.cfg.Genesis.Tick().Length() {
			builders = append(builders, p)
		}
	}
	return builders
}

// sentInTime reports whether nothing at this end explains a builder's late receipts: not the prover, a stall or the line.
func (r *Relay) sentInTime(p *peers.Peer) bool {
	tick := r.cfg.Genesis.Tick().Length()
	return p.RoundTrip < tick && !slices.ContainsFunc(r.sent, func(s sent) bool {
		return s.name.Tick > p.Beat.Report.Reached && r.mesh.Steady()-s.at >= tick && (!s.prompt || r.mesh.StalledSince(s.at))
	})
}

// forgiveInAHalt undoes what a halt may have caused, and may be prolonging. Vouchers
// also fail when the other builders are down, and one that restarts can't vote without a relay.
func (r *Relay) forgiveInAHalt() {
	interval := r.cfg.Genesis.BlockInterval()
	halt, tip := 2*interval+r.cfg.Genesis.Tick().Of(haltedAfter), r.mesh.Follower().Tip()
	if interval > 0 && (tip == nil || tip.Head.Date().Add(halt) < r.mesh.Time()) {
		r.mesh.Peers().Forgive(halt)
	}
}

// judge leaves the suspects, unless the relay has stalled since. Its builders may have too.
func (r *Relay) judge(s *sent) {
	if r.mesh.StalledSince(s.at) {
		return
	}
	for _, p := range r.suspects(s) {
		if s.doubted != nil || !p.Doubted() {
			r.mesh.Peers().Leave(p.Node)
		}
	}
}

// vouchedFor reports whether so many builders have had a segment that one of them is honest.
func (r *Relay) vouchedFor(s *sent) bool {
	live := r.mesh.Live(s.name)
	return live == nil || r.enoughVouchers(live)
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
		beat.Hearsay = r.hearsay()
	}
	if p.IsRelay() && r.fed {
		beat.Passed = r.mesh.Reached(r.cfg.Genesis.Seat(p.Node))
	}
}

func (r role) Account() {
	r.heedBuilders()
	r.mesh.TickLedgers()
	r.vouchers.tick()
}
