package vouch

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A relay that lacks a secret asks one more of its links every retryAfter.
	retryAfter set.Ticks = 2
	// errandLife is how long a pull that was passed on may be answered.
	errandLife set.Ticks = 16
	// After quickTries, about one on each link, the builder is likely to be down, and the relay waits an errandLife between tries.
	quickTries = 10
	// A relay asks a second builder only after loneTries. When many relays start at once, their pulls queue, and each copy lengthens the queue.
	loneTries = 2
	// A relay may have so many pulls of its own passed on by one node, and as many of others'. Each brings back up to 5 KB from every builder.
	pullsPerTick, pullBurst = 0.25, 3
	// All builders together ask one for at most sealsInTick, which takes 0.6 core and serves 4,000 relays in 5 s.
	// One link carries at most linkPullsInTick, which its reader's quota has room for.
	sealsInTick, linkPullsInTick = 400, 32
)

// An Exchange brings a relay its secrets. A pull goes to one of the relay's builders, or by way of its peers to one of
// theirs. That builder passes it to the others, and each answer goes back the same way.
//
// Invariant: a node passes on or opens one answer from each builder for each pull that it has sent, and takes
// pulls from each peer at a fixed rate. A builder seals each relay's secret once, however often it is asked.
type Exchange struct {
	cfg   core.Config
	keys  *Keys
	peers *peers.Table
	emit  func(core.Effect)
	now   time.Duration

	errands []*errand // oldest first
	limits  map[genesis.Node]*limits
	turn    int // among the links

	// A relay's.
	tries   int
	retryAt time.Duration
	lacked  set.Bitmap

	sealed map[genesis.Node]Sealed // a builder's: one for each relay at most
	early  []question              // those that came before it had derived its keys
}

// A question is a pull that a builder has passed on, perhaps to itself. Nobody asks it again while the link lasts.
type question struct {
	asker genesis.Node
	pull  *wire.SecretPull
}

// An errand is a pull that waits for answers.
type errand struct {
	from   *peers.Peer // nil for the relay's own
	to     *peers.Peer // nil at a builder
	pull   *wire.SecretPull
	owed   set.Bitmap // builders
	unsent set.Bitmap // at a builder: those of them that have yet to be asked
	until  time.Duration
}

// standing reports whether it is between a relay and its own builder. Those last as long
// as their link, so a builder that comes up late is asked at once, and nobody need poll.
func (e *errand) standing() bool {
	if e.to == nil {
		return e.from.Node == e.pull.Relay
	}
	return e.from == nil && !e.to.IsRelay()
}

// limits are a peer's, and outlive its links.
type limits struct {
	own, others peers.Bucket // the pulls that it has sent
	asked       int          // the pulls that this builder has sent it in this tick
}

// Sealed and Opened are for Exchange.Handle.
type (
	Sealed struct {
		asker  genesis.Node
		member item.Hash
		secret *wire.Secret
	}
	Opened struct {
		builder        genesis.Node
		member, secret item.Hash
	}
)

// NewExchange returns a node's part in the exchange.
func NewExchange(cfg core.Config, keys *Keys, table *peers.Table, emit func(core.Effect)) *Exchange {
	return &Exchange{cfg: cfg, keys: keys, peers: table, emit: emit, limits: map[genesis.Node]*limits{}, sealed: map[genesis.Node]Sealed{}}
}

// Advance moves the exchange to the present, by the steady clock.
func (x *Exchange) Advance(now time.Duration) { x.now = now }

func (x *Exchange) isRelay() bool { return x.cfg.Genesis.IsRelay(x.cfg.Self) }

func (x *Exchange) limitsOf(n genesis.Node) *limits {
	if x.limits[n] == nil {
		x.limits[n] = new(limits)
	}
	return x.limits[n]
}

func (x *Exchange) linkPulls() int {
	return min(max(1, sealsInTick/len(x.cfg.Genesis.Builders)), linkPullsInTick)
}

