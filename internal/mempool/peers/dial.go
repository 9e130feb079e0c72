package peers

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// dialPatience is how long a dial stands in for a link before the next
	// candidate is tried too: a handshake over a long round trip.
	dialPatience set.Ticks = 1.4
	// Candidates near the front of a lane are dialled again every tick, because
	// that is how a healed partition joins up. The rest are only substitutes.
	nearRetry set.Ticks = 0.9
	farRetry  set.Ticks = 4
	// A lane has up to spareDials in flight, and looks reach candidates ahead, beyond the
	// links that it wants. With nine in ten relays gone, four lanes of 64 still find several.
	spareDials = 7
	reach      = 64
	// A handshake that ends in "no room" is wasted at both ends, so each one doubles the wait, up to a point.
	maxDoublings = 6
	// While it hears calmLinks relays, a relay has standbys, and gives its silent links time.
	calmLinks = genesis.Rings
)

// dialling is our attempts to reach one peer.
type dialling struct {
	wanted      bool // some lane came to it, in the last Plan
	active      bool
	failed      bool // the last dial or link came to nothing
	unreachable bool // the last dial made no link at all
	at          time.Duration
	refusals    int // links in a row that ended before a beat
	refusedAt   time.Duration
	restUntil   time.Duration // it lagged, and lost its place
	passedUntil time.Duration // see PassOver
}

func (t *Table) dial(p *Peer) {
	p.dial.active, p.dial.at = true, t.now
	t.emit(core.Dial{Peer: p.Node})
}

func (p *Peer) awaited() bool {
	return p.dial.active && p.table.now-p.dial.at < p.table.cadence.Of(dialPatience)
}

// DialFailed notes that a peer could not be reached.
func (t *Table) DialFailed(node genesis.Node) {
	if p := t.known[node]; p != nil {
		p.dial.active, p.dial.failed, p.dial.unreachable = false, true, true
		if !p.IsRelay() {
			p.dial.refusals = 0 // when it is back, it will have room
		}
	}
}

// Plan dials what the lanes lack, and closes the links that neither end wants.
func (t *Table) Plan() {
	heard, eclipsed := 0, true // none of its own eight keeps up
	for _, p := range t.linked {
		if p.IsRelay() && p.Heard() {
			eclipsed = eclipsed && (p.behind || p.Rank.Detour > 0)
			if p.Rank.Detour == 0 || t.now-p.Since > t.cadence.Of(DeadAfter) { // or it would be dropped for the silent link that it stands in for
				heard++
			}
		}
	}
	for _, p := range t.wanted {
		p.dial.wanted = false
	}
	t.wanted = t.wanted[:0]
	for _, lane := range t.lanes {
		ofBuilders := lane.Length > 0 && !t.g.IsRelay(lane.Candidate(0))
		if ofBuilders && t.now < t.pairUntil {
			lane.Want = overlay.MaxBuilderLinks
		}
		if p := t.tries.builder; ofBuilders && p != nil && p.held() {
			if p.dial.wanted, t.wanted = true, append(t.wanted, p); p.Link != nil {
				lane.Want = min(lane.Want, 1)
			}
		}
		if far := t.walk(lane, heard >= calmLinks, eclipsed); far != nil {
			t.dialFar(far)
		}
	}
	for _, p := range t.linked {
		if !p.Wanted() && p.Beat != nil && !p.Beat.Wanted {
			t.HangUp(p, "neither end needs it")
		}
	}
}

// WantPair has a relay link to two builders for a while, whatever the layout has to spare.
func (t *Table) WantPair() { t.pairUntil = t.now + t.cadence.Of(doubtFor) }

// walk goes down a lane until it has as many links as it wants, or enough hopes
// of them. The more candidates have let it down, the more hopes it keeps at once,
// so a long run of dead nodes is crossed in a few rounds. It returns the candidates that are due, but rationed.
func (t *Table) walk(lane overlay.Lane, calm, eclipsed bool) (far []*Peer) {
	var held, hopes, letDown, dials, refusals int
	var refusedAt time.Duration
	for step := range min(lane.Length, lane.Want+reach) {
		p := t.peer(lane.Candidate(step))
		patient, spares := calm && p.IsRelay(), min(letDown/2, spareDials)
		if patient {
			spares = 0 // every link that it makes may push out another node's
		}
		if held == lane.Want || held+hopes >= lane.Want+spares {
			break
		}
		d := &p.dial
		d.wanted, t.wanted = true, append(t.wanted, p)
		if d.refusals > 0 {
			refusals, refusedAt = refusals+d.refusals, max(refusedAt, d.refusedAt)
		}
		rested := refusals == 0 || t.now-refusedAt >= t.cadence.Length()/8<<min(refusals, maxDoublings+2)
		due := rested && dials < lane.Want+spareDials && p.due(step <= lane.Want || !patient)
		if due && t.rationed(p) {
			far = append(far, p)
		} else if due {
			t.dial(p)
		}
		awaited := p.awaited()
		if awaited {
			dials++
		}
		switch {
		case p.Link != nil && p.holdsPlace(patient, eclipsed):
			held++
		case !d.failed && (due || awaited || p.Link != nil && p.Health() == New):
			hopes++
		case t.now >= d.passedUntil:
			letDown++
		}
	}
	return far
}

// holdsPlace reports whether a link makes a substitute needless. A relay that is merely slow does:
// when lines are full, more links would fill them further. And among 20,000 links some
// are always waiting out a lost packet, so a patient node gives them until they are dead.
// So does a builder that declines the relay's proofs: it is short of time, the others may be too, and the mesh carries the segments.
func (p *Peer) holdsPlace(patient, eclipsed bool) bool {
	switch {
	case !p.IsRelay():
		return p.Live() && !p.Doubted()
	case p.Heard():
		return !eclipsed || !p.behind
	}
	return patient && p.Beat != nil
}

func (p *Peer) due(near bool) bool {
	d, now := &p.dial, p.table.now
	switch {
	case p.Link != nil || d.active || now < max(p.bannedUntil, d.restUntil) || p.table.appealHasLine():
		return false
	case p.Doubted() && p.table.hasBuilder():
		return false
	case now < d.passedUntil && slices.ContainsFunc(p.table.linked, func(q *Peer) bool { return !q.IsRelay() && q.Health() == New }):
		return false
	case !d.failed:
		return true
	case near:
		return now-d.at >= p.table.cadence.Of(nearRetry)
	}
	return now-d.at >= p.table.cadence.Of(farRetry)
}
