package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// desk is where a builder answers inquiries from its disk.
//
// Invariant: a peer has one place in the queue at most, and one inquiry is worked on at a time, for
// half of a core's time. So whatever peers ask costs the builder that, and each other one turn apiece.
type desk struct {
	records chain.Records // nil in a relay
	queue   []*consultation
	busy    bool
}

type consultation struct {
	from  *peer
	asked *wire.Inquiry

	reply     wire.Verdict
	recounted core.Finalized
}

// Wasted implements core.Check, so that the core rests after the disk has been consulted.
func (c Checked) Wasted() bool { return c.consulted != nil }

// consult queues an inquiry, and reports false if it must have an empty answer.
func (h *Follower) consult(from *peer, m *wire.Inquiry) bool {
	if h.records == nil || !h.affords(from) || from.consulting {
		return false
	}
	from.consulting, h.queue = true, append(h.queue, &consultation{from: from, asked: m})
	h.consultNext()
	return true
}

func (h *Follower) consultNext() {
	if h.busy || len(h.queue) == 0 {
		return
	}
	c, records, trust := h.queue[0], h.records, h.trust
	archived := h.archive.censusFor(c.asked) // it may have been made for another meanwhile
	h.busy, h.queue = true, slices.Delete(h.queue, 0, 1)
	h.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		c.read(records, archived, trust)
		return Checked{consulted: c}
	}})
}

func (c *consultation) read(records chain.Records, f core.Finalized, trust chain.Trust) {
	const framing = 16
	var lowest uint64
	if c.asked.Search {
		c.reply.Encoded, lowest = chain.Search(records, c.asked.IDs, c.asked.Expiry)
	} else if f.Census == nil {
		f.Notice, f.Census = chain.Recount(records, c.asked.Expiry)
		c.recounted = f
	}
	if f.Census != nil {
		c.reply.Encoded, lowest = f.Census.Verdict(f.Notice, c.asked.IDs), f.Notice.Height()
	}
	if c.reply.Encoded != nil {
		c.reply.Trail = chain.TrailFrom(records, lowest, trust, chain.MaxVerdictBytes-framing-len(c.reply.Encoded))
	}
}

func (h *Follower) consulted(c *consultation) {
	if c.recounted.Census != nil {
		h.archive.addOld(c.recounted)
	}
	if h.busy, c.from.consulting = false, false; h.linked(c.from) {
		h.sendVerdict(c.from, &c.reply)
	}
	h.consultNext()
}

func (d *desk) forget(gone *peer) {
	d.queue = slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.from == gone })
}
