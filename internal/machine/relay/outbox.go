package relay

import (
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// sender is the relay as its outbox sees it.
type sender struct{ *Relay }

func (r sender) Demand() uint16                 { return r.ingress.Gate().Declare() }
func (r sender) Folding()                       { r.custody.Folding() }
func (r sender) Carrying(s *set.Segment)        { r.ingress.Carrying(s) }
func (r sender) Hold(a proof.Aggregate)         { r.custody.Hold(a) }
func (r sender) Saved() proof.Aggregate         { return r.custody.Saved() }
func (r sender) Vouchers(s *set.Segment) int    { return r.vouchers.Count(s) }
func (r sender) Replicated(s *set.Segment) bool { return r.vouchers.Enough(s) }
func (r sender) BehindTheChain() bool           { return r.behindTheChain() }
func (r sender) StartedAt() time.Duration       { return r.startedAt }
func (r sender) CheckpointPeriod() uint64       { return r.custody.CheckpointPeriod() }

func (r role) Folded() { r.outbox.Folded() }

func (r role) Heard(p *peers.Peer) {
	if p.Beat.Report != nil || p.Beat.Hearsay != nil {
		r.ingress.HeedBuilders()
	}
	r.outbox.Heard(p)
	r.vouchers.Heard(p)
}

func (r role) Receive(p *peers.Peer, message wire.Message) (bool, error) {
	switch message := message.(type) {
	case *wire.Pull:
		r.outbox.Pull(p, message)
		return true, nil
	case *wire.Vouchers:
		r.vouchers.Take(p, message.List)
		return true, nil
	case *wire.Loan:
		if !p.IsRelay() {
			r.ingress.Borrowed(message)
			return true, nil
		}
	case *wire.Export:
		if p.IsRelay() {
			return true, errors.New("it is not for a link between relays")
		}
		offence := mesh.CheckColumn(r.seat, message.Set)
		return offence != nil, offence
	}
	return false, nil
}

func (role) Imported(genesis.Node, proof.Aggregate, []wire.Cells) {}

func (r role) Vacated(name set.Name) { r.outbox.Vacated(name) }

func (r role) Unlinked(p *peers.Peer) { r.outbox.Unlinked(p) }

func (r role) Beat(p *peers.Peer, beat *wire.Beat) {
	r.vouchers.Beat(p, beat)
	beat.Shedding = p.IsRelay() && r.ingress.BuilderShort()
	if p.IsRelay() && r.cfg.Genesis.ShardCount() > 1 {
		beat.Hearsay = r.ingress.Hearsay()
	}
	r.outbox.Beat(p, beat)
}

func (r role) Account() {
	r.ingress.HeedBuilders()
	r.mesh.TickLedgers()
	r.vouchers.Tick()
}

// behindTheChain reports whether the chain's cleared time is ahead of the relay's clock. One of them is wrong.
// Names up to that time may have been used, and no item that expires by then can be included.
func (r *Relay) behindTheChain() bool {
	tip := r.mesh.Chain().Tip()
	return tip != nil && r.mesh.TooEarlyFor(tip.Head.Cleared())
}
