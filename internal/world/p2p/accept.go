package p2p

import (
	"context"
	"net"
	"time"
)

// acceptPause keeps a listener that is out of descriptors from spinning.
const acceptPause = 50 * time.Millisecond

func (h *Host) accept(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			h.greet(raw)
		case h.ctx.Err() != nil:
			return
		default:
			h.cfg.Log.Warn("cannot accept peers", "err", err)
			time.Sleep(acceptPause)
		}
	}
}

func (h *Host) greet(raw net.Conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	slot, admit := h.enter(ctx, raw.RemoteAddr(), cancel)
	h.tasks.Go(func() {
		defer cancel()
		c, err := h.handshaker.inbound(ctx, raw, admit, h.offers)
		slot.Leave()
		if err != nil {
			h.cfg.Log.Debug("handshake failed", "from", raw.RemoteAddr(), "err", err)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.noteCall(c)
		switch {
		case c.service == introductionService: // its key has no seat here
			h.tasks.Go(func() { h.hearIntroduction(c) })
		case c.service == bequestService:
			h.tasks.Go(func() { h.inherit(c) })
		case c.service == appealService:
			h.tasks.Go(func() { h.hearAppeal(c) })
		case c.peer == h.cfg.Self:
			c.close()
		case c.service == callBackService, c.service == pingService:
			h.tasks.Go(func() { h.answerChallenge(c) })
		case c.service == farewellService:
			h.tasks.Go(func() { h.bidFarewell(c) })
		case c.service == linkService:
			h.adopt(c)
		default:
			h.serve(c)
		}
	})
}
