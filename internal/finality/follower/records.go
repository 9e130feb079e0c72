package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Consult gives a builder's follower a way to tell whether the pool has an item.
func (h *Follower) Consult(pending func(item.ID) bool) { h.desk.pending = pending }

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
func (d *desk) consult(from *peer, m *wire.Inquiry) bool {
	if from.consulting && m.Search && !d.follower.genesis.IsRelay(from.node) && len(from.behind) < maxSeconding {
		from.behind = append(from.behind, m)
		return true
	}
	if d.records == nil || !d.follower.allowances.affords(from) || from.consulting {
		return false
	}
	from.consulting, d.queue = true, append(d.queue, &consultation{from: from, asked: m})
	d.consultNext()
	return true
}

func (d *desk) consultNext() {
	if d.busy || len(d.queue) == 0 {
		return
	}
	if d.batches == nil {
		d.batches = new(chain.BatchCache)
	}
	c, records, batches := d.queue[0], d.records, d.batches
	forRelay := d.follower.genesis.IsRelay(c.from.node)
	archived := d.archive.censusFor(c.asked) // it may have been made for another meanwhile
	d.busy, d.queue = true, slices.Delete(d.queue, 0, 1)
	var pending []item.ID // the asker has no story of these, and would answer 404
	if c.asked.Undated && d.pending != nil {
		pending = slices.DeleteFunc(slices.Clone(c.asked.IDs), func(id item.ID) bool { return !d.pending(id) })
	}
	d.follower.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		if c.read(records, batches, archived, forRelay); c.lookup.Absence != nil {
			c.lookup.Absence.Absent = slices.DeleteFunc(slices.Clone(c.lookup.Absence.Absent), func(id item.ID) bool { return slices.Contains(pending, id) })
		}
		return Checked{consulted: c}
	}})
}

// read leaves the evidence out of a search for another builder, which has its own.
func (c *consultation) read(records chain.Records, batches *chain.BatchCache, f core.Finalized, forRelay bool) {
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
			c.reply.Encoded, lowest = c.lookup.Evidence(records, batches)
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

func (d *desk) consulted(c *consultation) {
	if c.recounted.Census != nil && c.recounted.Census.Whole() {
		d.archive.addOld(c.recounted)
	}
	if !c.asked.Search {
		d.putSearchesFirst()
	} else if len(c.reply.Encoded) > 0 {
		d.foundAt = d.follower.ticks
	}
	if d.busy = false; d.deny(c) {
		c.began, c.polled, d.canvassing = d.follower.ticks, make(map[*peer]bool), append(d.canvassing, c)
		d.poll()
	} else {
		d.reply(c)
	}
	for p := c.from; !p.consulting && len(p.behind) > 0; {
		m := p.behind[0]
		p.behind = slices.Delete(p.behind, 0, 1)
		d.answer(p, m)
	}
	d.consultNext()
}

// cachedTicks is how long a builder keeps the batches that it has read for searches, after the last that found an item.
const cachedTicks = 2 * canvassTicks

// dropIdleCache is for each tick.
func (d *desk) dropIdleCache() {
	if !d.busy && d.follower.ticks-d.foundAt > cachedTicks {
		d.batches = nil
	}
}

func (d *desk) reply(c *consultation) {
	if c.from.consulting = false; d.follower.linked(c.from) {
		d.sendVerdict(c.from, new(c.reply)) // a copy, since a late denial may yet be added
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
