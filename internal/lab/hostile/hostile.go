// Package hostile turns an honest relay or builder into one that breaks the protocol, for
// real processes and for the simulator alike.
//
// The honest machine goes on running inside, so an attacker keeps its links and
// knows all that an honest node would. It has its own keys and a prover that costs it
// nothing, but only the prover's interface: it cannot prove what is false.
//
// Each kind of hostility has a file, and is several attacks. There are three ways
// to mount one: a traitor alters what the honest machine says, its voice offers
// sets of an author's making, and a raider opens links of its own. All that they
// assume of the grid and of messages' fields is in protocol.go. What a builder does
// with its vote is not here, but at the chain's engine.
package hostile

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Config describes one hostile node.
type Config struct {
	// Plan says how this node turns. It is also all that colluders need to agree on.
	Plan *scenario.Plan
	// Attack, if not empty, is the only one of its kind's to be used.
	Attack string
	Node   core.Config
	Prover proof.System
	// Vouch, if set, proves an item of the attacker's own without the cost of signing it.
	Vouch func(item.ID) proof.Proof
	// Turned reports whether the time to be honest is over.
	Turned func() bool
	// Counterfeit, if set, returns a false notice of a height, or the certificate of a false amendment, signed with the builder's vote.
	Counterfeit func(height uint64, amendment bool) []byte
	// NoEngine says that the chain is a model, and so a builder's proposals can be spoiled only here.
	NoEngine bool
}

// traitor stands between an honest machine and the world.
type traitor struct {
	core.Machine
	cfg     Config
	attacks []*attack // the last is none
	random  *rand.Rand
	// The columns of all relays, of those that it picks on, and of all that it has been linked to.
	whole, victims, feeds grid

	now     core.Now
	ticks   time.Duration // whole ticks of the steady clock, at the last one acted on
	links   []*link
	effects []core.Effect

	voice
	memory memory // for the kind "random"
	proposer
}

type link struct {
	peer       genesis.Node
	attack     int
	salt       set.Salt
	subscribed bool
	offered    []wire.RowPull // what the peer has added lately
	latestPull *wire.Pull     // the honest machine's
	pulls      []bool         // unanswered, oldest first: whether each is the honest machine's
	kept       []kept         // messages held back, in order
	lies       []falseTime    // the latest beats that lied
	export     *wire.Export   // the honest machine's, until its proof comes
	wanted     []wire.Cells   // by the peer, and not yet disowned
	notice     *wire.Notice   // the first that it was sent

	// Once the traitor offers sets of its own making:
	sender *offerer
	told   [2]set.Set // the latest, and the one before
}

type kept struct {
	message wire.Message
	until   time.Duration
}

// New returns a node that acts as honest does until it has turned.
func New(honest core.Machine, cfg Config) core.Machine {
	t := &traitor{Machine: honest, cfg: cfg, attacks: append(chosen(cfg), none), random: rand.New(rand.NewChaCha8(cfg.Node.Random))}
	t.whole, t.victims, t.feeds = cfg.wholeGrid(), cfg.gridOf(cfg.victims()), cfg.gridOf(nil)
	for range len(t.attacks) - 1 {
		t.authors = append(t.authors, newAuthor(cfg, t.random.Uint64()))
	}
	if slices.ContainsFunc(t.attacks, (*attack).intrudes) {
		return newRaider(t)
	}
	return t
}

func (t *traitor) Step(now core.Now, event core.Event) []core.Effect {
	t.now, t.effects = now, nil
	turned := t.cfg.Turned()
	if event = t.hear(event, turned); event != nil {
		for _, effect := range t.Machine.Step(now, event) {
			t.filter(effect, turned)
		}
	}
	if turned {
		t.act()
	}
	return t.effects
}