// Tick renews a builder's allowances.
func (x *Exchange) Tick() {
	for n := len(x.cfg.Genesis.Relays); n < x.cfg.Genesis.Nodes(); n++ {
		if l := x.limits[n]; l != nil {
			l.asked = 0
		}
	}
}

// Wake sends the pulls that are due.
func (x *Exchange) Wake() {
	x.errands = slices.DeleteFunc(x.errands, func(e *errand) bool { return e.owed.Empty() && e.from != nil || !e.standing() && e.until <= x.now })
	if x.isRelay() {
		x.ask()
		return
	}
	early := x.early
	x.early = nil
	for _, q := range early {
		x.answer(q.asker, q.pull)
	}
	for _, e := range x.errands {
		if e.standing() { // one that a peer has brought does not queue, since its relay goes on to another peer
			x.fanOut(e)
		}
	}
}

// Unlinked forgets what was asked on a link.
func (x *Exchange) Unlinked(p *peers.Peer) {
	x.errands = slices.DeleteFunc(x.errands, func(e *errand) bool { return e.from == p || e.to == p })
	for _, e := range x.errands {
		if index := p.Node - len(x.cfg.Genesis.Relays); e.to == nil && index >= 0 && e.owed.Has(index) {
			e.unsent.Add(index)
		}
	}
}

// ask has a relay pull what it lacks: from each of its builders once, and from all of its links in turn.
func (x *Exchange) ask() {
	lacking, tick := x.keys.lacking(), x.cfg.Genesis.Tick()
	more := !lacking.Within(x.lacked)
	if x.lacked = lacking; more {
		x.tries, x.retryAt = 0, x.now+tick.Of(retryAfter)
	}
	if lacking.Empty() {
		return
	}
	send := func(to *peers.Peer) {
		x.send(nil, to, &wire.SecretPull{Relay: x.cfg.Self, Builders: lacking, Card: x.cfg.Keyring.Card()})
	}
	for _, p := range x.peers.Linked() {
		asked := slices.ContainsFunc(x.errands, func(e *errand) bool { return e.from == nil && e.to == p })
		another := slices.ContainsFunc(x.errands, func(e *errand) bool { return e.from == nil && e.standing() })
		if !p.IsRelay() && (asked && more || !asked && (!another || x.tries >= loneTries)) {
			send(p)
		}
	}
	if x.now < x.retryAt {
		return
	}
	if p := x.next((*peers.Peer).Heard); p != nil {
		send(p)
		if x.tries, x.retryAt = x.tries+1, x.now+tick.Of(retryAfter); x.tries >= quickTries {
			x.retryAt = x.now + tick.Of(errandLife)
		}
	}
}

// next moves the turn on to a link that passes a test, or returns nil.
func (x *Exchange) next(pass func(*peers.Peer) bool) *peers.Peer {
	links := x.peers.Linked()
	for range links {
		if x.turn++; pass(links[x.turn%len(links)]) {
			return links[x.turn%len(links)]
		}
	}
	return nil
}

// note replaces any errand for the same relay between the same peers.
func (x *Exchange) note(from, to *peers.Peer, pull *wire.SecretPull) *errand {
	x.errands = slices.DeleteFunc(x.errands, func(e *errand) bool { return e.from == from && e.to == to && e.pull.Relay == pull.Relay })
	e := &errand{from: from, to: to, pull: pull, owed: slices.Clone(pull.Builders), until: x.now + x.cfg.Genesis.Tick().Of(errandLife)}
	x.errands = append(x.errands, e)
	return e
}

func (x *Exchange) send(from, to *peers.Peer, pull *wire.SecretPull) {
	x.note(from, to, pull)
	to.Send(pull)
}

