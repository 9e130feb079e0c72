package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// desk is where a builder answers inquiries from its disk.
//
// Invariant: a peer has one place in the queue at most, and one inquiry is worked on at a time, for
// half of a core's time. So whatever peers ask costs the builder that, and each other one turn apiece.
// A recount takes far longer than a search, so a search waits for only one.
// Another builder may send many searches, and they take its one place in the order that they came.
type desk struct {
	records chain.Records      // nil in a relay
	pending func(item.ID) bool // likewise
	queue   []*consultation
	busy    bool
}

// Consult gives a builder's follower a way to tell whether the pool has an item.
func (h *Follower) Consult(pending func(item.ID) bool) { h.pending = pending }

type consultation struct {
	from  *peer
	asked *wire.Inquiry

	reply     wire.Verdict
	recounted core.Finalized
	lookup    chain.Lookup
	canvass
}

// Wasted implements core.Check, so that the core rests after the disk has been consulted.
func (c Checked) Wasted() bool { return c.consulted != nil }

// consult queues an inquiry, and reports false if it must have an empty answer.
func (h *Follower) consult(from *peer, m *wire.Inquiry) bool {
	if from.consulting && m.Search && !h.genesis.IsRelay(from.node) && len(from.behind) < maxSeconding {
		from.behind = append(from.behind, m)
		return true
	}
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
	c, records := h.queue[0], h.records
	forRelay := h.genesis.IsRelay(c.from.node)
	archived := h.archive.censusFor(c.asked) // it may have been made for another meanwhile
	h.busy, h.queue = true, slices.Delete(h.queue, 0, 1)
	var pending []item.ID // the asker has no story of these, and would answer 404
	if c.asked.Undated && h.pending != nil {
		pending = slices.DeleteFunc(slices.Clone(c.asked.IDs), func(id item.ID) bool { return !h.pending(id) })
	}
	h.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		if c.read(records, archived, forRelay); c.lookup.Absence != nil {
			c.lookup.Absence.Absent = slices.DeleteFunc(slices.Clone(c.lookup.Absence.Absent), func(id item.ID) bool { return slices.Contains(pending, id) })
		}
		return Checked{consulted: c}
	}})
}

// read leaves the evidence out of a search for another builder, which has its own.
func (c *consultation) read(records chain.Records, f core.Finalized, forRelay bool) {
	const room = 320 << 10 // for the framing, and the denials of as many builders as a commit can have
	if c.asked.Floor > 0 {
		c.reply.Trail = chain.Trail(records, c.asked.Anchor, c.asked.Floor, headsBytes)
		return
	}
	var lowest uint64
	if c.asked.Search {
		lookUp := chain.LookUp
		if c.asked.Undated {
			lookUp = chain.LookUpUndated
		}
		if c.lookup = lookUp(records, c.asked.IDs, c.asked.Expiry); forRelay {
			c.reply.Encoded, lowest = c.lookup.Evidence(records)
		}
	} else if f.Census == nil {
		f.Notice, f.Census = chain.Recount(records, c.asked.Expiry, c.asked.IDs...)
		c.recounted = f
	}
	if f.Census != nil {
		c.reply.Encoded, lowest = f.Census.Verdict(f.Notice, c.asked.IDs), f.Notice.Height()
	}
	if c.reply.Encoded != nil {
		c.reply.Trail = chain.Trail(records, c.asked.Anchor, lowest, chain.MaxVerdictBytes-room-len(c.reply.Encoded))
	}
}

func (h *Follower) consulted(c *consultation) {
	if c.recounted.Census != nil && c.recounted.Census.Whole() {
		h.archive.addOld(c.recounted)
	}
	if !c.asked.Search {
		h.putSearchesFirst()
	}
	if h.busy = false; h.deny(c) {
		c.began, c.polled, h.canvassing = h.ticks, make(map[*peer]bool), append(h.canvassing, c)
		h.poll()
	} else {
		h.reply(c)
	}
	for p := c.from; !p.consulting && len(p.behind) > 0; {
		m := p.behind[0]
		p.behind = slices.Delete(p.behind, 0, 1)
		h.answer(p, m)
	}
	h.consultNext()
}

func (h *Follower) reply(c *consultation) {
	if c.from.consulting = false; h.linked(c.from) {
		h.sendVerdict(c.from, new(c.reply)) // a copy, since a late denial may yet be added
	}
	c.reply, c.lookup = wire.Verdict{}, chain.Lookup{} // a builder that never answers keeps the rest
}

func (d *desk) putSearchesFirst() {
	recounts := slices.DeleteFunc(slices.Clone(d.queue), func(c *consultation) bool { return c.asked.Search })
	d.queue = append(slices.DeleteFunc(d.queue, func(c *consultation) bool { return !c.asked.Search }), recounts...)
}

func (d *desk) forget(gone *peer) {
	d.queue, gone.behind = slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.from == gone }), nil
}