// hear returns the event that the honest machine is to have, or nil.
func (t *traitor) hear(event core.Event, turned bool) core.Event {
	switch e := event.(type) {
	case core.Connected:
		t.unlink(e.Peer)
		l := &link{peer: e.Peer, attack: t.choose(e.Peer, 0, (*attack).betrays)}
		t.links = append(t.links, l)
		if !t.cfg.Plan.IsBuilder(e.Peer) {
			seat := t.cfg.Plan.Seat(e.Peer)
			t.feeds[seat.Shard].Add(seat.Origin)
		}
		if t.speaking && t.attacks[l.attack].compose != nil {
			l.sender = t.cfg.newOfferer(l.salt)
		}
	case core.Disconnected:
		t.unlink(e.Peer)
	case core.Received:
		l := t.link(e.Peer)
		if l == nil {
			break
		}
		if !t.passes(l, e.Message, turned) {
			return nil
		}
		if restore := t.attacks[l.attack].restore; restore != nil {
			return core.Received{Peer: e.Peer, Message: restore(t, l, e.Message)}
		}
	case overheard:
		t.overhear(e, turned)
		return e.result
	case composed:
		t.speak(e)
		return nil
	}
	return event
}

func (t *traitor) passes(l *link, message wire.Message, turned bool) bool {
	switch m := message.(type) {
	case *wire.Beat:
		if l.subscribed = m.Subscribed; !m.Subscribed && l.sender != nil {
			l.sender = t.cfg.newOfferer(l.salt)
		}
	case *wire.Offer:
		l.offered = append(l.offered, additions(m)...)
		l.offered = l.offered[max(0, len(l.offered)-wire.MaxRows):]
	case *wire.Segments:
		if len(l.pulls) > 0 {
			honest := l.pulls[0]
			if l.pulls = l.pulls[1:]; !honest {
				return false // or the honest machine would convict the peer, and so end the attack
			}
		}
	case *wire.Pull:
		if l.sender != nil {
			t.serve(l, m)
			return false
		}
	}
	return !turned || !t.attacks[l.attack].deaf
}

// filter passes on, changes or swallows one of the honest machine's effects.
func (t *traitor) filter(effect core.Effect, turned bool) {
	switch e := effect.(type) {
	case core.Task:
		if e.Lane == core.LaneTick {
			effect = eavesdrop(e)
		}
	case core.Proposed:
		if effect = t.propose(e, turned); effect == nil {
			return
		}
	case core.Hangup:
		if l := t.link(e.Peer); l != nil && turned && t.attacks[l.attack].deaf {
			return
		}
		t.unlink(e.Peer)
	case core.Send:
		if l := t.link(e.Peer); l != nil {
			t.filterSend(l, e.Message, turned)
		}
		return
	}
	t.effects = append(t.effects, effect)
}

func (t *traitor) filterSend(l *link, message wire.Message, turned bool) {
	switch m := message.(type) {
	case *wire.Offer:
		if l.sender != nil {
			return
		}
		l.salt = m.Salt
	case *wire.Pull:
		l.latestPull = m
	case *wire.Export, *wire.Striped, *wire.Proof:
		if l.sender != nil {
			return
		}
	}
	if turned {
		t.twist(l, message)
	} else {
		t.send(l, message)
	}
}

// twist sends a message as the link's attack would have it.
func (t *traitor) twist(l *link, message wire.Message) {
	if rewrite := t.attacks[l.attack].rewrite; rewrite != nil {
		message = rewrite(t, l, message)
	}
	if message != nil {
		t.send(l, message)
	}
}

func (t *traitor) send(l *link, message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok {
		if l.pulls = append(l.pulls, pull == l.latestPull); pull == l.latestPull {
			l.latestPull = nil
		}
	}
	t.effects = append(t.effects, core.Send{Peer: l.peer, Message: message})
}

// act does what no event of the honest machine calls for.
func (t *traitor) act() {
	for _, l := range t.links {
		for len(l.kept) > 0 && l.kept[0].until <= t.now.Steady {
			t.send(l, l.kept[0].message)
			l.kept = l.kept[1:]
		}
	}
	ticks := t.now.Steady / t.cfg.tick().Length()
	if ticks == t.ticks {
		return
	}
	t.ticks = ticks
	for _, l := range t.links {
		if each := t.attacks[l.attack].eachTick; each != nil {
			each(t, l)
		}
	}
	if !t.prompt() {
		t.compose()
	}
}

func (t *traitor) link(peer genesis.Node) *link {
	if i := slices.IndexFunc(t.links, func(l *link) bool { return l.peer == peer }); i >= 0 {
		return t.links[i]
	}
	return nil
}

func (t *traitor) unlink(peer genesis.Node) {
	t.links = slices.DeleteFunc(t.links, func(l *link) bool { return l.peer == peer })
}
