package node

import (
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

const (
	// A link is slow if its packets wait in queues for slowLinkMs, which is well above the 40 ms
	// for which a peer's kernel may hold back an acknowledgement; or if eight proofs wait to be sent.
	slowLinkMs    = 100
	slowLinkBytes = 1 << 20
	// slowSyncMs adds a tick to each block, which takes several syncs in a row.
	slowSyncMs = 100
)

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// measure adds to a status what the host says of the disk and the links. That takes
// system calls, so it is done off the loop, and only when somebody asks.
func (n *node) measure(s *core.Status) {
	s.Disk = n.timedDisk.status(n.opts.Dir)
	for i := range s.Links {
		link := &s.Links[i]
		pace := n.host.Pace(link.Peer)
		link.RoundTripMs, link.LeastRoundTripMs, link.QueueBytes = milliseconds(pace.RoundTrip), milliseconds(pace.LeastRoundTrip), pace.QueueBytes
		link.Control, link.ResentShare = pace.Control, pace.ResentShare
	}
	s.Slow = judgeSpeed(s)
}

// judgeSpeed marks the slow links, and says why the node itself is slow, or returns "". Both ends
// of a link see the same delay, so the end at fault is the one whose other links are slow too.
func judgeSpeed(s *core.Status) string {
	slow := 0
	for i, link := range s.Links {
		if link.RoundTripMs-link.LeastRoundTripMs > slowLinkMs || link.QueueBytes > slowLinkBytes {
			s.Links[i].Slow = true
			slow++
		}
	}
	switch {
	case s.Disk.SyncMs > slowSyncMs:
		return fmt.Sprintf("its disk takes %.0f ms for a sync", s.Disk.SyncMs)
	case slow > 1 && 2*slow >= len(s.Links):
		return fmt.Sprintf("its line seems full, since %d of its %d links are slow", slow, len(s.Links))
	}
	return ""
}
