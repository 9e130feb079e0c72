package follower

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// desk is where a node takes its peers' inquiries. A relay passes them on, and a builder answers from its archive or its disk.
//
// Invariant: a peer has one place in the queue at most, and one inquiry is worked on at a time, for
// half of a core's time. So whatever peers ask costs the builder that, and each other one turn apiece.
// A recount takes far longer than evidence, so evidence waits for only one.
type desk struct {
	follower   *Follower
	forFates   bool // it has the links' lines for fates, and a teller in place of the queue
	allowances allowances
	inUseUntil uint64 // in ticks: a relay has lately sent an inquiry that was not extra

	// The rest is a builder's.
	archive archive
	records chain.Records
	queue   []*consultation
	busy    bool
	owes    bool // see Owes

	batches *chain.BatchCache // the task's, while the desk is busy
	foundAt uint64            // in ticks: when it last gave evidence
}

// passedOnTicks is how long a relay waits for the answer to another's inquiry. It leaves a builder the time for its canvass.
const passedOnTicks = 2 * canvassTicks

// answer takes up one inquiry a tick from each peer. A relay has no census, and
// passes the inquiry towards a builder: not every relay has one.
// At a builder, the teller paces those for fates.
func (d *desk) answer(from *peer, m *wire.Inquiry) {
	reply := new(wire.Verdict)
	if d.line(from).answeredAt < d.follower.ticks && d.hasRoomFor(m, from.node) || d.forFates && !d.follower.relay {
		d.line(from).answeredAt = d.follower.ticks
		if next := d.follower.asker.onward(); next != nil && next != from && d.line(next).inquiry == nil {
			d.line(next).inquiry = &inquiry{client: from, askedAt: d.follower.ticks}
			d.follower.send(next, m)
			return
		}
		f := d.archive.censusFor(m)
		if (f.Census == nil || f.Notice.Height() < m.Anchor) && d.consult(from, m) {
			return
		}
		if f.Census != nil && d.allowances.affords(from) {
			reply.Encoded = f.Census.Verdict(f.Notice, m.IDs)
		}
	}
	d.sendVerdict(from, *reply)
}

func (h *Follower) deskFor(fates bool) *desk {
	if fates {
		return &h.teller.desk
	}
	return &h.desk
}

func (d *desk) line(p *peer) *line {
	if d.forFates {
		return &p.fates
	}
	return &p.line
}

// sendVerdict sends an empty one in its place if the peer has had its share.
func (d *desk) sendVerdict(to *peer, m wire.Verdict) {
	if !d.allowances.affords(to) {
		m = wire.Verdict{}
	}
	m.ForFates = d.forFates
	d.allowances.spend(to, wire.Size(&m))
	d.follower.send(to, &m)
}

// giveUp is for each tick. A line carries one inquiry at a time, so a peer that never answers would block the client's line too.
func (d *desk) giveUp() {
	for _, p := range d.follower.peers {
		if q := d.line(p).inquiry; q != nil && q.client != nil && !q.givenUp && d.follower.ticks-q.askedAt > passedOnTicks && d.follower.linked(q.client) {
			q.givenUp = true
			d.sendVerdict(q.client, wire.Verdict{})
		}
	}
}

// passOn ends the inquiry at a peer, and sends the verdict to the relay that it was for, if any.
func (d *desk) passOn(witness *peer, m *wire.Verdict) {
	if q := d.line(witness).inquiry; q != nil && q.client != nil && !q.givenUp && d.follower.linked(q.client) {
		d.sendVerdict(q.client, *m)
	}
	d.line(witness).inquiry = nil
}

// hasRoomFor reports whether the node may take up a peer's inquiry.
func (d *desk) hasRoomFor(m *wire.Inquiry, from genesis.Node) bool {
	return !m.Extra || d.follower.ticks >= d.inUseUntil && d.allowances.ahead[from] < d.allowances.most/2
}

func (d *desk) noteSent(m *wire.Inquiry) {
	if d.follower.relay && !m.Extra {
		d.inUseUntil = d.follower.ticks + lateTicks
	}
}
