// Package peers keeps a node's links: whom to dial, who gets a place, who is taken as an input.
//
// Invariant: a peer's limits belong to its place in the roster, and outlive its links,
// whatever it says and however often it connects. A place at a full node goes to the
// newest need, and then by the layout's rank. Only a relay whose segments are not arriving
// is in need, only at its home (the first of its builders that is alive), and only once
// in needEvery. Since its home may be hostile, any other builder lends it for that long a place
// that the layout leaves spare. So every relay can get to an honest builder, and a liar takes two places in all.
//
// A peer is hung up on for an offence, for silence, or when neither end needs the
// link; never for being slow, since when everybody is slow it is the load. Lateness buys only a try (try.go).
package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A node takes proofs from up to spareInputs ailing peers beyond its fan-in, so that it sees them recover.
	// A stranded peer is taken whatever the others say, since some of them may be lying.
	spareInputs = 2
	// In shards one more input is a sixth of all a relay's bytes. So it takes only so many proofs beyond its fan-in.
	laggardsPerTick, laggardsBurst = 0.2, 3
	// leastPlaces of the fan-in are for the best peers whatever the ailing ones say, since those may be lying.
	leastPlaces = 2
	// leastTakers of a relay's proofs leave it one, if the other is lost.
	leastTakers = 2
)

// Table is one node's peers. Times are of the steady clock.
type Table struct {
	// PacesFeeds says that linked relays get their beats some time after the tick, and their budgets only then.
	PacesFeeds bool

	// Secret is any number that others can't guess.
	Secret int
	// Short has a builder decline the proofs of the feeds that have a nearer builder, unless they need this one.
	Short bool
	// Robbed has a builder decline the proofs of the feeds that have left it.
	Robbed bool

	g        *genesis.Genesis
	cadence  set.Cadence
	shape    overlay.Shape
	self     genesis.Node
	lanes    []overlay.Lane
	emit     func(core.Effect)
	unlinked func(*Peer)

	now      time.Duration
	known    map[genesis.Node]*Peer // at most the roster
	linked   []*Peer                // by rising node
	banned   []*Peer                // and those whose bans have lately ended
	wanted   []*Peer                // as of the last Plan
	shunned  []*Peer                // oldest first
	tries    tries
	appeals  appeals
	far      farDials
	uplink   uplink
	stalls   stalls
	downlink downlink
	feeds    int // see UsualFeeds; 0 until they are counted

	laggards      int // inputs beyond the fan-in, as of the last Subscribe
	laggardProofs Bucket
	traffic       traffic

	pairUntil time.Duration // until then a relay wants two builders
}

// NewTable returns the table of a node that has no links yet. It calls unlinked whenever one ends.
func NewTable(g *genesis.Genesis, shape overlay.Shape, self genesis.Node, emit func(core.Effect), unlinked func(*Peer)) *Table {
	return &Table{g: g, cadence: g.Tick(), shape: shape, self: self, lanes: shape.Lanes(self), emit: emit, unlinked: unlinked, known: map[genesis.Node]*Peer{}}
}

// Advance moves the table to the present. The peers are not to blame for the time that this node was stalled.
func (t *Table) Advance(now, stalled time.Duration) {
	t.now = now
	if stalled > 0 {
		t.stalls.add(now-stalled, now, t.cadence)
		for _, p := range t.linked {
			p.heardAt += stalled
		}
	}
}

// Linked lists the linked peers, relays first. A link that ends leaves the slice as it was.
func (t *Table) Linked() []*Peer { return t.linked }

// Reporting lists the live builders whose last beats had reports.
func (t *Table) Reporting() (builders []*Peer) {
	for _, p := range t.linked {
		if !p.IsRelay() && p.Live() && p.Beat.Report != nil {
			builders = append(builders, p)
		}
	}
	return builders
}

// Find returns a peer if it is linked, or else nil.
func (t *Table) Find(node genesis.Node) *Peer {
	if p := t.known[node]; p != nil && p.Link != nil {
		return p
	}
	return nil
}

// peer returns nil for a node that the layout never links to this one.
func (t *Table) peer(node genesis.Node) *Peer {
	if t.known[node] == nil {
		if rank, ok := t.shape.Rank(t.self, node); ok {
			t.known[node] = &Peer{Node: node, Rank: rank, table: t}
		}
	}
	return t.known[node]
}

