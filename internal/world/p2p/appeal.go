package p2p

import (
	"context"
	"io"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// appealService is one call of bequestService, from a relay that has its seat to a builder.
//
// Invariant: appeals share their room by bytes, and the largest go first. So no number of hostile relays pushes out a usual one.
const appealService = "appeal"

const (
	// appealBytes is what all appeals may make a builder hold. Each of 400 hostile relays would have less than an appeal of a proof and 500 items.
	appealBytes = 128 << 20
	// connBytes is about what a connection takes.
	connBytes = 40 << 10
	// appealRequests are a list and a bequest.
	appealRequests = 2
)

// Appeal is Bequeath for a relay that has its seat. A request may fail early, with ErrStalled.
func (h *Host) Appeal(heir genesis.Node, patience time.Duration, give func(Call)) {
	h.giveBy(appealService, heir, patience, give)
}

// hearAppeal waits for a thin line for as long as a relay does, but only once it has answered the list, which it seldom does for one relay.
func (h *Host) hearAppeal(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, wire.LongestAppeal)
	defer cancel()
	unanswered := time.AfterFunc(callTimeout, cancel)
	defer unanswered.Stop()
	context.AfterFunc(ctx, c.close)
	from, answer := sourceOf(0, c.peer), h.cfg.Heir.Hear(ctx, c.key)
	defer h.appeals.Enter(from, connBytes, cancel).Leave()
	for range appealRequests {
		size, err := readSize(c.stream, h.cfg.Heir.MaxBytes)
		if err != nil || size == 0 {
			return
		}
		defer h.appeals.Enter(from, size, cancel).Leave()
		if ctx.Err() != nil {
			return
		}
		request := make([]byte, size)
		if _, err := io.ReadFull(c.stream, request); err != nil {
			return
		}
		if reply, err := answer(request); err != nil || writeSized(c.stream, reply) != nil {
			return
		}
		unanswered.Stop()
	}
}
