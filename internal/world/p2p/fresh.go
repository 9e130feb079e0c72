package p2p

import (
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/internal/tcp"
)

// BBR paces a write by its estimate of the line, which it takes from the last ten round trips. A link is nearly idle in most of those.
// So the estimate is at best a proof in a round trip, and after a loss it may be a fraction of that for seconds. A new connection
// sends three times its window in a round trip, so a link starts BBR afresh for each large write, and keeps its window.
// That would overrun a thin line, which BBR must be left to measure. See journal/real-lines.md.
const (
	// A line is full if it adds fullQueue to the round trip, or loses more than fullLossShare, which chance alone seldom does.
	fullQueue     = 25 * time.Millisecond
	fullLossShare = 0.08
	// lossSampleBytes keeps two lost packets of a few from passing for that.
	lossSampleBytes = 128 << 10
	// fullRest is how long a line then counts as thin. Each new try costs a thin line one slow tick.
	fullRest = 20 * time.Second
)

// Freshness starts one connection's congestion control afresh.
//
// Invariant: it never does while bytes wait in the kernel or are being resent, nor within fullRest of a sign that the line is full.
type Freshness struct {
	last      flow // before the last large write
	restUntil time.Time
}

// Before is for each write. If it fails, the write is only slower.
func (f *Freshness) Before(c net.Conn, writeBytes int) error {
	if f != nil && writeBytes > InitialWindowBytes && f.due(time.Now(), flowOf(c)) {
		return tcp.StartAfresh(c)
	}
	return nil
}

// due is for each large write, with the flow as it is before that.
func (f *Freshness) due(now time.Time, is flow) bool {
	sent, resent := is.sentBytes-f.last.sentBytes, is.resentBytes-f.last.resentBytes
	if f.last = is; is.recent-is.least > fullQueue || float64(resent) > fullLossShare*float64(max(sent, lossSampleBytes)) {
		f.restUntil = now.Add(fullRest)
	}
	return !is.busy && !now.Before(f.restUntil)
}
