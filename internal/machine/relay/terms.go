package relay

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// termsLast until the next report is overdue. Older ones could keep an overload's refusals going after its end.
const termsLast set.Ticks = 2

// heedBuilders tells the ledger what the relay's builders say of the whole network, and what its peers say of theirs.
func (r *Relay) heedBuilders() {
	if r.cfg.Genesis.ShardCount() == 1 {
		r.heedWarnings()
		return
	}
	reports := credit.Reports{Hostile: (r.builders - 1) / 3}
	own := r.hearsay()
	for _, h := range own {
		reports.Direct = append(reports.Direct, termsOf(h))
	}
	heard := slices.Clone(own)
	for _, p := range r.mesh.Peers().Linked() {
		if !p.IsRelay() || !p.Live() || !p.Chosen() { // strangers could outnumber the rest
			continue
		}
		if h, ok := r.wordOfAnother(p, heard); ok {
			heard, reports.Hearsay = append(heard, h), append(reports.Hearsay, termsOf(h))
		} else if h, ok := r.wordOfAnother(p, own); ok {
			reports.Repeats = append(reports.Repeats, termsOf(h))
		}
	}
	r.ledger.Consult(reports)
}

// wordOfAnother returns what a peer says of a builder that is not among some.
func (r *Relay) wordOfAnother(p *peers.Peer, known []wire.Hearsay) (wire.Hearsay, bool) {
	for _, h := range p.Beat.Hearsay {
		if !r.cfg.Genesis.IsRelay(h.Builder) && !slices.ContainsFunc(known, func(k wire.Hearsay) bool { return k.Builder == h.Builder }) {
			return h, true
		}
	}
	return wire.Hearsay{}, false
}

// hearsay lists the terms that a relay has from its own builders.
func (r *Relay) hearsay() (list []wire.Hearsay) {
	g := r.cfg.Genesis
	for _, p := range r.reporting() {
		if len(list) < wire.MaxHearsay && r.mesh.Time().Sub(p.Beat.Time) <= g.Tick().Of(termsLast) {
			list = append(list, wire.Hearsay{Builder: p.Node, Level: p.Beat.Report.Level, Spare: p.Beat.Report.Spare})
		}
	}
	return list
}

func termsOf(h wire.Hearsay) credit.Terms {
	return credit.Terms{Level: wire.Items(h.Level), Spare: wire.Items(h.Spare)}
}
