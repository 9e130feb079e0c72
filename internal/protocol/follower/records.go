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

	encoded   []byte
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
	for !h.busy && len(h.queue) > 0 {
		c, records := h.queue[0], h.records
		h.queue = slices.Delete(h.queue, 0, 1)
		if c.encoded = h.archive.verdict(c.asked); c.encoded != nil { // it was recounted for another
			h.reply(c)
			continue
		}
		h.busy = true
		h.emit(core.Task{Lane: core.LaneItem, Run: func(proof.System) core.Event {
			if c.asked.Search {
				c.encoded = chain.Search(records, c.asked.IDs, c.asked.Expiry)
			} else if n, census := chain.Recount(records, c.asked.Expiry); n != nil {
				c.encoded, c.recounted = census.Verdict(n, c.asked.IDs), core.Finalized{Notice: n, Census: census}
			}
			return Checked{consulted: c}
		}})
	}
}

func (h *Follower) consulted(c *consultation) {
	if c.recounted.Census != nil {
		h.archive.addOld(c.recounted)
	}
	h.busy = false
	h.reply(c)
	h.consultNext()
}

func (h *Follower) reply(c *consultation) {
	if c.from.consulting = false; h.linked(c.from) {
		h.send(c.from, &wire.Verdict{Encoded: h.afford(c.from, func() []byte { return c.encoded })})
	}
}

func (d *desk) forget(gone *peer) {
	d.queue = slices.DeleteFunc(d.queue, func(c *consultation) bool { return c.from == gone })
}
