package deposit

import (
	"context"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// A builder cuts a batch for the group of its newest roster. A relay hears of that roster only once a batch is dealt, and
// until then it would refuse the larger pieces of a smaller group, or a new guest. So a builder shows its amendments to a relay that has failed it.
//
// Invariant: those amendments say only what the relay takes from that builder, on that stream. The relay neither follows them nor passes them on,
// since their batches are not dealt, and may yet be replaced.

// amendmentPart has an amendment's certificate, and its number as the height.
const amendmentPart = startPart - 1

// KnowAmendments takes a source of the amendments that are not witnessed, oldest first. Until then there are none.
func (d *Dealer) KnowAmendments(unwitnessed func() []*roster.Amendment) {
	d.amendments.Store(&unwitnessed)
}

func (d *Dealer) showAmendments(ctx context.Context, h *holder) {
	source := d.amendments.Load()
	if source == nil {
		return
	}
	for _, a := range (*source)() {
		certificate, err := a.Certificate.Read()
		if err != nil || !d.exchange(ctx, h, frame{height: uint64(a.Number), part: amendmentPart, piece: certificate}).came {
			return
		}
	}
}

// An outlook is the relay's own roster, and a check of its next amendments.
type outlook struct {
	current func() *roster.Roster
	commits chain.Verifier
}

// KnowRoster lets builders show the vault amendments that follow the relay's roster.
func (v *Vault) KnowRoster(current func() *roster.Roster, commits chain.Verifier) {
	v.outlook.Store(&outlook{current, commits})
}

// foresee has a shelf go by an amendment, if that is the next.
func (s *shelf) foresee(request frame) {
	o := s.vault.outlook.Load()
	if o == nil {
		return
	}
	known := o.current()
	if s.foreseen != nil && s.foreseen.Number() > known.Number() {
		known = s.foreseen
	}
	if request.height != uint64(known.Number())+1 {
		return
	}
	if next, err := chain.OpenAmendment(known, request.piece, o.commits); err == nil {
		s.foreseen = next
	}
}

// isSeated goes by the later of the relay's roster and the one that it has been shown.
func (s *shelf) isSeated(relay genesis.Node) bool {
	if s.foreseen != nil && s.foreseen.Number() > s.vault.outlook.Load().current().Number() {
		holder := s.foreseen.Latest(relay)
		return !holder.Vacant()
	}
	return s.vault.seated(relay)
}
