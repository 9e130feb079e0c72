package p2p

import (
	"context"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

const (
	// maxHandshakes bounds what strangers can make a node hold, at about 40 KB each.
	maxHandshakes = 1024

	// A handshake's arithmetic waits for one of handshakeTurns, and keeps it for
	// turnTime. That is 1,000 a second, which bounds what a flood costs, and lets
	// a builder that has restarted have all its links back in a tick.
	handshakeTurns = 32
	turnTime       = 32 * time.Millisecond

	// acceptPause keeps a listener that is out of descriptors from spinning.
	acceptPause = 50 * time.Millisecond
)

// The class of an unfinished handshake is made of these bits. Each of the four has an equal share, so
// no flood from outside the roster, and no flood of silence from anywhere, stops a member that has spoken.
const (
	listed fair.Class = 1 << iota // it comes from an address in the roster
	spoken                        // it has sent its ClientHello
)

// door shares the handshakes among those who have yet to say who they are.
type door struct {
	handshakes *edge.Pool
	turns      *edge.Turns
}

func newDoor() door {
	return door{edge.NewPool(maxHandshakes), edge.NewTurns(handshakeTurns, maxHandshakes)}
}

// enter gives a connection its slot, and returns the function with which it waits for its turn.
func (d door) enter(ctx context.Context, m *members, remote net.Addr, evict func()) (slot *edge.Slot, admit func() error) {
	from, class := edge.SourceOf(remote), fair.Class(0)
	if m.sources[from] {
		class = listed
	}
	slot = d.handshakes.Enter(from.In(class), 1, evict)
	return slot, func() error {
		slot.Move(from.In(class | spoken))
		err := d.turns.Take(ctx, from.In(class))
		if err == nil {
			time.AfterFunc(turnTime, d.turns.Release)
		}
		return err
	}
}

func (h *Host) accept() {
	for {
		raw, err := h.cfg.Listener.Accept()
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
	slot, admit := h.door.enter(ctx, h.handshaker.members.Load(), raw.RemoteAddr(), cancel)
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
		switch {
		case c.peer == h.cfg.Self:
			c.close()
		case c.service == linkService:
			h.adopt(c)
		default:
			h.serve(c)
		}
	})
}
