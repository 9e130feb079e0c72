package chain

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Amends reports whether the block changes the roster.
func (h Head) Amends() bool { return h.Grants != "" }

// RosterBefore counts the amendments in earlier blocks.
func (h Head) RosterBefore() uint32 {
	if h.Amends() {
		return h.Roster - 1
	}
	return h.Roster
}

// lastAmendment is the next head's Amendment.
func (h Head) lastAmendment() item.Hash {
	if h.Amends() {
		return h.Hash()
	}
	return h.Amendment
}

// Grant makes a draft grant some requests, or fails if the roster would not.
// With none it has an empty amendment, if its date has fallen back from the last one's. That brings in what a falsely dated block has granted.
func (d *Draft) Grant(r *roster.Roster, network item.Network, requests []byte) error {
	if r.Number() != d.Head.RosterBefore() {
		return fmt.Errorf("%w: it has %d amendments, and the chain %d", ErrOldRoster, r.Number(), d.Head.RosterBefore())
	}
	if limit := roster.MaxRequestBytes(r.Genesis()); len(requests) > limit {
		return fmt.Errorf("%w: %d bytes of requests, at most %d", ErrUnfit, len(requests), limit)
	}
	parsed, err := roster.ParseRequests(requests)
	if err != nil {
		return err
	}
	if len(parsed) == 0 {
		if n := r.Number(); n > 0 && d.Head.inForceFrom(r) < r.Amendments()[n-1].From {
			d.Head.Roster, d.Head.Grants = n+1, roster.NoGrants
		}
		return nil
	}
	grants, err := r.Grant(network, d.Head.Date(), parsed)
	if err == nil {
		d.Head.Roster, d.Head.Grants, d.Requests = r.Number()+1, roster.EncodeGrants(grants), requests
	}
	return err
}

// inForceFrom is the tick from which relays act on the block's amendment.
func (h Head) inForceFrom(r *roster.Roster) set.Tick {
	return r.Genesis().Tick().At(h.Date()) + roster.LeadTicks
}

// Amend returns the roster after a notice's block, if that has its next amendment, and otherwise r.
func (n *Notice) Amend(r *roster.Roster) *roster.Roster {
	if n == nil || !n.Head.Amends() {
		return r
	}
	if next, err := amend(r, n.Head, n.Certificate()); err == nil {
		return next
	}
	return r
}

// OpenAmendment checks that a certificate is of the block with a roster's next amendment, and
// returns the roster after it. That shows a history that could be true: see [Trust] for whether it is.
func OpenAmendment(r *roster.Roster, certificate []byte, v Verifier) (*roster.Roster, error) {
	head, err := OpenCertificate(certificate, v.Under(r))
	if err != nil {
		return nil, fmt.Errorf("amendment %d: %w", r.Number()+1, err)
	}
	return amend(r, head, certificate)
}

func amend(r *roster.Roster, head Head, certificate []byte) (*roster.Roster, error) {
	if !head.Amends() || head.Roster != r.Number()+1 || head.Height <= TrustIn(r).Height {
		return nil, fmt.Errorf("%w: block %d does not have amendment %d, after the one before", ErrMalformed, head.Height, r.Number()+1)
	}
	if !TrustIn(r).leadsTo(head) {
		return nil, fmt.Errorf("%w: amendment %d, in block %d: %w", ErrMalformed, head.Roster, head.Height, ErrOtherAmendments)
	}
	grants, err := roster.ParseGrants(head.Grants, r.Genesis().Nodes())
	if err != nil {
		return nil, fmt.Errorf("%w: amendment %d: %w", ErrMalformed, head.Roster, err)
	}
	return r.With(&roster.Amendment{
		Number: head.Roster, Height: head.Height, Time: head.Time, Head: head.Hash(),
		From: head.inForceFrom(r), Grants: grants, Certificate: roster.Hold(certificate),
	}), nil
}

// Replay opens a source's amendments until the roster has so many. It returns as far as it came, even with an error.
func Replay(r *roster.Roster, number uint32, v Verifier, source Source) (*roster.Roster, error) {
	tooFew := func() error { return fmt.Errorf("%w: it has %d amendments of %d", ErrOldRoster, r.Number(), number) }
	for r.Number() < number {
		certificates, err := source(r.Number())
		if err == nil && len(certificates) == 0 {
			err = tooFew()
		}
		if err != nil {
			return r, err
		}
		for _, certificate := range certificates[:min(len(certificates), int(number-r.Number()))] {
			if n, err := ParseCertificate(certificate); err == nil && n.Head.Roster == r.Number() { // it is the source's newest head
				return r, tooFew()
			}
			next, err := OpenAmendment(r, certificate, v)
			if err != nil {
				return r, err
			}
			r = next
		}
	}
	return r, nil
}
