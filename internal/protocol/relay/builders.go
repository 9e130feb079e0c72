package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/credit"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No builder's word alone throttles a relay, or satisfies it. Its peers feed other builders, and tell it two things:
//
//   - that they have its segment, if their own are arriving. It is then on its way whatever the relay's own builder says.
//   - whether their builders had it in time. If not, the relay's own is keeping it back, whatever receipts that gives.
//
// A builder that either shows up is doubted, and the relay links to another beside it.
const (
	// receiptWithin is how long a segment may take over one link. Any longer, and all builders could not have it in time.
	receiptWithin set.Ticks = 2.5
	// sentKept is how many segments are remembered: more than can be late before the window has shut.
	sentKept = 16
	// One segment that other builders had late may have been late here. So many in a row were not.
	lateSegments = 2
	// termsLast until the next report is overdue. Older ones could keep an overload's refusals going after its end.
	termsLast set.Ticks = 2
)

// delivery is what a relay knows of how its segments arrive.
type delivery struct {
	sent        []sent // oldest first
	fed         bool   // some builder has had them all in time
	undelivered bool   // neither its builders nor its peers have
	hearsay     map[*peers.Peer]*hearsay
}

type sent struct {
	name set.Name
	at   time.Duration
}

// hearsay is what one peer's builder has said of them.
type hearsay struct {
	row  set.Tick // the last that it spoke of
	late int      // segments in a row
}

func (r *Relay) noteClosed(name set.Name) {
	r.sent = append(r.sent[max(0, len(r.sent)-sentKept+1):], sent{name, r.mesh.Steady()})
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
	builders, vouched := r.reporting(), r.peersVouch()
	r.fed = false
	for _, p := range builders {
		if r.current(p, p.Beat.Report.Reached, p.Beat.Time) {
			r.fed = true
		} else if vouched {
			p.Doubt()
		}
	}
	r.undelivered = len(builders) > 0 && !r.fed && !vouched
	if p, since := r.lastBuilder(); p != nil && r.keptBack(since) {
		p.Doubt()
		clear(r.hearsay)
	}
}

// peersVouch reports whether at least half of those that take the relay's proofs have them in time, and are themselves fed.
func (r *Relay) peersVouch() bool {
	subscribers, vouching := 0, 0
	for _, p := range r.mesh.Peers().Linked() {
		if p.IsRelay() && p.Heard() && p.Beat.Subscribed {
			if subscribers++; p.Live() && p.Beat.Receipt != nil && r.current(p, p.Beat.Receipt.Reached, r.mesh.Time()) {
				vouching++
			}
		}
	}
	return vouching > 0 && 2*vouching >= subscribers
}

// lastBuilder returns the worst ranked of the builders that the relay counts on, and the first row that all of those have had.
func (r *Relay) lastBuilder() (last *peers.Peer, since set.Tick) {
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Serves() {
			if since = max(since, r.cfg.Genesis.Tick().At(r.mesh.Clock().At(p.Since))+2); last == nil || p.Rank.Compare(last.Rank) > 0 {
				last = p
			}
		}
	}
	return last, since
}

// keptBack reports whether most of the peers that have word from their builders say that the relay's segments, since some row, came late.
func (r *Relay) keptBack(since set.Tick) bool {
	witnesses, against := 0, 0
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() || !p.Live() || p.Beat.Receipt == nil {
			continue
		}
		h, word := cmp.Or(r.hearsay[p], new(hearsay)), p.Beat.Receipt
		if word.Row != h.row && word.Row >= since && slices.ContainsFunc(r.sent, func(s sent) bool { return s.name.Tick == word.Row }) {
			if h.row, h.late = word.Row, h.late+1; word.Timely {
				h.late = 0
			}
			r.hearsay[p] = h
		}
		if witnesses++; h.late >= lateSegments {
			against++
		}
	}
	return 2*against > witnesses
}

// Beat gives a peer its receipt.
func (r role) Beat(p *peers.Peer, beat *wire.Beat) {
	if !p.IsRelay() || !r.fed {
		return
	}
	seat := r.cfg.Genesis.Seat(p.Node)
	beat.Receipt = &wire.Receipt{Reached: r.mesh.Reached(seat)}
	for _, builder := range r.reporting() {
		if report := builder.Beat.Report; beat.Receipt.Row == 0 || builder.Serves() {
			beat.Receipt.Row, beat.Receipt.Timely = report.Row, report.Timely.Has(seat.Origin)
		}
	}
}

func (r role) Account() {
	r.heedBuilders()
	r.mesh.TickLedgers()
}

// heedBuilders gives the ledger the whole network's terms. Only builders see all shards. A relay hears
// its own, and not what its peers say of theirs: they may all be hostile. Of two, it takes the easier terms,
// so that one builder can't shut it.
func (r *Relay) heedBuilders() {
	if r.cfg.Genesis.ShardCount() == 1 {
		return
	}
	terms, told := credit.Terms{}, false
	for _, p := range r.reporting() {
		if report := p.Beat.Report; r.mesh.Time().Sub(p.Beat.Time) <= r.cfg.Genesis.Tick().Of(termsLast) {
			terms, told = credit.Terms{Level: max(terms.Level, wire.Items(report.Level)), Spare: max(terms.Spare, wire.Items(report.Spare))}, true
		}
	}
	if told {
		r.ledger.Heed(terms)
	} else {
		r.ledger.Unheed()
	}
}
