package builder

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
)

// exports reports whether builders make exports, to judge by this one.
func (b *Builder) exports() bool {
	return export.Pays(b.cfg.Genesis, b.cfg.Profile, len(b.feeds), b.cfg.Cores)
}

// exporting reports whether this one does now.
func (b *Builder) exporting() bool {
	return b.relief.shed < b.relief.lastStep() && b.relief.muted == 0 && b.exports()
}

func (b role) Exported(a proof.Aggregate, madeFrom []fold.Claim) {
	if a.Proof != nil {
		b.mesh.Folder().Supersede(&fold.Whole{Aggregate: a, From: b.cfg.Self}, madeFrom)
		b.noteExported(a.Set, b.cfg.Self, b.feeds)
		b.replicas.Exported(a)
	}
	if b.relief.shed < b.relief.lastStep() { // or else it was begun before the builder gave up, and the others have stopped waiting
		if plain := b.exchange.serve(a, b.importers()); a.Proof != nil {
			b.exchange.send(b.holdForLatecomers(a, plain), a)
		}
	}
}

// importers are the builders that are sent exports. One that is silent has most likely stalled, and should find its exports waiting; or else this one has.
// But while many are late, it is the lines that are full.
func (b *Builder) importers() []*peers.Peer {
	prompt := b.builders(func(p *peers.Peer) bool { return p.Live() && p.Unread() <= b.cfg.Genesis.Tick().Of(longestWait) })
	stalled := 1+len(prompt) >= chain.Quorum(b.mesh.Roster().Builders()) || b.mesh.Steady() < b.relief.stalled
	return b.builders(func(p *peers.Peer) bool { return p.Heard() || stalled && b.relief.mostlyFeeds() && p.Beat != nil })
}

func (b *Builder) ask() {
	pace := backfill.Pace{Exports: b.exports(), Patient: b.relief.shed > 0, Ample: b.relief.atEase() && b.relief.mostlyFeeds()}
	b.backfill.Ask(b.builders((*peers.Peer).Live), pace)
	b.backfill.AskFar(b.builders(func(p *peers.Peer) bool { return p.Heard() && !p.Live() }), pace)
}

// serveWants doesn't wait for an export where there will be none.
func (b *Builder) serveWants(of ...*peers.Peer) {
	if !b.exporting() {
		b.exchange.serve(proof.Aggregate{}, of)
	}
}

// Receive takes the exchange's messages, and leaves the exports that may be sent to the mesh.
func (b role) Receive(p *peers.Peer, message wire.Message) (bool, error) {
	if !p.IsRelay() && b.striper.Receive(p, message) {
		return true, nil
	}
	switch message := message.(type) {
	case *wire.Export:
		if p.IsRelay() {
			offence := mesh.CheckColumn(b.cfg.Genesis.Seat(p.Node), message.Set)
			return offence != nil, offence
		}
	case *wire.Offer:
		if p.IsRelay() {
			b.expect(p, message)
		}
	case *wire.Ask:
		if p.IsRelay() {
			lend := b.lender.Lend
			if message.Whole {
				lend = b.lender.LendWhole
			}
			p.Send(&wire.Loan{Asked: message.Items, Lent: lend(p.Node, message.Items), Whole: message.Whole})
			return true, nil
		}
	case *wire.Have:
		if !p.IsRelay() {
			if overdue := b.backfill.Have(p, message); overdue && !b.exports() { // with exports, asking waits for the next one anyway
				b.ask()
			}
			return true, nil
		}
	case *wire.Vouchers:
		if !p.IsRelay() {
			b.courier.Take(p.Node, message.List)
			return true, nil
		}
	case *wire.Want:
		if p.IsRelay() {
			b.exchange.returnColumn(p)
		} else {
			b.backfill.Want(p, message)
			b.serveWants(p)
		}
		return true, nil
	}
	return false, nil
}
