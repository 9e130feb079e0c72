package follower

import (
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// An amendment comes in its block's notice. Every later head counts it, so a node that
// missed it finds out from any of them, and pulls what it lacks in order.

// amending is a peer's part in that.
type amending struct {
	pulled     uint32 // the amendment that it has been asked for, or 0
	pulledAt   uint64
	opening    bool
	given      uint32         // the last that it was served: none goes twice on one link, unless it begins again
	begunAgain bool           // from the first, which it may once: see newcomer.go
	offered    *roster.Roster // what its amendments have come to, while a wary relay doesn't yet believe them

	// unread is a notice of its that this node can't check until it knows of newer builders.
	unread *unread
}

// maxUnread is what a builder keeps for each of its 167 peers, any of which can make one up. A rated notice of one mesh is larger, and comes again.
const maxUnread = 1 << 20

type unread struct {
	encoded []byte     // nil if it was too large to keep, and must come from another peer
	head    chain.Head // as the peer gave it
	height  uint64
	under   uint32 // the number of the roster that it was tried with
}

// Roster is the newest that the node believes.
func (h *Follower) Roster() *roster.Roster { return h.trust.Roster }

// RosterAsOf is a date of the chain's at which Roster had every amendment, or 0. Only genesis or a witnessed batch gives one: any other
// batch may give way to an older one that announces an exit. A builder that such a batch has seated may lose its seat with no announcement.
func (h *Follower) RosterAsOf() item.Time {
	firmest := h.Firmest()
	if firmest.Amendments > h.Roster().Number() {
		return item.Time(h.genesis.TimeMs)
	}
	seats := func(g roster.Grant) bool { return !h.genesis.IsRelay(g.Node) && g.Member.MemberKey != item.Hash{} }
	for _, a := range h.Roster().Amendments()[firmest.Amendments:] {
		if slices.ContainsFunc(a.Grants, seats) {
			return 0
		}
	}
	return max(firmest.AsOf, item.Time(h.genesis.TimeMs))
}

// pullAmendment asks one peer at a time for the next, if anything shows that there is one.
func (h *Follower) pullAmendment() {
	for _, p := range h.peers {
		if u := p.unread; u != nil && u.under < h.Roster().Number() {
			if p.unread = nil; u.encoded != nil {
				p.asked = u.height
				h.check(p, u.encoded)
			}
		}
	}
	next := h.Roster().Number() + 1
	if slices.ContainsFunc(h.peers, func(p *peer) bool { return p.pulled >= next && h.ticks-p.pulledAt < lateTicks }) {
		return
	}
	behind := h.tip != nil && h.tip.Head.Roster >= next
	for i := range h.peers {
		p := h.peers[(i+int(h.ticks))%len(h.peers)]
		if p.pulled == 0 && p.theirs == nil && h.ticks >= p.restUntil && (p.unread != nil || behind && p.height > 0) {
			p.pulled, p.pulledAt = h.basis(p).Number()+1, h.ticks
			h.send(p, &wire.AmendmentPull{Number: p.pulled})
			return
		}
	}
}

func (h *Follower) serveAmendment(to *peer, number uint32) {
	if number == 1 && to.given > 0 && !to.begunAgain {
		to.given, to.begunAgain = 0, true
	}
	if number <= to.given || number > h.Roster().Number() || !h.desk.allowances.affords(to) {
		h.send(to, new(wire.Amendment))
		return
	}
	certificate := h.Roster().Amendments()[number-1].Certificate
	to.given = number
	h.desk.allowances.spend(to, certificate.Size())
	if held := certificate.Held(); held != nil {
		h.send(to, &wire.Amendment{Certificate: held})
		return
	}
	h.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		encoded, _ := certificate.Read() // the store reports damage, and the peer asks another
		return Checked{from: to, read: &reading{number, encoded}}
	}})
}

// A reading is what the disk gave for an amendment: nothing, if it failed.
type reading struct {
	number  uint32
	encoded []byte
}

func (h *Follower) amendmentRead(to *peer, r *reading) {
	if r.encoded == nil {
		to.given = min(to.given, r.number-1)
	}
	if h.linked(to) {
		h.send(to, &wire.Amendment{Certificate: r.encoded})
	}
}

func (h *Follower) receiveAmendment(from *peer, certificate []byte) error {
	switch {
	case from.pulled == 0 || from.opening:
		return errors.New("an amendment that was not asked for")
	case from.pulled <= h.Roster().Number() && from.theirs == nil:
		from.pulled = 0
	case len(certificate) == 0 && from.theirs != nil:
		from.pulled, from.unread = 0, nil
		h.noteEmpty(from)
	case len(certificate) == 0:
		from.pulled, from.unread = 0, nil
		h.rest(from, from.pulledAt)
	default:
		from.opening = true
		r, commits := h.basis(from), h.commits
		h.emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event {
			next, err := chain.OpenAmendment(r, certificate, commits)
			return Checked{from: from, amendment: true, roster: next, err: err}
		}})
	}
	h.pullAmendment()
	return nil
}

// amendmentChecked convicts for a false one: the amendments before it say who had to sign it.
func (h *Follower) amendmentChecked(c Checked) Outcome {
	c.from.pulled, c.from.opening = 0, false
	if c.err != nil {
		if c.from.unread = nil; c.from.theirs != nil {
			h.endComparing(c.from)
		} else if errors.Is(c.err, chain.ErrOtherAmendments) {
			c.err = chain.ErrForked
			return h.disbelieved(c, c.from.pulledAt)
		}
		return h.convict(c, c.from.pulledAt)
	}
	if c.from.theirs != nil && h.compareAmendment(c.from, c.roster) {
		return Outcome{}
	}
	if h.wary() {
		h.amendWarily(c.from, c.roster)
		return Outcome{}
	}
	var amended chain.Trust
	if amended, c.err = h.trust.Amended(c.roster, h.now); c.err != nil {
		h.noteRivalAmendment(c.roster)
		if c.from.unread = nil; h.suspect(c.from) && h.compareAmendment(c.from, c.roster) {
			return Outcome{}
		}
		return h.disbelieved(c, c.from.pulledAt)
	}
	h.trust = amended.After(h.tip).Dated(h.now)
	h.pullAmendment()
	return Outcome{}
}

// noteRivalAmendment treats the block of a refused amendment as it would that block's notice, whose commit is the same.
// No later notice of its branch can be checked, so the node may meet no other rival.
func (h *Follower) noteRivalAmendment(r *roster.Roster) {
	if encoded, err := r.Amendments()[r.Number()-1].Certificate.Read(); err == nil {
		certificate := codec.NewReader(encoded)
		h.refuses(chain.ReadHead(&certificate))
	}
}
