package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// Bounds on a node's links.
const (
	MaxRelayLinks   = 12 // of a relay: its eight, and room to repair
	MaxBuilderLinks = 2  // of a relay
	MaxFeedLinks    = 128
)

const (
	// dialPatience is how long a dial stands in for a link before the next
	// candidate is tried too: a handshake over a long round trip.
	dialPatience = set.TickLength
	// After dialStale it no longer holds up others: it is most likely to a dead machine.
	dialStale = set.TickLength * 7 / 5
	// Candidates near the front of a lane are dialled again every tick, because
	// that is how a healed partition joins up. The rest are only substitutes.
	nearRetry = set.TickLength * 9 / 10
	farRetry  = 4 * set.TickLength
	// A lane has spare dials in flight, and looks reach candidates ahead, beyond
	// the links that it wants. With nine in ten relays gone, four lanes of 64 still find several.
	spareDials = 7
	reach      = 64
	// A node with calmLinks healthy relays is in no hurry. Every link that it makes may
	// push out another node's, so it makes no spare ones, and each time that a link to
	// a peer ends within settleTime it waits twice as long to dial that peer again.
	calmLinks  = 4
	settleTime = 10 * set.TickLength
	maxBackoff = 5 // doublings of nearRetry
	// A peer that broke the protocol stays out for long; one that was merely of
	// no use may only have been slow.
	banGuilty  = 10 * time.Minute
	banUseless = 15 * time.Second
)

// Health is how a link is doing.
type Health uint8

// The healths, from best to worst.
const (
	Healthy Health = iota
	New            // not heard from yet
	Useless        // heard from, but it does not deliver
	Silent
)

func (h Health) String() string { return [...]string{"healthy", "new", "useless", "silent"}[h] }

// Link is what the overlay needs to know about a link.
type Link struct {
	Peer   genesis.Node
	Health Health
	Wanted bool // by the other end
	Since  time.Duration

	// What a builder at the other end says of its feeds.
	Need  wire.Need
	Spare bool
}

// Overlay is one node's choice of links. Times are of the steady clock.
type Overlay struct {
	g      *genesis.Genesis
	shape  Shape
	self   genesis.Node
	lanes  []Lane
	peers  map[genesis.Node]*candidate // at most the roster
	wanted map[genesis.Node]bool       // as of the last Plan

	needyUntil time.Duration
	calm       bool // as of the last Plan
	fed        bool // likewise: a builder has feeds enough to be patient, even in need
}

type candidate struct {
	dialling    bool
	failed      bool // the last dial or link came to nothing
	unsettled   int  // links made since one last stayed healthy for settleTime
	dialledAt   time.Duration
	bannedUntil time.Duration
}

// Start returns the overlay of a node that has no links yet.
func Start(g *genesis.Genesis, shape Shape, self genesis.Node) *Overlay {
	return &Overlay{
		g: g, shape: shape, self: self, lanes: shape.Lanes(self),
		peers: make(map[genesis.Node]*candidate), wanted: make(map[genesis.Node]bool),
	}
}

func (o *Overlay) candidate(peer genesis.Node) *candidate {
	if o.peers[peer] == nil {
		o.peers[peer] = new(candidate)
	}
	return o.peers[peer]
}

// Wants reports whether this node needs its link to a peer.
func (o *Overlay) Wants(peer genesis.Node) bool { return o.wanted[peer] }

// Lost notes that a dial failed or a link ended.
func (o *Overlay) Lost(peer genesis.Node) {
	c := o.candidate(peer)
	c.dialling, c.failed = false, true
}

// Ban keeps out a peer that provably broke the protocol.
func (o *Overlay) Ban(peer genesis.Node, now time.Duration) {
	o.candidate(peer).bannedUntil = now + banGuilty
}

// Plan returns the peers to dial and the links to close.
func (o *Overlay) Plan(now time.Duration, links []Link) (dial, hangUp []genesis.Node) {
	health := make(map[genesis.Node]Health, len(links))
	healthy := 0
	for _, l := range links {
		if health[l.Peer] = l.Health; l.Health != Healthy {
			continue
		}
		if o.g.IsRelay(l.Peer) {
			healthy++
		}
		if now-l.Since >= settleTime {
			o.candidate(l.Peer).unsettled = 0
		}
	}
	o.calm = healthy >= calmLinks && now >= o.needyUntil
	o.fed = !o.g.IsRelay(o.self) && healthy >= min(calmLinks, o.lanes[0].Want)
	clear(o.wanted)
	satisfied := true
	for _, lane := range o.lanes {
		// With no feed it displaces others wherever it dials. Were that everywhere at
		// once, one of them would be left with none and do the same, for ever.
		if now < o.needyUntil && len(links) > 0 {
			lane.Want = max(lane.Want, needyFeeds/len(o.lanes))
		}
		var full bool
		dial, full = o.walk(now, lane, health, dial)
		satisfied = satisfied && full
	}
	for _, l := range links {
		switch {
		case l.Health == Useless && satisfied: // a poor link is kept until there is a better one
			o.candidate(l.Peer).bannedUntil = now + banUseless
			hangUp = append(hangUp, l.Peer)
		case !l.Wanted && !o.wanted[l.Peer]:
			hangUp = append(hangUp, l.Peer)
		}
	}
	return dial, hangUp
}