// Connected decides on a new link, and returns its peer if it is kept.
// Lacking says that the peer seems to be in need of a place at this builder.
func (t *Table) Connected(node genesis.Node, lacking bool) *Peer {
	p := t.peer(node)
	if p == nil || t.now < p.bannedUntil {
		t.emit(core.Hangup{Peer: node, Reason: "it may not link to this node"})
		t.DialFailed(node)
		return nil
	}
	if p.dial.active && p != t.tries.builder && t.rationed(p) {
		t.spendFar(1, 0)
	}
	p.Link, p.dial.active, p.dial.unreachable = &Link{Since: t.now, heardAt: t.now, dialled: p.dial.active}, false, false
	if p.partedAt == 0 || t.now-p.partedAt > t.cadence.Of(DeadAfter) {
		p.Met = t.now
	}
	if lacking {
		t.believeNeed(p)
	}
	i, _ := slices.BinarySearchFunc(t.linked, node, func(p *Peer, node genesis.Node) int { return p.Node - node })
	t.linked = slices.Concat(t.linked[:i], []*Peer{p}, t.linked[i:])
	if rivals, room := t.class(p); len(rivals) > room {
		loser := slices.MaxFunc(rivals, byClaim)
		if t.g.IsRelay(t.self) && !p.IsRelay() {
			loser = builderToGo(p, loser, rivals)
		}
		if loser.lagging { // dialled again at once, it would push out its substitute, and no link would last
			loser.dial.restUntil = t.now + t.cadence.Of(poorFor)
		}
		t.HangUp(loser, "no room for this link")
		loser.partedAt = 0 // it is not to blame for what it misses
		if p.held() && loser != p {
			loser.dial.failed = false // so that no spares are dialled beside it, when the try is over
		}
	}
	if p.Link == nil {
		return nil
	}
	t.noteVisit(p)
	return p
}

// builderToGo is for a relay that has one builder too many, of which the last has the worst claim.
// A builder that nobody asked for takes only a place that is going spare, and keeps none before it has been heard.
func builderToGo(newest, last *Peer, rivals []*Peer) *Peer {
	if last.Health() == Silent || last.Doubted() {
		return last
	}
	if unheard := slices.DeleteFunc(rivals, func(p *Peer) bool { return p.Beat != nil || p.dialled }); len(unheard) > 0 {
		if slices.Contains(unheard, newest) && !slices.Contains(unheard, last) {
			return newest
		}
		return slices.MaxFunc(unheard, byClaim)
	}
	return last
}

// class returns the links that compete with a peer's for places, itself included, and the number of places.
func (t *Table) class(p *Peer) (rivals []*Peer, room int) {
	for _, q := range t.linked {
		if q.IsRelay() == p.IsRelay() && (!p.IsRelay() || t.g.Seat(q.Node).Shard == t.g.Seat(p.Node).Shard) {
			rivals = append(rivals, q)
		}
	}
	switch relay := t.g.IsRelay(t.self); {
	case relay && p.IsRelay():
		return rivals, overlay.MaxRelayLinks
	case relay:
		return rivals, overlay.MaxBuilderLinks
	case p.IsRelay():
		return rivals, overlay.MaxFeeds(t.g)
	}
	return rivals, len(t.g.Builders)
}

