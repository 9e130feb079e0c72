package main

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/machine/relay"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// passer is a relay whose folds may take several ticks. In each tick that its own
// fold won't end in, it sends a peer's verified proof instead. It makes all the
// offers and answers itself, and the relay inside does the rest.
type passer struct {
	*relay.Relay
	cfg     core.Config
	links   []*outlet
	effects []core.Effect

	tick    uint64
	spent   bool             // this tick's one proof has gone out
	next    *proof.Aggregate // what the relay is folding, or has folded and not sent
	readyAt time.Duration    // when that fold should end
	offered bool             // the links have next's offer, and no later one
	sentOwn item.Time        // the cutoff of the relay's own latest that has gone out
	sent    set.Set          // the last set that went out with a proof
}

// outlet is one subscription.
type outlet struct {
	peer         genesis.Node
	sender       *publish.Sender
	last, before set.Set // its last two offers
	greeted      bool    // with any offer
	owed         bool    // the proof of its last offer
}

// passOn leaves builders and hostile relays as they are.
func passOn(cfg core.Config, machine core.Machine) core.Machine {
	if r, ok := machine.(*relay.Relay); ok {
		return &passer{Relay: r, cfg: cfg}
	}
	return machine
}

func (p *passer) Step(now core.Now, event core.Event) []core.Effect {
	p.effects = nil
	switch e := event.(type) {
	case core.Received:
		p.hear(e.Peer, e.Message)
	case core.Disconnected:
		p.unlink(e.Peer)
	}
	for _, effect := range p.Relay.Step(now, event) {
		if p.keeps(effect) {
			p.effects = append(p.effects, effect)
		}
	}
	p.speak()
	return p.effects
}

func (p *passer) hear(peer genesis.Node, message wire.Message) {
	i := slices.IndexFunc(p.links, func(l *outlet) bool { return l.peer == peer })
	switch m := message.(type) {
	case *wire.Beat:
		if !m.Subscribed {
			p.unlink(peer)
		} else if i < 0 {
			p.links = append(p.links, &outlet{peer: peer, sender: publish.NewSender(set.Salt(p.cfg.Random[:len(set.Salt{})]))})
		}
	case *wire.Pull:
		answer := new(wire.Segments)
		if g := p.cfg.Genesis; i >= 0 {
			answer = publish.Answer(m, p.links[i].find, wire.AnswerBytes(g), wire.SetBudget(g)/4)
		}
		p.effects = append(p.effects, core.Send{Peer: peer, Message: answer})
	}
}

func (l *outlet) find(id set.RowID, origins set.Bitmap) []*set.Segment {
	last := l.last.Row(id)
	return append(last.Pick(origins), l.before.Row(id).Pick(origins.Minus(last.Origins()))...)
}

func (p *passer) unlink(peer genesis.Node) {
	p.links = slices.DeleteFunc(p.links, func(l *outlet) bool { return l.peer == peer })
}

// keeps notes what the relay inside is doing, and swallows its offers, proofs and answers.
func (p *passer) keeps(effect core.Effect) bool {
	switch e := effect.(type) {
	case core.Hangup:
		p.unlink(e.Peer)
	case core.Task:
		if e.Lane == core.LaneTick {
			p.noteFold(e)
		}
	case core.Send:
		switch e.Message.(type) {
		case *wire.Offer, *wire.Proof, *wire.Segments:
			return false
		}
	}
	return true
}

// dryRun is a prover that only looks at what it is asked to fold.
type dryRun struct {
	proof.System
	fold proof.Fold
}

func (d *dryRun) Fold(f proof.Fold) (proof.Proof, error) {
	d.fold = f
	return nil, errors.ErrUnsupported
}

func (p *passer) noteFold(task core.Task) {
	var d dryRun
	task.Run(&d)
	inputs := len(d.fold.Inputs)
	if d.fold.Own != nil {
		inputs += len(d.fold.Own.Parts)
	}
	p.next, p.offered = &proof.Aggregate{Set: d.fold.Output, Cutoff: d.fold.Cutoff}, false
	p.readyAt = p.Mesh().Steady() + p.Mesh().FoldTime(inputs)
}

// speak uses the tick's one proof, if it is still there to use and the time has come.
func (p *passer) speak() {
	m := p.Mesh()
	if p.tick != m.Ticks() {
		p.tick, p.spent = m.Ticks(), false
	}
	switch own := m.Aggregate(); {
	case p.spent:
	case own.Proof != nil && own.Cutoff > p.sentOwn:
		if !p.offered || p.next.Cutoff != own.Cutoff {
			p.offer(own)
		}
		p.prove(own)
		p.sentOwn, p.offered = own.Cutoff, false
	case p.next == nil || p.offered:
	case p.next.Cutoff == own.Cutoff: // it has nothing to fold
		if slices.ContainsFunc(p.links, func(l *outlet) bool { return !l.greeted }) {
			p.offer(own)
			p.prove(own)
		}
	case p.readyAt < m.Steady()+m.UntilTick():
		p.offer(*p.next)
		p.offered = true
	default:
		if best, ok := p.mostNews(peerAggregates(m.Claims())); ok {
			p.offer(best)
			p.prove(best)
		}
	}
}

// peerAggregates returns the claims of which the relay can open every row.
func peerAggregates(claims []fold.Claim) (aggregates []proof.Aggregate) {
	for _, c := range claims {
		in := c.Input()
		rows := make([]*set.Row, len(in.Heads))
		for i, head := range in.Heads {
			rows[i] = c.Open(head.RowID)
		}
		if !slices.Contains(rows, nil) {
			whole, _ := set.FromRows(rows) // they are in order
			aggregates = append(aggregates, proof.Aggregate{Set: whole, Cutoff: in.Cutoff, Proof: in.Proof})
		}
	}
	return aggregates
}

// mostNews picks the aggregate that adds the most to what went out last.
func (p *passer) mostNews(aggregates []proof.Aggregate) (best proof.Aggregate, ok bool) {
	most := 0
	for _, a := range aggregates {
		news := 0
		for _, row := range a.Set.Rows() {
			news += row.Origins().Minus(p.sent.Row(row.ID()).Origins()).Len()
		}
		if news > most && p.agrees(a.Set) {
			best, most = a, news
		}
	}
	return best, most > 0
}

// agrees reports whether a set has no rival of a segment that the relay holds, since an
// offer can't change a cell, and no stub, which the relay could not serve.
func (p *passer) agrees(s set.Set) bool {
	for segment := range s.Segments() {
		if live := p.Segment(segment.Name()); segment.IsStub() || live != nil && live != segment && live.Digest() != segment.Digest() {
			return false
		}
	}
	return true
}

func (p *passer) offer(a proof.Aggregate) {
	for _, l := range p.links {
		offer := l.sender.Whole(a.Set, a.Cutoff)
		offer.Pushed = publish.Pushed(offer, a.Set, nil, publish.PushBytes(p.cfg.Genesis.IsRelay(l.peer)), func(set.RowID) set.Bitmap { return nil })
		l.greeted, l.owed, l.last, l.before = true, true, a.Set, l.last
		p.effects = append(p.effects, core.Send{Peer: l.peer, Message: offer})
	}
}

func (p *passer) prove(a proof.Aggregate) {
	p.spent, p.sent = true, a.Set
	for _, l := range p.links {
		if l.owed {
			l.owed = false
			p.effects = append(p.effects, core.Send{Peer: l.peer, Message: &wire.Proof{Proof: a.Proof}})
		}
	}
}
