package ingress

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// termsLast until the next report is overdue. Older ones could keep an overload's refusals going after its end.
const termsLast set.Ticks = 2

// terms passes the builders' terms of credit on to the relay's ledger.
type terms struct {
	genesis  *genesis.Genesis
	mesh     *mesh.Mesh
	ledger   *credit.Ledger
	builders int // that had seats at the last tick
	warning
}

// heedBuilders tells the ledger what the relay's builders say of the whole network, and what its peers say of theirs.
func (t *terms) heedBuilders() {
	if t.genesis.ShardCount() == 1 {
		t.heedWarnings()
		return
	}
	reports := credit.Reports{Hostile: (t.builders - 1) / 3}
	own := t.hearsay()
	for _, h := range own {
		reports.Direct = append(reports.Direct, termsOf(h))
	}
	heard := slices.Clone(own)
	for _, p := range t.mesh.Peers().Linked() {
		if !p.IsRelay() || !p.Live() || !p.Chosen() { // strangers could outnumber the rest
			continue
		}
		if h, ok := t.wordOfAnother(p, heard); ok {
			heard, reports.Hearsay = append(heard, h), append(reports.Hearsay, termsOf(h))
		} else if h, ok := t.wordOfAnother(p, own); ok {
			reports.Repeats = append(reports.Repeats, termsOf(h))
		}
	}
	t.ledger.Consult(reports)
}

// wordOfAnother returns what a peer says of a builder that is not among some.
func (t *terms) wordOfAnother(p *peers.Peer, known []wire.Hearsay) (wire.Hearsay, bool) {
	for _, h := range p.Beat.Hearsay {
		if !t.genesis.IsRelay(h.Builder) && !slices.ContainsFunc(known, func(k wire.Hearsay) bool { return k.Builder == h.Builder }) {
			return h, true
		}
	}
	return wire.Hearsay{}, false
}

// hearsay lists the terms that a relay has from its own builders.
func (t *terms) hearsay() (list []wire.Hearsay) {
	g := t.genesis
	for _, p := range t.mesh.Peers().Reporting() {
		if len(list) < wire.MaxHearsay && t.mesh.Time().Sub(p.Beat.Time) <= g.Tick().Of(termsLast) {
			list = append(list, wire.Hearsay{Builder: p.Node, Level: p.Beat.Report.Level, Spare: p.Beat.Report.Spare})
		}
	}
	return list
}

func termsOf(h wire.Hearsay) credit.Terms {
	return credit.Terms{Level: wire.Items(h.Level), Spare: wire.Items(h.Spare)}
}
