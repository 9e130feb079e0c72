package mesh

import (
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// judgedAfter gives a new input time to describe its set and to prove it.
const judgedAfter set.Ticks = 4

// Connected takes a new link. Needy says that the peer has something that this node is overdue for.
func (m *Mesh) Connected(peer genesis.Node, needy bool) {
	p := m.peers.Connected(peer, needy)
	if p == nil {
		return
	}
	if p.IsRelay() {
		m.fetcher.Add(p.Node, p)
	}
	m.replan()
	if p.Link != nil && !p.Subscribed { // or else that has sent it a beat
		m.Beat(p)
	}
}

func (m *Mesh) unlinked(p *peers.Peer) {
	m.fetcher.Remove(p.Node)
	m.finality.Unlinked(p.Node)
	m.secrets.Unlinked(p)
	m.role.Unlinked(p)
}

// replan acts on the health of the links, and tells those whose subscriptions change.
func (m *Mesh) replan() {
	for _, p := range m.resubscribe() {
		m.Beat(p)
	}
}

func (m *Mesh) resubscribe() (changed []*peers.Peer) {
	m.peers.Plan()
	changed = m.peers.Subscribe(m.role.Inputs())
	for _, p := range changed {
		if !p.Subscribed {
			m.fetcher.Unsubscribe(p.Node)
		}
	}
	return changed
}

func (m *Mesh) tickLinks() {
	m.peers.Tick()
	m.peers.Settle(m.Rated().RatedPerTick(), m.behind)
	for _, p := range m.peers.Linked() {
		if p.IsRelay() && p.Subscribed && m.now.Steady-p.SubscribedAt >= m.cadence.Of(judgedAfter) {
			p.Judge(m.fetcher.Judge(p.Node, m.Row()))
		}
	}
	m.resubscribe()
	m.beginBeats()
}

func (m *Mesh) receive(e core.Received) {
	p := m.peers.Find(e.Peer)
	if p == nil {
		return
	}
	m.graceEnds = m.now.Steady + m.cadence.Of(peers.DeadAfter)
	if err := p.Hear(e.Message); err != nil {
		m.peers.HangUp(p, fmt.Sprintf("%v: %v", e.Message.Kind(), err))
	} else if offence := m.dispatch(p, e.Message); offence != nil {
		m.peers.Convict(p.Node, fmt.Errorf("%v: %w", e.Message.Kind(), offence))
	}
}

func (m *Mesh) dispatch(p *peers.Peer, message wire.Message) error {
	if beat, ok := message.(*wire.Beat); ok {
		m.onBeat(p, beat)
		return nil
	}
	if done, offence := m.role.Receive(p, message); done {
		return offence
	}
	if m.receiveExport(p, message) {
		return nil
	}
	switch message := message.(type) {
	case *wire.SecretPull:
		return m.secrets.Pull(p, message)
	case *wire.Secret:
		m.secrets.Secret(p.Node, message)
		return nil
	case *wire.Offer, *wire.Proof, *wire.Segments:
		if p.IsRelay() {
			return m.fetcher.Receive(p.Node, message, p.Subscribed)
		}
	case *wire.Pull, *wire.Have, *wire.Want, *wire.Ask, *wire.Loan, *wire.Vouchers, *wire.Striped, *wire.Stripe, *wire.StripePull:
	default:
		return m.finality.Receive(p.Node, message)
	}
	return errors.New("it is not for this kind of link")
}

// Beat sends a peer a beat.
func (m *Mesh) Beat(p *peers.Peer) {
	b := &wire.Beat{Time: m.Time(), Wanted: p.Wanted(), Subscribed: p.Subscribed, Sure: m.clock.Trusted(), Anchored: m.anchored(), Lead: m.clock.Lead(m.now)}
	if p.IsRelay() {
		b.Offers, b.Stranded = m.fetcher.Offers(p.Node), m.peers.Stranded()
	} else {
		b.Moved = m.peers.Moved()
	}
	m.finality.Beat(p.Node, b)
	if p.Beat != nil {
		b.Echo, b.Held = p.Beat.Time, m.now.Steady-p.BeatAt
	}
	m.role.Beat(p, b)
	p.Send(b)
}

func (m *Mesh) onBeat(p *peers.Peer, b *wire.Beat) {
	first := p.Beat == nil
	p.HearBeat(b, m.Time())
	if opinion, ok := m.clock.Hear(b, m.now.Steady); ok {
		p.Opinion = &opinion
	}
	m.finality.Heard(p.Node, p.Chosen(), b)
	if first {
		m.Beat(p) // at once, so that the peer can confirm its clock
	}
	m.role.Heard(p)
}
