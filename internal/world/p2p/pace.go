package p2p

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/tcp"
)

// Pace is how quickly a link carries what it is given.
type Pace struct {
	// The round trips are the kernel's, recent and ever, or 0 if it doesn't tell. What lies between them is spent in queues.
	RoundTrip, LeastRoundTrip time.Duration
	// QueueBytes have yet to be written to the socket.
	QueueBytes int
	// Control is the congestion control of what this end sends, and ResentShare how much of that was sent again.
	Control     string
	ResentShare float64
}

// Pace measures the link with a peer. It is zero if there is none.
func (h *Host) Pace(peer genesis.Node) (p Pace) {
	h.mu.Lock()
	link := h.links[peer]
	h.mu.Unlock()
	if link != nil {
		f := flowOf(link.conn.socket.raw)
		p.RoundTrip, p.LeastRoundTrip = f.recent, f.least
		p.Control, p.ResentShare = tcp.Control(link.conn.socket.raw), float64(f.resentBytes)/float64(max(1, f.sentBytes))
		p.QueueBytes = link.queue.bytes()
	}
	return p
}
