package hostile

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// raidPoll is how finely a raider times its moves.
	raidPoll = 50 * time.Millisecond
	// redialAfter only keeps a raider that is turned away from spinning.
	redialAfter = 200 * time.Millisecond
	// linkLife is shorter than it takes to judge that a link is of no use.
	linkLife = 6 * time.Second
	// Beside the builders and the victims, a raider calls on so many strangers in each shard that it carries, and then on others.
	strangers = 2
	// offerBurst is how far a raider runs ahead of one offer a tick: a little less than a peer allows.
	offerBurst = 3 * wire.MaxUnheardOffers
)

// everyRow is the column that a raider shows. No builder has it all, so the raider always seems in need.
var everyRow = wire.Column(bytes.Repeat([]byte{0xff}, len(wire.Column{})))

// A raider dials nodes that never asked for it, and keeps those links from the
// machine inside. It ends each after linkLife and dials again, for whatever a new link is allowed.
type raider struct {
	*traitor
	seizes   audience
	polling  bool          // the raider has taken over the timer
	turnedAt set.Tick      // when it did
	wakeAt   time.Duration // when the machine inside wants its Wake

	marks      []genesis.Node        // always raided
	intrusions []*intrusion          // to them, to the strangers, and from whoever called
	busy       map[genesis.Node]bool // peers that the machine inside is dialling
	refused    []genesis.Node        // its dials that are to fail
	offered    []peers.Bucket        // by node, as that node counts them
	out        []core.Effect

	author   *author                  // on the loop, where the voice's may not be used
	versions map[genesis.Node]*author // of its column, by builder
	bulk     proof.Aggregate          // the export that it sends again and again
}

// An intrusion is one of a raider's links, or the hope of one.
type intrusion struct {
	*raider
	pulse
	peer     genesis.Node
	attack   *attack
	intruder intruder // nil while there is no link
	dialling bool
	since    time.Duration // when it was last linked, or lost
	beatAt   time.Duration
	turns    int // links so far
}

// An intruder is what an attack does on one link of a raider's, besides beating.
type intruder interface {
	hear(wire.Message)
	// move is called when the link comes up, and then every raidPoll.
	move()
}

func newRaider(t *traitor) *raider {
	g := t.cfg.Node.Genesis
	r := &raider{traitor: t, seizes: kindOf(t.cfg).seizes, busy: map[genesis.Node]bool{}, versions: map[genesis.Node]*author{}, offered: make([]peers.Bucket, g.Nodes())}
	r.marks, r.author = t.cfg.victims(), newAuthor(t.cfg, uint64(t.cfg.Node.Self))
	for builder := len(g.Relays); builder < g.Nodes(); builder++ {
		r.marks = append(r.marks, builder)
	}
	r.marks = slices.DeleteFunc(r.marks, r.spares)
	return r
}

// spares reports whether a node is an accomplice, or none of the raider's attacks is for it.
func (r *raider) spares(peer genesis.Node) bool {
	_, accomplice := r.cfg.Plan.Turn(peer)
	return accomplice || r.attacks[r.choose(peer, 0, (*attack).intrudes)] == none
}

// seized reports whether the machine inside may no longer link to a peer.
func (r *raider) seized(peer genesis.Node) bool { return r.polling && r.seizes.has(r.cfg.Plan, peer) }

func (r *raider) Step(now core.Now, event core.Event) []core.Effect {
	r.now, r.out = now, nil
	if _, wake := event.(core.Wake); wake && r.cfg.Turned() {
		r.poll()
	} else if !r.intercept(event) {
		r.inside(event)
	}
	return r.out
}

// inside steps the machine inside, and keeps it off the raider's links.
func (r *raider) inside(event core.Event) {
	for _, effect := range r.traitor.Step(r.now, event) {
		switch e := effect.(type) {
		case core.WakeAt:
			if r.wakeAt = e.Steady; r.polling {
				continue
			}
		case core.Dial:
			if r.seized(e.Peer) || r.holds(e.Peer) {
				r.refused = append(r.refused, e.Peer)
				continue
			}
			r.busy[e.Peer] = true
		case core.Hangup:
			if delete(r.busy, e.Peer); r.holds(e.Peer) {
				continue
			}
		}
		r.out = append(r.out, effect)
	}
}

// intercept reports whether an event was of one of the raider's links.
func (r *raider) intercept(event core.Event) bool {
	switch e := event.(type) {
	case core.Connected:
		delete(r.busy, e.Peer)
		if !r.holds(e.Peer) && !r.seized(e.Peer) {
			return false
		}
		r.intrusion(e.Peer).begin()
	case core.DialFailed:
		return r.lost(e.Peer)
	case core.Disconnected:
		return r.lost(e.Peer)
	case core.Received:
		if !r.holds(e.Peer) {
			return false
		}
		if in := r.intrusion(e.Peer); in.intruder != nil {
			in.receive(e.Message)
		}
	default:
		return false
	}
	return true
}

