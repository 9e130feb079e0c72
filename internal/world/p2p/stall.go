package p2p

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// ErrStalled ends an appeal that has left its line idle: the builder's machine has all that was sent, and the builder neither reads on nor answers.
// It also ends one that has had wire.AppealPatience, and is not seen to fill its line.
var ErrStalled = errors.New("the builder has stopped taking the appeal")

const (
	// lookEvery and idleLooks give a builder 4 s, which is longer than a link may be silent at the usual tick.
	lookEvery = 500 * time.Millisecond
	idleLooks = 8
	// thinQueue is more than a delayed acknowledgement adds to a round trip (40 ms), and what one packet takes at 120 kbit/s.
	thinQueue = 100 * time.Millisecond
)

// flow is what the kernel knows of a TCP connection. It is zero for any other.
type flow struct {
	moved    uint64        // bytes that were acknowledged or received
	inFlight bool          // some were sent, and are not acknowledged
	recent   time.Duration // round trip
	least    time.Duration // round trip

	sentBytes, resentBytes uint64 // the first includes the second
	busy                   bool   // bytes wait to be sent, or a loss is being mended
}

// stalls waits until a connection has left its line idle, or the context ends, and reports whether it was the former.
//
// Invariant: until wire.AppealPatience, silence counts only with nothing in flight, and only on a connection whose own packets have queued.
// A proxy before the thin line acknowledges at once, and is then silent for as long as its buffers take to drain.
// After that, only bytes that have come through a queue keep the call going. A dead machine takes none, and a slow reader's don't queue.
func stalls(ctx context.Context, measure func() flow) bool {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	var last flow
	var longest time.Duration
	patient := time.Now().Add(wire.AppealPatience)
	for idle, unfilled := 0, 0; idle < idleLooks && (unfilled < idleLooks || time.Now().Before(patient)); {
		now := measure()
		longest = max(longest, now.recent)
		if idle++; now.moved != last.moved || now.inFlight || longest-now.least < thinQueue {
			idle = 0
		}
		if unfilled++; now.moved != last.moved && now.recent-now.least >= thinQueue {
			unfilled = 0
		}
		last = now
		select {
		case <-looks.C:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
