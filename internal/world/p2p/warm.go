package p2p

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Linux halves a connection's congestion window for each retransmission timeout in which nothing was sent,
// so a proof that follows a quiet tick takes up to two more round trips. Only root can turn that off, but any
// byte restarts the count. So a link that carries proofs sends fillers between them. See journal/slow-start.md.
const (
	// InitialWindowBytes is the congestion window of a new connection, and the least that idleness leaves.
	InitialWindowBytes = 10 * 1448
	// LeastTimeout, and a round trip, is the shortest retransmission timeout.
	LeastTimeout = 200 * time.Millisecond
	// fillerMargin is how late a filler may be.
	fillerMargin = 30 * time.Millisecond
	// Below nearRoundTrip, fillers and fresh starts would save too little to pay for their system calls.
	nearRoundTrip = 5 * time.Millisecond
	// mostFillers follow one large write, so that a link which carries no more proofs falls quiet.
	mostFillers = 8

	fillerKind wire.Kind = 254
)

// filler is a frame that holds no message.
var filler = []byte{0, 0, 0, 1, byte(fillerKind)}

// FillerEvery is the silence after which a link with some round trip sends a filler, or 0 if it sends none.
func FillerEvery(roundTrip time.Duration) time.Duration {
	if roundTrip < nearRoundTrip {
		return 0
	}
	return roundTrip + LeastTimeout - fillerMargin
}

// warmth times one link's fillers.
type warmth struct {
	every time.Duration
	left  int
	due   <-chan time.Time // nil while none is to come
}

func (w *warmth) wrote(bytes int) {
	if bytes > InitialWindowBytes && w.every > 0 {
		w.left = mostFillers
	}
	if w.due = nil; w.left > 0 {
		w.due = time.After(w.every)
	}
}

func (l *Link) writeFiller() error {
	l.warmth.left--
	return l.writeBytes(filler)
}
