package api

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

const (
	// Up to countedUpload of an upload's time counts, since it may be a busy relay that read slowly. Any more is the client's line.
	countedUpload = 500 * time.Millisecond
	// Up to believedAge of the time since a client says that it sent counts. Only the client knows of its handshake and its own
	// want of a core. But its clock may be behind, and must still leave its item the time that vouchers take in a healthy network.
	believedAge = 150 * time.Millisecond
	// mostBefore leaves a relay that has been stalled the time to say why it refuses.
	mostBefore = AnswerTimeout - 250*time.Millisecond
)

// patience is how long the client of one submission has waited.
//
// Invariant: every deadline of a submission counts from one moment, the earliest at which its client is known to have been waiting.
type patience struct {
	began  time.Time     // when its handler did
	before time.Duration // that was gone by then
	asking time.Duration // for the relay's opinion, since then; the rest is the upload
}

// patienceOf must come before the upload is read, which lets more in and so hides how long the socket has been left unread.
func (s *Server) patienceOf(c *caller, sent item.Time) *patience {
	p := &patience{began: time.Now()}
	p.before, _ = sinceArrival(c.conn.stream.socket) // 0 if the system can't tell
	if s.Now != nil && sent != 0 {
		if now := s.Now(); sent < now {
			p.before = max(p.before, now.Sub(max(sent, now.Add(-believedAge))))
		}
	}
	return p
}

// used is the time that counts so far.
func (p *patience) used() time.Duration {
	uploading := time.Since(p.began) - p.asking
	return min(p.before+min(uploading, countedUpload), mostBefore) + p.asking
}

// spend asks the relay something, within the time that is left.
func (p *patience) spend(ctx context.Context, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, AnswerTimeout-p.used())
	defer cancel()
	defer func(start time.Time) { p.asking += time.Since(start) }(time.Now())
	return ask(ctx)
}