// byClaim puts last the link that should go first.
func byClaim(a, b *Peer) int {
	return cmp.Or(falseFirst(a.Health() == Silent, b.Health() == Silent), byNeed(a, b), falseFirst(b.hasLine(), a.hasLine()), falseFirst(a.Doubted(), b.Doubted()),
		falseFirst(b.held(), a.held()), falseFirst(b.Chosen(), a.Chosen()), byVisit(a, b), a.Rank.Compare(b.Rank))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// Disconnected notes that the other end closed a link, or sent what is no message.
func (t *Table) Disconnected(e core.Disconnected) {
	p := t.Find(e.Peer)
	if p == nil {
		return
	}
	if e.Malformed {
		t.ban(p, "it sent bytes that are no message")
	}
	if p.Beat == nil {
		t.refused(p)
	}
	t.unlink(p)
}

// HangUp ends a link.
func (t *Table) HangUp(p *Peer, reason string) {
	if p.Beat == nil {
		t.refused(p)
	}
	t.emit(core.Hangup{Peer: p.Node, Reason: reason})
	t.unlink(p)
}

// Convict keeps out a peer that has done what no honest one could, however slow.
func (t *Table) Convict(node genesis.Node, offence error) {
	p := t.known[node]
	if t.ban(p, offence.Error()); p.Link != nil {
		t.emit(core.Hangup{Peer: p.Node, Reason: offence.Error(), Guilty: true})
		t.unlink(p)
	}
}

func (t *Table) unlink(p *Peer) {
	i := slices.Index(t.linked, p)
	t.linked = slices.Concat(t.linked[:i], t.linked[i+1:])
	if !p.young() {
		p.shortLinks = 0
	} else if p.Beat != nil {
		p.shortLinks++
	}
	p.noteEnd()
	p.Link, p.dial.failed, p.partedAt = nil, true, t.now
	t.unlinked(p)
}

// Tick begins a tick's budgets, and ends dead links. A link that lagged before it
// fell silent has seconds of old messages ahead of any new one, so it is as good as dead.
func (t *Table) Tick() {
	if !t.g.IsRelay(t.self) {
		t.judgeDownlink()
	} else {
		t.judgeUplink()
		t.affordsLaggards(t.laggards)
		if t.askedToLeave() {
			t.WantPair()
		}
	}
	for _, p := range t.known {
		if p.Link == nil || !t.PacesFeeds || !p.IsRelay() {
			p.Renew()
		}
	}
	for _, p := range t.linked {
		p.needy = p.needy && t.isHome(p)
		if quiet := t.now - p.heardAt; quiet > t.cadence.Of(t.deadAfter(p)) || quiet > t.cadence.Of(SilentAfter) && p.lagging {
			t.HangUp(p, "silent")
		}
	}
}

// deadAfter gives a builder's first beat to another as long as a crossing of their handshake can have taken, which is half of its 8 s, and some slack.
// Or a delay that their votes can bear would end each new link, and no block with an item in it would have a quorum.
func (t *Table) deadAfter(p *Peer) set.Ticks {
	const firstBeatWithin set.Ticks = 10
	if p.Beat == nil && !p.IsRelay() && !t.g.IsRelay(t.self) {
		return firstBeatWithin
	}
	return DeadAfter
}

// Stranded reports whether this is a relay whose proofs no builder takes, and hardly a peer. A standby link carries
// nothing, and the peer at its other end can't tell that it has become the only way out.
func (t *Table) Stranded() bool {
	takers := 0
	for _, p := range t.linked {
		if p.Health() == Healthy && p.Beat.Subscribed {
			if !p.IsRelay() {
				return false
			}
			takers++
		}
	}
	return t.g.IsRelay(t.self) && takers < leastTakers
}

// rationsInputs reports whether this is a relay in shards.
//
// Invariant: such a relay takes its fan-in and a ration, however its peers lag and whatever they say is late. Only a stranded peer adds to that.
// The ration never holds up a peer's late segments: that peer has a place in the fan-in. See journal/a-place-in-the-fan-in.md.
func (t *Table) rationsInputs() bool { return t.g.ShardCount() > 1 && t.g.IsRelay(t.self) }

// needsPlace reports whether a peer that ailed as an input has late segments.
func (t *Table) needsPlace(p *Peer) bool {
	return t.rationsInputs() && p.Health() > New && p.Heard() && p.NeedsMesh() && (p.behind || p.Subscribed)
}

// keepsSpare reports whether to take a peer's proofs beyond the fan-in, and counts it against the ration.
func (t *Table) keepsSpare(p *Peer) bool {
	switch {
	case !p.Heard() || !t.rationsInputs():
		return p.Subscribed
	case p.Beat.Stranded:
		return p.behind || p.Subscribed
	case p.Subscribed && !t.traffic.in.due && t.affordsLaggards(0):
		t.laggards++
		return true
	}
	return false
}

func (t *Table) affordsLaggards(proofs int) bool {
	return t.laggardProofs.Spend(t.cadence, t.now, proofs, laggardsPerTick, laggardsBurst)
}

// Subscribe takes the best so many relays of each shard as inputs, and returns the peers for which that is a change.
func (t *Table) Subscribe(inputs int) (changed []*Peer) {
	ailing, spare := func(p *Peer) bool { return p.Health() > New }, spareInputs
	if t.Short { // its own queue makes them all look late
		ailing, spare = func(p *Peer) bool { return !p.Heard() }, 0
	}
	stranded := func(p *Peer) bool { return p.Beat != nil && p.Beat.Stranded && t.g.IsRelay(t.self) }
	// A relay that takes fewer inputs keeps those whose segments it brings to another builder.
	dispensable := func(p *Peer) bool { return inputs < t.g.Inputs() && p.OnFeedsRing() }
	t.laggards = 0
	fanIn := t.g.Inputs()
	if t.traffic.in.due {
		fanIn--
		inputs = min(inputs, fanIn)
	}
	byShard := make([][]*Peer, t.g.ShardCount())
	for _, p := range t.linked {
		if p.IsRelay() {
			shard := t.g.Seat(p.Node).Shard
			byShard[shard] = append(byShard[shard], p)
		}
	}
	for _, order := range byShard {
		if len(order) > inputs {
			slices.SortFunc(order, func(a, b *Peer) int {
				return cmp.Or(falseFirst(ailing(a), ailing(b)), falseFirst(a.Flaps(), b.Flaps()), byNeed(a, b),
					falseFirst(b.dial.wanted, a.dial.wanted), falseFirst(dispensable(a), dispensable(b)), a.Rank.Compare(b.Rank))
			})
		}
		var needy []*Peer
		places, taken := inputs, 0
		for _, p := range order[min(inputs, len(order)):] {
			if len(needy) < spare && t.needsPlace(p) {
				needy = append(needy, p)
				places = min(inputs, max(fanIn-len(needy), leastPlaces))
			}
		}
		for i, p := range order {
			var take bool
			switch {
			case taken < places || slices.Contains(needy, p) || !ailing(p) && stranded(p):
				take = true
			case i < inputs: // its place has gone to one of the needy
				take = t.needsPlace(p) || t.keepsSpare(p)
			default:
				take = taken < inputs+spare && ailing(p) && t.keepsSpare(p)
			}
			if take = take && !t.appealHasLine() && !t.spares(p, taken) && !(t.Short && !p.Needed() && !t.isHome(p)); take {
				taken++
			}
			if take != p.Subscribed && p.mayChange() {
				p.Subscribed, p.SubscribedAt, changed = take, t.now, append(changed, p)
			}
		}
	}
	return changed
}