// walk goes down a lane until it has as many healthy links as it wants, or
// enough hopes of them. The more candidates have let it down, the more hopes it
// keeps at once, so a long run of dead relays is crossed in a few rounds.
func (o *Overlay) walk(now time.Duration, l Lane, health map[genesis.Node]Health, dial []genesis.Node) (_ []genesis.Node, full bool) {
	var healthy, hopes, letDown, dials int
	spares := spareDials
	if o.calm && o.g.IsRelay(o.self) {
		spares = 0
	}
	for step := range min(l.Length, 4*l.Want+reach) {
		if healthy == l.Want || healthy+hopes >= l.Want+min(letDown/2, spares) {
			break
		}
		peer := l.Candidate(step)
		c := o.candidate(peer)
		h, linked := health[peer]
		o.wanted[peer] = true
		if !linked && dials < l.Want+spareDials && c.due(now, step <= l.Want || now < o.needyUntil, o.calm || o.fed) {
			c.dialling, c.dialledAt = true, now
			dial = append(dial, peer)
		}
		if c.dialling && now-c.dialledAt < dialStale {
			dials++
		}
		switch {
		case linked && h == Healthy:
			c.failed = false
			healthy++
		case c.failed || now < c.bannedUntil || linked && h != New || c.dialling && now-c.dialledAt > dialPatience:
			letDown++
		default:
			hopes++
		}
	}
	return dial, healthy == l.Want
}

func (c *candidate) due(now time.Duration, near, patient bool) bool {
	switch {
	case c.dialling || now < c.bannedUntil:
		return false
	case !c.failed:
		return true
	case patient && now-c.dialledAt < nearRetry<<min(c.unsettled, maxBackoff):
		return false
	case near:
		return now-c.dialledAt >= nearRetry
	}
	return now-c.dialledAt >= farRetry
}

// Admit decides on a new link. If there is no room for it, it returns the link
// to close, which may be the new one.
func (o *Overlay) Admit(now time.Duration, peer genesis.Node, need wire.Need, links []Link) (loser genesis.Node, full bool) {
	c := o.candidate(peer)
	c.dialling = false
	c.unsettled++
	limit := o.limit(peer)
	if now < c.bannedUntil || limit == 0 {
		return peer, true
	}
	g := o.g
	rivals := slices.DeleteFunc(slices.Clone(links), func(l Link) bool { return g.IsRelay(l.Peer) != g.IsRelay(peer) })
	if len(rivals) < limit {
		return 0, false
	}
	if !g.IsRelay(peer) {
		rivals = displaceable(now, need, rivals)
		if need != wire.NeedNone && len(rivals) > 0 {
			loser = slices.MinFunc(rivals, byClaim).Peer
			displaced := o.candidate(loser)
			displaced.bannedUntil = max(displaced.bannedUntil, now+turn) // or it would jump the queue
			return loser, true
		}
	}
	rivals = slices.Insert(rivals, 0, Link{Peer: peer, Health: New})
	return slices.MaxFunc(rivals, func(a, b Link) int { return o.cost(a) - o.cost(b) }).Peer, true
}

func (o *Overlay) limit(peer genesis.Node) int {
	switch g := o.g; {
	case g.IsRelay(o.self) && g.IsRelay(peer):
		return MaxRelayLinks
	case g.IsRelay(o.self):
		return MaxBuilderLinks
	case g.IsRelay(peer):
		return MaxFeedLinks
	}
	return 0
}

// cost ranks links for eviction: the ailing, then those that this node doesn't
// need, and among those the ones that came from farthest away.
func (o *Overlay) cost(l Link) int {
	switch {
	case l.Health > New:
		return set.MaxOrigins + int(l.Health)
	case o.calm && l.Health == New && o.candidate(l.Peer).unsettled > 2:
		return set.MaxOrigins
	case o.calm && o.g.IsRelay(o.self) && o.g.IsRelay(l.Peer):
		return min(o.shape.Distance(l.Peer, o.self), o.shape.Distance(o.self, l.Peer))
	case o.wanted[l.Peer]:
		return -1
	case o.g.IsRelay(o.self):
		return o.shape.Distance(l.Peer, o.self)
	}
	return o.shape.Distance(o.self, l.Peer)
}