func (r *raider) poll() {
	if !r.polling {
		r.polling, r.turnedAt = true, r.row()
	}
	if r.now.Steady >= r.wakeAt {
		r.wakeAt = math.MaxInt64
		r.inside(core.Wake{})
	}
	refused := r.refused
	r.refused = nil
	for _, peer := range refused {
		r.inside(core.DialFailed{Peer: peer})
	}
	for _, l := range slices.Clone(r.links) {
		if r.seized(l.peer) && r.link(l.peer) != nil {
			r.out = append(r.out, core.Hangup{Peer: l.peer})
			r.inside(core.Disconnected{Peer: l.peer})
		}
	}
	r.chooseTargets()
	for _, in := range r.intrusions {
		in.advance()
	}
	r.out = append(r.out, core.WakeAt{Steady: min(r.wakeAt, r.now.Steady+raidPoll)})
}

// chooseTargets gives up on each stranger whose link has ended, and draws another.
func (r *raider) chooseTargets() {
	r.intrusions = slices.DeleteFunc(r.intrusions, func(in *intrusion) bool {
		return in.due() && !slices.Contains(r.marks, in.peer)
	})
	for _, peer := range r.marks {
		r.intrusion(peer)
	}
	if stranger, most := r.stranger(); !r.spares(stranger) && len(r.intrusions) < len(r.marks)+most {
		r.intrusion(stranger)
	}
}

// stranger draws a relay that the raider may link to, and says how many such it calls on at once.
func (r *raider) stranger() (relay genesis.Node, most int) {
	g := r.cfg.Node.Genesis
	if r.cfg.isBuilder() {
		return r.random.IntN(len(g.Relays)), strangers * g.ShardCount()
	}
	return g.RelayAt(genesis.Seat{Shard: seat(r.cfg.Node).Shard, Origin: r.random.IntN(origins(r.cfg.Node))}), strangers
}

func (r *raider) find(peer genesis.Node) *intrusion {
	if i := slices.IndexFunc(r.intrusions, func(in *intrusion) bool { return in.peer == peer }); i >= 0 {
		return r.intrusions[i]
	}
	return nil
}

func (r *raider) intrusion(peer genesis.Node) *intrusion {
	in := r.find(peer)
	if in == nil {
		in = &intrusion{raider: r, peer: peer, since: -redialAfter}
		r.intrusions = append(r.intrusions, in)
	}
	return in
}

// holds reports whether the link to a peer, or the dial, is the raider's.
func (r *raider) holds(peer genesis.Node) bool {
	in := r.find(peer)
	return in != nil && (in.dialling || in.intruder != nil)
}

func (r *raider) lost(peer genesis.Node) bool {
	delete(r.busy, peer)
	held := r.holds(peer)
	if held {
		in := r.find(peer)
		in.intruder, in.dialling, in.since = nil, false, r.now.Steady
	}
	return held
}

func (in *intrusion) due() bool {
	return !in.dialling && in.intruder == nil && in.now.Steady-in.since >= redialAfter
}

// begin tries the next of the node's attacks, so that each peer meets them all in time.
func (in *intrusion) begin() {
	*in = intrusion{
		raider: in.raider, peer: in.peer, since: in.now.Steady, beatAt: in.now.Steady, turns: in.turns + 1,
		attack: in.attacks[in.choose(in.peer, in.turns, (*attack).intrudes)],
	}
	in.intruder = in.attack.begin(in)
	in.advance()
}

// receive starts the attack afresh when a standby is woken: until then its offers were ignored.
func (in *intrusion) receive(message wire.Message) {
	if b, ok := message.(*wire.Beat); ok && b.Subscribed && in.heard != nil && !in.heard.Subscribed {
		in.intruder = in.attack.begin(in)
	}
	in.pulse.hear(in.now, message)
	in.intruder.hear(message)
}

// mayOffer reports whether so many offers or exports would be heard, and would not convict the raider.
func (in *intrusion) mayOffer(n int) bool {
	trial := in.offered[in.peer]
	return (in.heard == nil || in.heard.Subscribed || in.cfg.isBuilder()) && trial.Spend(in.cfg.tick(), in.now.Steady, n, 1, offerBurst)
}

func (in *intrusion) advance() {
	switch {
	case in.due() && in.link(in.peer) == nil && !in.busy[in.peer]:
		in.dialling = true
		in.out = append(in.out, core.Dial{Peer: in.peer, Column: everyRow})
	case in.intruder == nil:
	case in.age() > linkLife:
		in.hangUp()
	default:
		if in.now.Steady >= in.beatAt {
			in.beatAt = in.now.Steady + in.cfg.tick().Length()
			in.say(in.twistBeat(in.beat(in.now)))
		}
		in.intruder.move()
	}
}

// twistBeat lets an intruder that has a way with beats have it.
func (in *intrusion) twistBeat(b *wire.Beat) *wire.Beat {
	if twister, ok := in.intruder.(interface{ twist(*wire.Beat) }); ok {
		twister.twist(b)
	}
	return b
}

func (in *intrusion) age() time.Duration { return in.now.Steady - in.since }

func (in *intrusion) say(message wire.Message) {
	if kind := message.Kind(); kind == wire.KindOffer || kind == wire.KindExport {
		in.offered[in.peer].Spend(in.cfg.tick(), in.now.Steady, 1, 1, offerBurst)
	}
	in.out = append(in.out, core.Send{Peer: in.peer, Message: message})
}

func (in *intrusion) hangUp() {
	in.out = append(in.out, core.Hangup{Peer: in.peer})
	in.intruder, in.since = nil, in.now.Steady-redialAfter
}

// idler is an intruder that does nothing, for others to build on.
type idler struct{ *intrusion }

func (idler) hear(wire.Message) {}
func (idler) move()             {}
