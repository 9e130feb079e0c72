package mesh

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/clock"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A link that comes up within lastWelcome of the next tick waits for it. Were this
	// process held up for a moment, this tick's proof would leave in that one.
	lastWelcome set.Ticks = 0.25
	// judgedAfter gives a new input time to describe its set and to prove it.
	judgedAfter set.Ticks = 4
	// builderWait is the ticks for which a starting relay waits to hear the time from a builder.
	builderWait = 4
)

func (m *Mesh) connected(e core.Connected) {
	p := m.peers.Connected(e.Peer, m.lacks(e.Peer, e.Column))
	if p == nil {
		return
	}
	m.fetcher.Add(p.Node, p)
	m.replan()
	if p.Link != nil && !p.Subscribed { // or else that has sent it a beat
		m.beat(p)
	}
}

func (m *Mesh) unlinked(p *peers.Peer) {
	m.fetcher.Remove(p.Node)
	m.publisher.Unlinked(p)
	m.follower.Forget(p.Node)
	if m.backfill != nil {
		m.backfill.Unlinked(p)
	}
}

// replan acts on the health of the links, and tells those whose subscriptions change.
func (m *Mesh) replan() {
	for _, p := range m.resubscribe() {
		m.beat(p)
	}
}

func (m *Mesh) resubscribe() (changed []*peers.Peer) {
	m.peers.Plan()
	changed = m.peers.Subscribe()
	for _, p := range changed {
		if !p.Subscribed {
			m.fetcher.Unsubscribe(p.Node)
		}
	}
	return changed
}

func (m *Mesh) tickLinks() {
	m.peers.Tick()
	for _, p := range m.peers.Linked() {
		if p.IsRelay() && p.Subscribed && m.now.Steady-p.SubscribedAt >= m.cadence.Of(judgedAfter) {
			p.Judge(m.fetcher.Judge(p.Node, m.Row()))
		}
	}
	m.resubscribe()
	for _, p := range m.peers.Linked() {
		m.beat(p)
	}
}

func (m *Mesh) receive(e core.Received) {
	p := m.peers.Find(e.Peer)
	if p == nil {
		return
	}
	offence := p.Hear(e.Message)
	if offence == nil {
		offence = m.dispatch(p, e.Message)
	}
	if offence != nil {
		m.peers.Convict(p.Node, fmt.Errorf("%v: %w", e.Message.Kind(), offence))
	}
}

func (m *Mesh) dispatch(p *peers.Peer, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Beat:
		m.onBeat(p, message)
	case *wire.Offer:
		return m.fetcher.Offer(p.Node, message, p.Subscribed)
	case *wire.Proof:
		return m.fetcher.Proof(p.Node, message)
	case *wire.Pull:
		m.publisher.Pull(m.now.Steady, p, message)
	case *wire.Segments:
		return m.fetcher.Segments(p.Node, message)
	case *wire.Have, *wire.Want:
		if !m.betweenBuilders(p) {
			return errors.New("it is only for a link between builders")
		}
		m.onGaps(p, message)
	default:
		return m.follower.Receive(p.Node, message)
	}
	return nil
}

func (m *Mesh) beat(p *peers.Peer) {
	b := &wire.Beat{
		Time: m.Time(), Offers: m.fetcher.Offers(p.Node), Wanted: p.Wanted(), Subscribed: p.Subscribed,
		Sure: m.clock.Trusted(), Height: m.follower.Tip().Height(),
	}
	if p.Beat != nil {
		b.Echo, b.Held = p.Beat.Time, m.now.Steady-p.BeatAt
	}
	if !m.isRelay() && p.IsRelay() && m.clock.Trusted() && !m.catching.behind {
		b.Report = m.report(m.cfg.Genesis.Seat(p.Node))
	}
	p.Send(b)
}

func (m *Mesh) onBeat(p *peers.Peer, b *wire.Beat) {
	first, unsure := p.Beat == nil, p.Beat == nil || !p.Beat.Sure
	p.HearBeat(b, m.Time())
	if opinion, ok := m.clock.Hear(b, m.now.Steady); ok {
		p.Opinion = &opinion
	}
	m.follower.Heard(p.Node, b.Height)
	if b.Report != nil {
		m.heedBuilders()
	}
	if first {
		m.beat(p) // at once, so that the peer can confirm its clock
	}
	if unsure {
		m.announce(p)
	}
	if m.isRelay() {
		m.publisher.Heard(p, m.UntilTick() > m.cadence.Of(lastWelcome))
	}
}

// reviewClock asks only the peers that the layout chose. Most of a shard, or of a builder's feeds, may
// be hostile. So builders that are sure of the time outvote any number of relays, and for a relay one that agrees is enough.
func (m *Mesh) reviewClock() {
	var all, sureRelays, sureBuilders []clock.Opinion
	for _, p := range m.peers.Linked() {
		if p.Opinion == nil || !p.Chosen() || !p.Heard() {
			continue
		}
		if m.clock.Confirmed() && !p.Beat.Sure && !m.clock.ConfirmedBy(*p.Opinion) {
			continue // one that has just started with a wrong clock must learn ours, and not unsettle it
		}
		switch all = append(all, *p.Opinion); {
		case p.Beat.Sure && p.IsRelay():
			sureRelays = append(sureRelays, *p.Opinion)
		case p.Beat.Sure:
			sureBuilders = append(sureBuilders, *p.Opinion)
		}
	}
	vouched := m.isRelay() && slices.ContainsFunc(sureBuilders, m.clock.ConfirmedBy)
	if m.isRelay() && !vouched && len(sureBuilders) < 2 && m.ticks < builderWait {
		return // a clock that is confirmed stays so, and its peers may all be hostile
	}
	if g := m.cfg.Genesis; !m.isRelay() && len(g.Builders) == 1 {
		m.clock.Learn(sureRelays)
	} else if len(sureBuilders) > 1 || m.isRelay() && g.ShardSize(m.carried[0]) == 1 {
		m.clock.Learn(sureBuilders)
	} else {
		m.clock.Learn(sureBuilders, sureRelays)
	}
	if vouched || m.clock.DecidedBy(sureBuilders) {
		all = sureBuilders
	}
	m.clock.Review(m.now, all)
}
