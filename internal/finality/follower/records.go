package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Consult gives a builder's follower a way to tell the expiry of an item that is in the pool. For any other, that gives 0.
func (h *Follower) Consult(pooled func(item.ID) item.Time) { h.teller.pooled = pooled }

type consultation struct {
	from   *peer
	asked  *wire.Inquiry
	joined []*consultation       // one for each of asked.Joined
	pooled map[item.ID]item.Time // for an undated search. The asker has no story of these, and would answer 404.

	reply     wire.Verdict
	recounted core.Finalized
	lookup    chain.Lookup
	fates     []chain.Fate
	canvass
}

// Wasted implements core.Check, so that the core rests after the disk has been consulted.
func (c Checked) Wasted() bool { return c.consulted != nil || c.surveyed != nil }

// consult queues an inquiry, and reports false if it must have an empty answer.
func (d *desk) consult(from *peer, m *wire.Inquiry) bool {
	if d.forFates {
		return d.follower.teller.consult(from, m)
	}
	if from.consulting && m.Search && !d.follower.genesis.IsRelay(from.node) && len(from.behind) < maxSeconding {
		from.behind = append(from.behind, m)
		return true
	}
	if d.records == nil || !d.allowances.affords(from) || from.consulting {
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
	c, records, batches := d.queue[0], oneTurn{d.records, map[uint64]*chain.Notice{}}, d.batches
	forRelay := d.follower.genesis.IsRelay(c.from.node)
	archived := d.archive.censusFor(c.asked) // it may have been made for another meanwhile
	d.busy, d.queue = true, slices.Delete(d.queue, 0, 1)
	searches := c.split()
	for _, s := range searches {
		if s.asked.Undated {
			s.pooled = make(map[item.ID]item.Time)
			for _, id := range s.asked.IDs {
				s.pooled[id] = d.follower.teller.pooled(id)
			}
		}
	}
	d.follower.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		for _, s := range searches {
			if s.read(records, batches, archived, forRelay); s.lookup.Absence != nil {
				s.tellPending()
			}
		}
		return Checked{consulted: c}
	}})
}

// turnNotices is more than a search reads, unless it goes through the tags of lost batches.
const turnNotices = 16

// oneTurn has the searches of one turn share the notices that they read. A read verifies a commit, which is most of a search's cost.
type oneTurn struct {
	chain.Records
	notices map[uint64]*chain.Notice
}

func (r oneTurn) Notice(height uint64) *chain.Notice {
	n, read := r.notices[height]
	if !read {
		if n = r.Records.Notice(height); len(r.notices) < turnNotices {
			r.notices[height] = n
		}
	}
	return n
}

// tellPending takes the items that have expiries in the pool out of those that are denied.
func (c *consultation) tellPending() {
	absence, pooled := c.lookup.Absence, c.pooled
	for i, id := range c.asked.IDs {
		if pooled[id] > c.lookup.After && slices.Contains(absence.Absent, id) {
			if c.fates == nil {
				c.fates = make([]chain.Fate, len(c.asked.IDs))
			}
			c.fates[i] = chain.Fate{Outcome: chain.Pending, Expiry: pooled[id]}
		}
	}
	absence.Absent = slices.DeleteFunc(slices.Clone(absence.Absent), func(id item.ID) bool { return pooled[id] != 0 })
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
	d.busy = false
	d.denyEach(c)
	d.canvassOrReply(c)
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
	if d.line(c.from).consulting = false; d.follower.linked(c.from) {
		d.sendVerdict(c.from, c.reply)
	}
	c.reply, c.lookup, c.fates = wire.Verdict{}, chain.Lookup{}, nil // a builder that never answers keeps the rest
}

func (d *desk) putSearchesFirst() {
	recounts := slices.DeleteFunc(slices.Clone(d.queue), func(c *consultation) bool { return c.asked.Search })
	d.queue = append(slices.DeleteFunc(d.queue, func(c *consultation) bool { return !c.asked.Search }), recounts...)
}

func (d *desk) forget(gone *peer) {
	d.passOn(gone, new(wire.Verdict))
	for len(d.line(gone).seconds) > 0 {
		d.seconded(gone, new(wire.Verdict))
	}
	d.queue, gone.behind = slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.from == gone }), nil
}
