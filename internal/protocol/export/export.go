// Package export makes the one proof a tick in which a builder passes its feeds' new segments to all the others.
//
// Invariant: whatever the other feeds bring, each has its equal share of an export's
// bytes and of its inputs. Nothing waits for long: what the prover can't take in time is left to the mesh.
//
// Each feed's proof is an input, which is most of a builder's proving. So they are folded into
// parts as they come, and at the tick only the parts and the last few are left to join.
package export

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// partInputs is how many proofs are worth a part. Each part is one more input later, and an export waits for the last.
	partInputs = 10
	// foldTime bounds any one fold.
	foldTime set.Ticks = 0.3
	// staleAfter is when the mesh has brought what is still waiting here.
	staleAfter = 2
	// feedInputs in a tick is one for a feed's proof, and one for what had to be pulled first.
	feedInputs = 2
	// maxBytes leaves room in a message for what another builder wants.
	maxBytes = wire.MaxExportBytes * 7 / 8
	// An export goes to every builder, so over time it may have only so many times this builder's part of the rating.
	ratedParts = 4
	// savedExports is what may be saved of that, in full ones, for when relays return with backlogs.
	savedExports = 6
)

// Owner is the builder that an exporter works for.
type Owner interface {
	Emit(core.Effect)
	Time() item.Time
	// Within is how many inputs are likely to be folded in some time.
	Within(time.Duration) int
	// Exported reports a tick's export. It is empty, and has no proof, if there was nothing new.
	Exported(_ proof.Aggregate, madeFrom []fold.Claim)
}

// Exporter is one builder's.
type Exporter struct {
	g       *genesis.Genesis
	owner   Owner
	workers int // that may make parts at once

	ticks   uint64
	waiting []piece        // oldest first
	parts   []fold.Extract // that are proven
	running int            // parts
	closing bool           // the tick has come, and the export waits for them
	joining bool           // it is being proven

	// Of the export that is being filled.
	claims []fold.Claim
	bytes  int
	used   map[genesis.Node]usage

	share, perTick, saved int // in bytes: one feed's of an export; and for all of them, beyond that
}

// piece is what one feed's claim has for the export.
type piece struct {
	claim    fold.Claim
	segments []*set.Segment
	since    uint64
}

type usage struct{ inputs, bytes int }

// Proven is the outcome of a fold. It is for Exporter.Proven.
type Proven struct {
	aggregate proof.Aggregate
	madeFrom  []fold.Claim // nil for a part
}

// New returns an exporter for a builder with so many cores.
func New(g *genesis.Genesis, cores int, owner Owner) *Exporter {
	rated := int(g.RatedPerTick()) * item.TypicalSize / len(g.Builders)
	return &Exporter{
		g: g, owner: owner, workers: max(1, cores/2), used: map[genesis.Node]usage{},
		share: maxBytes / 4 / (overlay.MaxFeeds(g) * g.ShardCount()), perTick: max(ratedParts*rated, wire.MaxPushBytes), saved: savedExports * maxBytes,
	}
}

// Add takes segments that a feed's claim has just made live.
func (x *Exporter) Add(c fold.Claim, segments []*set.Segment) {
	x.waiting = append(x.waiting, piece{c, segments, x.ticks})
	x.advance()
}

// Tick closes an export. It reports false, and closes none, if the last is still being proven.
func (x *Exporter) Tick() bool {
	x.ticks++
	x.saved = min(x.saved+x.perTick, savedExports*maxBytes)
	x.waiting = slices.DeleteFunc(x.waiting, func(p piece) bool { return x.ticks-p.since > staleAfter })
	if x.closing || x.joining {
		return false
	}
	x.closing = true
	x.advance()
	return true
}

// Proven takes the outcome of a fold.
func (x *Exporter) Proven(e Proven) {
	if e.madeFrom != nil {
		x.joining = false
		x.owner.Exported(e.aggregate, e.madeFrom)
	} else {
		x.running--
		x.parts = append(x.parts, fold.All(e.aggregate))
	}
	x.advance()
}

func (x *Exporter) advance() {
	most := x.owner.Within(x.g.Tick().Of(foldTime))
	switch {
	case x.closing && x.running == 0:
		x.join(most)
	case !x.closing && x.running < x.workers && x.ready() >= min(partInputs, most):
		// A part takes in the one before, so that there are few to join.
		e := x.take(most)
		if n := len(x.parts); n > 0 {
			e, x.parts = e.Join(x.parts[n-1]), x.parts[:n-1]
		}
		x.running++
		x.owner.Emit(e.Task(core.LaneSpare, x.owner.Time(), func(a proof.Aggregate) core.Event { return Proven{a, nil} }))
	}
}

func (x *Exporter) join(most int) {
	e := x.take(max(1, most-len(x.parts)))
	for _, part := range x.parts {
		e = e.Join(part)
	}
	claims := x.claims
	x.parts, x.claims, x.closing, x.bytes = nil, nil, false, 0
	clear(x.used)
	if len(e.Segments) == 0 {
		x.owner.Exported(proof.Aggregate{}, nil)
		return
	}
	x.joining = true
	x.owner.Emit(e.Task(core.LaneTick, x.owner.Time(), func(a proof.Aggregate) core.Event { return Proven{a, claims} }))
}

// ready counts the pieces that the export being filled may have.
func (x *Exporter) ready() (n int) {
	for _, p := range x.waiting {
		if x.fits(p.claim.Peer(), p.segments[0]) {
			n++
		}
	}
	return n
}

// fits reports whether a feed may have another input, with a segment. A quarter of an export is kept for the equal shares.
func (x *Exporter) fits(feed genesis.Node, s *set.Segment) bool {
	u, weight := x.used[feed], wire.Weight(s)
	return u.inputs < feedInputs && (u.bytes+weight <= x.share || x.bytes+weight <= maxBytes*3/4 && weight <= x.saved)
}

// take removes up to so many of the pieces that have waited longest. What doesn't fit of one waits on.
func (x *Exporter) take(most int) (e fold.Extract) {
	for i := range x.waiting {
		p, n := &x.waiting[i], 0
		feed := p.claim.Peer()
		for ; len(e.Inputs) < most && n < len(p.segments) && x.fits(feed, p.segments[n]); n++ {
			x.spend(feed, wire.Weight(p.segments[n]))
		}
		if n > 0 {
			x.used[feed] = usage{x.used[feed].inputs + 1, x.used[feed].bytes}
			e, x.claims = e.Join(fold.From(p.claim, p.segments[:n])), append(x.claims, p.claim)
			p.segments, p.since = p.segments[n:], x.ticks
		}
	}
	x.waiting = slices.DeleteFunc(x.waiting, func(p piece) bool { return len(p.segments) == 0 })
	return e
}

func (x *Exporter) spend(feed genesis.Node, weight int) {
	u := x.used[feed]
	if u.bytes += weight; u.bytes > x.share {
		x.bytes, x.saved = x.bytes+weight, x.saved-weight
	}
	x.used[feed] = u
}
