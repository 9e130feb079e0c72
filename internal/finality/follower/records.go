package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
)

type consultation struct {
	from      *peer
	asked     *wire.Inquiry
	reply     wire.Verdict
	recounted core.Finalized
}

// Wasted implements core.Check, so that the core rests after the disk has been consulted.
func (c Checked) Wasted() bool { return c.consulted != nil || c.surveyed != nil }

// consult queues an inquiry, and reports false if it must have an empty answer.
func (d *desk) consult(from *peer, m *wire.Inquiry) bool {
	if d.forFates {
		return d.follower.teller.consult(from, m)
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
	c, records, batches := d.queue[0], d.records, d.batches
	archived := d.archive.censusFor(c.asked) // it may have been made for another meanwhile
	d.busy, d.queue = true, slices.Delete(d.queue, 0, 1)
	d.follower.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
		c.read(records, batches, archived)
		return Checked{consulted: c}
	}})
}

func (c *consultation) read(records chain.Records, batches *chain.BatchCache, f core.Finalized) {
	const room = 1 << 10 // for the framing
	var lowest uint64
	switch {
	case c.asked.About == wire.Heads:
		c.reply.Trail = chain.Trail(records, c.asked.Anchor, c.asked.Floor, headsBytes)
	case c.asked.About == wire.Evidence:
		c.reply.Encoded, lowest = batches.Findings(records, c.asked.IDs)
	case f.Census == nil:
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
	if c.asked.About != wire.Evidence {
		d.putEvidenceFirst()
	} else if len(c.reply.Encoded) > 0 {
		d.foundAt = d.follower.ticks
	}
	if d.busy, c.from.consulting = false, false; d.follower.linked(c.from) {
		d.sendVerdict(c.from, c.reply)
	}
	d.consultNext()
}

// cachedTicks is how long a builder keeps the batches that it has read for evidence, after it last gave any.
const cachedTicks = 2 * canvassTicks

// dropIdleCache is for each tick.
func (d *desk) dropIdleCache() {
	if !d.busy && d.follower.ticks-d.foundAt > cachedTicks {
		d.batches = nil
	}
}

func (d *desk) putEvidenceFirst() {
	others := slices.DeleteFunc(slices.Clone(d.queue), func(c *consultation) bool { return c.asked.About == wire.Evidence })
	d.queue = append(slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.asked.About != wire.Evidence }), others...)
}

func (d *desk) forget(gone *peer) {
	d.passOn(gone, new(wire.Verdict))
	d.queue = slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.from == gone })
}
