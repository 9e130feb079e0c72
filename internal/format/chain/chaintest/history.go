package chaintest

import (
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A History is a chain of empty blocks, one a second, whose builders grant whatever a test says.
type History struct {
	chain.Trust
	Notices []*chain.Notice // by height, from 1
	// Sign returns the notice of a block, by the builders that a roster has for its height.
	Sign func(*roster.Roster, *chain.Block) *chain.Notice

	start item.Time
}

// NewHistory begins one just after a time.
func NewHistory(g *genesis.Genesis, start item.Time, sign func(*roster.Roster, *chain.Block) *chain.Notice) *History {
	return &History{Trust: chain.TrustIn(roster.New(g)), Notices: []*chain.Notice{nil}, Sign: sign, start: start}
}

// Draft returns a block that could have come at a height, with its census.
func (h *History) Draft(height uint64, changes ...roster.Change) (*chain.Block, *chain.Census) {
	g, ledger := h.Roster.Genesis(), new(chain.Ledger)
	if height > 1 {
		ledger.Apply(h.Notices[height-1].Head, new(batch.Batch))
	}
	d, err := ledger.Draft(g.Network(), chain.LimitsOf(g), 0, proof.Aggregate{Cutoff: h.start.Add(time.Duration(height) * time.Second)})
	if err != nil {
		panic(err)
	}
	var grants []roster.Grant
	for _, c := range changes {
		grants = append(grants, roster.Grant{Change: c, ByBuilders: true})
	}
	if d.Head.Grants = roster.EncodeGrants(grants); d.Head.Amends() {
		d.Head.Roster++
	}
	return &d.Block, ledger.Apply(d.Head, d.Batch)
}

// Add finalizes the next block.
func (h *History) Add(changes ...roster.Change) {
	block, _ := h.Draft(h.Height+1, changes...)
	h.Notices = append(h.Notices, h.Sign(h.Roster, block))
	h.Trust = h.After(h.Notices[h.Height+1])
}

// At returns the trust of one who has followed the chain up to a height.
func (h *History) At(height uint64) chain.Trust {
	t := chain.TrustIn(roster.New(h.Roster.Genesis()))
	for _, n := range h.Notices[:height+1] {
		t = t.After(n)
	}
	return t
}

// Source is a chain.Source.
func (h *History) Source(after uint32) (certificates [][]byte, _ error) {
	for _, a := range h.Roster.Amendments()[min(after, h.Amendments):] {
		certificates = append(certificates, a.Certificate.Held())
	}
	return append(certificates, h.Certificate()), nil
}