// Pull takes one from a peer. An error is an offence.
func (x *Exchange) Pull(from *peers.Peer, pull *wire.SecretPull) error {
	l, tick := x.limitsOf(from.Node), x.cfg.Genesis.Tick()
	bucket, perTick, burst := &l.others, pullsPerTick, float64(pullBurst)
	switch {
	case !x.cfg.Genesis.IsRelay(pull.Relay) || x.isRelay() && !from.IsRelay():
		return errors.New("it is not a relay's, or not for this kind of link")
	case !from.IsRelay():
		perTick, burst = float64(x.linkPulls()), float64(wire.MaxUnheardOffers*x.linkPulls())
	case pull.Relay == from.Node:
		bucket = &l.own
	}
	if !bucket.Spend(tick, x.now, 0, perTick, burst-1) { // what is dropped costs nothing, or a relay that asked too often would never be served
		return nil
	}
	bucket.Spend(tick, x.now, 1, perTick, burst)
	switch {
	case !from.IsRelay():
		x.answer(from.Node, pull)
	case x.isRelay():
		x.passOn(from, pull)
	default:
		e := x.note(from, nil, pull)
		e.unsent = slices.Clone(e.owed)
		x.fanOut(e)
	}
	return nil
}

// passOn sends a peer's pull to a builder, or else to a relay that may have one.
func (x *Exchange) passOn(from *peers.Peer, pull *wire.SecretPull) {
	to := x.next(func(p *peers.Peer) bool { return !p.IsRelay() && p.Heard() })
	if to == nil {
		to = x.next(func(p *peers.Peer) bool { return p != from && p.Node != pull.Relay && p.Heard() })
	}
	if onward := *pull; to != nil && pull.Hops < wire.MaxHops {
		onward.Hops++
		x.send(from, to, &onward)
	}
}

// fanOut asks those of an errand's builders that are linked, and have not had their share in this tick.
func (x *Exchange) fanOut(e *errand) {
	for index := range e.unsent.All() {
		n := len(x.cfg.Genesis.Relays) + index
		p, l := x.peers.Find(n), x.limitsOf(n)
		if p == nil && n != x.cfg.Self || l.asked >= x.linkPulls() {
			continue
		}
		l.asked++
		if e.unsent.Remove(index); p == nil {
			x.answer(n, e.pull)
		} else {
			p.Send(&wire.SecretPull{Relay: e.pull.Relay, Card: e.pull.Card})
		}
	}
}

// answer seals this builder's secret for a builder that has passed a pull on, which may be itself.
func (x *Exchange) answer(asker genesis.Node, pull *wire.SecretPull) {
	member, keyring := x.keys.MemberKey(pull.Relay), x.cfg.Keyring
	if x.keys.keys == nil {
		x.early = append(x.early, question{asker, pull})
	} else if s, ok := x.sealed[pull.Relay]; ok && s.member == member {
		x.reply(asker, s.secret)
	} else if member != (item.Hash{}) {
		x.emit(core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
			return Sealed{asker, member, keyring.Seal(pull.Relay, member, pull.Card)}
		}})
	}
}

func (x *Exchange) reply(asker genesis.Node, secret *wire.Secret) {
	if asker == x.cfg.Self {
		x.Secret(asker, secret)
	} else if p := x.peers.Find(asker); p != nil {
		p.Send(secret)
	}
}

// Secret takes an answer, and ignores one that is not owed. Only its relay can tell whether it is true.
func (x *Exchange) Secret(from genesis.Node, secret *wire.Secret) {
	index := secret.Builder - len(x.cfg.Genesis.Relays)
	for _, e := range x.errands {
		expected := e.to == nil && from == secret.Builder || e.to != nil && from == e.to.Node
		if !expected || e.pull.Relay != secret.Relay || index < 0 || !e.owed.Has(index) {
			continue
		}
		e.owed.Remove(index)
		if e.unsent.Remove(index); e.from != nil {
			e.from.Send(secret)
		} else if member, keyring := x.keys.MemberKey(secret.Builder), x.cfg.Keyring; !x.keys.shared(secret.Builder) {
			x.emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event { return Opened{secret.Builder, member, keyring.Open(member, secret)} }})
		}
	}
}

// Handle takes the outcome of one of the exchange's tasks.
func (x *Exchange) Handle(event core.Event) {
	switch e := event.(type) {
	case Opened:
		x.keys.learn(e.builder, e.member, e.secret)
	case Sealed:
		if e.secret != nil {
			x.sealed[e.secret.Relay] = e
			x.reply(e.asker, e.secret)
		}
	}
}
